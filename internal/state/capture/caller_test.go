package capture

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// runEvicter saves files with writev. The iovec is in a mapped file, whose page another thread keeps dropping.
func runEvicter() error {
	data := testkit.Must(unix.Mmap(-1, 0, 8, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON))
	vector, table := unix.Iovec{Base: &data[0], Len: uint64(len(data))}, openAll("table")[0]
	_, err := unix.Write(table, unsafe.Slice((*byte)(unsafe.Pointer(&vector)), unsafe.Sizeof(vector)))
	err = errors.Join(err, unix.Fsync(table))
	mapping := testkit.Must(unix.Mmap(table, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED))
	go func() {
		for unix.Madvise(mapping, unix.MADV_DONTNEED) == nil && unix.Fadvise(table, 0, 0, unix.FADV_DONTNEED) == nil {
			runtime.Gosched()
		}
	}()
	for i := 0; i < 300 && err == nil; i++ {
		fd := openAll(fmt.Sprint(i))[0]
		if _, _, errno := unix.Syscall(unix.SYS_WRITEV, uintptr(fd), uintptr(unsafe.Pointer(&mapping[0])), 1); errno != 0 {
			return errno
		}
		err = unix.Close(fd)
	}
	return err
}

func TestALookAtTheAppsMemoryCanWaitForTheMount(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: 1 << 30}), Options{})
	ended := make(chan error, 1)
	go func() { ended <- child("evicter", p.Dir()).Run() }()
	defer func() {
		if t.Failed() {
			_ = p.Close() // Nothing else ends a deadlock.
		}
	}()
	eventually(t, "the app has saved its files", func() bool { return len(ended) > 0 })
	check(t, <-ended)
}

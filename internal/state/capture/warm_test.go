package capture

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestWarmFillsTheCacheOnceTheAppOpensTheFile(t *testing.T) {
	v := newVolume(t, volume.Options{})
	head, err := v.Head()
	check(t, err)
	file, err := head.Create(volume.RootInode, "db", volume.NewFile{Mode: syscall.S_IFREG | 0o666}, 1)
	check(t, err)
	_, err = head.WriteAt(file.Inode, call{Len: 200 * volume.BlockSize}.data(), 0, 1)
	check(t, err)

	m := mountView(t, head, Options{})
	m.Warm([]volume.Extent{
		{Inode: file.Inode, Range: volume.Range{First: 3, Count: 1}},
		{Inode: file.Inode, Range: volume.Range{First: 100, Count: 64}},
	})
	app := startApp(t, "puppet", m.Dir())
	app.must(create(0, "db"))
	eventually(t, "65 pages in the cache", func() bool { return app.must(call{Op: "cached"}).Text == "65" })
}

// cachedPages counts the pages at the start of a file that the kernel has, without reading any.
func cachedPages(fd int) (string, error) {
	mapping, err := unix.Mmap(fd, 0, mappingBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return "", err
	}
	pages := make([]byte, mappingBytes/volume.BlockSize)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), mappingBytes, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		return "", errno
	}
	return fmt.Sprint(bytes.Count(pages, []byte{1})), unix.Munmap(mapping)
}

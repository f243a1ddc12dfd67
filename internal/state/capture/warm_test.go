package capture

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// mountWarm mounts one file of 200 blocks, of which 65 are hot.
func mountWarm(t *testing.T) *Mount {
	v := newVolume(t, volume.Options{})
	head, err := v.Head()
	check(t, err)
	file, err := head.Create(volume.RootInode, "db", volume.NewFile{Mode: syscall.S_IFREG | 0o666}, 1)
	check(t, err)
	_, err = head.WriteAt(file.Inode, call{Len: 200 * volume.BlockSize}.data(), 0, 1)
	check(t, err)
	return mountView(t, head, Options{Hot: func() []volume.Extent {
		return []volume.Extent{
			{Inode: file.Inode, Range: volume.Range{First: 0, Count: 1}},
			{Inode: file.Inode, Range: volume.Range{First: 100, Count: 64}},
		}
	}})
}

func TestHotBlocksAreCachedOnceTheAppOpensTheFile(t *testing.T) {
	for _, spent := range []time.Duration{0, maxFillTime} {
		m := mountWarm(t)
		m.fs.warming.mu.Lock()
		m.fs.warming.spent = spent
		m.fs.warming.mu.Unlock()
		app := startApp(t, "puppet", m.Dir())
		app.must(create(0, "db"))
		eventually(t, "65 pages in the cache", func() bool { return app.must(call{Op: "cached"}).Text == "65" })
	}
}

func TestOnlyTheFilesThatTheAppOpensUseUpTheRoomForHotBlocks(t *testing.T) {
	head, err := newVolume(t, volume.Options{}).Head()
	check(t, err)
	var hot []volume.Extent
	for _, name := range []string{"archive", "db"} {
		file, err := head.Create(volume.RootInode, name, volume.NewFile{Mode: syscall.S_IFREG | 0o666}, 1)
		check(t, err)
		_, err = head.WriteAt(file.Inode, call{Len: 200 * volume.BlockSize}.data(), 0, 1)
		check(t, err)
		hot = append(hot, volume.Extent{Inode: file.Inode, Range: volume.Range{Count: 200}})
	}
	m := mountView(t, head, Options{Hot: func() []volume.Extent { return hot }, MaxHotBytes: 64 * volume.BlockSize})
	app := startApp(t, "puppet", m.Dir())
	app.must(create(0, "db"), create(1, "archive"))
	eventually(t, "64 pages in the cache", func() bool { return app.must(call{Op: "cached"}).Text == "64" })
	if got := app.must(call{Op: "cached", Slot: 1}).Text; got != "0" {
		t.Errorf("%s pages were cached for which there was no room", got)
	}
}

func TestASecondOpenDoesNotFillOverWhatTheAppWrote(t *testing.T) {
	m := mountWarm(t)
	app := startApp(t, "puppet", m.Dir())
	app.must(create(0, "db"), call{Op: "write", Text: "mine"}, create(1, "db"))
	if got := app.must(call{Op: "read", Slot: 1, Len: 4}).Text; got != checksum([]byte("mine")) {
		t.Error("the app has lost what it wrote")
	}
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

package capture

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Most of the bytes are still in the kernel's cache when they are sought.
func TestHolesAndDataAreFoundWhereverTheBytesAre(t *testing.T) {
	t.Parallel()
	const blocks, blockBytes = 40, volume.BlockSize
	r, p := newRand(t), startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "f"), call{Op: "mmap"}, call{Op: "open", Slot: 1, Path: "f"})
	stored, size := map[int64]bool{}, int64(0)
	seek := func(offset int64, whence int) {
		want := offset
		for want < size && stored[want/blockBytes] != (whence == unix.SEEK_DATA) {
			want = min(size, (want/blockBytes+1)*blockBytes)
		}
		c := call{Op: "lseek", Slot: 1, Offset: offset, Flags: whence}
		if offset >= size || want == size && whence == unix.SEEK_DATA {
			p.mustFail(syscall.ENXIO, c)
		} else if got := p.must(c).Text; got != fmt.Sprint(want) {
			t.Fatalf("%+v gives %s, want %d: the size is %d, with data in %v", c, got, want, size, stored)
		}
	}
	for range 400 {
		block := r.Int64N(blocks)
		switch at := block * blockBytes; r.IntN(8) {
		case 0, 1:
			p.must(call{Op: "write", Offset: at, Text: "x"})
			stored[block], size = true, max(size, at+1)
		case 2:
			if at < size {
				p.must(call{Op: "store", Offset: at, Text: "x"})
				stored[block] = true
			}
		case 3:
			p.must(call{Op: "ftruncate", Len: at})
			for size = at; block < blocks; block++ {
				delete(stored, block)
			}
		case 4:
			p.commit()
		case 5:
			p.must(call{Op: "munmap"}, call{Op: "close"})
			seek(r.Int64N(size+9), unix.SEEK_HOLE)
			p.must(call{Op: "open", Path: "f", Flags: os.O_RDWR}, call{Op: "mmap"})
		}
		if r.IntN(3) == 0 {
			seek(r.Int64N(size+9), unix.SEEK_DATA+r.IntN(2))
		}
	}
}

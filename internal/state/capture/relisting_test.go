package capture

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACutAmongManyFilesReportsEachChangeToTheirLocks(t *testing.T) {
	t.Parallel()
	const files = maxGlancedFiles + 2
	r := newRand(t)
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.keepManyOpen(files)
	eventually(t, "locks are watched", func() bool { p.commit(); return p.locks.relisting.watch.Load() != nil })
	want, isOpen := map[int]uint32{}, slices.Repeat([]bool{true}, files)
	for step := range 300 {
		for range r.IntN(3) {
			slot, kind := r.IntN(8), []uint32{unix.F_RDLCK, unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK}[r.IntN(4)]
			switch {
			case !isOpen[slot]:
				p.must(create(slot, fmt.Sprint(slot)))
				isOpen[slot] = true
			case r.IntN(8) == 0: // which now and then leaves few files
				p.try(call{Op: "munmap", Slot: slot})
				p.must(call{Op: "close", Slot: slot})
				want[slot], isOpen[slot] = unix.F_UNLCK, false
			default:
				p.must(call{Op: "fcntl", Slot: slot, Flags: unix.F_SETLK, Mode: kind})
				want[slot] = kind
			}
		}
		var held []locks.Lock
		for slot, kind := range want {
			inode := uint64(testkit.Must(p.head.Lookup(volume.RootInode, fmt.Sprint(slot))).Inode)
			if kind != unix.F_UNLCK {
				held = append(held, locks.Lock{Inode: inode, End: locks.EndOfFile, Write: kind == unix.F_WRLCK})
			}
		}
		if got := parseReport(t, p.commit()).Held; !slices.Equal(got, locks.Merge(held)) {
			t.Fatalf("step %d: the cut has %v, and the app %v", step, got, held)
		}
	}
}

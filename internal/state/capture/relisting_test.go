package capture

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func startRelisting(t *testing.T, files int) *primary {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.keepManyOpen(files)
	eventually(t, "locks are watched", func() bool { p.commit(); return p.locks.relisting.watch.Load() != nil })
	return p
}

func TestACutAmongManyFilesReportsEachChangeToTheirLocks(t *testing.T) {
	t.Parallel()
	const files = maxGlancedFiles + 2
	r := newRand(t)
	p := startRelisting(t, files)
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

func TestACutListsLocksAgainOnceTheyFitInAReport(t *testing.T) {
	t.Parallel()
	const files, each = maxGlancedFiles + 2, locks.MaxHeld/maxGlancedFiles + 2
	p := startRelisting(t, files)
	for slot := range files {
		for n := range int64(each) {
			p.must(call{Op: "fcntl", Slot: slot, Flags: unix.F_SETLK, Mode: unix.F_RDLCK, Offset: 2 * n, Len: 1})
		}
	}
	for left := files; left >= 0; left-- {
		got, want := parseReport(t, p.commit()), left*each
		if got.WriteHeld() != (want > locks.MaxHeld) || !got.WriteHeld() && len(got.Held) != want {
			t.Fatalf("the app has %d locks, and the cut %d", want, len(got.Held))
		}
		p.must(call{Op: "fcntl", Slot: files - max(left, 1), Flags: unix.F_SETLK, Mode: unix.F_UNLCK})
	}
}

func setWholeLock(fd int, kind int16) error {
	return unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &unix.Flock_t{Type: kind})
}

func handOverRanges(from, to int) {
	for ; ; from, to = to, from {
		_, _ = setWholeLock(to, unix.F_WRLCK), setWholeLock(from, unix.F_UNLCK)
		time.Sleep(20 * time.Microsecond)
	}
}

func TestALockThatIsHandedOverIsHeldAtEveryCutHoweverLocksAreListed(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *primary{
		"relisted": func(t *testing.T) *primary { return startRelisting(t, maxGlancedFiles+2) },
		"glanced":  startGlancing,
	} {
		t.Run(name, func(t *testing.T) {
			p := start(t)
			p.must(call{Op: "handOverRanges"})
			for i := range 500 {
				if !parseReport(t, p.commit()).WriteHeld() {
					t.Fatalf("cut %d has no lock", i)
				}
			}
		})
	}
}

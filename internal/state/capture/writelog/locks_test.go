package writelog

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/testkit"
)

func setLock(fd int, kind int16, start, length int64) error {
	return unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

func TestNoListingLacksALockThatIsHeldWhileOthersComeAndGo(t *testing.T) {
	const kept, listings = 50, 20_000
	w := watch(t)
	file := w.programs.InodeOf(w.fd)
	testkit.Check(t, setLock(w.fd, unix.F_WRLCK, kept, 1))
	var done atomic.Bool
	var churn sync.WaitGroup
	defer churn.Wait()
	defer done.Store(true)
	churn.Go(func() { // The kernel joins these with the one that is kept, and splits them off again.
		for i := int64(0); !done.Load(); i++ {
			for _, err := range []error{
				setLock(w.fd, unix.F_RDLCK, i%8*2, 1), setLock(w.fd, unix.F_WRLCK, kept-2, 1),
				setLock(w.fd, unix.F_WRLCK, kept-1, 1), setLock(w.fd, unix.F_UNLCK, 0, kept),
			} {
				if err != nil {
					t.Error(err)
				}
			}
		}
	})
	isKept := func(l locks.Lock) bool { return l.Write && l.Start <= kept && l.End == kept }
	for tries, listed := 0, 0; tries < listings || listed == 0; tries++ {
		held, ok := w.AppendLocks(nil, file)
		if ok && !slices.ContainsFunc(held, isKept) {
			t.Fatalf("a listing has only %v", held)
		} else if ok {
			listed++
		}
		if tries == listings {
			done.Store(true)
		}
	}
}

func TestAFileWithALeaseOrManyLocksIsNotListed(t *testing.T) {
	w := watch(t)
	file := w.programs.InodeOf(w.fd)
	isListed := func() bool { // A stranger's lock can spoil any one try.
		for range 1000 {
			if _, ok := w.AppendLocks(nil, file); ok {
				return true
			}
		}
		return false
	}
	testkit.Must(unix.FcntlInt(uintptr(w.fd), unix.F_SETLEASE, unix.F_WRLCK))
	if isListed() {
		t.Error("a lease was overlooked")
	}
	testkit.Must(unix.FcntlInt(uintptr(w.fd), unix.F_SETLEASE, unix.F_UNLCK))
	for n := range int64(maxListedLocks + 1) {
		if !isListed() {
			t.Fatalf("%d locks were not listed", n)
		}
		testkit.Check(t, setLock(w.fd, unix.F_RDLCK, 2*n, 1))
	}
	if isListed() {
		t.Error("a listing has no bound")
	}
}

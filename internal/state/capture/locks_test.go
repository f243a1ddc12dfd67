package capture

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func lock(kind uint32, start, length int64) call {
	return call{Op: "fcntl", Flags: unix.F_SETLK, Mode: kind, Offset: start, Len: length}
}

func TestLocksMatchTheKernels(t *testing.T) {
	t.Parallel()
	r := newRand(t)
	p, plainDir := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true}), t.TempDir()
	var mounted, plain [3]*app
	for i := range mounted {
		mounted[i], plain[i] = startApp(t, "puppet", p.Dir()), startApp(t, "puppet", plainDir)
	}
	for range 2000 {
		c := lock(pick[uint32](r, unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK), r.Int64N(20), r.Int64N(6))
		switch n := r.IntN(20); {
		case n < 1:
			c = create(0, pick(r, "a", "a", "b"))
		case n < 5:
			c = call{Op: "flock", Flags: pick(r, unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN) | unix.LOCK_NB}
		case n < 8 && c.Mode != unix.F_UNLCK:
			c.Flags = unix.F_GETLK
		case n < 12:
			c.Flags = unix.F_OFD_SETLK
		}
		c.Slot = r.IntN(2)
		i := r.IntN(len(mounted))
		if got, want := mounted[i].try(c), plain[i].try(c); got.Errno != want.Errno || got.Text != want.Text {
			t.Fatalf("%+v: the mount gave %+v, the kernel %+v", c, got, want)
		}
	}
}

func TestWaitingForALock(t *testing.T) {
	wait := lock(unix.F_WRLCK, 0, 1)
	wait.Flags = unix.F_SETLKW
	for _, served := range []bool{false, true} {
		for _, take := range []call{wait, {Op: "flock", Flags: unix.LOCK_EX}} {
			t.Run(fmt.Sprintf("served=%v/%s", served, take.Op), func(t *testing.T) {
				p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: served})
				doomed, waiter := startApp(t, "puppet", p.Dir()), startApp(t, "puppet", p.Dir())
				p.must(create(0, "f"), take)
				for _, a := range []*app{doomed, waiter} {
					a.must(create(0, "f"))
					a.send(take)
				}
				p.commit()    // a waiter holds up no cut
				doomed.kill() // and can be killed
				p.kill()
				if errno := waiter.receive().Errno; errno != 0 {
					t.Fatal(errno)
				}
			})
		}
	}
}

func parseReport(t *testing.T, encoded []byte) locks.Report {
	t.Helper()
	report, err := locks.ParseReport(encoded)
	check(t, err)
	return report
}

func TestCutsReportLocks(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(create(0, "f"), lock(unix.F_RDLCK, 10, 5), lock(unix.F_WRLCK, 20, 1), lock(unix.F_UNLCK, 20, 1))
	file, err := p.head.Lookup(volume.RootInode, "f")
	check(t, err)
	shared, brief := locks.Lock{Inode: uint64(file.Inode), Start: 10, End: 14}, locks.Lock{Inode: uint64(file.Inode), Start: 20, End: 20}

	check(t, p.Cut(t.Context(), p, func() error { return nil })) // asks for no report, so must not use it up
	if r := parseReport(t, p.commit()); !slices.Equal(r.Held, []locks.Lock{shared}) || !r.Taken.Overlaps(brief) || r.Taken.Overlaps(shared) {
		t.Errorf("first report: %+v", r)
	}
	p.must(lock(unix.F_WRLCK, 30, 1))
	if r := parseReport(t, p.commit()); !r.WriteHeld() || r.Taken.Overlaps(brief) {
		t.Errorf("second report: %+v", r)
	}
	p.must(lock(unix.F_UNLCK, 30, 1))
	eventually(t, "the unlock is noticed", func() bool { return len(p.Activity()) > 0 })
	check(t, p.Cut(t.Context(), p, func() error {
		if !p.LocksDue() || parseReport(t, p.Locks()).WriteHeld() || p.LocksDue() {
			t.Error("the unlock should be due once")
		}
		return nil
	}))
}

// The app never gives its lease up, and the kernel would wait 45 s for that.
func TestACutHasAllOfALeasedFileAtOnce(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	ofd := lock(unix.F_WRLCK, 0, 1)
	ofd.Flags = unix.F_OFD_SETLK
	takeLease(p, unix.O_RDWR)
	p.must(ofd, call{Op: "write", Text: "written"}, call{Op: "mmap"})
	began := time.Now()
	for _, stored := range []string{"W", "X"} {
		p.must(call{Op: "store", Text: stored})
		if !parseReport(t, p.commit()).WriteHeld() {
			t.Error("the holder's own lock is not reported")
		}
		if got, err := readFile(p.head, "f"); string(got) != stored+"ritten" || time.Since(began) > 20*time.Second {
			t.Fatalf("after %v the cut has %q: %v", time.Since(began), got, err)
		}
	}
	p.must(call{Op: "munmap"}, call{Op: "close"})
	eventually(t, "the file is released", func() bool { return p.Stats().OpenFiles == 0 })
}

// The write's times follow the truncation's, which puts the file in doubt.
func TestACutAsksAboutALeasedFileAtOnce(t *testing.T) {
	for _, flags := range []int{unix.O_RDWR, unix.O_WRONLY, unix.O_WRONLY | unix.O_APPEND} {
		p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
		takeLease(p, flags)
		p.must(call{Op: "rename", Path: "f", To: "g"}, call{Op: "ftruncate", Len: 1})
		time.Sleep(20 * time.Millisecond) // for the kernel's clock to tick
		p.must(call{Op: "write", Offset: 1, Text: "written"})
		began := time.Now()
		p.commit()
		p.commit()
		if got, err := readFile(p.head, "g"); string(got) != "\x00written" || time.Since(began) > 20*time.Second {
			t.Fatalf("after %v the cut has %q: %v", time.Since(began), got, err)
		}
	}
}

func TestACutDoesNotWaitForALeaseThatAChildKeeps(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	kill := time.AfterFunc(3*time.Second, leaveLeaseToChild(t, p))
	p.commit()
	if !kill.Stop() {
		t.Fatal("the cut waited for the lease")
	}
}

func TestACutHasAllOfAFileWhoseLeaseOnlyAMappingKeeps(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	takeLease(p, unix.O_RDWR)
	p.must(call{Op: "write", Len: 64 << 10, Seed: 1}, call{Op: "mmap"}, call{Op: "close"})
	began := time.Now()
	for round := range 20 {
		stores := call{Op: "store", Text: strings.Repeat(strconv.Itoa(round%10), 64<<10)}
		p.must(stores)
		p.commit()
		if got, err := readFile(p.head, "f"); string(got) != stores.Text || time.Since(began) > 20*time.Second {
			t.Fatalf("after %v the cut lacks stores: %v", time.Since(began), err)
		}
		sameTimes(t, p.head, p.app)
	}
}

func TestACutDoesNotWaitForALeaseAfterAWriteWhereBytesWereZeroed(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	takeLease(p, unix.O_RDWR)
	p.must(zeroHundredBytes, call{Op: "write", Text: "written"})
	expectPromptCut(t, p)
	if got, err := readFile(p.head, "f"); string(got) != "written"+string(make([]byte, 93)) {
		t.Errorf("the cut has %q, %v", got, err)
	}
}

func TestACutDoesNotWaitForALeaseAfterAStoreThatRacedAZeroing(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the cut waited for the lease") {
		return
	}
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	doubtLeasedBytes(p)
	expectPromptCut(t, p)
}

func TestACutHasALeasedFilesZerosThoughAStoreRacedThem(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	doubtLeasedBytes(p)
	defer time.AfterFunc(300*time.Millisecond, func() { _ = p.cmd.Process.Kill() }).Stop() // which ends the lease
	p.commit()
	if got, err := readFile(p.head, "f"); string(got) != string(make([]byte, 100)) {
		t.Errorf("the cut has %q, %v", got, err)
	}
}

func expectPromptCut(t *testing.T, p *primary) {
	kill := time.AfterFunc(3*time.Second, func() { _ = p.cmd.Process.Kill() })
	p.commit()
	if !kill.Stop() {
		t.Fatal("the cut waited for the lease")
	}
}

var zeroHundredBytes = call{Op: "fallocate", Mode: unix.FALLOC_FL_ZERO_RANGE, Len: 100}

// doubtLeasedBytes makes the next cut read a block of a leased file. It makes up the writeback of a store that raced a zeroing.
func doubtLeasedBytes(p *primary) {
	takeLease(p, unix.O_RDWR)
	p.must(zeroHundredBytes, call{Op: "read", Len: 100})
	testkit.Must(p.fs.writeBack(testkit.Must(p.head.Lookup(volume.RootInode, "f")).Inode, []byte("stored"), 0))
}

func TestAnAbortEndsTheWaitForALease(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	doubtLeasedBytes(p)
	defer time.AfterFunc(300*time.Millisecond, func() { _ = abort(p.Dir()) }).Stop()
	began := time.Now()
	if err := p.Cut(t.Context(), p, func() error { return nil }); err == nil || time.Since(began) > 20*time.Second {
		t.Errorf("after %v the cut ended with %v", time.Since(began), err)
	}
}

func leaveLeaseToChild(t *testing.T, p *primary) (kill func()) {
	p.flushMu.Lock()
	defer p.flushMu.Unlock()
	p.must(create(0, "f"), call{Op: "lease", Mode: unix.F_WRLCK})
	child, err := strconv.Atoi(p.must(call{Op: "fork"}).Text)
	check(t, err)
	kill = func() { _ = unix.Kill(child, unix.SIGKILL) }
	t.Cleanup(kill)
	p.must(call{Op: "close"})
	return kill
}

// takeLease makes the file "f". A probe that opened it first would have the lease refused.
func takeLease(p *primary, flags int) {
	p.flushMu.Lock()
	defer p.flushMu.Unlock()
	p.must(call{Op: "open", Path: "f", Flags: flags | unix.O_CREAT, Mode: 0o644}, call{Op: "lease", Mode: unix.F_WRLCK})
}

func TestAReaderThatHoldsALeaseIsNotMovedUnderIt(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(call{Op: "put", Path: "f", Text: "old"})
	f := follow(t, p)
	f.must(call{Op: "open", Path: "f"}, call{Op: "lease", Mode: unix.F_RDLCK})
	p.must(call{Op: "put", Path: "f", Text: "new"})
	began := time.Now()
	if err := f.advance(); !errors.Is(err, syscall.EAGAIN) || time.Since(began) > 20*time.Second {
		t.Errorf("after %v the move ended with %v", time.Since(began), err)
	}
}

func TestBurstOfLocksHidesNone(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(create(0, "f"))
	file, err := p.head.Lookup(volume.RootInode, "f")
	check(t, err)
	byteAt := func(offset int) locks.Lock {
		return locks.Lock{Inode: uint64(file.Inode), Start: uint64(offset), End: uint64(offset)}
	}
	const fits = 400 // among the locks that may wait to be read
	for last, burst := range []int{fits, fits, fits, fits, fits, fits, 1000, 1000, 1000, 100_000} {
		take := lock(unix.F_WRLCK, 100, 1)
		take.Repeat = burst
		p.must(take, lock(unix.F_WRLCK, int64(last), 1), lock(unix.F_UNLCK, 0, 0))
		r := parseReport(t, p.commit())
		if !r.Taken.Overlaps(byteAt(last)) || burst == fits && r.Taken.Overlaps(byteAt(50)) {
			t.Errorf("after a burst of %d and byte %d, the report is %+v", burst, last, r)
		}
	}
}

func TestProxyLocksExcludeWriters(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(create(0, "f"), lock(unix.F_RDLCK, 10, 5), call{Op: "flock", Flags: unix.LOCK_SH})
	f := follow(t, p)
	f.must(create(0, "f"), lock(unix.F_RDLCK, 10, 5))
	f.mustFail(syscall.EAGAIN, lock(unix.F_WRLCK, 12, 1))
	f.mustFail(syscall.EAGAIN, call{Op: "flock", Flags: unix.LOCK_EX | unix.LOCK_NB})
	p.must(call{Op: "close"})
	eventually(t, "the primary's file is released", func() bool { return p.Stats().OpenFiles == 0 })
	f.must(lock(unix.F_UNLCK, 0, 0))
	check(t, f.advance())
	f.must(lock(unix.F_WRLCK, 12, 1), call{Op: "flock", Flags: unix.LOCK_EX | unix.LOCK_NB})
}

func TestCutsTellALockThatWasReleasedFromOneThatDiedWithItsOwner(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	ofd := lock(unix.F_WRLCK, 0, 1)
	ofd.Flags = unix.F_OFD_SETLK
	for _, take := range []call{lock(unix.F_WRLCK, 0, 1), ofd, {Op: "flock", Flags: unix.LOCK_EX}} {
		worker := startApp(t, "puppet", p.Dir())
		worker.must(create(0, "f"), take, call{Op: "close"})
		var owners locks.Owners
		check(t, p.Cut(t.Context(), p, func() error { owners, _ = p.LockOwners(); return nil }))
		if owners.Empty() || owners.Prune() {
			t.Errorf("%+v: its owner lives, and the cut leaves %+v", take, owners)
		}
		check(t, worker.cmd.Process.Kill())
		eventually(t, "its death is seen before anybody has waited for it", owners.Prune)
	}
}

// However such a lock ends, nobody can tell which processes had it.
func TestALockThatAChildCanInheritIsShared(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	ofd := lock(unix.F_WRLCK, 0, 1)
	ofd.Flags = unix.F_OFD_SETLK
	for take, want := range map[call]bool{lock(unix.F_WRLCK, 0, 1): false, ofd: true, {Op: "flock", Flags: unix.LOCK_EX}: true} {
		p.must(create(0, "f"), take, call{Op: "flock", Flags: unix.LOCK_UN}, call{Op: "close"})
		if owners, _ := p.LockOwnersSoFar(); owners.Prune() || owners.Shared() != want {
			t.Errorf("%+v: its owner lives, and leaves %+v", take, owners)
		}
	}
}

// Locks are listed one file at a time, and the app does not stand still meanwhile.
func TestALockThatIsHandedFromFileToFileIsHeldAtEveryCut(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(create(0, "f"), create(1, "g"), call{Op: "handOver"})
	for i := range 2000 {
		if !parseReport(t, p.commit()).WriteHeld() {
			t.Fatalf("cut %d has no lock", i)
		}
	}
}

func TestAPrimaryCountsTruncationsAndChangesOfAttributes(t *testing.T) {
	for _, followsLocks := range []bool{true, false} {
		p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: followsLocks})
		p.must(create(0, "f"))
		for _, c := range []call{
			{Op: "truncate", Len: 9}, {Op: "utimes", Offset: 1e9}, {Op: "mtime", Offset: 2e9}, {Op: "chmod", Mode: 0o400},
		} {
			p.commit()
			before := p.Changes()
			c.Path = "f"
			p.must(c)
			if testkit.Must(p.ChangesSoFar()) == before {
				t.Errorf("%s was not counted, where following locks is %v", c.Op, followsLocks)
			}
		}
	}
}

// Such as a store that locks each record.
func TestTheOwnerOfManyRangesIsStillKnown(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(create(0, "f"))
	for i := range int64(300) {
		p.must(lock(unix.F_WRLCK, 2*i, 1))
	}
	var owners locks.Owners
	check(t, p.Cut(t.Context(), p, func() error { owners, _ = p.LockOwners(); return nil }))
	if owners.Empty() || owners.Prune() {
		t.Errorf("their owner lives, and the cut leaves %+v", owners)
	}
}

func TestLockOwnersCanBeTakenBeforeAnyCut(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(create(0, "f"), lock(unix.F_WRLCK, 0, 1), call{Op: "close"})
	first, held := p.LockOwnersSoFar()
	if again, _ := p.LockOwnersSoFar(); first.Empty() || !again.Empty() || held {
		t.Errorf("the owner must be given once, and was as %+v and %+v. A lock is held: %v", first, again, held)
	}
	burst := lock(unix.F_WRLCK, 0, 1)
	burst.Repeat = 100_000
	p.must(create(0, "f"), burst)
	if owners, held := p.LockOwnersSoFar(); !held || !owners.Prune() {
		t.Errorf("after more locks than can be traced, the owners are %+v. A lock is held: %v", owners, held)
	}
}

func TestCutsReportAWriteLockOnADirectory(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	root := locks.Lock{Inode: uint64(volume.RootInode), End: locks.EndOfFile, Write: true, Flock: true}
	for _, release := range []call{{Op: "flock", Flags: unix.LOCK_UN}, {Op: "flock", Flags: unix.LOCK_SH}, {Op: "close"}} {
		p.must(call{Op: "open", Path: "."}, call{Op: "flock", Flags: unix.LOCK_EX})
		p.must(call{Op: "open", Path: ".", Slot: 1}, call{Op: "close", Slot: 1})
		if report := parseReport(t, p.commit()); !slices.Contains(report.Held, root) || !report.Taken.Overlaps(root) {
			t.Fatalf("under the lock, a cut reports %+v", report)
		}
		if report := parseReport(t, p.commit()); !slices.Contains(report.Held, root) {
			t.Fatalf("the next reports %+v", report)
		}
		p.must(release)
		eventually(t, "the release asks for a cut", func() bool { return len(p.Activity()) > 0 })
		if report := parseReport(t, p.commit()); report.WriteHeld() {
			t.Fatalf("after %+v, a cut reports %+v", release, report)
		}
	}
}

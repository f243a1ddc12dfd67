package primary

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNoCutIsShownWhileAWriteLockIsHeld(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.locked.Store(true)
		r.failOver()
		<-time.After(2 * slowStart)
		r.changeUnasked("kept")
		r.expectShown(toNone)

		r.locked.Store(false)
		r.changeUnasked("whole")
		<-time.After(2 * slowStart)
		r.locked.Store(true)
		r.changeUnasked("half")
		<-time.After(time.Minute)
		r.expectShown(toNone)

		r.locked.Store(false)
		r.changeUnasked("the rest")
		<-time.After(2 * slowStart)
		r.expectShown(toAll)
	})
}

func TestWhatAnAppSavesAsItFallsAsleepIsShownToSnapshots(t *testing.T) {
	for code, want := range map[int]string{0: toSnapshots, -1: toNone} {
		withLiveReaders(t, "/healthz", func(r *rig) {
			r.database().app.exit.Store(&container.ExitError{Code: code})
			resume := testkit.Must(r.primary.drains.hold(r.t.Context()))
			restart := testkit.Must(r.primary.Finish())
			r.expectShown(toNone)
			testkit.Check(r.t, r.primary.LeaveToSnapshots())
			r.expectShown(want)

			restart()
			<-time.After(aMoment)
			resume()
			<-time.After(aMoment)
			r.changeAndCall("recovery")
			r.expectShown(toNone)
			<-time.After(slowStart)
			r.expectShown(toAll)
		})
	}
}

func TestReadersKeepHearingThatCutsAreHiddenFromThem(t *testing.T) {
	for name, hide := range map[string]func(*rig){
		"a lock":   func(r *rig) { r.locked.Store(true); r.changeUnasked("half") },
		"a stream": func(r *rig) { r.subscribe(r.post("a", "/progress")) },
	} {
		withLiveReaders(t, "/healthz", func(r *rig) {
			hide(r)
			<-time.After(11 * time.Second)
			before := r.primary.commits.entries.Load()
			soon := map[string]uint64{"a lock": 1}[name] // Without a lock, the primary could show half of the write.
			<-time.After(10 * time.Second)
			if r.primary.commits.entries.Load() != before+soon {
				t.Errorf("beside %s, readers got %d more reports", name, r.primary.commits.entries.Load()-before)
			}
			<-time.After(6 * time.Minute)
			before = r.primary.commits.entries.Load()
			<-time.After(5 * time.Minute)
			if r.primary.commits.entries.Load() == before {
				t.Errorf("beside %s, readers get no more reports", name)
			}
		})
	}
}

func TestLocksHideWorkFromTheSnapshotsOfASpecWithScratch(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.scratch = []string{"cache"}
		r.locked.Store(true)
		r.failOver()
		if !r.primary.cfg.Spec.WatchesLocks() {
			r.t.Error("the mount would report no lock")
		}
		<-time.After(2 * slowStart)
		r.changeUnasked("under a lock that is kept for life")
		r.expectShown(toNone)
		r.locked.Store(false)
		r.changeUnasked("whole")
		<-time.After(2 * slowStart)
		r.locked.Store(true)
		r.changeUnasked("half")
		r.expectShown(toNone)
	})
}

func TestNoReaderIsShownHalfOfAJobThatHasHeldItsLockSinceTheStart(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.locked.Store(true)
		r.failOver()
		<-time.After(2 * slowStart)
		r.changeUnasked("half")
		r.expectShown(toNone)
	})
}

func TestALockThatIsKeptForLifeIsReportedOnceAndCostsReadsNoEntries(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.locked.Store(true)
		r.failOver()
		<-time.After(2 * slowStart)
		r.changeUnasked("kept")
		r.expectShown(toNone)
		before := r.primary.commits.entries.Load()
		for range 20 {
			r.expect(r.get(), "1")
		}
		if entries := r.primary.commits.entries.Load() - before; entries > 0 {
			t.Errorf("reads have put %d entries into the log", entries)
		}
		<-time.After(time.Minute)
		if told := r.toldOfLock.Load(); told != 1 {
			t.Errorf("the tenant was told %d times", told)
		}
	})
}

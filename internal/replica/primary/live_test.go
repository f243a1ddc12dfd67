package primary

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	slowStart, aMoment = time.Second, 100 * time.Millisecond

	toAll, toSnapshots, toNone = "all readers", "snapshots", "no reader"
)

func withLiveReaders(t *testing.T, health string, test func(*rig)) {
	withRig(t, func(r *rig) {
		r.readers, r.startTime, r.health = spec.ReadersLive, slowStart, health
		r.failOver()
		<-time.After(2 * slowStart)
		test(r)
	})
}

// expectShown says who may be shown the latest cut.
func (r *rig) expectShown(want string) {
	r.t.Helper()
	<-time.After(aMoment)
	r.mu.Lock()
	defer r.mu.Unlock()
	got := toAll
	if !r.lastQuiet {
		got = toNone
	} else if testkit.Must(locks.ParseReport(r.lastLocks)).WriteHeld() {
		got = toSnapshots
	}
	if got != want {
		r.t.Errorf("the last cut is for %s, want %s", got, want)
	}
}

// changeUnasked makes a file, as a background job would.
func (r *rig) changeUnasked(name string) {
	testkit.Must(r.primary.cfg.Head.Create(volume.RootInode, name, volume.NewFile{Mode: syscall.S_IFREG}, 0))
	r.changes.Add(1)
	r.primary.wantCut(0)
}

func (r *rig) changeDuringWrite(name string, locked bool) {
	write := r.post(name, "/call-out")
	<-time.After(aMoment / 2)
	r.tookLock.Store(locked)
	r.changeUnasked(name)
	<-write.done
}

func TestNothingOfAStartUpIsShownToLiveReaders(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		r.failOver()
		r.changeUnasked("recovery")
		r.expectShown(toNone)
		<-time.After(slowStart)
		r.expectShown(toAll)
	})
}

func TestACutBetweenTheAppsDeathAndTheNewsIsNotShown(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.primary.app.current().App.(*counter).lostSidecar.Store(true)
		r.changeUnasked("half")
		r.expectShown(toNone)
	})
}

func TestAfterA5xxLiveReadersWaitForHealth(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.post("a", "/failing")
		r.expectShown(toNone)
		<-time.After(slowStart)
		r.expectShown(toAll)
	})
}

func TestAWriteThatMayNotHaveEndedBarsLiveReadersUntilTheNextStart(t *testing.T) {
	for uri, health := range map[string]string{"/broken": "/healthz", "/endless": "/healthz", "/failing": ""} {
		withLiveReaders(t, health, func(r *rig) {
			<-r.post("a", uri).done
			r.expect(r.post("b", "/"), "2")
			if r.expectShown(toSnapshots); r.primary.Stats().NoLiveReaders == nil {
				r.t.Errorf("after %s the tenant is not told", uri)
			}
			testkit.Check(r.t, r.primary.app.current().Close())
			<-time.After(2 * slowStart)
			r.expectShown(toAll)
		})
	}
}

func TestARunningCommandHidesItsCutsFromReaders(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		near, far := net.Pipe()
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_ = r.primary.Exec(r.t.Context(), "tenant", near, func() error { return nil }) // its client leaves
		}()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		<-time.After(aMoment)
		r.changeUnasked("half")
		r.expectShown(toNone)
		testkit.Check(r.t, far.Close())
		<-ended
		r.expectShown(toAll)
	})
}

func TestAJobThatHoldsNoLockBarsLiveReadersForItsRelease(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.release = 1
		r.failOver()
		<-time.After(2 * slowStart)
		r.locked.Store(true)
		r.changeUnasked("locked")
		<-time.After(aMoment)
		r.locked.Store(false)
		r.changeUnasked("unlocking")
		r.expectShown(toNone) // until `health` shows that the job has not died
		<-time.After(slowStart)
		r.expectShown(toAll)

		r.changeUnasked("unlocked")
		r.expectShown(toSnapshots)
		r.failOver()
		<-time.After(2 * slowStart)
		if r.expectShown(toSnapshots); !errors.Is(r.primary.Stats().NoLiveReaders, errBackground) {
			r.t.Error("the next primary has forgotten the job")
		}
		r.release = 2
		r.failOver()
		<-time.After(2 * slowStart)
		r.expectShown(toAll)
	})
}

// A job that crashes at once holds its lock at no cut.
func TestAJobWhoseLockComesAndGoesBetweenTwoCutsIsShownOnlyAfterHealth(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		for _, name := range []string{"half", "half again"} {
			r.expectShown(toAll)
			r.tookLock.Store(true)
			r.changeUnasked(name)
			r.expectShown(toNone)
			<-time.After(slowStart)
		}
		r.tookLock.Store(true)
		r.expect(r.post("b", "/"), "4")
		r.expectShown(toAll) // A write's own lock asks for no check.
	})
}

// The job's lock and its change pass for the write's, and only the end of its process gives it away.
func TestALockedJobThatDiesDuringAWriteIsNotShown(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		write := r.post("a", "/slow")
		<-time.After(aMoment)
		r.primary.app.current().App.(*counter).unhealthy.Store(true)
		r.tookLock.Store(true)
		r.changeUnasked("half")
		close(r.finishSlow)
		r.expect(write, "1")
		<-time.After(2 * slowStart)
		r.expectShown(toNone)
	})
}

func TestWithoutHealthALockThatWentWithItsProcessBarsLiveReaders(t *testing.T) {
	withLiveReaders(t, "", func(r *rig) {
		r.tookLock.Store(true)
		r.expect(r.post("a", "/"), "1")
		r.expectShown(toAll)
		r.tookLock.Store(true)
		r.ownerExited.Store(true)
		r.changeUnasked("half")
		r.expectShown(toSnapshots)
		testkit.Check(r.t, r.primary.app.current().Close())
		<-time.After(2 * slowStart)
		r.changeDuringWrite("whole", false)
		r.expectShown(toAll)
	})
}

// A script that runs for each request may well take a lock to answer `health`.
func TestAProcessThatEndsAndHasChangedNothingAsksForNoCheck(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.tookLock.Store(true)
		r.ownerExited.Store(true)
		r.expect(r.post("a", "/"), "1") // which changes only the ledger, as far as the mount counts
		r.expectShown(toAll)
	})
}

func TestAnEarlierLockDoesNotHideAJobThatHoldsNone(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.tookLock.Store(true)
		r.expect(r.post("a", "/"), "1")
		r.expectShown(toAll)
		r.changeUnasked("half")
		r.expectShown(toSnapshots)
	})
}

func TestWhatAWebSocketsMessageDoesDuringAWriteIsNotShown(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.subscribe(r.getAt("/socket"))
		r.changeDuringWrite("whole", true)
		r.expectShown(toAll) // An app that takes locks keeps its readers.
		r.changeDuringWrite("half", false)
		r.expectShown(toSnapshots)
	})
}

// Such as a migration that an entry point runs.
func TestAProcessThatEndedDuringTheStartCostsNoLiveReaders(t *testing.T) {
	for _, health := range []string{"", "/healthz"} {
		withLiveReaders(t, health, func(r *rig) {
			r.failOver()
			r.tookLock.Store(true)
			r.ownerExited.Store(true)
			r.changeUnasked("migration")
			<-time.After(3 * slowStart)
			r.expectShown(toAll)
		})
	}
}

// The app serves before any cut has taken in its migration.
func TestAProcessThatEndedAtTheLastMomentOfTheStartCostsNoLiveReaders(t *testing.T) {
	withLiveReaders(t, "", func(r *rig) {
		r.failOver()
		<-time.After(aMoment)
		r.tookLock.Store(true)
		r.ownerExited.Store(true)
		r.changes.Add(1)
		<-time.After(3 * slowStart)
		r.changeDuringWrite("whole", false)
		r.expectShown(toAll)
	})
}

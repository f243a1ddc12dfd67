package primary

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/visibility"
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
	} else if report := testkit.Must(locks.ParseReport(r.lastLocks)); report.WriteHeld() || report.BarsLiveReaders() {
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
	r.primary.commits.wantCut(0)
}

// changeAndCall is changeUnasked in a start, which only a call has cut.
func (r *rig) changeAndCall(name string) {
	synctest.Wait()
	r.changeUnasked(name)
	testkit.Check(r.t, r.primary.AwaitOutbound(r.t.Context()))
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
		r.changeAndCall("recovery")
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
	for uri, health := range map[string]string{"/broken": "/healthz", "/endless": "/healthz", "/given-up": "/healthz", "/failing": ""} {
		withLiveReaders(t, health, func(r *rig) {
			<-r.post("a", uri).done
			r.expect(r.post("b", "/"), "2")
			r.expectShown(toSnapshots)
			if r.primary.Stats().NoLiveReaders == nil {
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
		r.expectShown(toSnapshots)
		if !errors.Is(r.primary.Stats().NoLiveReaders, visibility.ErrBackground) {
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

// The start-up took more locks than can be traced. The last is still held, and then goes with its process.
func TestALockThatOutlastsTheStartIsDoubtedIfItsOwnerIsNotKnown(t *testing.T) {
	withLiveReaders(t, "", func(r *rig) {
		r.failOver()
		<-time.After(aMoment)
		r.untraced.Store(true)
		r.tookLock.Store(true)
		r.locked.Store(true)
		r.changeAndCall("migration")
		<-time.After(aMoment)
		r.tookLock.Store(false)
		<-time.After(2 * slowStart)
		r.locked.Store(false)
		r.changeUnasked("half")
		r.expectShown(toSnapshots)
		if !errors.Is(r.primary.Stats().NoLiveReaders, visibility.ErrOwnerGone) {
			t.Errorf("the reason is: %v", r.primary.Stats().NoLiveReaders)
		}
	})
}

// Its taker lives. The process that had inherited it, or been sent it, may have left no trace but the count.
func TestTheEndOfAnyProcessCountsBesideALockThatCanBeShared(t *testing.T) {
	for health, doubted := range map[string]string{"": toSnapshots, "/healthz": toNone} {
		withLiveReaders(t, health, func(r *rig) {
			exits := &r.primary.app.current().App.(*counter).exits
			exits.Add(1)
			r.changeDuringWrite("under a process's own lock", true)
			r.changeDuringWrite("whole", true)
			r.expectShown(toAll)
			r.sharedLock.Store(true)
			r.changeDuringWrite("whole too", true)
			r.expectShown(toAll)
			exits.Add(1)
			r.changeDuringWrite("half", true)
			r.expectShown(doubted)
		})
	}
}

// The write succeeds, takes no lock and loses no process.
func TestAWritesChangesAreShownOnlyIfHealthSucceedsAfterThem(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		app := r.primary.app.current().App.(*counter)
		app.slowHealth.Store(true)
		r.changeDuringWrite("whole", false)
		r.expectShown(toNone)
		<-time.After(slowStart)
		r.expectShown(toAll)

		app.unhealthy.Store(true)
		r.changeDuringWrite("half", false)
		<-time.After(2 * slowStart)
		r.expectShown(toNone)
	})
}

// A server with one thread undoes a write's half before it gets to `health`, which so says nothing of the cut.
func TestACutIsNotShownIfFilesChangeBeforeHealthAnswers(t *testing.T) {
	expectCutHidden(t, func(r *rig) { r.changes.Add(1) })
}

func TestACutIsNotShownIfFilesChangeInTheCacheBeforeHealthAnswers(t *testing.T) {
	expectCutHidden(t, func(r *rig) { r.cachedChanges.Add(1) })
}

// expectCutHidden calls change while `health` is being asked about a cut, which live readers must then not be shown.
func expectCutHidden(t *testing.T, change func(*rig)) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		const takes = visibility.HealthPatience / 2
		r.primary.app.current().App.(*counter).healthTime.Store(int64(takes))
		time.AfterFunc(takes/2, func() {
			r.tookLock.Store(true)
			change(r)
		})
		r.changeDuringWrite("half", true)
		r.mu.Lock()
		if r.lastQuiet {
			t.Error("the cut with the write's half is for all readers")
		}
		r.mu.Unlock()
		<-time.After(2 * slowStart)
		r.expectShown(toAll)
	})
}

// SQLite takes a write lock for a moment at the first read after a write.
func TestTheLockThatHealthTakesDoesNotHideAJobThatHoldsNone(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.primary.app.current().App.(*counter).healthLocks.Store(true)
		r.changeDuringWrite("whole", true)
		r.expectShown(toAll)
		r.changeUnasked("half")
		r.expectShown(toSnapshots)
	})
}

func TestASlowHealthTakesLittleOfTheWritesTime(t *testing.T) {
	for _, takes := range []time.Duration{40 * time.Millisecond, 300 * time.Millisecond} {
		withLiveReaders(t, "/healthz", func(r *rig) {
			var sent int
			write := func() time.Duration {
				began := time.Now()
				sent++
				r.changeDuringWrite(fmt.Sprint("file", sent), true)
				return time.Since(began)
			}
			usual := write()
			app := r.primary.app.current().App.(*counter)
			app.healthTime.Store(int64(takes))
			var waited, shown time.Duration
			for range 200 {
				took := write()
				r.mu.Lock()
				if waited += took; r.lastQuiet {
					shown += took
				}
				r.mu.Unlock()
			}
			if waited > 200*usual*12/10 || shown == 0 {
				t.Errorf("with a `health` of %v, writes of %v took %v each, and readers were up to date for %v", takes, usual, waited/200, shown)
			}
			<-time.After(visibility.HealthShare * takes)
			r.expectShown(toAll)

			<-time.After(visibility.HealthSavings)
			app.unhealthy.Store(true)
			if took := write(); took >= usual+takes {
				t.Errorf("a lone write took %v", took)
			}
			r.expectShown(toNone)
			<-time.After(visibility.HealthShare * takes)
			r.expectShown(toNone)
		})
	}
}

// A backup drains the primary to get one quiet cut.
func TestADrainEndsInAQuietCutThoughHealthIsSlow(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.primary.app.current().App.(*counter).healthTime.Store(int64(visibility.HealthPatience / 2))
		r.changeDuringWrite("first", true)
		r.changeDuringWrite("second", true)
		r.expectShown(toNone)
		defer testkit.Must(r.primary.drains.hold(r.t.Context()))()
		r.expectShown(toAll)
	})
}

// As SQLite's does, if its index is not declared. Writes go on as soon as a backup's pause ends.
func TestAPauseEndsInAQuietCutThoughHealthChangesAFile(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		app := r.primary.app.current().App.(*counter)
		app.healthLocks.Store(true)
		app.healthChanges.Store(true)
		app.startTime = visibility.HealthPatience / 2 // which is also how long it takes to be healthy again
		app.healthTime.Store(int64(visibility.HealthPatience / 2))
		r.changeDuringWrite("first", true)
		r.changeDuringWrite("second", true)
		defer testkit.Must(r.primary.drains.hold(r.t.Context()))()
		r.expectShown(toNone)
		r.primary.CutUntilQuiet(r.t.Context())
		r.expectShown(toAll)
	})
}

func TestAPauseDoesNotWaitLongForAnAppThatStaysUnhealthy(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.primary.app.current().App.(*counter).unhealthy.Store(true)
		r.changeDuringWrite("half", true)
		defer testkit.Must(r.primary.drains.hold(r.t.Context()))()
		began := time.Now()
		r.primary.CutUntilQuiet(r.t.Context())
		if time.Since(began) > visibility.HealthPatience {
			t.Errorf("it took %v", time.Since(began))
		}
		r.expectShown(toNone)
	})
}

// Each drain asks out of turn, which must not add up to a wait that outlasts the last write by minutes.
func TestReadersCatchUpSoonAfterManyDrainsThoughHealthIsSlow(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		const takes = visibility.HealthPatience / 2
		r.primary.app.current().App.(*counter).healthTime.Store(int64(takes))
		for i := range 20 {
			r.changeDuringWrite(fmt.Sprint("file", i), true)
			testkit.Must(r.primary.drains.hold(r.t.Context()))()
		}
		r.changeDuringWrite("last", true)
		<-time.After((visibility.HealthShare + 1) * takes)
		r.expectShown(toAll)
	})
}

// The writes' answers wait for such a pass.
func TestOnePassOverTheFilesFollowsHealth(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.changeDuringWrite("whole", true)
		r.expectShown(toAll)
		if r.extraPasses.Load() != 1 {
			t.Errorf("there were %d", r.extraPasses.Load())
		}
	})
}

func TestBackupsAreToldOfAnUnansweredWriteUntilTheNextStart(t *testing.T) {
	for _, readers := range []spec.Readers{spec.ReadersNone, spec.ReadersSnapshot, spec.ReadersLive} {
		for uri, restart := range map[string]func(*rig){
			"/broken":   func(r *rig) { testkit.Check(r.t, r.primary.app.current().Close()) },
			"/endless":  (*rig).failOver,
			"/given-up": (*rig).failOver,
		} {
			withRig(t, func(r *rig) {
				expect := func(when string, marked bool) {
					<-time.After(2 * slowStart)
					r.mu.Lock()
					defer r.mu.Unlock()
					if mark := locks.Unanswered(r.lastLocks); mark != 0 != marked || !r.lastQuiet {
						t.Errorf("readers %v, %s: %s the mark is %d, and quiet is %v", readers, uri, when, mark, r.lastQuiet)
					}
				}
				r.readers = readers
				r.failOver()
				r.expect(r.post("a", "/"), "1")
				expect("at first", false)
				<-r.post("b", uri).done
				expect("after the write", true)
				r.expect(r.post("c", "/"), "3")
				expect("after another", true)
				restart(r)
				expect("after a start", false)
			})
		}
	}
}

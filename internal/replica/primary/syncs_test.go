package primary

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (c *counter) HoldSyncs(holder container.SyncHolder) { c.syncs.Store(holder.(*syncGate)) }

func (c *counter) Interruptions() (uint64, bool) {
	return c.interruptions.Load(), !c.syncsAreUnheld.Load()
}

// database plays an app with `hold: sync`.
type database struct {
	r   *rig
	app *counter
}

// startDatabase returns once the app has been launched, and has become healthy unless it has a startTime.
func (r *rig) startDatabase() database {
	r.ports = []spec.Port{{Name: "synced", Port: 6379, Hold: spec.HoldSync}}
	r.failOver()
	return r.database()
}

// startWithUncommittedWrite returns a database that has made a write, which cannot commit before releaseCommits.
func (r *rig) startWithUncommittedWrite() database {
	db := r.startDatabase()
	r.holdCommits()
	db.write()
	return db
}

func (r *rig) database() database {
	<-time.After(time.Second)
	r.primary.app.launching.Lock()
	defer r.primary.app.launching.Unlock()
	return database{r, r.primary.app.container.(*counter)}
}

func (d database) write() { testkit.Must(d.app.count(&exchange.Request{Write: true, Key: "row"})) }

func (d database) sync() <-chan error { return inBackground(d.app.syncs.Load().AwaitSync) }

func (d database) show() <-chan error {
	hold := d.app.syncs.Load().Hold()
	return inBackground(func() error { return hold.Wait(context.Background()) })
}

func inBackground(wait func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- wait() }()
	return result
}

func (d database) expect(result <-chan error, want string) {
	d.r.t.Helper()
	got := "held"
	select {
	case err := <-result:
		if got = "passed"; err != nil {
			got = "failed"
		}
	case <-time.After(100 * time.Millisecond):
	}
	if got != want {
		d.r.t.Fatalf("it %s, want %q", got, want)
	}
}

func TestASyncWaitsForItsCommitAndBytesDoNot(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startWithUncommittedWrite()
		first := db.sync()
		db.expect(first, "held")
		db.expect(db.show(), "passed")
		nothingNew := db.sync() // The write may be its caller's too.
		db.expect(nothingNew, "held")
		r.releaseCommits()
		db.expect(first, "passed")
		db.expect(nothingNew, "passed")
	})
}

func TestADeposedPrimarysSyncsNeverSucceed(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startWithUncommittedWrite()
		waiting := db.sync()
		db.expect(waiting, "held")
		r.primary.Stop()
		db.expect(waiting, "failed")
		db.expect(db.sync(), "failed")
	})
}

func TestASyncWithNothingToSaveWaitsForAQuorum(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startDatabase()
		r.deposed.Store(true)
		synced := db.sync()
		db.expect(synced, "held")
		r.syncedWrite()
		shown := db.show()
		db.expect(shown, "held")
		r.deposed.Store(false)
		testkit.Check(r.t, <-synced, <-shown)
	})
}

func TestADeposedPrimaryShowsNothingUnderHoldSync(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startDatabase()
		r.unleased.Store(true) // Nobody is elected before that.
		r.deposed.Store(true)
		db.expect(db.show(), "failed")
	})
}

func TestWithoutALeaseBytesWaitForAQuorum(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startWithUncommittedWrite()
		r.unleased.Store(true)
		shown := db.show()
		db.expect(shown, "held")
		r.releaseCommits()
		db.expect(shown, "passed")
	})
}

func TestSyncsShareCutsAndCutsDoNotWaitForCommits(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startDatabase()
		r.holdCommits()
		before := r.primary.Stats().Cuts
		var all sync.WaitGroup
		for range 3 {
			for range 50 {
				db.write()
				result := db.sync()
				all.Go(func() { testkit.Check(t, <-result) })
				synctest.Wait()
			}
			<-time.After(time.Millisecond)
		}
		if cuts := r.primary.Stats().Cuts - before; cuts != 6 { // for the first of each burst, and for the rest
			t.Errorf("three bursts of syncs took %d cuts, want 6", cuts)
		}
		r.releaseCommits()
		all.Wait()
	})
}

func TestSyncsWithNothingToSaveTakeNoEntry(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startDatabase()
		db.write()
		before := r.primary.commits.entries.Load()
		for range 300 {
			testkit.Check(t, <-db.sync())
		}
		if entries := r.primary.commits.entries.Load() - before; entries != 1 || r.confirms.Load() < 299 {
			t.Errorf("300 syncs after one write took %d entries and %d confirmations", entries, r.confirms.Load())
		}
	})
}

func TestASyncsCutDoesNotWaitForTheRequestThatMadeIt(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startDatabase()
		request := r.post("a", "/slow")
		synctest.Wait()
		began := time.Now()
		testkit.Check(t, <-db.sync())
		if time.Since(began) >= patience {
			t.Errorf("the sync took %v on the fake clock", time.Since(began))
		}
		close(r.finishSlow)
		r.expect(request, "1")
	})
}

func TestBytesWaitForAWriteThatSyncedByItself(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startWithUncommittedWrite()
		r.syncedWrite()
		shown := db.show()
		db.expect(shown, "held")
		r.releaseCommits()
		db.expect(shown, "passed")

		r.holdCommits()
		db.write()
		r.syncedWrite()
		r.primary.Stop()
		db.expect(db.show(), "failed")
	})
}

func TestBytesWaitForASyncThatASignalInterrupted(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startWithUncommittedWrite()
		db.app.interruptions.Add(1)
		first, second := db.show(), db.show()
		db.expect(first, "held")
		db.expect(second, "held")
		r.releaseCommits()
		db.expect(first, "passed")
		db.expect(second, "passed")

		r.holdCommits()
		db.write()
		db.expect(db.show(), "passed")
		r.releaseCommits()
	})
}

func TestBytesWaitForAQuorumWhereSyncsCannotBeHeld(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startWithUncommittedWrite()
		db.app.syncsAreUnheld.Store(true)
		shown := db.show()
		db.expect(shown, "held")
		r.releaseCommits()
		db.expect(shown, "passed")
	})
}

func TestBytesWaitForTheSyncsOfATrialStart(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startTime, r.proven = time.Minute, func() error { return nil }
		db := r.startWithUncommittedWrite()
		db.expect(db.sync(), "passed")
		early := db.show()
		<-time.After(r.startTime - time.Second)
		db.expect(early, "held")
		late := db.show()
		db.expect(late, "held")
		r.releaseCommits()
		db.expect(early, "passed")
		db.expect(late, "passed")
	})
}

func TestBytesWaitForWhatAnEarlierRunNeverSynced(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startWithUncommittedWrite()
		testkit.Check(t, db.app.Close())
		shown := r.database().show()
		db.expect(shown, "held")
		r.releaseCommits()
		db.expect(shown, "passed")
	})
}

func TestAStoppingAppsSyncsReturnAndItsBytesWait(t *testing.T) {
	withRig(t, func(r *rig) {
		db := r.startDatabase()
		defer testkit.Must(r.primary.drains.hold(r.t.Context()))()
		db.write()
		waiting := db.sync()
		db.expect(waiting, "held")
		finished := make(chan func())
		go func() { finished <- testkit.Must(r.primary.Finish()) }()
		db.expect(waiting, "passed")
		db.expect(db.sync(), "passed")
		shown := db.show()
		db.expect(shown, "held")
		defer (<-finished)()
		db.expect(shown, "passed")
	})
}

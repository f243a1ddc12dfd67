package archiver

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/testkit"
)

// joiner returns a member that has just been given its copy.
func (r *rig) joiner() *Archiver {
	a := r.member()
	a.Copied(r.volume)
	return a
}

// look has a member with a stand-in look at the store once, and reports whether it still keeps that.
func (r *rig) look(a *Archiver) (keeps bool) {
	r.clock.Add(int64(time.Minute))
	a.Tick(false)
	r.must(a.roundEnded.Until(r.t.Context(), func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		keeps = a.standIn != nil
		return !keeps || !a.standIn.isBusy
	}))
	return keeps
}

// crashDuringFirstBase has a founder take writes and crash. It returns them, once the next leader has stored a base.
func (r *rig) crashDuringFirstBase(founder, next *Archiver, storesLog bool) []moment {
	early := r.writes(2)
	if storesLog {
		r.awaitRound(founder)
	}
	early = append(early, r.unshipped(1)...)
	r.crash(founder)
	if !r.look(next) {
		r.t.Fatal("the stand-in was given up before any base was stored")
	}
	r.elect(next)
	r.must(r.flush(next, false))
	r.settle(next)
	if r.look(next) {
		r.t.Fatal("the stand-in is still kept")
	}
	return append(early, r.shipped(next)...)
}

func TestACrashDuringAnIncarnationsFirstBaseLeavesNoGap(t *testing.T) {
	for _, storesLog := range []bool{false, true} {
		for writesAtStart := range 2 {
			r := newRig(t)
			r.record.State = catalog.Creating
			r.holdBases()
			founder := r.found()
			r.writes(writesAtStart)
			next := r.joiner()
			if !storesLog {
				r.store.fill()
			}
			r.locked(func() { r.record.State = catalog.Ready })
			r.expect(r.crashDuringFirstBase(founder, next, storesLog)...)
			r.expectWhole(true)
		}
	}
}

func TestACrashDuringTheFirstBaseAfterARestoreLeavesNoGap(t *testing.T) {
	for _, storesLog := range []bool{false, true} {
		r := newRig(t)
		a := r.lead()
		last := r.write(true)
		r.retire(a)
		old := r.record
		r.reincarnate(true)
		named, founder, next := r.record, r.member(), r.member()
		r.locked(func() { r.record = old })
		r.beginTerm()
		next.Copied(r.volume)
		beforeTakeover := moment{r.now(), last.text}
		r.write(true) // The successor inherits the keys.
		named.Endings[0].At = r.now()
		r.locked(func() { r.record = named })
		r.holdBases()
		if !storesLog {
			r.store.fill()
		}
		founder.Found()
		r.elect(founder)
		r.awaitRound(founder)
		r.expect(append(r.crashDuringFirstBase(founder, next, storesLog), beforeTakeover)...)
		r.expectWhole(true)
	}
}

func TestAStandInIsNotStoredBesideTheFoundersBase(t *testing.T) {
	for _, isEarlier := range []bool{false, true} {
		r := newRig(t)
		r.record.State = catalog.Creating
		next := r.member()
		if isEarlier {
			next.Copied(r.volume)
			r.write(true)
		}
		founder := r.found()
		next.Copied(r.volume)
		r.locked(func() { r.record.State = catalog.Ready })
		r.shipped(founder)
		r.settle(founder)
		if r.look(next) {
			t.Error("the stand-in is still kept")
		}
		r.expectBases(1)
	}
}

func TestAStandInGivesWayOnAFullDisk(t *testing.T) {
	r := newRig(t)
	r.record.State = catalog.Creating
	next := r.joiner()
	r.write(true)
	next.Relieve()
	testkit.Await(t, "it is given up", func() bool { return !r.look(next) })
}

// A large copy arrives long after its version was the present one.
func TestAStandInIsNotDatedAfterTheWritesThatFollowIt(t *testing.T) {
	for _, copying := range []time.Duration{time.Second, time.Hour} {
		r := newRig(t)
		r.record.State = catalog.Creating
		r.holdBases()
		founder, next := r.found(), r.member()
		r.wall.Add(int64(copying))
		next.Copied(r.volume)
		arrived := time.Unix(0, r.wall.Load())
		r.wall.Add(-int64(copying))
		r.locked(func() { r.record.State = catalog.Ready })
		moments := r.crashDuringFirstBase(founder, next, false)
		r.expect(append(moments, moment{arrived, moments[len(moments)-1].text})...)
	}
}

func TestARestartOfEveryCopyDuringTheFirstBaseLeavesNoGap(t *testing.T) {
	if testkit.KnownBug(t, "the base that it needs is missing") {
		return
	}
	r := newRig(t)
	r.record.State = catalog.Creating
	r.holdBases()
	founder := r.found()
	r.joiner()
	r.locked(func() { r.record.State = catalog.Ready })
	early := r.writes(2)
	r.awaitRound(founder)
	r.crash(founder)
	r.stopAll()
	r.lead()
	r.expect(early...)
}

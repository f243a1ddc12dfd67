package archiver

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (r *rig) expectWhole(want bool) {
	r.t.Helper()
	if survey := r.survey(); survey.IsWhole() != want {
		r.t.Fatalf("the survey has the damage %v, and the gaps %v", survey.Damage, survey.Gaps)
	}
}

func TestTheMomentsBeforeACrashAreRestoredFromAMemberThatHasRestarted(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	last := append(r.unshipped(2), r.deploy(spec.Archive{}), r.write(false))
	r.crash(a)
	r.shipped(r.lead())
	for _, m := range last {
		r.expectRunnable(m)
	}
}

func TestADeposedLeadersBaseHidesNoWrite(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.shipped(a)
	r.settle(a)
	stale := testkit.Must(r.volume.Leap(true))
	defer stale.Close()
	later := r.shipped(a)
	base := testkit.Must(describe(r.volume, stale, r.now()))
	timeline := r.archive.Timeline(r.record.ID, r.restarts)
	testkit.Must(timeline.SaveSnapshot(t.Context(), base, stale, func() bool { return true }))
	r.expect(later...)
}

func TestALossDoesNotPassForPruning(t *testing.T) {
	for _, pattern := range []string{"", "snapshots/*", "records/*begin"} {
		r := restoredTwice(t)
		lost := r.objects(pattern)
		for _, path := range lost[:len(lost)/3] { // of the first incarnation
			r.must(os.RemoveAll(path))
		}
		r.expectWhole(false)
	}

	r := restoredTwice(t)
	a := r.members[0]
	r.shipped(a)
	r.must(r.flush(a, true))
	r.shipped(a)
	r.settle(a)
	r.age(2 * time.Hour)
	r.must(r.flush(a, true))
	r.settle(a)
	r.expectBases(2)
	r.expectWhole(true)
	r.must(os.Remove(r.objects("snapshots/*base")[0]))
	r.expectWhole(false)
}

func TestAnErasedNamesakeIsNotMissed(t *testing.T) {
	r := newRig(t)
	r.retire(r.lead())
	deleted := archive.OwnerOf(r.record)
	r.reincarnate(false)
	r.settle(r.lead())
	r.must(r.archive.Erase(t.Context(), deleted))
	r.expectBases(1)
	r.expectWhole(true)
}

func TestAFullStoreCanBeErased(t *testing.T) {
	r := restoredTwice(t)
	r.stopAll()
	r.store.fill()
	r.must(r.archive.Erase(t.Context(), archive.OwnerOf(r.record)))
	if len(testkit.Must(os.ReadDir(r.dir))) > 0 {
		t.Errorf("the store still has %v, or an image", r.objects("*/*"))
	}
}

func TestAGapFailsASurveyUntilItIsOlderThanKeep(t *testing.T) {
	for name, loseWrites := range map[string]func(*rig, *Archiver){
		"the log moves on": func(r *rig, a *Archiver) {
			r.locked(func() { clear(r.log) })
			r.must(r.flush(a, false))
		},
		"and the members restart": func(r *rig, _ *Archiver) {
			r.restart()
			clear(r.log)
			r.lead()
		},
		"the service is recovered": func(r *rig, a *Archiver) {
			r.crash(a)
			r.reincarnate(true)
			r.must(r.flush(r.found(), false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a := r.lead()
			r.settle(a)
			r.members = nil // No round may store these.
			lost := r.writes(2)
			r.members = []*Archiver{a}
			r.locked(func() { delete(r.log, r.last-1) })
			loseWrites(r, a)
			r.shipped(r.members[0])
			r.retire(r.members[0])
			if len(r.restorable(lost)) > 0 {
				t.Error("a moment in the gap was not refused")
			}
			r.expectWhole(false)
			r.wall.Add(int64(2 * time.Hour))
			r.expectWhole(true)
		})
	}
}

func TestAnotherHistoryIsNotAddedToATimeline(t *testing.T) {
	r := newRig(t)
	r.shipped(r.lead())
	stored := r.last
	r.unshipped(2)
	r.restart()
	other := r.log[stored]
	other.Data = r.log[stored-1].Data
	r.log[stored] = other
	before := r.objects("segments/*")
	r.lead()
	if !slices.Equal(r.objects("segments/*"), before) {
		t.Errorf("the segments %v have become %v", before, r.objects("segments/*"))
	}
}

func TestARestartStoresNothingOfATimeWithoutAnArchive(t *testing.T) {
	r := newRig(t)
	r.shipped(r.lead())
	r.deploy(spec.Archive{None: true})
	private := r.writes(2)[0]
	r.restart()
	r.deploy(spec.Archive{})
	r.lead()
	r.expectFailure(private, archive.ErrNotArchived, "")
	r.expectWhole(true)
}

func TestAStoreThatIsLeftGetsTheLastWritesOfItsTime(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	last := r.unshipped(3)
	private := r.deploy(spec.Archive{None: true})
	for _, isFull := range []bool{true, false} {
		if !isFull {
			r.store.fault.Store(nil)
		}
		r.awaitRound(a)
		r.must(a.roundEnded.Until(t.Context(), func() bool { return !a.departing.Load() }))
	}
	r.expect(append(last, moment{private.at, last[2].text})...)
}

func TestASuccessorsTimeBeginsWhenItHasTheName(t *testing.T) {
	r := newRig(t)
	old, present := r.lead(), r.record
	r.settle(old)
	r.members = nil
	r.reincarnate(true)
	next, successor := r.record, r.member()
	r.locked(func() { r.record = present })
	successor.Found()
	successor.Lead(true)
	r.awaitRound(successor)
	r.members = []*Archiver{old}
	meanwhile := r.writes(2)
	r.retire(old)
	meanwhile = append(meanwhile, moment{r.now(), meanwhile[1].text})

	r.members = []*Archiver{successor}
	r.locked(func() { r.record = next })
	r.beginTerm()
	r.awaitRound(successor)
	r.expect(r.shipped(successor)...)
	for _, m := range meanwhile {
		if plan, err := r.archive.Plan(t.Context(), "shop", m.at); err != nil || plan.Timeline.Service != present.ID {
			t.Errorf("the state %s is taken from %v: %v", m.text, plan.Timeline.Service, err)
		}
	}
	r.expectWhole(true)
}

func TestNoTimePastTheEndOfALostClusterIsRestoredUnforced(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	stored := r.shipped(a)[2]
	r.unshipped(1)
	r.crash(a)
	r.record = catalog.Service{ID: id.Service{Name: "shop"}, State: catalog.Deleted}
	restoreAt := func(at time.Time, force bool) (string, error) {
		return r.restoreDeleted(func(o *restore.Origin) (*restore.Moment, error) { return o.At(t.Context(), at, force) })
	}
	text, err := restoreAt(r.now(), false)
	refusal, ok := errors.AsType[*archive.Unproven](err)
	if !ok {
		t.Fatalf("got %q: %v", text, err)
	}
	for at, force := range map[time.Time]bool{refusal.Before: false, r.now(): true} {
		if text, err := restoreAt(at, force); text != stored.text {
			t.Errorf("with force %t, got %q: %v", force, text, err)
		}
	}
}

func TestNowIsALostClustersLastStateUnlessARecordShowsMore(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	stored := r.shipped(a)[2]
	r.store.fill()
	r.write(true)
	r.crash(a)
	early := r.objects("segments/*")
	a = r.lead()
	r.retire(a)
	r.record = catalog.Service{ID: id.Service{Name: "shop"}, State: catalog.Deleted}
	restoreNow := func(o *restore.Origin) (*restore.Moment, error) {
		m, _, err := o.Now(t.Context(), r.now(), false)
		return m, err
	}
	for len(r.objects("segments/*")) > len(early) {
		r.must(os.Remove(r.objects("segments/*")[0]))
	}
	if text, err := r.restoreDeleted(restoreNow); !errors.Is(err, archive.ErrNotArchived) {
		t.Errorf("got %q: %v", text, err)
	}
	r.must(os.Remove(r.objects("records/*end")[0])) // as if the cluster had been lost before that segment
	if text, err := r.restoreDeleted(restoreNow); text != stored.text {
		t.Errorf("got %q: %v", text, err)
	}
}

// The last write was only on disks that are gone. MayBeShort makes the command warn of that.
func TestNowGivesALostClustersLastStoredStateAndSaysSo(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	stored := r.shipped(a)[2]
	r.unshipped(1)
	r.crash(a)
	r.record = catalog.Service{ID: id.Service{Name: "shop"}, State: catalog.Deleted}
	var chosen *restore.Moment
	text, err := r.restoreDeleted(func(o *restore.Origin) (_ *restore.Moment, err error) {
		chosen, _, err = o.Now(t.Context(), r.now(), false)
		return chosen, err
	})
	r.must(err)
	if text != stored.text {
		t.Errorf("got %q, want %q", text, stored.text)
	}
	if !chosen.MayBeShort {
		t.Error("nothing says that later writes may be missing")
	}
}

func TestANewAccountDoesNotOwnTheArchivesOfALostOneOfItsName(t *testing.T) {
	r := newRig(t)
	r.record.Tenant, r.account = "acme", "first"
	firsts := r.shipped(r.lead())[1]
	r.reincarnate(false)
	r.account, r.record.Ancestors, r.record.Endings = "second", nil, nil // The catalog was lost.
	a := r.lead()
	r.retire(a)
	second := a.cfg.Stores.OwnerOf(r.record)
	if spans := testkit.Must(r.archive.SurveyOwned(t.Context(), second)).Spans; len(spans) != 1 {
		t.Errorf("it is shown %v", spans)
	}
	r.must(r.archive.Erase(t.Context(), second))
	r.expectRunnable(firsts)
	r.expectBases(1)
}

func TestALeaderWithoutTheClustersStoreSaysSo(t *testing.T) {
	r := newRig(t)
	a := r.member()
	a.cfg.Stores.Cluster = nil
	r.elect(a)
	if a.Status() != nil {
		t.Fatalf("in a cluster without a store, the status is %+v", a.Status())
	}
	a.cfg.Stores.IsExpected.Store(true)
	r.clock.Add(int64(time.Minute))
	a.Tick(false)
	a.Tick(false)
	if s := a.Status(); s == nil || s.LagSeconds != 60 || !slices.Equal(r.events, []string{"archive-halted"}) {
		t.Errorf("the status is %+v, and the events are %v", s, r.events)
	}
}

// slowRemover calls beforeImage before it removes one.
type slowRemover struct {
	backup.Store
	beforeImage func()
}

func (s slowRemover) Remove(ctx context.Context, name string) error {
	if strings.Contains(name, "/images/") {
		s.beforeImage()
	}
	return s.Store.Remove(ctx, name)
}

func TestAnImageThatIsBeingRemovedDoesNotCountAsStored(t *testing.T) {
	r := newRig(t)
	r.retire(r.lead())
	deleted := archive.OwnerOf(r.record)
	r.reincarnate(false)
	a, pruner := r.member(), r.archive
	pruner.Store = slowRemover{r.store, func() {
		r.elect(a)
		if err := r.flush(a, false); !errors.Is(err, ErrPending) {
			t.Errorf("while the image is about to go, a flush gives: %v", err)
		}
		r.settle(a)
	}}
	r.must(pruner.Erase(t.Context(), deleted))
	r.crash(a)
	r.expectRunnable(r.shipped(r.lead())[0])
	r.expectWhole(true)
}

// holdBases has each upload of a base wait until letGo is called. The channel is closed when the first does.
func (r *rig) holdBases() (uploading <-chan struct{}, letGo func()) {
	begun, begin := context.WithCancel(r.t.Context())
	held, letGo := context.WithCancel(r.t.Context())
	r.store.fault.Store(new(func(ctx context.Context, name string) error {
		if strings.HasSuffix(name, "base") {
			begin()
			notify.Await(ctx, held.Done())
		}
		return ctx.Err()
	}))
	return begun.Done(), letGo
}

func TestAMoveDuringTheFirstBaseLeavesNoGap(t *testing.T) {
	r := newRig(t)
	uploading, letGo := r.holdBases()
	old := r.found()
	<-uploading
	early := r.writes(2)
	old.Lead(false)
	r.awaitRound(old)
	r.store.fault.Store(nil)
	r.lead()
	letGo()
	r.settle(old)
	r.expect(early...)
	r.expectWhole(true)
}

func TestACrashDuringTheBaseAfterARestartLeavesNoGap(t *testing.T) {
	r := newRig(t)
	moments := r.shipped(r.lead())
	for range 2 {
		r.restart()
		uploading, _ := r.holdBases()
		a := r.member()
		r.elect(a)
		<-uploading
		moments = append(moments, r.writes(2)...)
		r.awaitRound(a)
		moments = append(moments, r.unshipped(1)...)
		r.crash(a)
	}
	r.expect(append(r.shipped(r.lead()), moments...)...)
	r.expectWhole(true)
}

func TestLeadersThatCrashAsTheyBeginTheirTimelinesLeaveNoGap(t *testing.T) {
	for _, refused := range []string{"_begin", "/releases/", "_joined"} {
		for _, pinsFirst := range []bool{false, true} {
			r := newRig(t)
			moments := r.shipped(r.lead())
			for range 2 {
				moments = append(moments, r.restartAndCrash(refused, pinsFirst)...)
			}
			r.restart()
			r.expect(append(r.shipped(r.lead()), moments...)...)
			r.expectWhole(true)
		}
	}
}

func TestAWriteBesideThePinningOfABaseKeepsItsTime(t *testing.T) {
	for _, clockIsReadFirst := range []bool{false, true} {
		r := newRig(t)
		moments := r.shipped(r.lead())
		r.restart()
		a := r.member()
		r.beginTerm()
		var isPinning atomic.Bool
		hold := a.cfg.Hold
		a.cfg.Hold = func(open bool) (*volume.Volume, func()) {
			isPinning.Store(open && len(moments) == 3)
			return hold(open)
		}
		a.cfg.Now = func() time.Time {
			now := r.now()
			if isPinning.Swap(false) {
				moments = append(moments, moment{r.now(), moments[2].text}, r.write(true))
			}
			if clockIsReadFirst {
				return now
			}
			return r.now()
		}
		a.Lead(true)
		r.must(r.flush(a, false))
		r.settle(a)
		r.expect(moments...)
	}
}

// restartAndCrash has a leader take writes, but store neither a base nor the objects that are refused.
func (r *rig) restartAndCrash(refused string, pinsFirst bool) []moment {
	r.restart()
	r.store.fault.Store(new(func(_ context.Context, name string) error {
		if strings.HasSuffix(name, "_base") || strings.Contains(name, refused) {
			return errFull
		}
		return nil
	}))
	a := r.member()
	r.elect(a)
	if pinsFirst {
		r.awaitRound(a)
	}
	moments := r.writes(2)
	r.awaitRound(a)
	r.crash(a)
	return moments
}

func TestACutThatFollowsTheTombstoneIsNotArchived(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	last := r.write(true)
	version, _, _ := r.volume.Committed()
	stamp := entry.Stamp{UnixNano: r.now().UnixNano(), Version: version + 1, Release: 1}
	r.retire(a, entry.Entry{Kind: entry.Report, Stamp: stamp})
	stopped := moment{r.now(), last.text}
	if len(r.restorable([]moment{stopped})) == 0 {
		t.Error("the deleted service's last state is refused")
	}
	r.reincarnate(true)
	r.must(r.flush(r.found(), false))
	r.expect(stopped)
	r.expectWhole(true)
}

func TestARestoreCanBeUndoneThoughItsLeaderStoredNothing(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	last := r.write(true)
	r.retire(a)
	r.reincarnate(true)
	tookOver := r.now()
	r.locked(func() { r.record.Endings[0].At = tookOver })
	early := r.write(true)
	r.lead()
	r.expect(moment{r.record.Endings[0].StoppedBy(), last.text})
	r.expectFailure(early, archive.ErrNotArchived, archive.WhyLater)
	r.expectWhole(false)
}

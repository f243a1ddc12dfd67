package archiver

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/testkit"
)

// objects returns those that match a pattern, in every timeline. Segments have the newest first.
func (r *rig) objects(pattern string) []string {
	return testkit.Must(filepath.Glob(filepath.Join(r.dir, "*/services/shop/*", pattern)))
}

func (r *rig) expectBases(want int) {
	r.t.Helper()
	if bases := r.objects("snapshots/*base"); len(bases) != want {
		r.t.Fatalf("the bases are %v, and should be %d", bases, want)
	}
}

// shipped writes a few cuts, and has them stored as one segment.
func (r *rig) shipped(a *Archiver) []moment {
	moments := r.writes(3)
	r.must(r.flush(a, false))
	return moments
}

// settle waits until an archiver has nothing in progress.
func (r *rig) settle(a *Archiver) {
	r.must(a.roundEnded.Until(r.t.Context(), func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.begun == a.ended && !a.last.busy && !a.pruning.Load()
	}))
}

// increment makes one due, as thousands of segments would, and waits until it is stored.
func (r *rig) increment(a *Archiver) {
	r.settle(a)
	r.store.fault.Store(new(func(_ context.Context, name string) error {
		if strings.Contains(name, "/segments/") { // Only a round stores those.
			a.shipment.trackedCost = incrementCost
		}
		return nil
	}))
	r.shipped(a)
	r.settle(a)
	r.store.fault.Store(nil)
}

func TestEveryMomentIsRestoredWhoeverLed(t *testing.T) {
	r, rng := newRig(t), testkit.NewRand(t)
	leader, other := r.lead(), r.member()
	var moments []moment
	for range 30 {
		switch moments = append(moments, r.writes(1+rng.IntN(3))...); rng.IntN(4) {
		case 0:
			r.increment(leader)
		case 1: // For a while both believe that they lead.
			r.elect(other)
			r.must(r.flush(other, false))
			moments = append(moments, r.shipped(leader)...)
			leader.Lead(false)
			r.settle(leader)
			leader, other = other, leader
		}
		r.must(r.flush(leader, false))
	}
	r.expect(moments...)
	r.expectBases(1)
	if survey := testkit.Must(r.archive.Survey(t.Context(), "shop")); len(survey.Spans) != 1 || len(survey.Damage) > 0 {
		t.Errorf("the survey is %+v", survey)
	}
}

func TestAnIncrementSparesARestoreItsSegments(t *testing.T) {
	r := newRig(t)
	first := r.lead()
	r.shipped(first)
	first.Lead(false)
	a := r.lead()
	spared := r.shipped(a)
	r.increment(a)
	r.must(os.Remove(r.objects("segments/*")[1]))
	r.expect(r.shipped(a)...)
	r.expectFailure(spared[0], archive.ErrDamaged, "missing")
}

func TestNothingIsStoredBeforeTheDeployHasSucceededNorWhileIdle(t *testing.T) {
	r := newRig(t)
	r.record.State = catalog.Creating
	failed := r.member()
	failed.Lead(true)
	r.writes(2)
	failed.Stop()
	if len(r.objects("*/*")) > 0 {
		t.Fatalf("a deploy that failed has left %v", r.objects("*/*"))
	}
	r.record.State = catalog.Ready
	a := r.lead()
	r.shipped(a)
	before := r.store.uploads.Load()
	for range 100 {
		r.clock.Add(int64(time.Hour))
		r.wall.Add(int64(time.Hour))
		a.Tick(true)
	}
	a.Stop()
	if r.store.uploads.Load() != before {
		t.Error("an idle service has uploaded something")
	}
}

func TestALeaderThatDiesInItsFirstBaseLeavesItToTheNext(t *testing.T) {
	r := newRig(t)
	uploading := make(chan struct{})
	r.store.fault.Store(new(func(ctx context.Context, name string) error {
		if strings.HasSuffix(name, "base") {
			close(uploading)
			<-ctx.Done()
		}
		return ctx.Err()
	}))
	a := r.member()
	a.Lead(true)
	<-uploading
	early := r.write(true)
	if !a.Status().Incomplete {
		t.Error("the status hides that there is no base")
	}
	a.Stop()
	r.store.fault.Store(nil)
	r.expectFailure(early, archive.ErrNotArchived, "base")
	r.expect(r.shipped(r.lead())...)
}

func TestAStoreThatIsFullCostsLagAndThenAGap(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.store.fill()
	delayed := r.writes(3)
	if err := r.flush(a, false); !errors.Is(err, errFull) || a.Status().LagSeconds != 60 {
		t.Fatalf("got %v, and the status %+v", err, a.Status())
	}
	a.Tick(true)
	r.store.fault.Store(nil)
	r.must(r.flush(a, false))
	a.Tick(true)
	r.expect(delayed...)

	lost := r.writes(3)
	r.locked(func() { clear(r.log) })
	r.must(r.flush(a, false))
	r.expect(append(r.shipped(a), delayed[1])...)
	r.expectFailure(lost[1], archive.ErrNotArchived, "gap from")
	if want := []string{"archive-lagging", "archive-caught-up", "archive-gap"}; !slices.Equal(r.events, want) {
		t.Errorf("the events are %v", r.events)
	}
	a.Lead(false)
	survey := testkit.Must(r.archive.Survey(t.Context(), "shop"))
	if r.lead().Status().GapUntil.IsZero() || len(survey.Spans) != 2 || len(survey.Damage) > 0 {
		t.Errorf("the next leader knows of no gap, or the survey does not: %+v", survey)
	}
}

func TestANewLeaderLeavesTheOldOneTimeForTheEntriesThatItLacks(t *testing.T) {
	r := newRig(t)
	old := r.lead()
	moments := r.writes(3)
	log := r.log
	r.locked(func() { r.log = nil })
	a := r.member()
	a.Lead(true)
	if _, _, err := a.Flush(t.Context(), false); !errors.Is(err, errAwaitsEntries) {
		t.Fatalf("got %v", err)
	}
	r.locked(func() { r.log = log })
	old.Stop()
	r.locked(func() { r.log = nil })
	r.must(r.flush(a, false))
	r.expect(moments...)
	r.expectBases(1)
}

func TestAPlanCountsTheCutsThatHaveNoTime(t *testing.T) {
	r := newOldRig(t)
	before := r.shipped(r.lead())[2]
	undated := r.unshipped(4)
	r.crash(r.members[0])
	r.shipped(r.lead())
	if plan, _ := r.archive.Plan(t.Context(), "shop", undated[1].at); plan.Undated != 4 {
		t.Errorf("the plan is %+v", plan)
	}
	r.expectUnproven(undated[1], before, undated[3])
}

func TestRestartsAndRecoveriesBeginTimelinesOfTheirOwn(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	moments := r.shipped(a)
	r.locked(func() { r.restarts = r.restarts.With(lineage.Restart{Nonce: 1, Term: 2}) })
	r.must(r.flush(a, false))
	moments = append(moments, r.shipped(a)...)
	r.locked(func() { r.record.ID.Incarnation++ })
	recovered := r.lead()
	moments = append(moments, r.shipped(recovered)...)
	// The old group was only cut off, and goes on.
	r.members = []*Archiver{a}
	r.expect(append(moments, moment{r.shipped(a)[2].at, moments[len(moments)-1].text})...)
	r.expectBases(3)
}

func TestAnObjectOpensOnlyUnderItsOwnName(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.shipped(a)
	last, segments := r.shipped(a)[2], r.objects("segments/*")
	r.must(os.WriteFile(segments[0], testkit.Must(os.ReadFile(segments[1])), 0o600))
	r.expectFailure(last, archive.ErrDamaged, filepath.Base(segments[0]))
}

func TestARestoreAmidWritesHasAllThatWereAcknowledged(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.shipped(a)
	soon := r.write(false)
	r.wall.Add(int64(time.Minute))
	late := r.write(false)
	r.must(r.flush(a, false))
	r.expect(soon, late)
	if testkit.Must(r.archive.Plan(t.Context(), "shop", late.at)).Quiet {
		t.Error("the plan hides that a write was running")
	}
}

func TestAClockThatStepsHidesAndPrunesNothing(t *testing.T) {
	const year = 365 * 24 * time.Hour
	r := newRig(t)
	a := r.lead()
	moments := r.shipped(a)
	var doubtful []moment
	for _, step := range []time.Duration{year, -year, -year, year} {
		r.wall.Add(int64(step))
		if step < 0 { // By their own times, the next writes came before this moment.
			last := &moments[len(moments)-1]
			doubtful = append(doubtful, *last)
			last.at = last.at.Add(-time.Microsecond) // the time of the cut itself
		}
		r.must(r.flush(a, true))
		moments = append(moments, r.shipped(a)...)
		r.must(r.archive.Prune(t.Context(), archive.OwnerOf(r.record), time.Hour, r.now()))
	}
	for _, m := range doubtful {
		r.expectFailure(m, archive.ErrNotArchived, "a clock was set back")
	}
	r.expect(moments...)
}

func TestPruningKeepsEveryMomentSinceKeepAgo(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	// pass moves both the node's clock and the store's.
	pass := func(d time.Duration) {
		r.wall.Add(int64(d))
		for _, path := range r.objects("snapshots/*") {
			r.must(os.Chtimes(path, time.Time{}, testkit.Must(os.Stat(path)).ModTime().Add(-d)))
		}
	}
	ancient := r.shipped(a)
	r.locked(func() { r.restarts = r.restarts.With(lineage.Restart{Nonce: 1, Term: 2}) })
	r.must(r.flush(a, false))
	old := r.shipped(a)
	r.must(r.flush(a, true))
	kept := r.shipped(a)
	r.settle(a)
	pass(2 * time.Hour)
	kept = append(kept, r.shipped(a)...) // A base is due now, and pruning follows it.
	r.settle(a)
	r.expect(kept...)
	r.expectFailure(ancient[0], archive.ErrNotArchived, "begins at")
	r.expectFailure(old[0], archive.ErrNotArchived, "begins at")
	images := testkit.Must(filepath.Glob(filepath.Join(r.dir, "*/images/*")))
	r.expectBases(2)
	if len(r.objects("segments/*")) != 2 || len(images) != 1 {
		t.Errorf("these are left: %v and %v", r.objects("*/*"), images)
	}
}

package archiver

// Damage, its repair, and whose archive is removed.

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// expectRunnable also reads the release and the image of a moment.
func (r *rig) expectRunnable(m moment) {
	r.t.Helper()
	r.expect(m)
	plan := testkit.Must(r.archive.Plan(r.t.Context(), "shop", m.at))
	code, err := plan.Timeline.Release(r.t.Context(), plan.Release)
	r.must(err)
	r.must(r.archive.ReadImage(r.t.Context(), code.ImageDigest, func(io.Reader) error { return nil }))
}

func (r *rig) damage() []string { return r.survey().Damage }

func (r *rig) survey() *archive.Survey {
	survey := testkit.Must(r.archive.Survey(r.t.Context(), "shop"))
	r.must(survey.Judge(r.t.Context(), archive.OwnerOf(r.record), r.now()))
	return &survey
}

// age moves the node's clock on, and the store's.
func (r *rig) age(d time.Duration) {
	r.wall.Add(int64(d))
	for _, path := range append(r.objects("snapshots/*"), r.objects("")...) {
		r.must(os.Chtimes(path, time.Time{}, testkit.Must(os.Stat(path)).ModTime().Add(-d)))
	}
}

func TestARenewalMendsTheReleaseAndTheImage(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.shipped(a)
	for _, path := range append(r.objects("releases/*"), testkit.Must(filepath.Glob(r.dir+"/*/images/*"))...) {
		r.must(os.WriteFile(path, []byte("damaged"), 0o600))
	}
	if err := a.check(t.Context()); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("the damage was not seen: %v", err)
	}
	r.must(r.flush(a, true))
	r.must(a.check(t.Context()))
	r.expectRunnable(r.shipped(a)[0])
}

func TestAnEmptiedStoreIsFilledAgainBeforeADeletion(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	last := r.shipped(a)[2]
	r.settle(a)
	r.must(errors.Join(os.RemoveAll(r.dir), a.Secure(t.Context())))
	r.expectRunnable(moment{r.now(), last.text})
}

func TestANewLeaderStoresTheReleasesThatTheLastDidNot(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.store.fill()
	second := r.deploy(spec.Archive{})
	r.write(true)
	r.deploy(spec.Archive{})
	a.Lead(false)
	r.awaitRound(a)
	r.store.fault.Store(nil)
	r.awaitRound(a) // It stores the log, but no image.
	r.lead()
	r.expectRunnable(second)
}

func TestASurveyFindsWhatIsMissing(t *testing.T) {
	for _, pattern := range []string{"snapshots/*base", "segments/*"} {
		r := newRig(t)
		a := r.lead()
		r.shipped(a)
		r.must(r.flush(a, true))
		if damage := r.damage(); len(damage) > 0 {
			t.Fatal(damage)
		}
		r.must(os.Remove(r.objects(pattern)[0]))
		if len(r.damage()) == 0 {
			t.Errorf("the loss of %s was not seen", pattern)
		}
	}
}

// restoredTwice returns a rig with three incarnations.
func restoredTwice(t *testing.T) *rig {
	r := newRig(t)
	for range 2 {
		a := r.found()
		r.writes(1)
		r.retire(a)
		r.reincarnate(true)
	}
	a := r.found()
	r.must(r.flush(a, false))
	r.settle(a)
	r.expectWhole(true)
	return r
}

func TestASurveyFindsALostIncarnation(t *testing.T) {
	r := restoredTwice(t)
	r.must(os.RemoveAll(r.objects("")[1]))
	if len(r.damage()) == 0 {
		t.Error("the loss was not seen")
	}
}

func TestASurveyFindsTheLostEndOfAReplacedIncarnation(t *testing.T) {
	r := restoredTwice(t)
	r.must(os.Remove(r.objects("segments/*")[0]))
	if len(r.damage()) == 0 {
		t.Error("the loss was not seen")
	}
}

func TestADeletedServicesArchiveStaysForItsOwnKeep(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	old := r.shipped(a)[2]
	r.retire(a)
	r.reincarnate(false)
	a = r.member()
	a.cfg.Stores.Keep = time.Minute
	r.elect(a)
	renew := func() { r.must(r.flush(a, true)); r.settle(a) }
	renew()
	pruned := r.shipped(a)[0]
	renew()
	r.age(10 * time.Minute)
	r.shipped(a)
	r.settle(a)
	renew()
	r.expect(old)
	r.expectFailure(pruned, archive.ErrNotArchived, "later incarnation")

	r.retire(a)
	expire := func(after time.Duration) bool {
		r.age(after)
		return testkit.Must(r.archive.Expire(t.Context(), archive.OwnerOf(r.record), r.now()))
	}
	if expire(0) || expire(10*time.Minute) || len(r.objects("releases/*")) != 1 {
		t.Errorf("after the second service's keep, there are %v", r.objects("*/*"))
	}
	r.expect(old)
	if !expire(time.Hour) || len(r.objects("")) > 0 {
		t.Errorf("after the first service's keep, there are %v", r.objects(""))
	}
}

func TestATenantLeavesAnothersArchiveOfItsNameAlone(t *testing.T) {
	r := newRig(t)
	r.record.Tenant = "acme"
	acmes := r.shipped(r.lead())[1]
	r.reincarnate(false)
	r.record.Tenant, r.record.Ancestors, r.record.Endings = "mallory", nil, nil // The catalog was lost.
	r.retire(r.lead())
	ctx, mallory := t.Context(), archive.OwnerOf(r.record)
	if spans := testkit.Must(r.archive.SurveyOwned(ctx, mallory)).Spans; len(spans) != 1 {
		t.Errorf("she is shown %v", spans)
	}
	r.must(r.archive.Prune(ctx, mallory, 0, r.now()))
	for range 2 {
		testkit.Must(r.archive.Expire(ctx, mallory, r.now()))
		r.age(2 * time.Hour)
	}
	r.must(r.archive.Erase(ctx, mallory))
	r.expectRunnable(acmes)
	r.expectBases(1)
}

func TestAnImageThatIsPrunedAsItIsFoundIsStoredAgain(t *testing.T) {
	r := newRig(t)
	testkit.Must(r.archive.SaveImage(t.Context(), r.current().ImageDigest, func(io.Writer) error { return nil }))
	// The base gets to the store before the release does.
	r.store.fault.Store(new(func(_ context.Context, name string) error {
		if strings.Contains(name, "/releases/") {
			return errFull
		}
		return nil
	}))
	a := r.member()
	r.elect(a)
	r.awaitRound(a)
	r.settle(a)
	r.store.fault.Store(nil)
	r.must(r.flush(a, false))
	r.must(os.Remove(testkit.Must(filepath.Glob(r.dir + "/*/images/*"))[0]))
	r.expectRunnable(r.shipped(a)[0])
}

func TestTheLogOfATimeWithoutAnArchiveStaysOut(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	before := r.shipped(a)[0]
	r.deploy(spec.Archive{None: true})
	private := r.writes(2)[0]
	r.deploy(spec.Archive{})
	r.must(r.flush(a, false))
	r.expectFailure(private, archive.ErrNotArchived, "gap from")
	r.expect(append(r.shipped(a), before)...)
	r.expectWhole(true)
}

func TestLaterReleasesDoNotProlongAnArchiveThatWasLeft(t *testing.T) {
	r := newRig(t)
	r.lead()
	r.stopAll()
	for _, want := range []bool{false, false, true} {
		r.record.Release += 2
		if testkit.Must(r.archive.Expire(t.Context(), archive.OwnerOf(r.record), r.now())) != want {
			t.Fatalf("at release %d, there are %v", r.record.Release, r.objects(""))
		}
		r.age(40 * time.Minute)
	}
}

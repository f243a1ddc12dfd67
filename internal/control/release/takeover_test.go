package release

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheWayBackHasTheOldCodeAndSecretsAndIsNoWayToTheFailedRelease(t *testing.T) {
	code := func(state string) *Code {
		text := "{name: a, image: a, port: 80, state: " + state + "}"
		return &Code{Source: text, Spec: testkit.Must(spec.Parse("", []byte(text)))}
	}
	h := Found(Request{ID: "first", Code: code("/data"), Set: map[string][]byte{"KEY": {1}}}, time.Time{})
	old := h.Current()
	wider := Request{ID: "wider", Code: code("[/data, /more]"), Set: map[string][]byte{"KEY": {2}, "NEW": {3}}}
	h, failed, err := h.Begin(wider, time.Time{})
	testkit.Check(t, err)
	if len(h.GoBack(failed.Number, old, time.Time{})) != len(h) {
		t.Error("it goes back from a release that is not current")
	}

	h = h.Promote(failed.Number).FailAfterTakeover(failed.Number, "it is no good", nil)
	h = h.GoBack(failed.Number, old, time.Time{})
	back, _ := h.WayBackFrom(failed)
	runsOldCode := len(back.Spec.State) == 1 && back.Spec.NestedState
	if back.State != Pending || !runsOldCode || !maps.EqualFunc(back.Secrets, old.Secrets, slices.Equal) {
		t.Errorf("the way back is %+v", back)
	}
	if target, _ := h.Promote(back.Number).RollbackTarget(0); target.Number == failed.Number {
		t.Error("a rollback would run the release that has never started")
	}
}

func TestOnlyARollbackGoesByTheCurrentReleasesCallsAtStart(t *testing.T) {
	current := Release{Code: Code{ImageDigest: "2", Spec: spec.Spec{CallsAtStart: true}}}
	rollback, forced := Release{Reason: ReasonRollback + "1", Forced: true}, Release{Reason: "deploy", Forced: true}
	if !rollback.MayCallAtStart(current) || forced.MayCallAtStart(current) {
		t.Error("the current release's key does not count for a rollback alone")
	}
	if rollback.MayCallAtStart(Release{Code: Code{ImageDigest: "2"}}) {
		t.Error("a rollback may call though no spec has the key")
	}
}

func TestOnlyItsOwnersWordRunsTheOldCodeOnAFailedReleasesWrites(t *testing.T) {
	var now time.Time
	begin := func(h History, request Request) (History, id.Release) {
		h, r, err := h.Begin(request, now)
		testkit.Check(t, err)
		return h, r.Number
	}
	runs := func(h History) bool { return !h.HasLeftWrites() && !h.Current().Spec.Stopped }
	for _, more := range []string{"", ", instances: {key: host}"} {
		text := "{name: a, image: a, port: 80, outbound: true" + more + "}"
		declared := testkit.Must(spec.Parse("", []byte(text)))
		code := func(image any) *Code { return &Code{Source: text, Spec: declared, ImageDigest: fmt.Sprint(image)} }
		trying, number := begin(Found(Request{ID: "first", Code: code(1)}, now), Request{ID: "second", Code: code(2)})
		trying = trying.LeaveWrites(number)

		failed := trying.Fail(number, "it is no good", nil)
		for i := range 2 * keepEach {
			failed, number = begin(failed, Request{ID: fmt.Sprint(i), Code: code(3)})
			failed = failed.Fail(number, "its rehearsal failed", nil)
		}
		unstopped := failed.StopAfter(number, now)
		if stop, ok := unstopped.Pending(); ok {
			unstopped = unstopped.Fail(stop.Number, "it was interrupted", nil).StopAfter(stop.Number, now)
		}
		for after, h := range map[string]History{
			"a recovery": trying.Recover("recover", 1, declared, now), "many failures": failed, "a failed stop": unstopped,
		} {
			if _, isBusy := h.Pending(); isBusy || runs(h) {
				t.Errorf("after %s%s the old code runs, or releases never end", after, more)
				continue
			}
			if h, number := begin(h, Request{ID: "start", Power: Start}); !runs(h.Promote(number)) {
				t.Errorf("after %s%s a start changes nothing", after, more)
			}
		}
	}
}

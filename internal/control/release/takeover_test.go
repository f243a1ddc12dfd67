package release

import (
	"maps"
	"slices"
	"testing"
	"time"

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

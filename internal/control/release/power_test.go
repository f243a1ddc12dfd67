package release_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
)

func TestOnlyAStartOrADeployEndsAStopAndNeitherCostsTheRollback(t *testing.T) {
	history := release.Found(release.Request{Code: &release.Code{ImageDigest: "old"}}, time.Time{})
	deploy := release.Request{Code: &release.Code{ImageDigest: "new"}}
	expect := func(request release.Request, stopped bool) {
		t.Helper()
		request.ID = fmt.Sprint(history.Current().Number)
		begun, next, err := history.Begin(request, time.Time{})
		if history = begun.Promote(next.Number); err != nil || history.Current().Spec.Stopped != stopped {
			t.Fatalf("%+v gave %+v, %v", request, next, err)
		}
	}
	expect(deploy, false)
	for i := range 5 {
		expect(release.Request{Power: release.Stop}, true)
		expect(release.Request{Set: map[string][]byte{"KEY": {byte(i)}}}, true)
		expect(deploy, false)
		expect(release.Request{Power: release.Stop}, true)
		expect(release.Request{Power: release.Restart}, false)
	}
	if target, err := history.RollbackTarget(0); err != nil || target.ImageDigest != "old" || len(history) > 12 {
		t.Errorf("of %d releases, a rollback goes to %+v: %v", len(history), target, err)
	}
}

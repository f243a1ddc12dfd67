package rollout

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestWhatAHistorySaysOfALayerThatReturns(t *testing.T) {
	type step struct {
		digest, more string
		forced       bool
	}
	const worker = "sidecars: {worker: {image: a}}"
	for name, c := range map[string]struct {
		steps     []step
		left      int64
		wasVetted bool
	}{
		"a plain rollback":          {[]step{{"a", "", false}, {"b", "", false}, {"a", "", false}}, 1, true},
		"force that brought it":     {[]step{{"b", "", false}, {"a", "", true}, {"b", "", false}, {"a", "", false}}, 2, true},
		"a sidecar that force took": {[]step{{"a", worker, false}, {"a", "", true}, {"a", worker, false}}, 1, false},
		"an unknown image":          {[]step{{"a", "", false}, {"b", "", false}}, time.Time{}.Unix(), false},

		"force in between": {[]step{{"a", "", false}, {"b", "", false}, {"c", "", true}, {"a", "", false}}, 1, false},
	} {
		var h release.History
		var pending release.Release
		for i, s := range c.steps {
			declared := testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 1\n"+s.more))).WithLayers()
			request := release.Request{ID: fmt.Sprint(i), Code: &release.Code{Spec: declared, ImageDigest: s.digest}}
			request.Forced = s.forced
			if i == 0 {
				h = release.Found(request, time.Unix(0, 0))
				continue
			}
			var err error
			h, pending, err = h.Promote(pending.Number).Begin(request, time.Unix(int64(i), 0))
			testkit.Check(t, err)
		}
		if got := pastOf(h, pending); got.Left.Unix() != c.left || got.WasVetted != c.wasVetted {
			t.Errorf("after %s: %+v", name, got)
		}
	}
}

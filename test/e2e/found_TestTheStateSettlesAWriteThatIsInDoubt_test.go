package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// guarantees.md: the effect "can appear after the in-doubt", which has told the client to read the state to find out.
func TestTheStateSettlesAWriteThatIsInDoubt(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"writes": []any{"GET /order"}, "limits": rig.Spec{"request_timeout": "3s"}}), "--primary", "london")
	for name, request := range map[string]string{"control": "POST /order", "get": "GET /order", "dropped": "POST /drop"} {
		outcome := s.Send("paris-1", request+"?wait=6s&name="+name, "", "Idempotency-Key", name).Outcome()
		if outcome == "409 no-answer" && name != "control" {
			continue // It says that the app may still be working.
		} else if outcome != "409 in-doubt" {
			t.Fatalf("%s got %s", request, outcome)
		}
		before := tillCount(s, "paris-1", name)
		time.Sleep(7 * time.Second)
		if after := tillCount(s, "paris-1", name); after != before {
			t.Errorf("%s was in doubt, a linearizable read then showed that it had no effect, and it took effect later", request)
		}
	}
}

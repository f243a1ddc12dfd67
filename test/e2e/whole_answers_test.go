package e2e_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// Go's server sends the head of an answer to HEAD and lets the handler go on, so it never reads the next request on that connection.
func TestAHeadRequestForAStreamCostsNobodyElseAnything(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("journal").With(rig.Spec{"readers": "none", "limits": rig.Spec{"request_timeout": "5s"}}), "--primary", "london")
	for _, first := range []string{"HEAD /healthz", "HEAD /live/events"} {
		s.Expect("200", "paris-1", first, "")
		began := time.Now()
		if booked := s.Send("rome-1", "POST /stalls/1/bookings", aBooking); booked.Status != http.StatusCreated {
			t.Errorf("after %s, another client's booking got %s in %v", first, booked.Outcome(), time.Since(began).Round(time.Second))
		}
	}
	for _, e := range c.Events(s.Name) {
		if e.Kind == "app-failed" {
			t.Errorf("the app was restarted: %s", e.Message)
		}
	}
}

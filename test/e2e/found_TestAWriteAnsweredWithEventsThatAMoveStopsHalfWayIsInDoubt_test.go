package e2e_test

import (
	"net/http"
	"testing"
)

func TestAWriteAnsweredWithEventsThatAMoveStopsHalfWayIsInDoubt(t *testing.T) {
	for _, how := range []string{"chunks", "events"} { // the first is the control
		t.Run(how, func(t *testing.T) {
			s := purseDeploy(t, purseSpec())
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.Cluster.Gateway("london-1")+"/move?pause=20s&how="+how, nil)
			s.Cluster.Must(err)
			request.Host = s.Name
			request.Header.Set("Idempotency-Key", "once")
			head, err := http.DefaultTransport.RoundTrip(request)
			s.Cluster.Must(err)
			defer head.Body.Close()
			s.Cluster.Run("move", s.Name, "--primary", "newyork")
			coins := s.Expect("200", "newyork-1", "GET /coins", "").Body
			if retry := s.Send("newyork-1", "POST /move?pause=20s&how="+how, "", "Idempotency-Key", "once"); retry.Outcome() != "409 in-doubt" {
				t.Errorf("the move was rolled back to %q, and its retry got %s: %s", coins, retry.Outcome(), retry.Body)
			}
		})
	}
}

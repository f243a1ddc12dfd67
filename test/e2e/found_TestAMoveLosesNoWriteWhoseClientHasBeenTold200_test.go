package e2e_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// A write counts as saved once its client has a success response, and a move is no fault.
func TestAMoveLosesNoWriteWhoseClientHasBeenTold200(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	s.AwaitRedundant()
	requests := map[string]string{"text": "POST /progress?wait=12s&name=text", "events": "POST /progress?wait=12s&name=events&type=text/event-stream"}
	answers := map[string]*http.Response{}
	for name, request := range requests {
		answers[name] = tillOpen(s, "paris-1", request+" HTTP/1.1", "Idempotency-Key: "+name)
	}
	c.Run("move", s.Name, "--primary", "rome")
	for name, answer := range answers {
		_, err := io.ReadAll(answer.Body)
		retry, count := s.Send("paris-1", requests[name], "", "Idempotency-Key", name), tillCount(s, "rome-1", name)
		if answer.StatusCode == http.StatusOK && count == 0 {
			t.Errorf("%s: the client was told %s (and then: %v), and its order is lost", name, answer.Status, err)
		}
		if retry.Outcome() == "409 answer-gone" && count == 0 {
			t.Errorf("%s: the order is lost, and its retry is told: %s", name, retry.Body)
		}
	}
}

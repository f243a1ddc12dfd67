package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// Driftwell kills the app because of somebody else's write. The worker's connection ends a moment before the port closes.
func TestAnAnswerThatARestartCutsShortIsNeitherGivenNorSavedAsWhole(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"command": []string{"/till", "prefork"}, "limits": rig.Spec{"request_timeout": "3s"}}), "--primary", "london")
	s.Expect("200", "paris-1", "POST /?wait=1500ms&name=control", "")
	wrong := 0
	for round := range 12 {
		name := fmt.Sprint("order-", round)
		request := "POST /?wait=2500ms&name=" + name
		hung := make(chan struct{})
		go func() {
			defer close(hung)
			s.Send("rome-1", "POST /hang", "")
		}()
		time.Sleep(1500 * time.Millisecond)
		answer := tillOpen(s, "paris-1", request+" HTTP/1.1", "Idempotency-Key: "+name)
		body, err := io.ReadAll(answer.Body)
		<-hung
		retry, count := s.Send("rome-1", request, "", "Idempotency-Key", name), tillCount(s, "paris-1", name)
		t.Logf("round %d: %s %q, error: %v; its retry: %s; it is in the state %d times", round, answer.Status, body, err, retry.Outcome(), count)
		if count == 0 && (err == nil || retry.Status == http.StatusOK) {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d of 12 writes that were killed half way got a whole answer of 200", wrong)
	}
}

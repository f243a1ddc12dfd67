package e2e_test

import (
	"fmt"
	"io"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// The primary then fails with "hear from the flusher: EOF", if the flusher was in a pass.
func TestAStreamDoesNotLookWholeWhenItsPrimaryLosesTheFlusher(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	for round := range 20 {
		name := fmt.Sprint("order-", round)
		s.Expect("200", "paris-1", "POST /churn", "")
		answer := tillOpen(s, "paris-1", "POST /progress?wait=20s&name="+name+" HTTP/1.1")
		c.Must(syscall.Kill(tillFlusher(c, s.Primary()), syscall.SIGKILL))
		body, err := io.ReadAll(answer.Body)
		if t.Logf("round %d: %s %q, error: %v", round, answer.Status, body, err); err == nil && tillCount(s, "paris-1", name) == 0 {
			t.Fatalf("a write got %s and a whole body, with its last chunk, and is lost", answer.Status)
		}
	}
}

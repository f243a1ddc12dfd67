package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

func TestALeaseOnAFileHoldsUpNoAnswer(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler(), "--primary", "london")
	began := time.Now()
	if answer := s.Send("paris-1", "POST /lease", ""); answer.Status != 200 || time.Since(began) > 10*time.Second {
		t.Errorf("the write got %s after %v: %s", answer.Outcome(), time.Since(began), answer.Body)
	}
}

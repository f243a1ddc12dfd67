package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAWritePastTheLargestFileIsUndoneOnce(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	opsAwait(s, "200", "london-1", fmt.Sprint("POST /patch?at=", volume.MaxFileBytes-1), "")
	// It is in doubt if a cut happened to take its ID before it wrote.
	if got := s.Send("london-1", fmt.Sprint("POST /patch?at=", volume.MaxFileBytes), "").Outcome(); got != "503 full" && got != "409 in-doubt" {
		t.Errorf("the write gives %s", got)
	}
	opsAwait(s, "200", "london-1", "POST /notes", "another")
	if restarts := countEvents(c.Events(s.Name), "primary-restarted"); restarts > 1 {
		t.Errorf("the primary has been restarted %d times", restarts)
	}
}

// The kernel accepts what the volume then refuses.
func TestAQueuedWriteThatCannotBeSavedIsGivenUp(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(rig.Spec{"writes": []rig.Spec{{"match": "POST /patch", "consistency": "eventual", "queue": "always"}}}), "--primary", "london")
	opsAwait(s, "202", "london-1", fmt.Sprint("POST /patch?at=", volume.MaxFileBytes), "", "Idempotency-Key", "far")
	if listing := opsAwaitSettledQueue(s); len(listing.Ended) != 1 {
		t.Errorf("the queue has %+v", listing)
	}
	opsAwait(s, "200", "london-1", "POST /notes", "another")
	if restarts := countEvents(c.Events(s.Name), "primary-restarted"); restarts > 2 {
		t.Errorf("the primary has been restarted %d times", restarts)
	}
}

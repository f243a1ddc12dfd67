package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAWritePastTheLargestFileIsAnErrorToTheAppAlone(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	opsAwait(s, "200", "london-1", fmt.Sprint("POST /patch?at=", volume.MaxFileBytes-1), "")
	opsAwait(s, "500", "london-1", fmt.Sprint("POST /patch?at=", volume.MaxFileBytes), "")
	if restarts := countEvents(c.Events(s.Name), "primary-restarted"); restarts > 0 {
		t.Errorf("the primary has been restarted %d times", restarts)
	}
}

// The app has lifted its limit, so the kernel accepts what the volume then refuses.
func TestAQueuedWriteThatCannotBeSavedIsGivenUp(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(rig.Spec{"writes": []rig.Spec{{"match": "POST /patch", "consistency": "eventual", "queue": "always"}}}), "--primary", "london")
	opsAwait(s, "202", "london-1", fmt.Sprint("POST /patch?unlimited=1&at=", volume.MaxFileBytes), "", "Idempotency-Key", "far")
	if listing := opsAwaitSettledQueue(s); len(listing.Ended) != 1 {
		t.Errorf("the queue has %+v", listing)
	}
	opsAwait(s, "200", "london-1", "POST /notes", "another")
	if restarts := countEvents(c.Events(s.Name), "primary-restarted"); restarts > 2 {
		t.Errorf("the primary has been restarted %d times", restarts)
	}
}

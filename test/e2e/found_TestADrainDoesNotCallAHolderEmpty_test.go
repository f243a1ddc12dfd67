package e2e_test

import (
	"strings"
	"testing"
)

// Both holders are alive and only cut off, which is the very case that queued writes are for.
func TestADrainDoesNotCallAHolderEmpty(t *testing.T) {
	c := opsUp(t, "tokyo", "seoul")
	s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
	opsCutOff(s, "tokyo", "seoul")
	opsAwait(s, "202", "tokyo-1", "POST /queued", "held", "Idempotency-Key", "held")
	for _, node := range []string{"tokyo-1", "seoul-1"} {
		said, err := c.At("london-1").Command(t.Context(), "node", "drain", node).CombinedOutput()
		if held := c.Metrics(node).Sum("driftwell_queue_waiting"); err == nil && strings.Contains(string(said), "holds nothing") && held > 0 {
			t.Errorf("%s holds %v queued writes, and `node drain` exited 0 and said: %s", node, held, said)
		}
	}
}

package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// A write that ends the primary is refused as `full`, so that its gateway does not send it again. Its holders do, until some cut happens to record its ID.
func TestOneQueuedWriteCannotKeepEndingThePrimary(t *testing.T) {
	c := opsUp(t)
	s := c.Deploy(opsSpec(rig.Spec{
		"resources": rig.Spec{"disk": "16MiB"}, "writes": []rig.Spec{{"match": "POST /render", "consistency": "eventual", "queue": "always"}},
	}), "--primary", "london")
	s.Expect("202", "london-1", "POST /render?bytes=200000000", "")
	outcomes := map[string]int{}
	for range 10 {
		time.Sleep(2 * time.Second)
		outcomes[s.Send("london-1", "POST /notes", "another").Outcome()]++
	}
	listing, restarts := opsListing(s), countEvents(c.Events(s.Name), "primary-restarted")
	if len(listing.Waiting) > 0 || restarts > 2 {
		t.Errorf("%d writes still wait, the primary has been restarted %d times, and other writes got %v", len(listing.Waiting), restarts, outcomes)
	}
}

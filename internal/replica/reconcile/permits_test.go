package reconcile

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/placement"
)

// The Config has no catalog, so it cannot have been asked.
func TestAServiceThatIsDownAsksForNoPermit(t *testing.T) {
	p := permits{cfg: &Config{IsDown: func() bool { return true }}}
	if err := p.obtain(t.Context(), placement.Permit{Node: "b-1", To: "b", Urgent: true}); err != nil {
		t.Error(err)
	}
}

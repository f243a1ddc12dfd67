package replica

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
)

func TestRecoveryPrefersALaterTermToALongerLog(t *testing.T) {
	deposed, current := remains{LogTerm: 2, LogEnd: 900}, remains{LogTerm: 3, LogEnd: 500}
	if current.compare(deposed) <= 0 {
		t.Error("a deposed primary's uncommitted entries outrank its successor's committed ones")
	}

	// A witness cannot be recovered from, but the operator must hear of what it holds.
	c := &census{asked: []id.Node{"witness"}, reports: map[id.Node]report{
		"witness": {Group: driver.Status{LastTerm: current.LogTerm, Last: current.LogEnd}},
	}}
	if warning := c.warn(Recovery{From: "deposed"}, deposed); !strings.Contains(warning, "witness has log entries from a later primary") {
		t.Errorf("the warning hides a known loss: %s", warning)
	}
}

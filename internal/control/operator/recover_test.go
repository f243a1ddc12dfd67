package operator

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

func TestRecoveryPrefersALaterTermToALongerLog(t *testing.T) {
	deposed, current := Remains{LogTerm: 2, LogEnd: 900}, Remains{LogTerm: 3, LogEnd: 500}
	if current.compare(deposed) <= 0 {
		t.Error("a deposed primary's uncommitted entries outrank its successor's committed ones")
	}

	// A witness cannot be recovered from, but the operator must hear of what it holds.
	c := &status.Reports{Asked: []id.Node{"witness"}, Reports: map[id.Node]status.Report{
		"witness": {Group: driver.Status{LastTerm: current.LogTerm, Last: current.LogEnd}},
	}}
	if warning := warn(c, Recovery{From: "deposed"}, deposed); !strings.Contains(warning, "witness has log entries from a later primary") {
		t.Errorf("the warning hides a known loss: %s", warning)
	}
}

package primary

import (
	"testing"

	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestACutIsStampedOnlyOnceTheUpgradeHasFinished(t *testing.T) {
	p := &shipper{gate: version.NewGate(3)}
	report := func() []byte {
		return p.conclude(entry.Entry{Kind: entry.Report}, &shipment{version: 7, release: 2}).Encode()
	}
	if old := report(); string(old) != "\x01" {
		t.Errorf("the previous release cannot read %x", old)
	}
	p.gate.Raise(4)
	stamp := testkit.Must(entry.Decode(report())).Stamp
	if stamp.UnixNano == 0 || stamp.Version != 7 || stamp.Release != 2 {
		t.Errorf("the stamp is %+v", stamp)
	}
}

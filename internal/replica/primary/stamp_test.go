package primary

import (
	"testing"

	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACutIsStampedWithItsTimeVersionAndRelease(t *testing.T) {
	report := new(shipper).conclude(entry.Entry{Kind: entry.Report}, &shipment{version: 7, release: 2}).Encode()
	stamp := testkit.Must(entry.Decode(report)).Stamp
	if stamp.UnixNano == 0 || stamp.Version != 7 || stamp.Release != 2 {
		t.Errorf("the stamp is %+v", stamp)
	}
}

package primary

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACutIsStampedByTheClockThatItIsGiven(t *testing.T) {
	p := &shipper{now: func() time.Time { return time.Unix(0, 5) }}
	report := p.conclude(entry.Entry{Kind: entry.Report}, &shipment{version: 7, release: 2}).Encode()
	if stamp := testkit.Must(entry.Decode(report)).Stamp; stamp != (entry.Stamp{UnixNano: 5, Version: 7, Release: 2}) {
		t.Errorf("the stamp is %+v", stamp)
	}
}

package tenant

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAServiceCountsAsLargeWhileItIsOrMayBecomeSo(t *testing.T) {
	first, second := id.Service{Name: "first", Incarnation: 2}, id.Service{Name: "second", Incarnation: 1}
	start := time.Unix(0, 0)
	for name, c := range map[string]struct {
		first Holding
		after time.Duration
		room  bool
	}{
		"its release is under way":          {Holding{Service: first, DiskBytes: SmallDiskBytes}, reservationLife - 1, false},
		"its release failed":                {Holding{Service: first, DiskBytes: SmallDiskBytes}, reservationLife, true},
		"it is large":                       {Holding{Service: first, DiskBytes: SmallDiskBytes + 1}, reservationLife, false},
		"it is deleted":                     {Holding{Service: first, Deleted: true}, 0, true},
		"an earlier incarnation is deleted": {Holding{Service: id.Service{Name: "first", Incarnation: 1}, Deleted: true}, 0, false},
	} {
		record, holdings := Tenant{Terms: Terms{LargeServices: 1}}, slices.Values([]Holding{c.first})
		testkit.Check(t, record.ReserveLarge(first, holdings, start))
		if err := record.ReserveLarge(second, holdings, start.Add(c.after)); (err == nil) != c.room {
			t.Errorf("when %s, another got %v", name, err)
		}
	}
}

func TestALargeServiceStaysSoUnderLowerTerms(t *testing.T) {
	holdings := []Holding{{Service: id.Service{Name: "a"}, DiskBytes: 1 << 40}, {Service: id.Service{Name: "b"}, DiskBytes: 1 << 40}}
	record := Tenant{Terms: Terms{LargeServices: 1}}
	testkit.Check(t, record.ReserveLarge(holdings[0].Service, slices.Values(holdings), time.Unix(0, 0)))
}

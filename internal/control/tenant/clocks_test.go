package tenant

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

func TestAClockThatWasAheadUsesUpNoTerms(t *testing.T) {
	now := time.Now()
	ahead := now.AddDate(0, 0, 200)
	acme := Tenant{Images: []Image{{Digest: "unused", Bytes: minImageBytes, Sent: ahead}}, Reservations: []Reservation{{id.Service{Name: "shrunk"}, ahead}}}
	acme.AllImagesBytes, acme.LargeServices = minImageBytes, 1
	if err := acme.AddImage(Image{Digest: "new", Sent: now}, nil); err != nil {
		t.Error(err)
	}
	if err := acme.ReserveLarge(id.Service{Name: "large"}, slices.Values([]Holding{}), now); err != nil {
		t.Error(err)
	}
}

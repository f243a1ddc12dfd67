package tenant

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// SmallDiskBytes is the resources.disk that every service of a tenant may have. A node keeps up to a
	// twentieth of a service's disk in its own memory, so the terms limit how many may have more.
	SmallDiskBytes = 2 << 30
	// defaultLargeServices is that limit if the terms do not say.
	defaultLargeServices = 10
	// reservationLife is how long a deploy has to put its spec in the catalog.
	reservationLife = time.Hour
)

// Reservation counts a service as large while a deploy may be making it so.
type Reservation struct {
	Service id.Service `json:"service"`
	Made    time.Time  `json:"made"`
}

// Holding is what the catalog says of one of the tenant's services.
type Holding struct {
	Service   id.Service
	Deleted   bool
	DiskBytes int64
}

// LargeRoom returns how many of the tenant's services may have more than [SmallDiskBytes].
func (t Terms) LargeRoom() int { return cmp.Or(t.LargeServices, defaultLargeServices) }

// HasReserved reports whether a service's reservation is new enough for another deploy to rely on.
func (t Tenant) HasReserved(service id.Service, now time.Time) bool {
	return slices.ContainsFunc(t.Reservations, func(r Reservation) bool { return r.Service == service && now.Sub(r.Made).Abs() < reservationLife/10 })
}

// ReserveLarge counts a service as large, or returns an error if there is no room for it.
// One that is large already stays so, whatever the terms have become.
func (t *Tenant) ReserveLarge(service id.Service, holdings iter.Seq[Holding], now time.Time) error {
	kept := slices.DeleteFunc(slices.Clone(t.Reservations), func(r Reservation) bool { return now.Sub(r.Made).Abs() >= reservationLife })
	large := map[string]bool{}
	for h := range holdings {
		if h.Deleted {
			kept = slices.DeleteFunc(kept, func(r Reservation) bool {
				return r.Service.Name == h.Service.Name && r.Service.Incarnation <= h.Service.Incarnation
			})
		} else if h.DiskBytes > SmallDiskBytes {
			large[h.Service.Name] = true
		}
	}
	for _, r := range kept {
		large[r.Service.Name] = true
	}
	if !large[service.Name] && len(large) >= t.LargeRoom() {
		return fmt.Errorf("%s may have %d services whose resources.disk is over %s. Ask for no more than that, delete one of the others, or ask the operator for more. "+
			"One that is deployed with less counts for up to %v longer", t.Name, t.LargeRoom(), spec.FormatSize(SmallDiskBytes), reservationLife)
	}
	kept = slices.DeleteFunc(kept, func(r Reservation) bool { return r.Service == service })
	t.Reservations = append(kept, Reservation{service, now})
	return nil
}

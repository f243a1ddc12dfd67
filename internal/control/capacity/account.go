// Package capacity keeps a node's account of its resources, prices placements by
// those accounts, and decides what a crowded node sheds.
//
// Package balancer runs it on each node, and test/balancesim for a whole fleet. A service counts as its primary
// and one backup at a time: the one that would succeed the primary, or the one that is to move.
//
// It is pure: it has no clock, goroutine or I/O, and times are durations from any fixed origin.
// It only advises. A [Move] is a request to the service's group, which may refuse it, so
// a stale account or a lost message can cost a needless copy but never a write.
package capacity

import (
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Resources is an amount of what a node can run out of.
type Resources struct {
	Cores       float64 `json:"cores"`
	MemoryBytes float64 `json:"memory_bytes"`
	DiskBytes   float64 `json:"disk_bytes"`
}

// Plus returns r with n times other added.
func (r Resources) Plus(n float64, other Resources) Resources {
	return Resources{r.Cores + n*other.Cores, r.MemoryBytes + n*other.MemoryBytes, r.DiskBytes + n*other.DiskBytes}
}

// fullest returns the largest share that r takes of any resource of capacity.
func (r Resources) fullest(capacity Resources) float64 {
	return max(r.Cores/capacity.Cores, r.MemoryBytes/capacity.MemoryBytes, r.DiskBytes/capacity.DiskBytes)
}

// Smooth returns the use of CPU to book for a service, given the last figure and a sample taken elapsed later.
// It rises quickly and falls slowly, so a node does not give away the room that swinging demand will want back.
func Smooth(booked, sample float64, elapsed time.Duration) float64 {
	over := 10 * time.Minute
	if sample > booked {
		over = 30 * time.Second
	}
	return booked + (sample-booked)*math.Min(1, float64(elapsed)/float64(over))
}

// Charge is what one copy of a service puts on a node's account.
type Charge struct {
	Uses Resources
	// Inherits is what a backup would use besides, if its primary's site, From, were lost.
	Inherits Resources
	From     id.Site
}

// Inheritance is what a node would have to carry besides its own load, if a site were lost.
type Inheritance struct {
	From id.Site `json:"from"`
	Resources
}

// Shared marks the resources that a node has in common with another node, as in a dev cluster.
// To move work between such nodes would relieve neither, so these are never priced.
type Shared struct {
	Cores  bool `json:"cores"`
	Memory bool `json:"memory"`
	Disk   bool `json:"disk"`
}

// Account is what a node has, and what is asked of it. It counts only the node's own
// work as use. Other programs on its machine lessen its capacity, so they make no idle node crowded.
type Account struct {
	Node     id.Node   `json:"-"`
	Site     id.Site   `json:"-"`
	Capacity Resources `json:"capacity"`
	Used     Resources `json:"used"`
	// Reserved is promised to moves that have yet to arrive.
	Reserved Resources `json:"reserved"`
	// Inherits has one entry for each site, and includes what reserved moves would inherit.
	Inherits []Inheritance `json:"inherits,omitempty"`
	Shared   Shared        `json:"shared"`
	// ServiceCores is what the node's services use, or would once it had inherited them all.
	// Dominant is the service that is nearly all of that, if there is one.
	ServiceCores float64 `json:"service_cores"`
	Dominant     string  `json:"dominant,omitempty"`
}

// dominance is the share of [Account.ServiceCores] from which a service is dominant. It would take its load with
// it wherever it went, so it stays near its users, and the others leave.
const dominance = 0.8

// limits is the capacity that prices go by. A resource that is shared or unknown has no limit.
func (a *Account) limits() Resources {
	const unlimited = 1e30 // Infinity would make prices NaN.
	limit := func(capacity float64, shared bool) float64 {
		if shared || capacity <= 0 {
			return unlimited
		}
		return capacity
	}
	has := a.Capacity
	return Resources{
		limit(has.Cores, a.Shared.Cores), limit(has.MemoryBytes, a.Shared.Memory), limit(has.DiskBytes, a.Shared.Disk),
	}
}

// With returns a copy of the account that has one more charge.
func (a *Account) With(c Charge) *Account {
	more := *a
	more.Inherits = slices.Clone(a.Inherits)
	more.Add(c)
	return &more
}

// Add books a copy that the node holds.
func (a *Account) Add(c Charge) {
	a.Used = a.Used.Plus(1, c.Uses)
	a.Inherits = inherit(a.Inherits, 1, c)
}

func inherit(list []Inheritance, n float64, c Charge) []Inheritance {
	if c.From == "" {
		return list
	}
	i := slices.IndexFunc(list, func(h Inheritance) bool { return h.From == c.From })
	if i < 0 {
		i, list = len(list), append(list, Inheritance{From: c.From})
	}
	list[i].Resources = list[i].Plus(n, c.Inherits)
	return list
}

func (a *Account) booked() Resources { return a.Used.Plus(1, a.Reserved) }

// Pressure returns the share of its fullest resource that the node has in use or reserved.
func (a *Account) Pressure() float64 { return a.booked().fullest(a.limits()) }

// WorstLoss returns the site whose loss would fill the node's CPU or memory most, and the share then in use.
func (a *Account) WorstLoss() (site id.Site, share float64) {
	for _, h := range a.Inherits {
		after := a.booked().Plus(1, h.Resources)
		after.DiskBytes = 0 // An heir has its copies already.
		if s := after.fullest(a.limits()); s > share {
			site, share = h.From, s
		}
	}
	return site, share
}

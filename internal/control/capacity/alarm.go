package capacity

import (
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A node is crowded above these shares: in use, in use after a site's loss, and ahead of its emptiest neighbour.
	highPressure, highAfterLoss, highLead = 0.8, 0.95, 0.3
	// relief is how far below all three a node must come to stop shedding. Without it, noise would restart it.
	relief = 0.1
	// dwell is how long a node must be crowded before it sheds, so that a burst moves nothing.
	dwell = 30 * time.Second
)

// Alarm decides whether a node should shed. The zero Alarm is quiet.
type Alarm struct {
	crowded, ringing bool
	since            time.Duration
}

// Crowded reports whether the node is too busy or too full, or would be after the loss of some site.
func (a *Account) Crowded() bool {
	_, afterLoss := a.WorstLoss()
	return a.Pressure() > highPressure || afterLoss > highAfterLoss
}

// Pressed reports whether the node is so crowded now that its clients will soon feel it.
func (a *Account) Pressed() bool { return a.Pressure() > highPressure }

// Trouble says why a node with this account sheds.
func (a *Account) Trouble() string {
	if site, share := a.WorstLoss(); !a.Pressed() && share > highAfterLoss-relief {
		return fmt.Sprintf("the loss of %s would take it to %.0f%% of its capacity", site, 100*share)
	}
	used, has, what := a.booked(), a.limits(), "disk"
	switch a.Pressure() {
	case used.Cores / has.Cores:
		what = "CPU"
	case used.MemoryBytes / has.MemoryBytes:
		what = "memory"
	}
	return fmt.Sprintf("%.0f%% of its %s is in use", 100*a.Pressure(), what)
}

// Rings takes a look at the node's account, and reports whether it should shed.
// A node far fuller than a neighbour sheds too, which is how a new machine gets work.
func (a *Alarm) Rings(now time.Duration, v View, own *Account, neighbours []id.Node) bool {
	pressure := own.Pressure()
	least := pressure
	for _, node := range neighbours {
		if other := v[node]; other != nil {
			least = min(least, other.Pressure())
		}
	}
	_, afterLoss := own.WorstLoss()
	over := max(pressure-highPressure, afterLoss-highAfterLoss, pressure-least-highLead)
	if a.ringing {
		over += relief
	}
	if !a.crowded {
		a.since = now
	}
	a.crowded = over > 0
	a.ringing = a.crowded && now-a.since >= dwell
	return a.ringing
}

package gateway

// Some apps take longer to start than a request is usually tried for. While a primary says that such a start is under
// way, its requests go on waiting. The primary says so only for about as long as the app has been known to take.

import (
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

// afterSlowStart is how long that word holds. It covers the time between two probes, and lets the line move.
const afterSlowStart = 5 * time.Second

// noteSlowStart takes a primary's refusal.
func (r *route) noteSlowStart(refused *exchange.Refused) {
	if refused.Reason == exchange.StillStarting {
		r.slowStartHeard.Store(new(time.Now()))
	}
}

// allowForSlowStart extends the delivery's patience. Whoever has asked for less than the usual wants a quick refusal.
func (d *delivery) allowForSlowStart() {
	heard := d.route.slowStartHeard.Load()
	if heard != nil && d.patience >= DefaultDeadline && !d.req.Queued {
		d.patience = max(d.patience, heard.Sub(d.start)+afterSlowStart)
	}
}

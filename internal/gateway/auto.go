package gateway

// The planner must hear only of the reads that a copy could really serve. Otherwise it would make copies that serve
// nothing, and would not move the primary to the clients that need it.

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// farPrimary is the round trip from which a copy could save enough to be worth finding out about.
	farPrimary = 20 * time.Millisecond
	// copyRemembered is for how long a nearer copy is taken to be there after it was last heard from.
	copyRemembered = 30 * time.Second
)

// nearCopy is when a copy that is nearer than the primary was last offered a read. It is safe for concurrent use.
type nearCopy struct{ until atomic.Int64 }

// noteNearCopy takes the end of an attempt.
func (r *route) noteNearCopy(o outcome) {
	refused, isRefusal := errors.AsType[*exchange.Refused](o.err)
	hasCopy := o.err == nil || isRefusal && (refused.Code == exchange.Behind || refused.Code == exchange.Starting)
	if o.target.nearby && hasCopy && o.target.maxWait >= farPrimary {
		r.nearCopy.until.Store(int64(r.now() + copyRemembered))
	}
}

func (r *route) hasNearCopy() bool { return int64(r.now()) < r.nearCopy.until.Load() }

// askIfCopyCanServe has the primary's node try the read on a reader of its own, if no copy is near enough to show that.
func (d *delivery) askIfCopyCanServe() {
	if !d.choice.anyCopy || !d.svc.Spec.HasAutoReaders() || d.svc.Spec.Placement != spec.PlacementAuto {
		return
	}
	if !d.route.hasNearCopy() && d.cfg.Peers.RTT(d.route.primaryNode()) >= farPrimary {
		exchange.AsksIfCopyCanServe.Set(d.req.Header)
	}
}

// couldCopyServe says how a read is counted. answer is nil if it got none.
func (d *delivery) couldCopyServe(answer *exchange.Answer) bool {
	switch {
	case !d.choice.anyCopy:
		return false
	case d.svc.Spec.HasAutoReaders():
		return answer != nil && exchange.CopyCanServe.In(answer.Header)
	case d.usesSnapshots(): // They may be unable to keep up with the writes, or to answer at all.
		return d.last.nearby || !d.route.hasNearCopy()
	}
	return true
}

// heldAtCopy returns the part of an attempt's time that says nothing of its member's speed.
func (o outcome) heldAtCopy() time.Duration {
	if o.target.nearby && exchange.Relayed.In(o.answer.Header) {
		return o.took
	}
	return o.answer.Timing.Commit
}

// coverTokenless gives a client that keeps no token every write that has passed this gateway. `init` writes `session`
// for apps whose scripts know nothing of Driftwell, and those expect to read what they have just written.
func (v *clientRequest) coverTokenless(req *exchange.Request, route spec.Route) {
	if v.svc.Spec.HasAutoReaders() && route.Level.HasSession() && v.session.token.Version == 0 {
		req.Need.MinVersion = max(req.Need.MinVersion, id.Version(v.state.route.lastWrite.Load()))
	}
}

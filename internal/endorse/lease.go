package endorse

// A lease lets a primary be confirmed without a trip to another site. It is the one rule here that rests on clocks.
//
// A voter's promise is an endorsement that lasts: for PromiseDuration the voter neither votes nor stands, unless the
// leader itself gives up. Whoever asked for it counts it for a little less, from before the question left. So while a
// quorum's promises last, no later leader has been elected, provided that the asker's clock has not stopped.
//
// A hypervisor can stop all of a guest's clocks, and the guest cannot tell. So the primary's machine and a second one
// each ask the voters for themselves, and a read needs both leases, each checked after the read arrived. It is then
// stale only if both machines' clocks have stopped. A leader that gives up frees the voters at once, and neither
// lease knows that. So a read also needs a claim that was taken after it arrived, as it does without leases.

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// PromiseDuration is below the time in which a lost node is noticed.
	PromiseDuration = 500 * time.Millisecond
	// LeaseDuration allows for clocks whose rates are 4% apart.
	LeaseDuration = 480 * time.Millisecond
	// renewAfter leaves no gap between leases, for round trips of up to three times as long.
	renewAfter = LeaseDuration / 4
)

// Lease is the promises that one machine has had of one group's voters. All times are by that machine's boot clock.
type Lease struct {
	// Host names the physical machine, as its operator has declared it.
	Host string

	promises []promise // the latest from each node
	renewAt  time.Duration
}

type promise struct {
	Endorsement
	until time.Duration
}

// Renewal is one round of questions to the voters.
type Renewal struct{ askedAt time.Duration }

// Renew reports whether the voters should be asked for their promises. The questions must leave after the call.
func (l *Lease) Renew(now time.Duration) (r Renewal, isDue bool) {
	if now < l.renewAt {
		return r, false
	}
	l.renewAt = now + renewAfter
	return Renewal{askedAt: now}, true
}

// Promised takes in a voter's reply to a renewal.
func (l *Lease) Promised(now time.Duration, r Renewal, e Endorsement) {
	until := r.askedAt + LeaseDuration
	l.promises = slices.DeleteFunc(l.promises, func(p promise) bool {
		return p.until <= now || p.By.Node == e.By.Node && p.until <= until
	})
	l.promises = append(l.promises, promise{e, until})
}

// Check is what one machine's lease said of a claim at one moment.
type Check struct {
	Host  string
	Holds bool
}

// Check says whether the promises that still last confirm a claim.
func (l *Lease) Check(now time.Duration, claim *Claim) Check {
	lasting := make([]Endorsement, 0, 8)
	for _, p := range l.promises {
		if now < p.until {
			lasting = append(lasting, p.Endorsement)
		}
	}
	return Check{Host: l.Host, Holds: claim.ConfirmedBy(lasting)}
}

// Leased reports whether two checks of one claim confirm a read. The claim and both checks must follow its arrival.
func Leased(own, second Check) bool { return own.Holds && second.Holds && TwoHosts(own, second) }

// TwoHosts reports whether two checks were timed on different physical machines.
func TwoHosts(a, b Check) bool { return a.Host != b.Host && a.Host != "" && b.Host != "" }

// Code reads or writes a check.
func (c *Check) Code(codec wire.Codec) {
	wire.Text(codec, &c.Host)
	codec.Flags(&c.Holds)
}

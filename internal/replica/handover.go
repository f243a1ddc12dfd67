package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
)

// drainTimeouts are how long each try at a handover holds new writes for the
// sake of running ones. The first is short, since one slow write soon ends.
var drainTimeouts = [...]time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second}

// offerTimeout bounds the rest of a handover: one commit and one election.
const offerTimeout = 3 * time.Second

var errUndrained = errors.New("the running writes did not finish")

// offer is a handover's heir, and the term in which it is to lead.
type offer struct {
	node id.Node
	term id.Term
}

// handOver makes another full copy the primary. The log is the fence (I10): the
// group asks the heir to lead only once the last cut made here is committed.
func (t *tenure) handOver(ctx context.Context, heir id.Node, swap driver.Swap, why string, drainTimeout time.Duration) error {
	t.handingOver.Lock()
	defer t.handingOver.Unlock()
	t.member.record("handover-started", fmt.Sprintf("handing over to %s: %s", heir, why))
	if p := t.current(); p != nil {
		draining, cancel := context.WithTimeout(ctx, drainTimeout)
		defer cancel()
		resume, err := p.Drain(draining)
		defer resume()
		if err != nil {
			return fmt.Errorf("%w: %w", errUndrained, err)
		}
	}
	// Held requests are sent on behind the offer, a round trip before its outcome is known here.
	t.stay.heir.Store(&offer{heir, t.term + 1})
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	return t.stay.group().Handover(ctx, heir, swap)
}

// stepDown hands over to the nearest full copy that can lead now and that fits.
func (t *tenure) stepDown(ctx context.Context, why error, fits func(id.Node) bool) error {
	h := t.member.host
	members := t.stay.group().Status().Members
	slices.SortFunc(members, func(a, b driver.MemberStatus) int { return cmp.Compare(h.Peers.RTT(a.Node), h.Peers.RTT(b.Node)) })
	for _, m := range members {
		if m.Node != h.Self && m.Voter && m.Up && m.HasCopy && m.CaughtUp && fits(m.Node) {
			return t.handOver(ctx, m.Node, driver.Swap{}, why.Error(), drainTimeouts[len(drainTimeouts)-1])
		}
	}
	return errors.New("no other full copy is ready to lead")
}

func anyNode(id.Node) bool { return true }

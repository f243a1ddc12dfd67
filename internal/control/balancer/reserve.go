package balancer

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// methodReserve takes a [capacity.Ask], and methodRelease its ticket. Both return a verdict.
const methodReserve, methodRelease = "balancer.reserve", "balancer.release"

// verdict has the target's account too, so that the asker's next choice rests on the effect of this one.
type verdict struct {
	Granted bool
	Account *capacity.Account
}

func (b *Balancer) reserve(_ context.Context, _ id.Node, ask capacity.Ask) (v verdict, _ error) {
	declines := b.cfg.Declines()
	b.recount(nil)
	known := b.View()[b.self]
	b.mu.Lock()
	defer b.mu.Unlock()
	if known == nil {
		return v, nil
	}
	own := *b.own
	own.Shared = known.Shared
	v.Granted = !declines && b.book.Reserve(b.now(), own, ask)
	v.Account = new(b.book.Account(b.now(), own))
	b.view.Store(nil)
	return v, nil
}

func (b *Balancer) release(_ context.Context, _ id.Node, ticket capacity.Ticket) (v verdict, _ error) {
	b.recount(nil)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.book.Arrived(ticket.Service)
	if b.own != nil {
		v.Account = new(b.book.Account(b.now(), *b.own))
	}
	b.view.Store(nil)
	return v, nil
}

// askTarget reports whether the target has granted the request. One that does not answer has not.
func (b *Balancer) askTarget(ctx context.Context, target id.Node, method string, request any) (granted bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	v, err := peer.CallJSON[verdict](ctx, b.cfg.Peers, target, method, request)
	if err != nil || v.Account == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if h, known := b.heard[target]; known {
		h.Account = *v.Account
		b.heard[target] = h
		b.view.Store(nil)
	}
	return v.Granted
}

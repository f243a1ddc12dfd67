package gateway

// The gateway confirms the primary for a read, by asking the voters while the read is on its way. See package endorse.

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/readindex"
)

// mayConfirm reports whether the gateway may ask the voters for an attempt. The primary confirms streams itself.
func (d *delivery) mayConfirm(t target) bool {
	need := d.req.Need
	needsQuorum := !d.req.Write && (need.Linearizable || need.MaxStaleness > 0 && !d.choice.anyCopy)
	atKnownPrimary := !t.nearby && !t.probe && t.via == ""
	mayStream := d.endless || d.req.Subscribes()
	return needsQuorum && atKnownPrimary && !mayStream && !d.notConfirmed
}

// poll asks the voters, or returns nil if the primary is to confirm itself.
func (r *route) poll(primary id.Node) *readindex.Poll {
	r.mu.Lock()
	group := readindex.Group{Primary: primary, Members: r.catalogMembers, F: r.f}
	r.mu.Unlock()
	return r.voters.Poll(group)
}

// offerToConfirm has the attempt take an answer that the poll, if there is one, must confirm.
func (a *attempt) offerToConfirm(poll *readindex.Poll) {
	a.poll = poll
	if poll != nil {
		a.req.Header = a.req.Header.Clone() // other attempts share it
		exchange.TakesClaim.Set(a.req.Header)
	}
}

// confirm passes on an attempt's outcome, once any claim that it rests on is confirmed.
func (a *attempt) confirm(ctx context.Context, answer *exchange.Answer, err error) (*exchange.Answer, error) {
	unconfirmed, ok := errors.AsType[*exchange.Unconfirmed](err)
	if !ok {
		return answer, err
	}
	began := time.Now()
	answer, err = unconfirmed.Settle(func(claim *endorse.Claim) bool { return a.poll.Confirms(ctx, claim) })
	if err == nil {
		answer.Timing.Commit += time.Since(began)
	}
	return answer, err
}

func (cfg *Config) newRoute(service id.Service) (r *route) {
	index := readindex.NewBatcher(func(ctx context.Context, primary id.Node) (readindex.Index, error) {
		if poll := r.poll(primary); poll != nil {
			return poll.Index(ctx)
		}
		return cfg.ReadIndex(ctx, primary, service)
	})
	index.Workers = cfg.Workers
	r = newRoute(cfg.Peers, index, cfg.Confirmer.VotersOf(service))
	r.detour.others = cfg.otherNodes
	if cfg.StallAt != nil {
		r.stallAt = cfg.StallAt
	}
	return r
}

package lease

import (
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
)

// patience is how long after its arrival a read waits for the neighbour. It is many times a round trip within a site.
const patience = 20 * time.Millisecond

// Holder confirms one leader's reads. It has one question to the neighbour under way at a time, and the next is for
// all the reads that have arrived meanwhile. It is safe for concurrent use.
type Holder struct {
	keeper  *Keeper
	service id.Service
	claim   func() *endorse.Claim

	mu     sync.Mutex
	unsent *question
	asking bool
}

type question struct {
	answered chan struct{}
	leased   bool
}

// Holder returns nil if the node times no leases. claim returns nil unless the member leads, always in the same term.
func (k *Keeper) Holder(service id.Service, claim func() *endorse.Claim) *Holder {
	if k == nil || k.cfg.Host == "" {
		return nil
	}
	return &Holder{keeper: k, service: service, claim: claim}
}

// Pending is one read's share in a question. The zero value confirms nothing.
type Pending struct {
	keeper   *Keeper
	question *question
	deadline time.Time
}

// Begin has both leases checked while a read runs. Call it once the read has arrived.
func (h *Holder) Begin() Pending {
	if h == nil {
		return Pending{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unsent == nil {
		h.unsent = &question{answered: make(chan struct{})}
	}
	if !h.asking {
		h.asking = true
		go h.ask()
	}
	return Pending{h.keeper, h.unsent, time.Now().Add(patience)}
}

func (h *Holder) ask() {
	for q := h.depart(); q != nil; q = h.depart() {
		q.leased = h.isLeased()
		close(q.answered)
	}
}

// depart closes the next question to further reads, and returns it if there is one.
func (h *Holder) depart() *question {
	h.mu.Lock()
	defer h.mu.Unlock()
	q := h.unsent
	h.unsent, h.asking = nil, q != nil
	return q
}

func (h *Holder) isLeased() bool {
	k := h.keeper
	neighbour := k.neighbour()
	if neighbour == "" {
		return false
	}
	claim := h.claim()
	if claim == nil {
		return false
	}
	own, req := k.check(h.service, claim), checkRequest{h.service, *claim}
	var second endorse.Check
	err := k.call(neighbour, methodCheck, req.code, second.Code)
	if err != nil || !endorse.TwoHosts(own, second) {
		k.passOver(neighbour)
	}
	return err == nil && endorse.Leased(own, second)
}

// Confirmed reports whether the member has been the only leader at some moment since [Holder.Begin].
func (p Pending) Confirmed() bool {
	if p.question == nil {
		return false
	}
	if p.await() && p.question.leased {
		p.keeper.Confirmed.Add(1)
		return true
	}
	p.keeper.Missed.Add(1)
	return false
}

// await prefers a reply that has come to the deadline, which a slow app may have let pass.
func (p Pending) await() bool {
	select {
	case <-p.question.answered:
		return true
	default:
	}
	select {
	case <-p.question.answered:
		return true
	case <-time.After(time.Until(p.deadline)):
		return false
	}
}

// HoldsForPort reports whether a leader may show what its app has just sent on a port with `hold: sync`. A node whose
// clock is not trusted needs its neighbour's lease too, and waits for that. The Holder may be nil.
func (k *Keeper) HoldsForPort(service id.Service, claim *endorse.Claim, both *Holder) bool {
	if k != nil && k.cfg.TrustsClock {
		return claim != nil && k.checkAndRenew(service, claim).Holds
	}
	return both.Begin().Confirmed()
}

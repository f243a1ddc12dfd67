package queue

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A sweep looks at every request, so a long backlog is swept less often.
	sweepInterval, sweepIntervalPerEntry = 500 * time.Millisecond, 5 * time.Microsecond
	// maxCopying is how many requests of one service are copied at once.
	maxCopying = 256
)

// tend does what has become due with time.
func (b *backlog) tend(svc Service) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return
	}
	// A mirror that is behind cannot say where the requests belong.
	if now := b.q.cfg.Clock(); now >= b.sweepAt && svc.ID.Incarnation >= b.service.Incarnation && len(b.entries) > 0 {
		b.sweepAt = now + sweepInterval + time.Duration(len(b.entries))*sweepIntervalPerEntry
		b.sweep(svc, now)
	}
	b.compact()
	b.sendReports()
	b.pump()
}

// destination is where some requests should be.
type destination struct {
	holders []id.Node // as the requests have them
	chosen  []id.Node
	stamp   uint64
	// leave is set if this node may not keep the requests, and enough others can.
	leave bool
}

func destinationOf(holders []id.Node, v view, self id.Node) *destination {
	chosen := v.choose(holders, nil)
	_, mayStay := v.find(self)
	return &destination{holders, chosen, v.stamp(chosen), !mayStay && len(chosen) == v.copies}
}

type copying struct {
	entry *entry
	to    *destination
}

// sweep finds the requests that are due to expire, and those that some holder may lack. It needs b.mu.
func (b *backlog) sweep(svc Service, now time.Duration) {
	v := b.q.view(svc)
	var known []*destination
	var work []copying
	for e := range b.inOrder {
		switch {
		case e.state != Waiting || e.sending:
		case svc.ID != b.service: // A later incarnation has another history, in which the request may have no place.
			b.expire(e)
		case e.late && (e.outlived(now) || e.unasked && b.q.cfg.Peers.Answers(e.origin.node)):
			// Even before it expires the ledger is asked once more, since another holder may have delivered it.
			e.late = false
			b.schedule.add(e)
		}
		if b.repairing || e.private && now-e.since < takeOverAfter {
			continue
		}
		i := slices.IndexFunc(known, func(d *destination) bool { return slices.Equal(d.holders, e.holders) })
		if i < 0 {
			i, known = len(known), append(known, destinationOf(e.holders, v, b.q.self))
		}
		if to := known[i]; to.stamp != e.stamp || to.leave {
			e.private, work = false, append(work, copying{e, to})
		}
	}
	if len(work) > 0 {
		b.repairing = true
		b.q.work.Go(func() { b.repair(work) })
	}
}

// repair sends requests to where they should be. It passes over a node once that has failed, and the next sweep tries again.
func (b *backlog) repair(work []copying) {
	var running sync.WaitGroup
	var failed sync.Map
	room := semaphore.NewWeighted(maxSendingBytes)
	for _, w := range work {
		if slices.ContainsFunc(w.to.chosen, func(node id.Node) bool { _, ok := failed.Load(node); return ok }) {
			continue
		}
		weight := max(w.entry.bytes, maxSendingBytes/maxCopying)
		if room.Acquire(b.q.ctx, weight) != nil {
			break
		}
		running.Go(func() {
			defer room.Release(weight)
			for _, node := range b.copy(w.entry, w.to) {
				failed.Store(node, true)
			}
		})
	}
	running.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.repairing = false
}

// copy sends one request to the nodes that should have it, and returns those that have not confirmed it.
func (b *backlog) copy(e *entry, to *destination) (failed []id.Node) {
	giveBack, err := b.q.reserve(b.owner, e.bytes)
	if err != nil {
		return nil
	}
	defer giveBack()
	r, err := b.read(e)
	if err != nil {
		return nil
	}
	r.holders = union(r.holders, to.chosen)
	others := slices.DeleteFunc(slices.Clone(to.chosen), func(node id.Node) bool { return node == b.q.self })
	result := b.q.offer(b.q.ctx, others, b.service, r, false)

	b.mu.Lock()
	defer b.mu.Unlock()
	failed = slices.Concat(result.refused, result.unsure)
	next := e.status
	next.holders = union(e.holders, result.holding)
	switch {
	case b.closed:
	case e.delivered:
		b.noteDelivered(e.id, result.holding)
	case e.gone:
	case len(failed) == 0 && to.leave:
		b.drop(e)
	case !next.equal(e.status) && b.update(e, next, r.content) != nil:
	case len(failed) == 0 && e.state == r.state:
		e.stamp = to.stamp
	}
	return failed
}

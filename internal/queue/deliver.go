package queue

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// maxAttemptTime is how long one delivery looks for a primary, before the next request has its turn.
	maxAttemptTime = 2 * time.Second
	// maxUnreported bounds the deliveries that one holder has yet to hear of. It makes any others again, and gets their saved answers.
	maxUnreported = 1 << 16
)

// Recall returns a request for the saved outcome of a queued write.
func Recall(service id.Service, key string, request ID) *exchange.Request {
	return &exchange.Request{
		Service: service, Host: service.Name, Header: map[string][]string{}, Body: exchange.NewBody(request[:]),
		Write: true, Recall: true, Key: key,
	}
}

// pump begins the deliveries that are due. It needs b.mu.
func (b *backlog) pump() {
	for !b.closed && b.q.running.Load() {
		began := b.q.cfg.Clock()
		e := b.schedule.next(began)
		if e == nil {
			return
		}
		e.private = false
		b.q.work.Go(func() {
			waited, recalled, err := b.deliver(e)
			b.finish(e, began, waited, recalled, err)
		})
	}
}

// deliver gives a request to the primary. If that is no longer safe, it only asks whether another holder has done so.
func (b *backlog) deliver(e *entry) (waited time.Duration, recalled bool, err error) {
	giveBack, err := b.q.reserve(b.owner, e.bytes)
	if err != nil {
		return 0, false, err
	}
	defer giveBack()
	var c content
	r, err := b.read(e)
	if err == nil {
		err = decode(r.content, &c)
	}
	if err != nil {
		return 0, false, err
	}
	req, within := &c.Request, min(r.since+lifetime(r.status, b.q.cfg.Service(b.service.Name))-b.q.cfg.Clock(), maxAttemptTime)
	req.Service, req.Write, req.Body = b.service, true, exchange.NewBody(c.body)
	if r.state != Waiting || !r.dated || within <= 0 {
		req, within = Recall(b.service, c.Key, r.id), maxAttemptTime
	}
	waited, err = b.q.cfg.Deliver(b.q.ctx, req, within)
	return waited, req.Recall, err
}

// lifetime returns the age at which a request expires. The other half of the time for which keys are remembered is
// slack, for an attempt that is under way and for a request that had first been sent, and had run, some time before.
func lifetime(s status, svc Service) time.Duration {
	if svc.Spec == nil || svc.Deleted {
		return s.lifetime
	}
	return min(s.lifetime, svc.Spec.Idempotency.Keys/2)
}

func (b *backlog) finish(e *entry, began, waited time.Duration, recalled bool, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	final, isFinal := errors.AsType[*exchange.Final](err)
	refused, isRefused := errors.AsType[*exchange.Refused](err)
	failed := false
	switch {
	case b.closed || e.gone:
	case err == nil, isFinal && final.Code == exchange.AnswerGone:
		e.delivered = true
		b.drop(e)
		b.noteDelivered(e.id, e.holders)
	case isFinal:
		next := e.status
		next.state, e.stamp = State(final.Code), 0 // so the other holders are sent it again
		failed = b.update(e, next, nil) != nil
	case recalled && isRefused && (refused.Code == exchange.NoRecord || refused.Code == exchange.Deleted):
		e.recalled = true
		failed = e.deliverable() // It is about to expire, and must not be asked after in a tight loop.
	default:
		failed = true
	}
	b.schedule.finished(e, began, b.q.cfg.Clock(), waited, failed)
	b.pump()
}

// report is the deliveries that another holder has yet to hear of.
type report struct {
	ids     []ID
	sending bool
}

// noteDelivered needs b.mu.
func (b *backlog) noteDelivered(request ID, holders []id.Node) {
	for _, node := range holders {
		if node == b.q.self {
			continue
		}
		if b.unreported[node] == nil {
			b.unreported[node] = new(report)
		}
		if r := b.unreported[node]; len(r.ids) < maxUnreported {
			r.ids = append(r.ids, request)
		}
	}
}

// sendReports needs b.mu.
func (b *backlog) sendReports() {
	for node, r := range b.unreported {
		if r.sending || !b.q.cfg.Peers.Answers(node) {
			continue
		}
		m := &message{service: b.service, ids: slices.Clone(r.ids)}
		r.sending = true
		b.q.work.Go(func() {
			_, err := b.q.call(b.q.ctx, node, deliveredMethod, m)
			b.mu.Lock()
			defer b.mu.Unlock()
			if r.sending = false; err == nil || isUnhandled(err) {
				r.ids = r.ids[len(m.ids):]
			}
			if len(r.ids) == 0 {
				delete(b.unreported, node)
			}
		})
	}
}

// delivered takes in another holder's report.
func (q *Queue) delivered(_ context.Context, from id.Node, m *message) (reply string, err error) {
	b := q.find(m.service)
	if b == nil {
		return "", nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := q.cfg.Clock()
	for _, request := range m.ids {
		e := b.entries[request]
		if b.schedule.heard(from, e, now); e != nil && !b.closed {
			e.delivered = true
			b.drop(e)
		}
	}
	return "", nil
}

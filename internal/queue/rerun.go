package queue

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

// ErrNoPrimary is why [Queue.RunExpired] has changed nothing.
var ErrNoPrimary = errors.New("the service's primary cannot be reached")

// Revival is the outcome of [Queue.RunExpired].
type Revival struct {
	// Waiting lists the requests that wait again, at one holder or more.
	Waiting []ID `json:"waiting"`
	// Unreachable lists the nodes that did not answer, and may hold others.
	Unreachable []id.Node `json:"unreachable"`
}

// RunExpired gives some expired requests a new stamp, so that their holders deliver them again. The owner vouches that
// they have not run. All holders use the same key and stamp, so each request then runs at most once more.
func (q *Queue) RunExpired(ctx context.Context, name string, requests []ID) (Revival, error) {
	svc := q.cfg.Service(name)
	held, fromLedger := q.askForStamp(ctx, svc)
	if !fromLedger {
		return Revival{}, ErrNoPrimary
	}
	m := &message{service: svc.ID, ids: requests}
	m.record.origin = origin{stamp: held.Stamp, lifetime: svc.Spec.QueueLifetime()}
	replies, unreachable := q.askAll(ctx, reviveMethod, m)
	all := Revival{Waiting: []ID{}, Unreachable: unreachable}
	for node, text := range replies {
		var revived []ID
		if json.Unmarshal([]byte(text), &revived) != nil {
			all.Unreachable = append(all.Unreachable, node.Name)
		}
		all.Waiting = append(all.Waiting, revived...)
	}
	slices.SortFunc(all.Waiting, compareIDs)
	all.Waiting = slices.Compact(all.Waiting)
	return all, nil
}

// revive answers once the requests wait on disk. It leaves those that were accepted for another service of the name.
func (q *Queue) revive(_ context.Context, _ id.Node, m *message) (reply string, err error) {
	svc := q.cfg.Service(m.service.Name)
	if svc.ID != m.service {
		return "", &exchange.Refused{Code: exchange.Deleted, Reason: "the node knows of another service of that name"}
	}
	var revived []ID
	for _, b := range q.named(m.service.Name) {
		if b.service == svc.ID || svc.continues(b.service) {
			revived = append(revived, b.revive(m.ids, m.record.origin)...)
			err = errors.Join(err, b.wal.Sync())
		}
	}
	text, _ := json.Marshal(revived) // nothing in it can fail
	return string(text), errors.Join(err, q.known())
}

func (b *backlog) revive(requests []ID, renewed origin) (revived []ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, request := range requests {
		e := b.entries[request]
		if e == nil || e.state != Expired || b.closed {
			continue
		}
		next := e.status
		next.state, next.origin, next.since = Waiting, renewed, b.q.cfg.Clock()
		e.released, e.copiedTo = true, 0
		if b.update(e, next, nil) == nil {
			revived = append(revived, request)
		}
	}
	return revived
}

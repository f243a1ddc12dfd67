package queue

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// Accept puts a write on disk at f+1 of its service's sites, the nearest that take it.
// The stamp is from [Queue.Stamp].
// The error is an [*exchange.Refused] or an [*exchange.Unknown].
//
// That takes one round trip, so a holder cannot know whether the others have confirmed, and must deliver
// what it has if this node dies. One that has given the write back may forget that it has, if its disk goes back
// in time. The write can therefore be refused only if no node has taken it.
func (q *Queue) Accept(svc Service, req *exchange.Request, stamp exchange.Stamp) (ID, error) {
	var r record
	giveBack, err := q.reserve(svc.owner(svc.ID.Name), req.Body.Len())
	if err == nil {
		defer giveBack()
		r, err = q.newRecord(svc, req, stamp)
	}
	if err != nil {
		return r.id, &exchange.Refused{Code: exchange.Overloaded, Reason: err.Error()}
	}
	var all outcome
	var firstChoice []id.Node
	for {
		v := q.view(svc)
		r.holders = v.choose(all.holding, slices.Concat(all.refused, all.unsure))
		if len(r.holders) < v.copies {
			break
		}
		if firstChoice == nil {
			firstChoice = r.holders
		}
		lacking := slices.DeleteFunc(slices.Clone(r.holders), func(node id.Node) bool { return slices.Contains(all.holding, node) })
		// The first choice is not waited for on a very narrow link, if there is a second.
		others := slices.DeleteFunc(slices.Clone(lacking), func(node id.Node) bool { return node == q.self })
		patient := len(all.unsure) > 0 || len(v.choose(all.holding, slices.Concat(all.refused, others))) < v.copies
		result := q.offer(q.ctx, v.firstToAsk(lacking), message{service: svc.ID, record: r, fresh: true, patient: patient})
		all.add(result)
		if len(result.holding) == len(lacking) {
			changed := !slices.Equal(firstChoice, r.holders)
			q.release(svc.ID, r.id, union(r.holders, slices.Concat(all.holding, all.unsure)), changed)
			return r.id, nil
		}
	}
	why := fmt.Sprintf("it must be on disk at %d of the service's sites, and too few of them can be reached", svc.Spec.F+1)
	code := exchange.NoQuorum
	if all.full {
		code, why = exchange.Full, "the service's queue is full at too many sites"
	}
	if len(all.unsure) == 0 {
		if len(all.holding) == 0 {
			return r.id, &exchange.Refused{Code: code, Reason: "The write cannot be queued: " + why + ". This attempt changed nothing."}
		}
		// It must not use up the room that they have left.
		q.callAll(q.ctx, all.holding, withdrawMethod, &message{service: svc.ID, record: record{status: status{id: r.id}}})
	}
	return r.id, &exchange.Unknown{Reason: why}
}

func (q *Queue) newRecord(svc Service, req *exchange.Request, stamp exchange.Stamp) (r record, err error) {
	c := content{Request: *req, earlier: q.stamps.before(svc.ID, stamp)}
	sum, err := exchange.BindingOf(svc.Spec).Fingerprint(req, svc.Spec)
	if err == nil {
		c.body, err = req.Body.Bytes()
	}
	r.status = status{id: ID(sum[:]), state: Waiting, client: req.Client(), since: q.cfg.Clock()}
	if caller := exchange.CallerOf(req.Key, req.Header); caller != "" && !svc.Spec.Idempotency.NamesCaller() {
		// Another caller's write must not pass for this one's retry. A recall reads only the bytes before these.
		mark := sha256.Sum256([]byte(caller))
		copy(r.id[exchange.RecalledBytes:], mark[:])
	}
	r.origin = origin{stamp: stamp, lifetime: svc.Spec.QueueLifetime()}
	r.content = encode(&c)
	return r, err
}

// outcome is how some nodes took the offer of a request.
type outcome struct {
	// Those that refused do not have it. Those that are unsure may, now or later.
	holding, refused, unsure []id.Node
	full                     bool
}

func (o *outcome) add(more outcome) {
	o.holding, o.refused, o.unsure = union(o.holding, more.holding), union(o.refused, more.refused), union(o.unsure, more.unsure)
	o.full = o.full || more.full
}

// offer asks some nodes at once to hold a request.
func (q *Queue) offer(ctx context.Context, nodes []id.Node, offered message) (o outcome) {
	offered.record.since -= q.cfg.Clock()
	replies := atOnce(nodes, func(node id.Node) (string, error) { return q.call(ctx, node, holdMethod, new(offered)) })
	for i, reply := range replies {
		switch node := nodes[i]; {
		case reply.err == nil && reply.text == "":
			o.holding = append(o.holding, node)
			continue
		case reply.err == nil, errors.Is(reply.err, peer.ErrNotSent):
			o.refused, o.full = append(o.refused, node), o.full || reply.text == errFull.Error()
		default:
			o.unsure = append(o.unsure, node)
		}
		if q.cfg.Peers.Answers(nodes[i]) { // one that does not is passed over anyway
			q.nodes.avoid(offered.service.Name, nodes[i], q.cfg.Clock())
		}
	}
	return o
}

// hold answers an offer once the request is on disk. Its reply is empty then, or else says why the node does not have it.
// In an offer, the time of acceptance counts from the moment of sending.
func (q *Queue) hold(_ context.Context, _ id.Node, m *message) (refusal string, err error) {
	r, svc, now := m.record, q.cfg.Service(m.service.Name), q.cfg.Clock()
	if svc.Deleted || svc.ID.Incarnation < m.service.Incarnation || m.fresh && svc.ID != m.service ||
		svc.ShowsDeleted(m.service) && r.state != Orphaned || r.state == Orphaned && m.tenant != svc.Tenant {
		return "the node knows of no such service", nil
	}
	if m.fresh && svc.Spec.Private { // Its gateway has an old record.
		return "the service has become private", nil
	}
	v := q.view(svc)
	if _, ok := v.find(q.self); !ok {
		return "the node is draining, or is not at one of the service's sites", nil
	}
	if len(r.holders) == 0 {
		return "the request has no holders", nil
	}
	r.since += now
	b, err := q.ensure(m.service)
	if err == nil {
		err = b.hold(r, m.fresh, svc, v.sumOf(r.holders))
	}
	if errors.Is(err, errMaybeLogged) {
		return "", err
	} else if err != nil {
		return err.Error(), nil
	}
	return "", b.wal.Sync()
}

// release tells the first holder that it may deliver, and all of them if they are not those that they were told of.
// Nobody waits for that, since holders go ahead by themselves after a while.
func (q *Queue) release(service id.Service, request ID, holders []id.Node, changed bool) {
	m := &message{service: service, record: record{status: status{id: request, holders: holders}}}
	if !changed {
		holders = holders[:1]
	}
	go q.callAll(q.ctx, holders, releaseMethod, m)
}

func (q *Queue) released(_ context.Context, _ id.Node, m *message) (reply string, err error) {
	if b := q.find(m.service); b != nil && len(m.record.holders) > 0 {
		b.release(m.record.id, m.record.holders)
	}
	return "", nil
}

func (q *Queue) withdraw(_ context.Context, _ id.Node, m *message) (reply string, err error) {
	if b := q.find(m.service); b == nil || !b.withdraw(m.record.id) {
		return "", errors.New("the request may have been delivered or copied")
	}
	return "", nil
}

package queue

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// origin says when a request was accepted, in ways that stay true however long a holder is paused or off.
type origin struct {
	// ledgerAge is at most the age that the service's ledger had then.
	ledgerAge time.Duration
	// at is a reading of the clock of one boot of one node. It means nothing to any other.
	node id.Node
	boot uint64
	at   time.Duration
	// lifetime is for how long that node goes by its clock, and so how long a request waits before it can expire.
	lifetime time.Duration
}

func (o *origin) code(c wire.Codec) {
	wire.Signed(c, &o.ledgerAge)
	wire.Text(c, &o.node)
	wire.Number(c, &o.boot)
	wire.Signed(c, &o.at)
	wire.Signed(c, &o.lifetime)
}

// heardAge is the latest age of one incarnation's ledger that a refusal has told of.
type heardAge struct {
	incarnation id.Incarnation
	age         time.Duration
}

// redate raises an origin's ledgerAge, if this node accepted the request and has since learnt a much later age.
// A ledger ages no faster than time passes, so the node can count back from that. The age is read
// before the clock, so a pause at any point cannot make the result too high.
func (q *Queue) redate(service id.Service, o origin) origin {
	var reached time.Duration
	if svc := q.cfg.Service(service.Name); svc.ID == service {
		reached = svc.LedgerAge
	}
	q.heardMu.Lock()
	if heard := q.heard[service.Name]; heard.incarnation == service.Incarnation {
		reached = max(reached, heard.age)
	}
	q.heardMu.Unlock()
	if passed := q.cfg.Clock() - o.at; o.node == q.self && o.boot == q.cfg.Boot && passed < o.lifetime {
		o.ledgerAge = max(o.ledgerAge, reached-passed)
	}
	return o
}

// askOrigin has the node that accepted a request redate it, by an age that the ledger has reached.
// That makes up for the node's having been out of touch with the catalog.
func (q *Queue) askOrigin(service id.Service, o origin, reached time.Duration) (redated origin, err error) {
	reply, err := q.call(q.ctx, o.node, dateMethod, &message{service: service, record: record{status: status{origin: o}}, ledgerAge: reached})
	if err == nil {
		err = decode([]byte(reply), &redated)
	}
	return redated, err
}

func (q *Queue) date(_ context.Context, _ id.Node, m *message) (string, error) {
	q.heardMu.Lock()
	if heard := q.heard[m.service.Name]; heard.incarnation != m.service.Incarnation || heard.age < m.ledgerAge {
		q.heard[m.service.Name] = heardAge{m.service.Incarnation, m.ledgerAge}
	}
	q.heardMu.Unlock()
	o := q.redate(m.service, m.record.origin)
	return string(encode(&o)), nil
}

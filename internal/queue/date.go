package queue

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/wire"
)

// origin says when a request was accepted, in ways that stay true however long a holder is paused or off.
type origin struct {
	// ledgerAge is at most the age that the service's ledger had then.
	ledgerAge time.Duration
	// at is a reading of the clock of one boot of one node, from no later than then. It means nothing to any other.
	// Each holder is given one of its own clock, if the node that offers it the request can tell.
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

// redate raises an origin's ledgerAge, if its reading is of this node's clock, and the node has since learnt a much later age.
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
	if passed := q.cfg.Clock() - o.at; q.dates(o) && passed < o.lifetime {
		o.ledgerAge = max(o.ledgerAge, reached-passed)
	}
	return o
}

// askAround returns the latest date that any clock can give a request, by an age that the ledger has reached.
// That makes up for its holders' having been out of touch with the catalog. It also returns the nodes that could not be asked.
func (q *Queue) askAround(service id.Service, o origin, reached time.Duration) (_ origin, unasked []id.Node) {
	nodes, mu := []id.Node{o.node}, new(sync.Mutex)
	if !q.clockStillRuns(o) { // Any node that has read that clock can stand in for it.
		for _, node := range q.cfg.Nodes() {
			nodes = union(nodes, []id.Node{node.Name})
		}
	}
	best := o
	atOnce(nodes, func(node id.Node) (string, error) {
		redated, err := q.askToDate(node, service, o, reached)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			best.ledgerAge = max(best.ledgerAge, redated.ledgerAge)
		} else if !isUnhandled(err) {
			unasked = append(unasked, node)
		}
		return "", nil
	})
	return best, unasked
}

// clockStillRuns reports whether the node whose clock dates a request can be reached, and its machine has not restarted.
func (q *Queue) clockStillRuns(o origin) bool {
	if o.node == q.self || !q.cfg.Peers.Answers(o.node) {
		return q.dates(o)
	}
	r, err := q.readingOf(q.ctx, o.node, 2*readClocksEvery)
	return err == nil && r.theirs.boot == o.boot
}

func (q *Queue) askToDate(node id.Node, service id.Service, o origin, reached time.Duration) (redated origin, err error) {
	if node != q.self && !q.cfg.Peers.Answers(node) {
		return o, peer.ErrNotSent
	}
	reply, err := q.call(q.ctx, node, dateMethod, &message{service: service, record: record{status: status{origin: o}}, ledgerAge: reached})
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
	o := q.redate(m.service, q.onOwnClock(m.record.origin))
	return string(encode(&o)), nil
}

// dates reports whether an origin's reading is of this node's clock.
func (q *Queue) dates(o origin) bool { return o.node == q.self && o.boot == q.cfg.Boot }

// later returns the better of two origins of one request, which may be of two of its client's attempts.
func (q *Queue) later(mine, theirs origin) origin {
	if q.dates(mine) && q.dates(theirs) {
		theirs.at = max(theirs.at, mine.at)
	}
	theirs.ledgerAge = max(theirs.ledgerAge, mine.ledgerAge)
	return theirs
}

const (
	// readClocksEvery keeps the allowance for drift small.
	readClocksEvery = 5 * time.Minute
	// Two machines' clocks drift apart by less than one part in driftPart.
	driftPart = 500
	// maxEarlierBoots is of how many of a machine's boots a reading is kept, beside the latest.
	maxEarlierBoots = 8
)

// reading says that another node's clock showed theirs.at while this node's went from asked to mine.
type reading struct {
	theirs      origin // empty if that node is of a version that does not tell
	asked, mine time.Duration
	process     uint64
}

// clocks has a reading of each other node's clock.
type clocks struct {
	mu       sync.Mutex
	readings map[id.Node]reading
	// earlier has the last reading of each clock that a restart has since stopped, oldest first.
	earlier map[id.Node][]reading
	// unsaved is set while a reading is not in the [clockFile].
	unsaved atomic.Bool
}

func (q *Queue) clock(context.Context, id.Node, *message) (string, error) {
	return string(encode(&origin{node: q.self, boot: q.cfg.Boot, at: q.cfg.Clock()})), nil
}

// readingOf asks a node for its clock, unless its present process has told it within maxAge.
func (q *Queue) readingOf(ctx context.Context, node id.Node, maxAge time.Duration) (reading, error) {
	process := q.cfg.Peers.Boot(node)
	q.clocks.mu.Lock()
	r, ok := q.clocks.readings[node]
	q.clocks.mu.Unlock()
	if ok && r.process == process && q.cfg.Clock()-r.mine < maxAge {
		return r, nil
	}
	asked := q.cfg.Clock()
	reply, err := q.call(ctx, node, clockMethod, new(message))
	r = reading{asked: asked, mine: q.cfg.Clock(), process: process}
	if err == nil {
		err = decode([]byte(reply), &r.theirs)
	}
	if err != nil && !isUnhandled(err) {
		return r, err
	}
	q.clocks.keep(node, r)
	q.clocks.unsaved.Store(true)
	return r, nil
}

func (c *clocks) keep(node id.Node, r reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.readings[node]; last.theirs.boot != 0 && last.theirs.boot != r.theirs.boot {
		kept := append(c.earlier[node], last)
		c.earlier[node] = kept[max(len(kept)-maxEarlierBoots, 0):]
	}
	c.readings[node] = r
}

// onOwnClock turns an origin into one of this node's clock that is no later, if the node has ever read the origin's.
func (q *Queue) onOwnClock(o origin) origin {
	q.clocks.mu.Lock()
	defer q.clocks.mu.Unlock()
	for _, r := range slices.Concat([]reading{q.clocks.readings[o.node]}, q.clocks.earlier[o.node]) {
		if r.theirs.node == o.node && r.theirs.boot == o.boot {
			apart := o.at - r.theirs.at
			o.node, o.boot, o.at = q.self, q.cfg.Boot, r.asked+apart-apart.Abs()/driftPart
			break
		}
	}
	return o
}

// originFor returns an origin by which another node can date a request, even if this one is lost.
// It does not rest on when the offer arrives, which may be at any time.
func (q *Queue) originFor(ctx context.Context, node id.Node, o origin) (origin, error) {
	if node == q.self || !q.dates(o) {
		return o, nil
	}
	r, err := q.readingOf(ctx, node, 2*readClocksEvery)
	if err != nil || r.theirs.node != node {
		return o, err
	}
	apart := o.at - r.mine
	o.node, o.boot, o.at = node, r.theirs.boot, r.theirs.at+apart-apart.Abs()/driftPart
	return o, nil
}

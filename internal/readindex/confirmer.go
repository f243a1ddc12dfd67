package readindex

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/wire"
)

// minVoterGap is the least time between two questions to one node, however many services and reads there are.
const minVoterGap = 500 * time.Microsecond

// Network is what a [Confirmer] needs of the mesh.
type Network interface {
	Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error)
	Answers(id.Node) bool
	RTT(id.Node) time.Duration
}

// Confirmer asks voters for their endorsements, for all of one gateway's reads. It sends each node one question about
// all the services whose reads have arrived since the last. It is safe for concurrent use.
type Confirmer struct {
	self    id.Node
	network Network
	local   Members
	// Confirmed and Rejected count the claims that the voters have confirmed, and those that they have not.
	Confirmed, Rejected atomic.Uint64
	// Workers, if set before the first read, send the questions.
	Workers *notify.Pool

	mu    sync.Mutex
	lines map[id.Node]*line
}

// NewConfirmer returns the Confirmer of a node, whose own members are local.
func NewConfirmer(self id.Node, network Network, local Members) *Confirmer {
	return &Confirmer{self: self, network: network, local: local, lines: map[id.Node]*line{}}
}

// line is where reads wait for the next question to one node.
type line struct {
	unsent   *voterQuestion
	lastSent time.Time
}

type voterQuestion struct {
	due     time.Time
	timer   *time.Timer // nil if it was due at once, so that no read can make it due sooner
	sent    bool
	waiting map[id.Service][]chan<- endorse.Endorsement
}

// ask sends reply a node's endorsement, or the zero one, from a question that leaves after the call and within
// about the given delay. reply must have room for it.
func (c *Confirmer) ask(node id.Node, service id.Service, delay time.Duration, reply chan<- endorse.Endorsement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.lines[node]
	if l == nil {
		l = new(line)
		c.lines[node] = l
	}
	now := time.Now()
	delay = max(0, delay, l.lastSent.Add(minVoterGap).Sub(now))
	q, due := l.unsent, now.Add(delay)
	if q == nil {
		q = &voterQuestion{due: due, waiting: map[id.Service][]chan<- endorse.Endorsement{}}
		send := func() { c.Workers.Go(func() { c.send(node, l, q) }) }
		l.unsent = q
		if delay > 0 {
			q.timer = time.AfterFunc(delay, send)
		} else {
			send()
		}
	} else if due.Before(q.due) {
		q.due = due
		q.timer.Reset(delay)
	}
	q.waiting[service] = append(q.waiting[service], reply)
	if len(q.waiting) == maxServices {
		l.unsent = nil // It leaves when it is due, and later reads begin another.
	}
}

// depart closes a question to further reads, and reports false if that has been done already.
func (c *Confirmer) depart(l *line, q *voterQuestion) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if q.sent {
		return false // Its timer was reset as it fired.
	}
	q.sent, l.lastSent = true, time.Now()
	if l.unsent == q {
		l.unsent = nil
	}
	return true
}

func (c *Confirmer) send(node id.Node, l *line, q *voterQuestion) {
	if !c.depart(l, q) {
		return
	}
	services := make(serviceList, 0, len(q.waiting))
	for service := range q.waiting {
		services = append(services, service)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var replies endorsementList
	data, err := c.network.Call(ctx, node, methodEndorsements, wire.Encode(services.code))
	if err != nil || wire.Decode(data, replies.code) != nil || len(replies) != len(services) {
		replies = make(endorsementList, len(services))
	}
	for i, service := range services {
		for _, reply := range q.waiting[service] {
			reply <- replies[i]
		}
	}
}

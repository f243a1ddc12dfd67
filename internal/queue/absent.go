package queue

// A holder that is away when a request is cleared would list it again, and copy it back to the others. So each holder
// that has cleared it refuses it, and repeats the clearing, until all the others have confirmed that.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// A clearing is repeated in each repeatInterval, and given up after repeatFor, since a holder may be gone for good.
	repeatInterval, repeatFor = 2 * time.Second, 7 * 24 * time.Hour
	// stillWaits is the reply of a holder that has yet to learn that the request has ended.
	stillWaits = "waiting"
)

type owedClearing struct {
	service id.Service
	// origin tells the request from a later one with its ID, which nobody has cleared.
	origin  origin
	holders []id.Node
	at      time.Duration
	index   id.Index // of its record, if it has one
}

func (c *clearings) owe(service id.Service, cleared status, others []id.Node, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owed == nil {
		c.owed = map[clearing]*owedClearing{}
	}
	if len(c.owed) < maxClearings {
		owed := &owedClearing{service: service, origin: cleared.origin, holders: others, at: now}
		c.owed[clearing{service.Name, cleared.id}] = owed
		c.store(cleared.id, owed)
	}
}

// othersThatMayHold counts every node that is away, since a holder that was away for a repair is no longer listed.
func (q *Queue) othersThatMayHold(r status) []id.Node {
	return slices.DeleteFunc(namesOf(q.cfg.Nodes()), func(node id.Node) bool {
		return node == q.self || q.cfg.Peers.Answers(node) && !slices.Contains(r.holders, node)
	})
}

// isOwed reports whether a copy comes from a holder that has missed its clearing, and perhaps its end too.
func (c *clearings) isOwed(service string, r status) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	owed := c.owed[clearing{service, r.id}]
	return owed != nil && owed.origin.is(r.origin)
}

// is compares two origins as they are once they have been stored or sent.
func (o origin) is(other origin) bool {
	return exchange.JoinStamp(o.stamp.Split()) == exchange.JoinStamp(other.stamp.Split())
}

// forgive takes a request that a client has sent again. That may have the origin of the one that was cleared.
func (c *clearings) forgive(service string, request ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settle(clearing{service, request})
}

// due returns the messages that each holder is owed.
func (c *clearings) due(now time.Duration) map[id.Node][]*message {
	c.mu.Lock()
	defer c.mu.Unlock()
	due := map[id.Node][]*message{}
	for cleared, owed := range c.owed {
		if len(owed.holders) == 0 || now-owed.at > repeatFor {
			c.settle(cleared)
		}
		m := &message{service: owed.service, record: record{status: status{id: cleared.request, origin: owed.origin}}}
		for _, node := range owed.holders {
			due[node] = append(due[node], m)
		}
	}
	c.compact()
	return due
}

func (c *clearings) confirm(m *message, holder id.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if owed := c.owed[clearing{m.service.Name, m.record.id}]; owed != nil && owed.origin.is(m.record.origin) {
		owed.holders = slices.DeleteFunc(owed.holders, func(node id.Node) bool { return node == holder })
	}
}

// repeatClearings runs until ctx ends.
func (q *Queue) repeatClearings(ctx context.Context) {
	for notify.Sleep(ctx, repeatInterval) {
		for holder, messages := range q.cleared.due(q.cfg.Clock()) {
			if q.cfg.Peers.Answers(holder) {
				q.repeatTo(ctx, holder, messages)
			}
		}
	}
}

func (q *Queue) repeatTo(ctx context.Context, holder id.Node, messages []*message) {
	for _, m := range messages {
		if reply, err := q.call(ctx, holder, clearAgainMethod, m); err != nil {
			return
		} else if reply != stillWaits {
			q.cleared.confirm(m, holder)
		}
	}
}

func (q *Queue) clearAgain(_ context.Context, _ id.Node, m *message) (reply string, err error) {
	b := q.find(m.service)
	if b == nil {
		return "", q.known()
	}
	b.mu.Lock()
	switch e := b.entries[m.record.id]; {
	case e == nil || !e.origin.is(m.record.origin):
	case e.state == Waiting || b.closed:
		reply = stillWaits
	default:
		b.clearEntry(e)
	}
	b.mu.Unlock()
	return reply, cmp.Or(b.wal.Sync(), q.known())
}

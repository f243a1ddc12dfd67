// Package line has a queue for each client, and serves them in turn.
//
// The client with the fewest requests in service goes first, and among equals the one that has waited longest. So a
// client that asks for less than an equal share waits only for the next free place, however much another sends.
//
// The package is pure, and nothing in it is safe for concurrent use.
package line

import (
	"container/heap"
	"time"
)

// Place is one request's place in a [Line].
type Place[T any] struct {
	Request T
	Client  string
	// Arrived decides the order. It may not change while the request waits.
	Arrived time.Duration

	// owner is set while the request waits or is in service.
	owner        *client[T]
	isWaiting    bool
	serial       uint64 // orders those that arrived together
	inAll, inOwn int
}

// IsWaiting reports whether the request has joined a line, and has not left it.
func (p *Place[T]) IsWaiting() bool { return p.isWaiting }

func (p *Place[T]) precedes(other *Place[T]) bool {
	return p.Arrived < other.Arrived || p.Arrived == other.Arrived && p.serial < other.serial
}

// client has a request that waits or is in service.
type client[T any] struct {
	waiting ordered[*Place[T]]
	serving int
	inTurns int
}

// Line holds the requests that wait, and counts those in service.
type Line[T any] struct {
	all     ordered[*Place[T]]
	turns   ordered[*client[T]]
	clients map[string]*client[T]
	// spare saves most requests an allocation.
	spare  []*client[T]
	serial uint64
	// served counts the clients that have a request in service.
	served int
}

const maxSpare = 64

// New returns an empty line.
func New[T any]() *Line[T] {
	l := &Line[T]{clients: map[string]*client[T]{}}
	l.all.less, l.all.index = (*Place[T]).precedes, func(p *Place[T]) *int { return &p.inAll }
	l.turns.index = func(c *client[T]) *int { return &c.inTurns }
	l.turns.less = func(a, b *client[T]) bool {
		return a.serving < b.serving || a.serving == b.serving && a.waiting.items[0].precedes(b.waiting.items[0])
	}
	return l
}

func (l *Line[T]) adopt(p *Place[T]) *client[T] {
	c := l.clients[p.Client]
	if c == nil {
		if last := len(l.spare) - 1; last >= 0 {
			c, l.spare = l.spare[last], l.spare[:last]
		} else {
			c = new(client[T])
			c.waiting.less, c.waiting.index = l.all.less, func(p *Place[T]) *int { return &p.inOwn }
		}
		l.clients[p.Client] = c
	}
	p.owner = c
	return c
}

func (l *Line[T]) disown(p *Place[T]) {
	if c := p.owner; c.serving == 0 && c.waiting.Len() == 0 {
		delete(l.clients, p.Client)
		if len(l.spare) < maxSpare && cap(c.waiting.items) <= maxSpare {
			l.spare = append(l.spare, c)
		}
	}
	p.owner = nil
}

// Join has a request wait.
func (l *Line[T]) Join(p *Place[T]) {
	c := l.adopt(p)
	l.serial++
	p.serial, p.isWaiting = l.serial, true
	heap.Push(&l.all, p)
	heap.Push(&c.waiting, p)
	if c.waiting.Len() == 1 {
		heap.Push(&l.turns, c)
	} else {
		heap.Fix(&l.turns, c.inTurns)
	}
}

// Leave takes out a request that waits.
func (l *Line[T]) Leave(p *Place[T]) {
	l.stopWaiting(p)
	l.disown(p)
}

func (l *Line[T]) stopWaiting(p *Place[T]) {
	c := p.owner
	p.isWaiting = false
	heap.Remove(&l.all, p.inAll)
	if c.waiting.Len() == 1 {
		heap.Remove(&l.turns, c.inTurns)
	}
	heap.Remove(&c.waiting, p.inOwn)
	l.reorder(c)
}

func (l *Line[T]) reorder(c *client[T]) {
	if c.waiting.Len() > 0 {
		heap.Fix(&l.turns, c.inTurns)
	}
}

// Serve counts a request as in service until [Line.Done], whether or not it has waited.
func (l *Line[T]) Serve(p *Place[T]) {
	if p.isWaiting {
		l.stopWaiting(p)
	} else {
		l.adopt(p)
	}
	if p.owner.serving == 0 {
		l.served++
	}
	p.owner.serving++
	l.reorder(p.owner)
}

// Done ends a request's service.
func (l *Line[T]) Done(p *Place[T]) {
	p.owner.serving--
	if p.owner.serving == 0 {
		l.served--
	}
	l.reorder(p.owner)
	l.disown(p)
}

// Len returns how many requests wait.
func (l *Line[T]) Len() int { return l.all.Len() }

// Next returns the request whose turn it is. One must be waiting.
func (l *Line[T]) Next() *Place[T] { return l.turns.items[0].waiting.items[0] }

// Oldest returns the request that arrived first. One must be waiting.
func (l *Line[T]) Oldest() *Place[T] { return l.all.items[0] }

// Serving returns how many requests a client has in service.
func (l *Line[T]) Serving(client string) int {
	if c := l.clients[client]; c != nil {
		return c.serving
	}
	return 0
}

// Ahead returns the request behind which a client's next would wait, or nil if that would go first.
func (l *Line[T]) Ahead(client string) *Place[T] {
	switch c := l.clients[client]; {
	case c != nil && c.waiting.Len() > 0:
		return c.waiting.items[0]
	case l.Len() == 0 || l.Serving(client) < l.turns.items[0].serving:
		return nil
	}
	return l.Next()
}

// FitsShare reports whether one more request in service would leave a client within an equal share of that many places.
func (l *Line[T]) FitsShare(client string, places int) bool {
	own, clients := l.Serving(client), l.served
	if own == 0 {
		clients++
	}
	return (own+1)*clients <= places
}

// Crowds reports whether one more request would give a client's queue at least the average length.
func (l *Line[T]) Crowds(client string) bool {
	own := 0
	if c := l.clients[client]; c != nil {
		own = c.waiting.Len()
	}
	return (own+1)*l.turns.Len() >= l.Len()
}

// ordered is a heap whose items know their index in it.
type ordered[E any] struct {
	items []E
	less  func(a, b E) bool
	index func(E) *int
}

func (o *ordered[E]) Len() int           { return len(o.items) }
func (o *ordered[E]) Less(i, j int) bool { return o.less(o.items[i], o.items[j]) }

func (o *ordered[E]) Swap(i, j int) {
	o.items[i], o.items[j] = o.items[j], o.items[i]
	*o.index(o.items[i]), *o.index(o.items[j]) = i, j
}

func (o *ordered[E]) Push(item any) {
	*o.index(item.(E)) = len(o.items)
	o.items = append(o.items, item.(E))
}

func (o *ordered[E]) Pop() any {
	var none E
	last := len(o.items) - 1
	item := o.items[last]
	o.items[last], o.items = none, o.items[:last]
	return item
}

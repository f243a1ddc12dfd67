package container

import (
	"sync"

	"github.com/driftwell/driftwell/internal/fair"
)

// backlog keeps the node from filling a tenant's listen queues. Each connection there counts as full against the
// tenant's share of sockets, so strangers could otherwise get an app stopped that is only slow to accept.
// The zero value is ready, and safe for concurrent use.
type backlog struct {
	mu sync.Mutex
	// waiting is what the kernel last said of each queue, plus the connections that were made since.
	waiting map[listenQueue]int64
	total   int64
}

type listenQueue struct {
	in   *Container
	port uint16
}

// admit counts a further connection to a port of c, if its tenant's queues would have a quarter of their share at most.
// One queue leaves room for the others, and an empty one is never refused.
func (b *backlog) admit(c *Container, port uint16) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	queue, shareBytes := listenQueue{c, port}, c.runtime.Shares.Sockets.Each
	fits := func() bool {
		return b.waiting[queue] == 0 || fair.Allows(b.waiting[queue]+1, shareBytes/4/BufferBytes-b.total-1)
	}
	if !fits() {
		for each := range b.waiting {
			b.set(each, each.in.unaccepted(burstFactor * shareBytes).atPort[each.port])
		}
	}
	admitted := fits()
	if admitted {
		b.set(queue, b.waiting[queue]+1)
	}
	return admitted
}

func (b *backlog) forget(c *Container) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for queue := range b.waiting {
		if queue.in == c {
			b.set(queue, 0)
		}
	}
}

func (b *backlog) set(queue listenQueue, count int64) {
	if b.waiting == nil {
		b.waiting = map[listenQueue]int64{}
	}
	b.total += count - b.waiting[queue]
	b.waiting[queue] = count
	if count == 0 {
		delete(b.waiting, queue)
	}
}

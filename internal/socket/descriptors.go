//go:build linux

package socket

import (
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// sweepPause keeps a holder that is refused again and again from having all connections looked at each time.
const sweepPause = 10 * time.Millisecond

// Descriptors shares some of a node's file descriptors fairly between those whose connections take them.
// It finds out for itself when a connection has been closed. It is safe for concurrent use.
type Descriptors struct {
	pool *fair.Pool

	mu sync.Mutex
	// Closed connections are dropped from open at a refusal, and when there are twice as many as were kept before.
	open    []assignment
	kept    int
	sweptAt time.Time
}

type assignment struct {
	holder fair.Holder
	count  int64
	conn   *Conn
}

// NewDescriptors returns so many, all free.
func NewDescriptors(count int64) *Descriptors { return &Descriptors{pool: fair.NewPool(count)} }

// Take gives a holder count more, unless that is beyond its share. [Descriptors.Assign] must follow.
func (d *Descriptors) Take(holder fair.Holder, count int64) bool {
	if d.pool.Take(holder, count) {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.sweptAt) >= sweepPause {
		d.sweep()
		d.sweptAt = time.Now()
	}
	return d.pool.Take(holder, count)
}

// Assign gives back what was taken once conn is closed, or at once if it is nil.
func (d *Descriptors) Assign(holder fair.Holder, count int64, conn *Conn) {
	if conn == nil {
		d.pool.Give(holder, count)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.open) > 2*d.kept {
		d.sweep()
	}
	d.open = append(d.open, assignment{holder, count, conn})
}

func (d *Descriptors) sweep() {
	d.open = slices.DeleteFunc(d.open, func(a assignment) bool {
		isClosed := a.conn.IsClosed()
		if isClosed {
			d.pool.Give(a.holder, a.count)
		}
		return isClosed
	})
	d.kept = len(d.open)
}

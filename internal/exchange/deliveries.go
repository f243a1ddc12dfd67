package exchange

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const deliveryPoll = 10 * time.Millisecond

// Deliveries counts what a node owes to other nodes' gateways: large answers, streams that will end, and
// the outcomes of the writes that it relays. A large answer to a write is not saved, so no retry could bring it back.
// It is safe for concurrent use.
type Deliveries struct {
	mu      sync.Mutex
	current *tally
}

// tally counts the unfinished deliveries among those that began between two waits.
type tally struct{ reads, writes atomic.Int64 }

// begin counts a delivery until done is called, which must be once.
func (d *Deliveries) begin(req *Request) (done func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current == nil {
		d.current = new(tally)
	}
	count := &d.current.reads
	if req.Write {
		count = &d.current.writes
	}
	count.Add(1)
	return func() { count.Add(-1) }
}

// Await returns when the deliveries that began since its last call have ended, so a steady flow of new ones does not hold it up.
// It waits for those of reads until reading ends, and for those of writes until both that and writing have.
func (d *Deliveries) Await(reading, writing context.Context) {
	d.mu.Lock()
	t := d.current
	d.current = nil
	d.mu.Unlock()
	for t != nil && t.reads.Load()+t.writes.Load() > 0 && notify.Sleep(reading, deliveryPoll) {
	}
	for t != nil && t.writes.Load() > 0 && notify.Sleep(writing, deliveryPoll) {
	}
}

package driver

import (
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// maxInboxBytes is twice what a leader keeps in flight to one follower.
	maxInboxBytes = 64 << 20
	// inputOverheadBytes makes the bound hold for small messages too.
	inputOverheadBytes = 128
)

// input is a message from a node or, if msg is nil, a change of its liveness.
type input struct {
	node id.Node
	msg  []byte
	at   time.Time // when msg came
}

// inbox is a bounded queue that never blocks. A change of liveness is never
// dropped, but one for each node is enough.
type inbox struct {
	mu      sync.Mutex
	queue   []input
	bytes   int
	changed map[id.Node]bool
	taken   bool // some inputs have been taken, and not all delivered
}

func (b *inbox) put(in input) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if in.msg == nil {
		if b.changed[in.node] {
			return
		}
		if b.changed == nil {
			b.changed = map[id.Node]bool{}
		}
		b.changed[in.node] = true
	} else {
		if b.bytes > maxInboxBytes {
			return
		}
		b.bytes += len(in.msg) + inputOverheadBytes
		// A later change must be seen after this message.
		delete(b.changed, in.node)
	}
	b.queue = append(b.queue, in)
}

func (b *inbox) take() []input {
	b.mu.Lock()
	defer b.mu.Unlock()
	queue := b.queue
	b.queue, b.bytes, b.changed, b.taken = nil, 0, nil, len(queue) > 0
	return queue
}

// done follows the delivery of all that take has returned.
func (b *inbox) done() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.taken = false
}

// isIdle reports whether all that was put has been delivered.
func (b *inbox) isIdle() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.queue) == 0 && !b.taken
}

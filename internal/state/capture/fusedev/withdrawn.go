package fusedev

import "sync"

// numberStep is the difference between the numbers of two consecutive requests.
const numberStep = 2

// tally notices the requests that never arrive. The kernel numbers each as it queues it, and takes that
// of a killed thread out of the queue again.
type tally struct {
	mu sync.Mutex
	// arrived counts the requests with numbers above checked, up to highest.
	checked, highest, arrived uint64
}

func (t *tally) add(op Op, number uint64) {
	if op == opInterrupt || op == opNotifyReply { // Their numbers are borrowed.
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if number > t.checked {
		t.highest, t.arrived = max(t.highest, number), t.arrived+1
	}
}

// TakeWithdrawn reports whether a request may have been withdrawn, of those that were queued before the latest
// to arrive. It covers each request once. It can err only towards true, for one that is just being read.
func (d *Device) TakeWithdrawn() bool {
	t := &d.tally
	t.mu.Lock()
	defer t.mu.Unlock()
	withdrawn := t.highest-t.checked != t.arrived*numberStep
	t.checked, t.arrived = t.highest, 0
	return withdrawn
}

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
	// late counts the requests that have arrived after a check that missed them.
	late uint64
}

func (t *tally) add(op Op, number uint64) {
	if op == opInterrupt || op == opNotifyReply { // Their numbers are borrowed.
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if number > t.checked {
		t.highest, t.arrived = max(t.highest, number), t.arrived+1
	} else {
		t.late++
	}
}

// take returns how many numbers have been skipped since the last call.
func (t *tally) take() (missing uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	missing = (t.highest-t.checked)/numberStep - t.arrived
	t.checked, t.arrived, t.late = t.highest, 0, 0
	return missing
}

// TakeWithdrawn reports whether a request has been withdrawn, of those that were queued before the latest to arrive.
// It covers each request once. It may wait for requests to be answered, and there must be one call at a time.
func (d *Device) TakeWithdrawn() bool {
	t := &d.tally
	missing := t.take()
	if missing == 0 {
		return false
	}
	d.taken.await() // Another goroutine may just be reading one.
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.late != missing
}

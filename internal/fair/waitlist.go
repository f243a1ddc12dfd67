package fair

import (
	"container/list"
	"sync"
)

// WaitList bounds how many wait for something that an honest client does at once.
// A newcomer always gets in, and the one that has waited longest makes way.
type WaitList struct {
	limit int

	mu      sync.Mutex
	waiting list.List // of func(), the longest first
}

// NewWaitList returns an empty list with that many places.
func NewWaitList(limit int) *WaitList { return &WaitList{limit: max(limit, 1)} }

// Enter takes a place. If the place is needed for another, evict is called and must
// end the wait without blocking. It is never called once leave has returned.
func (l *WaitList) Enter(evict func()) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() == l.limit {
		l.waiting.Remove(l.waiting.Front()).(func())()
	}
	place := l.waiting.PushBack(evict)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place)
	}
}

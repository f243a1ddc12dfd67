package fair

import (
	"container/list"
	"sync"
)

// Lobby bounds how many wait for something that an honest client does at once.
// A newcomer always gets in, and the one that has waited longest makes way.
type Lobby struct {
	limit int

	mu      sync.Mutex
	waiting list.List // of func(), the longest first
}

// NewLobby returns an empty lobby with that many places.
func NewLobby(limit int) *Lobby { return &Lobby{limit: max(limit, 1)} }

// Enter takes a place. If the place is needed for another, evict is called and must
// end the wait without blocking. It is never called once leave has returned.
func (l *Lobby) Enter(evict func()) (leave func()) {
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

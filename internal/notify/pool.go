package notify

import (
	"slices"
	"sync"
	"time"
)

// A Pool keeps at most maxIdle goroutines waiting, each for one or two times idlePatience.
const maxIdle, idlePatience = 128, 500 * time.Millisecond

// Pool runs functions on goroutines that have run others. A new goroutine would have to grow its stack,
// which takes a fifth as long as a read does. The zero value is ready, and needs no closing.
type Pool struct {
	mu sync.Mutex
	// idle has the most recently used last. Each has room for one function, and is closed to end its goroutine.
	idle []chan func()
	// unused counts those at the start of idle that have been there since the last sweep.
	unused   int
	sweeping bool

	errands errands
}

// Go is the go statement: it never waits for another function to end. A nil Pool reuses nothing.
func (p *Pool) Go(f func()) {
	if p == nil {
		go f()
	} else if next := p.take(); next != nil {
		next <- f
	} else {
		go p.work(f)
	}
}

func (p *Pool) work(f func()) {
	for next := make(chan func(), 1); f != nil; f = <-next {
		f()
		if !p.put(next) {
			return
		}
	}
}

func (p *Pool) take() (next chan func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		next, p.idle, p.unused = p.idle[last], p.idle[:last], min(p.unused, last)
	}
	return next
}

func (p *Pool) put(next chan func()) (kept bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdle {
		return false
	}
	p.idle = append(p.idle, next)
	if !p.sweeping {
		p.sweeping = true
		time.AfterFunc(idlePatience, p.sweep)
	}
	return true
}

func (p *Pool) sweep() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, next := range p.idle[:p.unused] {
		close(next)
	}
	p.idle = slices.Delete(p.idle, 0, p.unused)
	p.unused, p.sweeping = len(p.idle), len(p.idle) > 0
	if p.sweeping {
		time.AfterFunc(idlePatience, p.sweep)
	}
}

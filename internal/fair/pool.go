// Package fair shares what a node has between its services, without setting
// anything aside: a service that is alone gets nearly all, and one that floods
// never shuts another out. Pools and queues keep nothing for a service that holds
// nothing, so idle ones are free. A [Crowd] shares between clients in the same spirit. The package starts no goroutines.
package fair

import "sync"

// shareFactor is how many times what is still free one holder may have. So one takes at
// most 4/5 of a pool, and n that all want more leave 1/(4n+1) of it to newcomers.
// The rule is the "dynamic threshold" by which switches share their buffers.
const shareFactor = 4

// Allows reports whether a holder may have held, if that leaves free to all.
func Allows(held, free int64) bool { return free >= 0 && held <= shareFactor*free }

// Pool counts what each holder has of something bounded. It is safe for concurrent use.
type Pool struct {
	limit int64

	mu   sync.Mutex
	used int64
	held map[string]int64
}

// NewPool returns a pool of that size, all of it free.
func NewPool(limit int64) *Pool { return &Pool{limit: limit, held: map[string]int64{}} }

// Take gives a holder n more, unless that would be more than its share.
func (p *Pool) Take(holder string, n int64) bool { return p.TakeFrom(holder, n, p.limit) }

// TakeFrom is Take for a pool that shares its source with others, so that no
// more than available is free, whatever its limit.
func (p *Pool) TakeFrom(holder string, n, available int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !Allows(p.held[holder]+n, min(p.limit-p.used, available)-n) {
		return false
	}
	p.add(holder, n)
	return true
}

// Give returns what was taken.
func (p *Pool) Give(holder string, n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(holder, -n)
}

func (p *Pool) add(holder string, n int64) {
	p.used += n
	if held := p.held[holder] + n; held != 0 {
		p.held[holder] = held
	} else {
		delete(p.held, holder)
	}
}

// Used returns what all hold together.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

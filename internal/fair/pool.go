// Package fair shares what a node has between its services, without setting
// anything aside: a service that is alone gets nearly all, and one that floods
// never shuts another out. Pools and queues keep nothing for a service that holds
// nothing, so idle ones are free. A [Crowd] shares between clients in the same spirit. The package starts no goroutines.
package fair

import (
	"sync"

	"github.com/driftwell/driftwell/internal/id"
)

// shareFactor is how many times what is still free one holder may have. So one takes at
// most 4/5 of a pool, and n that all want more leave 1/(4n+1) of it to newcomers.
// The rule is the "dynamic threshold" by which switches share their buffers.
const shareFactor = 4

// Allows reports whether a holder may have the amount held, given that the amount free would be left.
func Allows(held, free int64) bool { return free >= 0 && held <= shareFactor*free }

// FreeTo returns how much of free a holder that has held could still take, by [Allows]. It is negative past that.
func FreeTo(held, free int64) int64 { return (shareFactor*free - held) / (shareFactor + 1) }

// Spare returns how much must stay free for [Allows] to let a holder have held.
func Spare(held int64) int64 { return (held + shareFactor - 1) / shareFactor }

// SpareAmong is [Spare] for what strangers take and keep for long, where all hold so much together. By that rule
// alone, eight in a row would leave a few millionths. So of about the last sixteenth, a holder gets only 1/64 of
// what is free, and it takes hundreds to use that up.
func SpareAmong(held, all int64) int64 { return max(Spare(held), min(64*held, all/16)) }

// poolFactor takes the place of shareFactor in a [Pool], which applies the rule twice. A tenant
// takes at most 8/9 of a pool, and a service 8/9 of what its tenant could: about 4/5 in all.
const poolFactor = 2 * shareFactor

// Holder is who takes from a [Pool]. The operator's own services count as one tenant with no name.
// A service and all its instances count as one.
type Holder struct{ Tenant, Service string }

// Pool counts what each holder has of something bounded. However many services a tenant has, it leaves
// room for other tenants, and each of its services leaves room for the rest. It is safe for concurrent use.
type Pool struct {
	limit int64

	mu       sync.Mutex
	used     int64
	tenants  map[string]int64
	services map[Holder]int64
}

// NewPool returns a pool of that size, all of it free.
func NewPool(limit int64) *Pool {
	return &Pool{limit: limit, tenants: map[string]int64{}, services: map[Holder]int64{}}
}

// Take gives a holder n more, unless that would be more than its share.
func (p *Pool) Take(holder Holder, n int64) bool { return p.TakeFrom(holder, n, p.limit) }

// TakeFrom is Take for a pool that shares its source with others, so that no
// more than available is free, whatever its limit.
func (p *Pool) TakeFrom(holder Holder, n, available int64) bool {
	return p.take(holder, n, available, 0)
}

// TakeLeaving is Take, but fails unless the holder could take spare more.
func (p *Pool) TakeLeaving(holder Holder, n, spare int64) bool {
	return p.take(holder, n, p.limit, spare)
}

func (p *Pool) take(holder Holder, n, available, spare int64) bool {
	holder.Service = id.ParentOf(holder.Service)
	p.mu.Lock()
	defer p.mu.Unlock()
	free, tenant, service := min(p.limit-p.used, available)-n-spare, p.tenants[holder.Tenant]+n+spare, p.services[holder]+n+spare
	if freeToTenant := (poolFactor*free - tenant) / (poolFactor + 1); free < 0 || service > poolFactor*freeToTenant {
		return false
	}
	p.used, p.tenants[holder.Tenant], p.services[holder] = p.used+n, tenant-spare, service-spare
	return true
}

// Give returns what was taken.
func (p *Pool) Give(holder Holder, n int64) {
	holder.Service = id.ParentOf(holder.Service)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used -= n
	subtract(p.tenants, holder.Tenant, n)
	subtract(p.services, holder, n)
}

func subtract[K comparable](held map[K]int64, key K, n int64) {
	if rest := held[key] - n; rest != 0 {
		held[key] = rest
	} else {
		delete(held, key)
	}
}

// Free returns what nobody holds.
func (p *Pool) Free() int64 { return p.limit - p.Used() }

// Used returns what all hold together.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Package cache keeps apps' responses in a gateway's memory.
//
// It follows the rules of a shared cache (RFC 9111), with these differences. It guesses no lifetime, and never
// revalidates. It takes any request header that it does not know for credentials. A static response, which depends on
// its release alone, never expires. Whether an [Entry] is new enough for a read's level is for the caller to decide.
//
// The package has no I/O, clock or goroutine.
package cache

import (
	"container/list"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// MaxBodyBytes is the largest body that is kept.
	MaxBodyBytes = 8 << 20
	// maxVariants bounds the entries of one key, which a lookup goes through.
	maxVariants = 16
	// overheadBytes is about what an entry takes beside its text.
	overheadBytes = 512
)

// Key names a resource. A write to it drops all its entries, whatever their [Scope].
type Key struct {
	Service   id.Service
	Host, URI string
}

// Scope is what two requests for a resource must have in common, besides their headers, to share a response.
type Scope struct {
	Release id.Release
	// Routing tells apart two releases that have the same number, since a restore has undone the first.
	Routing string
	// Host is as the client spelled it.
	Host string
	// FromPublic is unset for a request from the service's own tenant.
	Secure, FromPublic bool
}

// Generation changes whenever a resource is dropped.
type Generation uint64

// Cache is safe for concurrent use. When it is full, the tenant that has the most loses what it has used least lately.
type Cache struct {
	maxBytes int64
	// Resources share generations by their hash. At worst that keeps one response out of the cache.
	seed        maphash.Seed
	generations [1 << 14]atomic.Uint64

	mu        sync.Mutex
	usedBytes int64
	resources map[Key]*list.Element // of a tenant's list
	tenants   map[id.Tenant]*tenant
}

type tenant struct {
	name      id.Tenant
	usedBytes int64
	byUse     list.List // of *resource, the latest first
}

type resource struct {
	key      Key
	owner    *tenant
	bytes    int64
	variants []*Entry // the latest first; never changed in place
}

// New returns a cache that holds up to so many bytes.
func New(maxBytes int64) *Cache {
	return &Cache{
		maxBytes: maxBytes, seed: maphash.MakeSeed(),
		resources: map[Key]*list.Element{}, tenants: map[id.Tenant]*tenant{},
	}
}

// Generation must be called before a request is sent whose response may be given to [Cache.Put].
func (c *Cache) Generation(key Key) Generation { return Generation(c.generationOf(key).Load()) }

func (c *Cache) generationOf(key Key) *atomic.Uint64 {
	return &c.generations[maphash.Comparable(c.seed, key)%uint64(len(c.generations))]
}

// Variants returns the entries of a resource, the latest first. The caller must change nothing in them.
func (c *Cache) Variants(key Key) []*Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.resources[key]
	if element == nil {
		return nil
	}
	r := element.Value.(*resource)
	r.owner.byUse.MoveToFront(element)
	return r.variants
}

// Put keeps an entry, in place of any for the same requests or of another release. It does nothing if
// the resource has been dropped since the entry's request was sent.
func (c *Cache) Put(owner id.Tenant, key Key, sentIn Generation, e *Entry) {
	key.Host, key.URI = strings.Clone(key.Host), strings.Clone(key.URI) // or they might keep the whole head alive
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Generation(key) != sentIn {
		return
	}
	r := &resource{key: key, variants: []*Entry{e}, bytes: int64(len(key.Host)+len(key.URI)) + e.bytes()}
	for _, old := range c.remove(key) {
		if old.scope.Release == e.scope.Release && !e.replaces(old) && len(r.variants) < maxVariants {
			r.variants, r.bytes = append(r.variants, old), r.bytes+old.bytes()
		}
	}
	r.owner = c.tenants[owner]
	if r.owner == nil {
		r.owner = &tenant{name: owner}
		c.tenants[owner] = r.owner
	}
	c.resources[key] = r.owner.byUse.PushFront(r)
	r.owner.usedBytes += r.bytes
	for c.usedBytes += r.bytes; c.usedBytes > c.maxBytes; {
		c.remove(c.largestTenant().byUse.Back().Value.(*resource).key)
	}
}

// Drop forgets a resource, and the responses for it that are still on their way.
func (c *Cache) Drop(key Key) {
	c.generationOf(key).Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(key)
}

func (c *Cache) remove(key Key) (variants []*Entry) {
	element := c.resources[key]
	if element == nil {
		return nil
	}
	r := element.Value.(*resource)
	delete(c.resources, key)
	r.owner.byUse.Remove(element)
	c.usedBytes -= r.bytes
	r.owner.usedBytes -= r.bytes
	if r.owner.usedBytes == 0 {
		delete(c.tenants, r.owner.name)
	}
	return r.variants
}

func (c *Cache) largestTenant() (largest *tenant) {
	for _, t := range c.tenants {
		if largest == nil || t.usedBytes > largest.usedBytes {
			largest = t
		}
	}
	return largest
}

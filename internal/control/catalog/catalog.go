package catalog

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// The keys in etcd. Mirrors follow all that is under recordsPrefix.
const (
	recordsPrefix = "/driftwell/records/"
	claimsPrefix  = "/driftwell/hosts/"
	serviceKind   = "service."
	nodeKind      = "node."
)

// The pause after the cache has been written, and after it could not be.
const (
	cachePause = 200 * time.Millisecond
	cacheRetry = 2 * time.Second
)

// Config says where the catalog is, and who is asking.
type Config struct {
	// Self is registered whenever etcd lacks it.
	Self Node
	// Credentials are told of every revocation, from Open on.
	Credentials *pki.Credentials
	// Endpoints are etcd's client addresses, as URLs or as host:port for HTTPS.
	Endpoints []string
	TLS       *tls.Config
	// SourceIP is the address to dial from, or nil for any.
	SourceIP net.IP
	// Domain is the cluster's: a service answers to NAME.Domain.
	Domain   string
	CacheDir string
	Logger   *slog.Logger
}

// Catalog is a node's mirror, and its way to change what is in etcd.
type Catalog struct {
	*Mirror
	config     Config
	cache      *cache
	cacheWhole bool
	reached    bookmark // only the goroutine that follows etcd uses it

	files          files
	revocationCame notify.Signal

	sessionMu sync.Mutex
	session   *session      // nil while etcd is unreachable
	connected chan struct{} // closed when there is a session
}

// Open returns a catalog that holds what its cache does. It needs neither etcd
// nor a sound cache.
func Open(config Config) *Catalog {
	c := &Catalog{Mirror: newMirror(config.Domain), config: config, connected: make(chan struct{})}
	c.cache = &cache{dir: config.CacheDir, read: c.encode, wake: make(chan struct{}, 1), queued: make(map[string]bool)}
	var err error
	c.cacheWhole, err = c.cache.load(func(key string, value []byte) error {
		_, err := c.decode(key, value)
		return err
	})
	if err != nil {
		config.Logger.Warn("the catalog's cache is damaged, and will be refilled", "error", err)
	}
	return c
}

// Run keeps the mirror and its cache up to date until ctx ends. Changes can be
// made only while it runs.
func (c *Catalog) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { c.follow(ctx) })
	var retry <-chan time.Time
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			running.Wait()
		case <-c.cache.wake:
		case <-retry:
		}
		if err := c.cache.flush(); err == nil {
			retry = nil
			select { // lets the changes of a busy catalog share a sync
			case <-time.After(cachePause):
			case <-ctx.Done():
			}
		} else {
			if retry == nil {
				c.config.Logger.Warn("the catalog's cache cannot be written", "error", err)
			}
			retry = time.After(cacheRetry)
		}
	}
	running.Wait()
	_ = c.cache.flush() // the next run reads whatever it lacks from etcd
}

// Learn takes a record that a peer has already written to etcd, ahead of the
// watch. Unless the disk refuses, it is in the cache when Learn returns.
func (c *Catalog) Learn(s Service) error {
	if err := c.remember(s); err != nil {
		return err
	}
	if c.cache.flush() != nil {
		c.cache.touch(serviceKind + s.ID.Name) // Run reports the failure, and tries again
	}
	return nil
}

// Flush returns once the cache holds all that the mirror has shown so far,
// unless the disk refuses.
func (c *Catalog) Flush() {
	if c.cache.flush() != nil {
		select {
		case c.cache.wake <- struct{}{}: // Run reports the failure, and tries again
		default:
		}
	}
}

func (c *Catalog) remember(s Service) error {
	news, err := c.putService(s)
	if news {
		c.cache.touch(serviceKind + s.ID.Name)
	}
	return err
}

// decode puts a stored record in the mirror, and reports whether it is news.
func (c *Catalog) decode(key string, value []byte) (bool, error) {
	switch {
	case strings.HasPrefix(key, serviceKind):
		var s Service
		if err := json.Unmarshal(value, &s); err != nil {
			return false, err
		}
		return c.putService(s)
	case strings.HasPrefix(key, nodeKind):
		var n Node
		if err := json.Unmarshal(value, &n); err != nil {
			return false, err
		}
		return c.putNode(n)
	case strings.HasPrefix(key, tenantKind):
		var t tenant.Tenant
		if err := json.Unmarshal(value, &t); err != nil {
			return false, err
		}
		return c.putTenant(t)
	case strings.HasPrefix(key, fileKind):
		var f file
		err := json.Unmarshal(value, &f)
		return err == nil && c.files.put(f), err
	case strings.HasPrefix(key, revocationKind):
		var r pki.Revocation
		if err := json.Unmarshal(value, &r); err != nil {
			return false, err
		}
		return c.putRevocation(r)
	default:
		return false, fmt.Errorf("%q is no kind of record", key)
	}
}

// encode returns the mirror's record under a key, as it is stored.
func (c *Catalog) encode(key string) ([]byte, error) {
	if name, ok := strings.CutPrefix(key, serviceKind); ok {
		return json.Marshal(c.record(name).service())
	}
	if name, ok := strings.CutPrefix(key, nodeKind); ok {
		return json.Marshal(c.nodeRecord(id.Node(name)))
	}
	if name, ok := strings.CutPrefix(key, tenantKind); ok {
		return json.Marshal(c.tenantRecord(id.Tenant(name)))
	}
	if strings.HasPrefix(key, fileKind) {
		return json.Marshal(c.files.get(key))
	}
	if name, ok := strings.CutPrefix(key, revocationKind); ok {
		r, _ := c.config.Credentials.Revocation(name)
		return json.Marshal(r)
	}
	return nil, nil
}

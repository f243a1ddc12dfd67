package gateway

// A static response goes to every client, so it is kept only if the app gave it to one without credentials. Files that
// only users who have logged in ask for would then never be kept. So the gateway asks for those again, as a stranger.

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/cache"
)

const (
	// maxAnonymousReads bounds those that one service has under way, and maxAnonymousURLs the URLs noted for it.
	maxAnonymousReads, maxAnonymousURLs = 64, 1024
	// anonymousPause is how long a URL is left alone after the app has not given it to a stranger.
	anonymousPause = 10 * time.Minute
)

type urlDigest [sha256.Size]byte

// anonymousReads limits the reads that a gateway makes by itself. The zero value is ready, and safe for concurrent use.
type anonymousReads struct {
	mu      sync.Mutex
	running int
	nextAt  map[urlDigest]time.Duration
}

// begin reports whether a URL may be read now. If so, the caller must call end.
func (r *anonymousReads) begin(url urlDigest, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running == maxAnonymousReads || now < r.nextAt[url] {
		return false
	}
	if r.nextAt == nil || len(r.nextAt) == maxAnonymousURLs {
		r.nextAt = map[urlDigest]time.Duration{}
	}
	r.running++
	r.nextAt[url] = now + anonymousPause
	return true
}

func (r *anonymousReads) end(url urlDigest, appDeclined bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running--; !appDeclined {
		delete(r.nextAt, url)
	}
}

// fillAnonymously repeats a static read without its credentials, on a goroutine that ends with that delivery.
func (v *clientRequest) fillAnonymously(f filling, req exchange.Request) {
	reads, url := &v.state.anonymousReads, sha256.Sum256([]byte(f.key.Host+f.key.URI))
	if !reads.begin(url, v.cfg.Clock()) {
		return
	}
	req.Header = cache.Anonymous(req.Header)
	f.Header = req.Header
	d := newDelivery(v.cfg, v.isolation, v.svc, v.state, &req)
	go func() {
		a, _ := d.run(context.Background()) // After a problem, the next client's read leads to another try.
		defer a.Close()
		reads.end(url, a != nil && !f.keep(a))
	}()
}

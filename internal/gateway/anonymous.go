package gateway

// A static response goes to every client only if the app gave it to a stranger: one with no credentials, at an address
// that no app trusts. The gateway asks as such a one, once a user or a second address has had to go to the app.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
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
	r.running--
	if !appDeclined {
		delete(r.nextAt, url)
	}
}

// fillAnonymously repeats a static read without its credentials, on a goroutine that ends with that delivery.
// It keeps only the response that the user got too, since an app may show strangers a login form at any URL.
func (v *clientRequest) fillAnonymously(f filling, req exchange.Request, forUser *exchange.Answer) {
	reads, url := &v.state.anonymousReads, sha256.Sum256([]byte(f.key.Host+f.key.URI))
	if !reads.begin(url, v.cfg.Clock()) {
		return
	}
	req.Header = cache.Anonymous(req.Header)
	f.Header = req.Header
	d := newDelivery(v.cfg, v.isolation, v.svc, v.state, &req)
	status, body := forUser.Status, forUser.Body.Retain()
	go func() {
		defer body.Close()
		a, _ := d.run(context.Background()) // After a problem, the next client's read leads to another try.
		defer a.Close()
		isKept := a != nil && a.Status == status && haveSameBytes(a.Body, body) && f.keep(a)
		reads.end(url, a != nil && !isKept)
	}()
}

// haveSameBytes waits for both bodies, and is false if either breaks off.
func haveSameBytes(a, b *exchange.Body) bool {
	digest := func(body *exchange.Body) []byte {
		hash := sha256.New()
		if _, err := io.Copy(hash, body.NewReader()); err != nil {
			return nil
		}
		return hash.Sum(nil)
	}
	if a.Len() != b.Len() {
		return false
	}
	sum := digest(a)
	return sum != nil && bytes.Equal(sum, digest(b))
}

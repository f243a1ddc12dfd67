package gateway

// Each version has a cookie of its own name, since under a shared name a slow answer would displace a newer one.
// But a page may send hundreds of requests at once, and a browser that has too many cookies drops the app's.
// So once a few answers have gone to one state of a browser's cookies, the next share a name for all versions up
// to a ceiling. Such a cookie stands for its ceiling, whichever answer set it last.

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// exactNames is how many versions in a burst get a name each. Each ceiling is then twice as far from the first.
	exactNames = 16
	// A burst ends after a pause of burstPause. Requests without a cookie may be those of any number of
	// clients at one address, which a far ceiling would keep from the copies. So theirs ends after cookielessBurst.
	burstPause, cookielessBurst = time.Minute, 2 * time.Second
	// maxBursts bounds the memory. At least so many of the latest are remembered.
	maxBursts = 1 << 15
)

var burstSeed = maphash.MakeSeed()

// bursts counts the cookies that have lately been set. The zero value is ready, and safe for concurrent use.
type bursts struct {
	mu            sync.Mutex
	recent, older map[uint64]burst
}

// burst is the answers to the requests that came from one address with the same session, in cookies or the header.
type burst struct {
	names                int
	first, last, ceiling id.Version
	ends                 time.Duration
}

// ceiling returns zero if a version is to have a cookie of its own, and else the highest that shares its cookie.
func (all *bursts) ceiling(now time.Duration, client, sentHeader string, s *session) id.Version {
	var hash maphash.Hash
	hash.SetSeed(burstSeed)
	maphash.WriteComparable(&hash, s.service)
	maphash.WriteComparable(&hash, client)
	maphash.WriteComparable(&hash, sentHeader)
	for _, name := range s.cookies {
		maphash.WriteComparable(&hash, name)
	}
	key, version := hash.Sum64(), s.token.Version

	all.mu.Lock()
	defer all.mu.Unlock()
	b, known := all.recent[key]
	if !known {
		b = all.older[key]
		if len(all.recent) >= maxBursts || all.recent == nil {
			all.recent, all.older = map[uint64]burst{}, all.recent
		}
	}
	if now >= b.ends {
		b = burst{names: 1, first: version, last: version, ends: now + cookielessBurst}
	}
	if len(s.cookies) > 0 {
		b.ends = now + burstPause
	}
	if version != b.last {
		b.names, b.first, b.last = b.names+1, min(b.first, version), version
	}
	if b.names > exactNames && version > b.ceiling {
		b.ceiling = version + (version - b.first)
	}
	all.recent[key] = b
	return b.ceiling
}

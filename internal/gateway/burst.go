package gateway

// Each version has a cookie of its own name, since under a shared name a slow answer would displace a newer one.
// But a page may send hundreds of requests at once, and a browser that has too many cookies drops the app's.
// So once a few answers have gone to one state of a browser's cookies, the next share a name for all versions up
// to a ceiling. Such a cookie stands for its ceiling, whichever answer set it last.
//
// Requests that merely overlap each carry other cookies, and are no burst. So an answer also expires the cookies of the
// last few that went to its browser, which its request could not carry yet.

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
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
	// trailLength is how many answers back a cookie is expired. If all arrive in any order, one cookie in trailLength+1 stays until it is sent.
	trailLength = 4
)

var burstSeed = maphash.MakeSeed()

// bursts counts the cookies that have lately been set. The zero value is ready, and safe for concurrent use.
type bursts struct {
	mu     sync.Mutex
	counts latest[burst]
	trails latest[trail]
}

// latest is a map that forgets all but the last maxBursts keys, or up to twice as many.
type latest[V any] struct{ recent, older map[uint64]V }

func (l *latest[V]) get(key uint64) V {
	if value, known := l.recent[key]; known {
		return value
	}
	return l.older[key]
}

func (l *latest[V]) set(key uint64, value V) {
	if len(l.recent) >= maxBursts || l.recent == nil {
		l.recent, l.older = map[uint64]V{}, l.recent
	}
	l.recent[key] = value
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
	b := all.counts.get(key)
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
	all.counts.set(key, b)
	return b.ceiling
}

// trail has the versions that were last given to a browser, newest first. Zero stands for none.
type trail [trailLength]id.Version

// overtaken returns the cookies that an answer replaces, though its request did not carry them. To take one
// browser for another does no harm, since any version replaces a lower one.
func (all *bursts) overtaken(client, userAgent string, hasOwnName bool, s *session) (names []string) {
	key := maphash.Comparable(burstSeed, struct {
		service           id.Service
		client, userAgent string
	}{s.service, client, userAgent})
	all.mu.Lock()
	defer all.mu.Unlock()
	given := all.trails.get(key)
	for i, version := range given {
		if version == 0 || version >= s.token.Version {
			continue
		}
		if name := cookieName(consistency.Token{Service: s.service, Version: version}); slices.Contains(s.cookies, name) {
			given[i] = 0 // It has arrived, so this answer is sure to expire it.
		} else {
			names = append(names, name)
		}
	}
	if hasOwnName && !slices.Contains(given[:], s.token.Version) {
		copy(given[1:], given[:])
		given[0] = s.token.Version
	}
	all.trails.set(key, given)
	return names
}

package gateway

import (
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/fair"
)

// load is what one service's requests hold at this gateway. Bounding it keeps a
// service that is down or flooded from taking the room of the others.
type load struct {
	service         string
	node            *fair.Pool // all services' requests
	requests, bytes atomic.Int64
}

// share is one request's part of a load.
type share struct {
	load            *load
	bytes, maxBytes int64
}

func (l *load) admit(maxRequests, maxBytes int64) (share, bool) {
	if l.requests.Add(1) > maxRequests || l.bytes.Load() > maxBytes || !l.node.Take(l.service, 1) {
		l.requests.Add(-1)
		return share{}, false
	}
	return share{load: l, maxBytes: maxBytes}, true
}

// add counts n more bytes in any case, and reports whether they were within the
// bound.
func (s *share) add(n int64) bool {
	s.bytes += n
	return s.load.bytes.Add(n) <= s.maxBytes
}

func (s *share) release() {
	s.load.bytes.Add(-s.bytes)
	s.load.requests.Add(-1)
	s.load.node.Give(s.load.service, 1)
}

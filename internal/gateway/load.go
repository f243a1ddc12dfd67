package gateway

import (
	"net/http"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/fair"
)

// uncountedBytes of a body cost less than its connection does, which the port bounds.
const uncountedBytes = 4 << 10

// load is what one service's requests hold at this gateway while they are delivered.
// Bounding it keeps a service that is down or flooded from taking the room of the others.
// A request that waits for its client is no part of it, so slow clients cannot get others refused.
type load struct {
	service         string
	node            *fair.Pool // all services' requests
	requests, bytes atomic.Int64
}

// admit counts a request with a body of that size, if there is room for it.
func (l *load) admit(bodyBytes, maxRequests, maxBytes int64) bool {
	requests, bytes := l.requests.Add(1), l.bytes.Add(bodyBytes)
	if requests > maxRequests || bytes > maxBytes || !l.node.Take(l.service, 1) {
		l.requests.Add(-1)
		l.bytes.Add(-bodyBytes)
		return false
	}
	return true
}

func (l *load) release(bodyBytes int64) {
	l.bytes.Add(-bodyBytes)
	l.requests.Add(-1)
	l.node.Give(l.service, 1)
}

// transfers are the bodies, of all services' requests and answers, that wait for their clients.
// Past maxBytes some are cut off to make room, the stalled ones first.
type transfers struct {
	crowd    fair.Crowd
	maxBytes int64
}

// transfer is one of them.
type transfer struct {
	all   *transfers
	r     *http.Request
	bytes int64
	place *fair.Place
}

// grow counts n more bytes as buffered.
func (t *transfer) grow(n int64) {
	if t.bytes += n; t.bytes <= uncountedBytes {
		return
	}
	if t.place == nil {
		connection := fair.PlaceOf(t.r.Context())
		if connection == nil {
			return
		}
		t.place = t.all.crowd.JoinWithin(connection, connection.End)
	}
	t.place.Weigh(min(t.bytes, t.all.maxBytes/4)) // so that a few of the largest always fit
	t.all.crowd.ShedOver(t.all.maxBytes)
}

func (t *transfer) finish() {
	if t.place != nil {
		t.place.Leave()
	}
}

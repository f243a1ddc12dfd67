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
	node            room
	requests, bytes atomic.Int64
}

// room is what the loads of all services share.
type room struct{ requests, headBytes *fair.Pool }

// charge is what one request adds to a load.
type charge struct {
	holder fair.Holder
	// headBytes is the memory that its head takes beyond what every request is allowed, and is mostly zero.
	headBytes, bodyBytes int64
}

// admit counts a request, if there is room for it.
func (l *load) admit(c charge, maxRequests, maxBytes int64) bool {
	requests, bytes := l.requests.Add(1), l.bytes.Add(c.bodyBytes)
	if requests > maxRequests || bytes > maxBytes || !l.node.take(c) {
		l.requests.Add(-1)
		l.bytes.Add(-c.bodyBytes)
		return false
	}
	return true
}

func (l *load) release(c charge) {
	l.bytes.Add(-c.bodyBytes)
	l.requests.Add(-1)
	l.node.requests.Give(c.holder, 1)
	if c.headBytes > 0 {
		l.node.headBytes.Give(c.holder, c.headBytes)
	}
}

func (r room) take(c charge) bool {
	if !r.requests.Take(c.holder, 1) {
		return false
	}
	if c.headBytes > 0 && !r.headBytes.Take(c.holder, c.headBytes) {
		r.requests.Give(c.holder, 1)
		return false
	}
	return true
}

// transfers are all services' answers and requests' bodies that wait for their clients.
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

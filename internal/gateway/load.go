package gateway

import (
	"net/http"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
)

// The bodies that wait for slow clients may together take waitingPerFree times what is free of the spool. That is
// less than one service's share of the spool, so stalled clients cannot use up a share, however little is left.
const waitingPerFree = 3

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

// admission is a request that counts against its service.
type admission struct {
	load  *load
	held  charge
	place *fair.Place
}

func (v *clientRequest) admit(req *exchange.Request) (admission, *problem) {
	place := fair.PlaceOf(v.r.Context())
	held := charge{fair.Holder{Tenant: string(v.svc.Tenant), Service: v.svc.ID.Name}, (place.Weight() - 1) * fair.PlaceBytes, req.Body.Len()}
	if !v.state.load.admit(held, v.cfg.MaxRequests, max(v.cfg.MaxBufferedBytes, v.svc.Spec.Limits.BodyBytes)) {
		return admission{}, refusal(exchange.Overloaded, "This node has too many of the service's requests in progress.")
	}
	place.BeginServing()
	return admission{&v.state.load, held, place}, nil
}

func (a admission) leave() {
	a.place.EndServing()
	a.load.release(a.held)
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
// Past maxBytes, or less if the spool is short of room, some are cut off, the stalled ones first.
type transfers struct {
	crowd    fair.Crowd
	spool    *exchange.Spool
	maxBytes int64
	// leastBytes is what each counts as at least. That bounds their number, since each may hold a file.
	leastBytes int64
}

func (t *transfers) shed() {
	// Without a floor, a full disk budget would end the transfers that are in memory too.
	t.crowd.ShedOver(min(t.maxBytes, max(waitingPerFree*t.spool.FreeBytes(), t.maxBytes/32)))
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
	if t.bytes += n; t.bytes <= exchange.TinyBytes {
		return
	}
	if t.place == nil {
		connection := fair.PlaceOf(t.r.Context())
		if connection == nil {
			return
		}
		t.place = t.all.crowd.JoinWithin(connection, connection.End)
	}
	t.place.Weigh(min(max(t.bytes, t.all.leastBytes), t.all.maxBytes/4)) // so that a few of the largest always fit
	t.all.shed()
}

func (t *transfer) finish() {
	if t.place != nil {
		t.place.Leave()
	}
}

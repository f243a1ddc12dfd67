package gateway

import (
	"net/http"
	"sync"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
)

// The bodies that wait for slow clients may together take waitingPerFree times what is free of the spool. That is
// less than one service's share of the spool, so stalled clients cannot use up a share, however little is left.
const waitingPerFree = 3

// Each client must leave free one part in greedyShare of what it has of a [load].
const greedyShare = 8

// A body of over largeBytes is on the spool's disk.
const largeBytes = 1 << 20

// load is what one service's requests hold at this gateway while they are delivered.
// Bounding it keeps a service that is down or flooded from taking the room of the others.
// A request that waits for its client is no part of it, so slow clients cannot get others refused.
// One that is delivered may be a long poll, so each client must leave free a part of what it already has.
type load struct {
	node room

	mu       sync.Mutex
	all      amount
	byClient map[string]amount
}

// room is what the loads of all services share.
type room struct{ requests, headBytes *fair.Pool }

// amount is what some requests hold. headBytes is the memory that their heads take beyond what every request is allowed, and is mostly zero.
type amount struct{ requests, headBytes, bodyBytes int64 }

func (a amount) plus(times int64, b amount) amount {
	return amount{a.requests + times*b.requests, a.headBytes + times*b.headBytes, a.bodyBytes + times*b.bodyBytes}
}

// charge is what one request adds to a load.
type charge struct {
	holder fair.Holder
	client string
	amount
}

// admit counts a request, if there is room for it.
func (l *load) admit(c charge, maxRequests, maxBytes int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	own, all := l.byClient[c.client], l.all.plus(1, c.amount)
	spare := amount{own.requests / greedyShare, own.headBytes / greedyShare, own.bodyBytes / greedyShare}
	if all.requests+spare.requests > maxRequests || c.bodyBytes > 0 && all.bodyBytes+spare.bodyBytes > maxBytes || !l.node.take(c, spare) {
		return false
	}
	l.all, l.byClient[c.client] = all, own.plus(1, c.amount)
	return true
}

// release gives back the node's room and the service's in one step, as admit takes them.
func (l *load) release(c charge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.node.requests.Give(c.holder, 1)
	if c.headBytes > 0 {
		l.node.headBytes.Give(c.holder, c.headBytes)
	}
	l.all = l.all.plus(-1, c.amount)
	if own := l.byClient[c.client].plus(-1, c.amount); own.requests > 0 {
		l.byClient[c.client] = own
	} else {
		delete(l.byClient, c.client)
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
	held := charge{fair.Holder{Tenant: string(v.svc.Tenant), Service: v.svc.ID.Name}, req.Client(), amount{1, (place.Weight() - 1) * fair.PlaceBytes, req.Body.Len()}}
	if !v.state.load.admit(held, v.cfg.MaxRequests, max(v.cfg.MaxBufferedBytes, v.maxBodyBytes())) {
		return admission{}, refusal(exchange.Overloaded, "This node has too many of the service's requests in progress.")
	}
	place.BeginServing()
	return admission{&v.state.load, held, place}, nil
}

func (a admission) leave() {
	a.place.EndServing()
	a.load.release(a.held)
}

func (r room) take(c charge, spare amount) bool {
	if !r.requests.TakeLeaving(c.holder, 1, spare.requests) {
		return false
	}
	if c.headBytes > 0 && !r.headBytes.TakeLeaving(c.holder, c.headBytes, spare.headBytes) {
		r.requests.Give(c.holder, 1)
		return false
	}
	return true
}

// transfers are all services' answers and requests' bodies that wait for their clients.
// Past maxBytes, or less if the spool is short of room, some are cut off, the stalled ones first.
type transfers struct {
	crowd fair.Crowd
	// spooled has those of over largeBytes again, with all their bytes. crowd counts only part of a very large one.
	spooled  fair.Crowd
	spool    *exchange.Spool
	maxBytes int64
	// leastBytes is what each counts as at least. That bounds their number, since each may hold a file.
	leastBytes int64
}

// shed leaves room for the transfer that has grown to grownBytes. If that alone is too much, the spool refuses it.
func (t *transfers) shed(grownBytes int64) {
	// Without a floor, a full disk budget would end the transfers that are in memory too.
	roomBytes := max(waitingPerFree*t.spool.FreeBytes(), t.maxBytes/32, grownBytes)
	t.crowd.ShedOver(min(t.maxBytes, roomBytes))
	t.spooled.ShedOver(roomBytes)
}

// transfer is one of them.
type transfer struct {
	all            *transfers
	r              *http.Request
	bytes          int64
	place, spooled *fair.Place
}

// grow counts n more bytes as buffered.
func (t *transfer) grow(n int64) {
	t.bytes += n
	if t.bytes <= exchange.TinyBytes {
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
	if t.bytes > largeBytes {
		if t.spooled == nil {
			connection := fair.PlaceOf(t.r.Context())
			t.spooled = t.all.spooled.JoinWithin(connection, connection.End)
		}
		t.spooled.Weigh(t.bytes)
	}
	t.all.shed(t.bytes)
}

func (t *transfer) finish() {
	if t.place != nil {
		t.place.Leave()
	}
	if t.spooled != nil {
		t.spooled.Leave()
	}
	t.bytes, t.place, t.spooled = 0, nil, nil
}

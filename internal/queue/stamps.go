package queue

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// A gateway accepts a write only with a stamp that is fresh enough for the write to wait out its lifetime. It cannot
// ask for one while it is cut off, so each node keeps a stamp of every service that has a queued route, and renews it
// ahead of need. The ledger ages no faster than time passes, so the node's clock says for how long a stamp stays fresh.
//
// That clock decides only whether a write is accepted. Whether it may run is for the ledger alone to say.

const (
	// A stamp is renewed renewalsPerLifetime times in a write's lifetime, but no more often than minRenewal.
	renewalsPerLifetime, minRenewal = 16, 5 * time.Second
	// A node that got no answer from the primary asks again after a pause between these.
	minAskPause, maxAskPause = time.Second, time.Minute
	// maxStampWait is how long a client's write waits for a stamp.
	maxStampWait = 2 * time.Second
	// neighboursAsked is how many of the nearest nodes are asked for their stamps, beside the service's members.
	neighboursAsked = 4
)

var errNoStamp = errors.New("the node has no stamp of the service's ledger")

// heldStamp is a stamp, with what says whether it is still fresh.
type heldStamp struct {
	exchange.Stamp
	// release was current before the stamp was read. A later one may have changed how long keys are kept.
	release id.Release
	// since is the earliest time, on this node's clock, at which the ledger can have had the stamp's age.
	since time.Duration
	// earlier is as in an [exchange.Reading].
	earlier []exchange.Stamp
}

func (h *heldStamp) isFresh(svc Service, now time.Duration) bool {
	return h != nil && h.release >= svc.Release && now-h.since < exchange.StampLife(svc.Spec.QueueLifetime())
}

func (h *heldStamp) isBetterThan(other *heldStamp) bool {
	return other == nil || cmp.Or(cmp.Compare(h.release, other.release), cmp.Compare(h.since, other.since)) > 0
}

// stampReply is one node's answer to [stampMethod].
type stampReply struct {
	Age  time.Duration `json:"age_ns"`
	Name uint64        `json:"name"`
	// Lag is at least how far the ledger has aged beyond the stamp.
	Lag time.Duration `json:"lag_ns"`
	// FromLedger is set by the service's leader. Any other node passes on a stamp that it holds, with its Release.
	FromLedger bool       `json:"from_ledger,omitempty"`
	Release    id.Release `json:"release,omitempty"`
	// Earlier is as in an [exchange.Reading].
	Earlier []exchange.Stamp `json:"earlier,omitempty"`
}

// stampKeeper is what a node knows of one incarnation's stamps.
type stampKeeper struct {
	svc  Service
	held *heldStamp
	// asking is closed when the question that is under way has ended. It is nil if there is none.
	asking         chan struct{}
	askedAt, dueAt time.Duration
	backoff        notify.Backoff
	// primaryBoot is that of the primary's process at the last question. Another may have an older ledger.
	primaryBoot uint64
}

// stamps has a keeper for each service with a queued route, by its name.
type stamps struct {
	mu      sync.Mutex
	keepers map[string]*stampKeeper
	// inherited has an earlier process's stamps. Each counts as a reply to the first question about its service.
	inherited map[id.Service]*heldStamp
	// stopped is set once no more questions may begin.
	stopped bool
}

// keeperOf takes in a service's record, and makes a question due if its keeper has no stamp for that. It needs s.mu.
func (s *stamps) keeperOf(svc Service) *stampKeeper {
	k := s.keepers[svc.ID.Name]
	if k == nil || k.svc.ID != svc.ID {
		k = &stampKeeper{askedAt: -minAskPause}
		s.keepers[svc.ID.Name] = k
	}
	if k.held == nil || k.held.release < svc.Release {
		k.dueAt = 0
	}
	k.svc = svc
	return k
}

// distrust drops a stamp that the ledger has refused. It may be of a history that was lost.
func (s *stamps) distrust(service id.Service, refused exchange.Stamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if k := s.keepers[service.Name]; k != nil && k.svc.ID == service && k.held != nil && k.held.Stamp == refused {
		k.held, k.dueAt = nil, 0
	}
}

// Stamp returns the stamp for a write that arrives now, unless the node has none that is fresh and cannot get one soon.
// It must be called before any attempt at the write.
func (q *Queue) Stamp(ctx context.Context, svc Service) (_ exchange.Stamp, ok bool) {
	stamp, ok, asking := q.stampOrAsk(svc)
	if ok || asking == nil {
		return stamp, ok
	}
	select {
	case <-asking:
	case <-time.After(maxStampWait):
	case <-ctx.Done():
	}
	stamp, ok, _ = q.stampOrAsk(svc)
	return stamp, ok
}

// stampOrAsk returns a fresh stamp, or else the question for one that is under way, if any.
func (q *Queue) stampOrAsk(svc Service) (_ exchange.Stamp, ok bool, asking <-chan struct{}) {
	q.stamps.mu.Lock()
	defer q.stamps.mu.Unlock()
	k, now := q.stamps.keepers[svc.ID.Name], q.cfg.Clock()
	if k != nil && k.svc.ID == svc.ID && k.held.isFresh(svc, now) {
		return k.held.Stamp, true, nil
	}
	if k != nil && k.svc.ID != svc.ID && q.cfg.Service(svc.ID.Name).ID != svc.ID {
		return exchange.Stamp{}, false, nil // The request is for an incarnation that has just ended.
	}
	if k = q.stamps.keeperOf(svc); k.asking == nil && now-k.askedAt >= minAskPause {
		q.beginAsking(k)
	}
	return exchange.Stamp{}, false, k.asking
}

// keepStamps renews the node's stamps until ctx ends.
func (q *Queue) keepStamps(ctx context.Context) {
	for seen := uint64(0); ctx.Err() == nil; {
		changed := q.cfg.Changed()
		var names []string
		names, seen = q.cfg.ChangedSince(seen)
		q.renewStamps(names)
		select {
		case <-changed:
		case <-time.After(idleTick):
		case <-ctx.Done():
		}
	}
	q.stamps.mu.Lock()
	defer q.stamps.mu.Unlock()
	q.stamps.stopped = true
}

// renewStamps takes in the records that have changed, and begins the questions that are due.
func (q *Queue) renewStamps(changed []string) {
	q.stamps.mu.Lock()
	defer q.stamps.mu.Unlock()
	for _, name := range changed {
		if svc := q.cfg.Service(name); svc.Spec != nil && svc.Spec.QueueLifetime() > 0 && !svc.Deleted {
			q.stamps.keeperOf(svc)
		} else {
			delete(q.stamps.keepers, name)
		}
	}
	now := q.cfg.Clock()
	for _, k := range q.stamps.keepers {
		if k.asking == nil && (now >= k.dueAt || q.bootOf(k.svc.Primary) != k.primaryBoot) {
			q.beginAsking(k)
		}
	}
}

func (q *Queue) bootOf(node id.Node) uint64 {
	if node == "" || !q.cfg.Peers.Answers(node) {
		return 0
	}
	return q.cfg.Peers.Boot(node)
}

// beginAsking needs q.stamps.mu.
func (q *Queue) beginAsking(k *stampKeeper) {
	if q.stamps.stopped {
		return
	}
	svc, done := k.svc, make(chan struct{})
	if boot := q.bootOf(svc.Primary); boot != k.primaryBoot {
		k.primaryBoot = boot
		k.backoff.Reset()
	}
	k.asking, k.dueAt = done, math.MaxInt64
	q.work.Go(func() {
		defer close(done)
		got, fromLedger := q.askForStamp(q.ctx, svc)
		q.stamps.mu.Lock()
		defer q.stamps.mu.Unlock()
		k.held = cmp.Or(k.held, q.stamps.inherited[svc.ID])
		delete(q.stamps.inherited, svc.ID)
		if got != nil && (fromLedger || got.isBetterThan(k.held)) {
			k.held = got
		}
		pause := max(svc.Spec.QueueLifetime()/renewalsPerLifetime, minRenewal)
		k.asking, k.askedAt = nil, q.cfg.Clock()
		if fromLedger && got.isFresh(svc, k.askedAt) {
			k.backoff.Reset()
		} else {
			pause = min(pause, k.backoff.Next(minAskPause, maxAskPause))
		}
		k.dueAt = min(k.dueAt, k.askedAt+pause) // A change of the record may have made another question due.
	})
}

// askForStamp asks the primary's node. If that does not answer for the ledger, it asks the other members, one of which
// may lead by now, and the nearest nodes, which keep a node going that has restarted while its continent is cut off.
func (q *Queue) askForStamp(ctx context.Context, svc Service) (best *heldStamp, fromLedger bool) {
	best, fromLedger = q.askOne(ctx, svc.Primary, svc)
	if fromLedger {
		return best, true
	}
	var mu sync.Mutex
	var asks sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, node := range union(svc.Members, q.nearest(neighboursAsked)) {
		if node == svc.Primary {
			continue
		}
		asks.Go(func() {
			got, leads := q.askOne(ctx, node, svc)
			mu.Lock()
			defer mu.Unlock()
			if got != nil && !fromLedger && (leads || got.isBetterThan(best)) {
				best, fromLedger = got, leads
			}
			if leads {
				cancel()
			}
		})
	}
	asks.Wait()
	return best, fromLedger
}

func (q *Queue) askOne(ctx context.Context, node id.Node, svc Service) (_ *heldStamp, fromLedger bool) {
	if node == "" || !q.cfg.Peers.Answers(node) {
		return nil, false
	}
	asked := q.cfg.Clock()
	text, err := q.call(ctx, node, stampMethod, &message{service: svc.ID})
	var reply stampReply
	if err == nil {
		err = json.Unmarshal([]byte(text), &reply)
	}
	if err != nil {
		return nil, false
	}
	if reply.FromLedger {
		reply.Release = svc.Release
	}
	stamp := exchange.Stamp{Age: reply.Age, Name: reply.Name}
	held := &heldStamp{exchange.JoinStamp(stamp.Split()), reply.Release, asked - reply.Lag, reply.Earlier}
	return held, reply.FromLedger
}

// nearest returns up to count other nodes that answer.
func (q *Queue) nearest(count int) []id.Node {
	peers := q.cfg.Peers
	nodes := slices.DeleteFunc(namesOf(q.cfg.Nodes()), func(n id.Node) bool { return n == q.self || !peers.Answers(n) })
	slices.SortFunc(nodes, func(a, b id.Node) int { return cmp.Compare(peers.RTT(a), peers.RTT(b)) })
	return nodes[:min(len(nodes), count)]
}

// tellStamp answers from the ledger if this node leads the service, and otherwise passes on the stamp that it holds.
func (q *Queue) tellStamp(ctx context.Context, _ id.Node, m *message) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2) // A leader may be waiting for a quorum that it has lost.
	defer cancel()
	reading, err := q.cfg.ReadStamp(ctx, m.service)
	reply := stampReply{Age: reading.Age, Name: reading.Name, Lag: reading.Lag, Earlier: reading.Earlier, FromLedger: true}
	if err != nil {
		held := q.stamps.heldOf(m.service)
		if held == nil {
			return "", errNoStamp
		}
		reply = stampReply{Age: held.Age, Name: held.Name, Lag: q.cfg.Clock() - held.since, Release: held.release}
		reply.Earlier = held.earlier
	}
	text, err := json.Marshal(reply)
	return string(text), err
}

func (s *stamps) heldOf(service id.Service) *heldStamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	if k := s.keepers[service.Name]; k != nil && k.svc.ID == service {
		return k.held
	}
	return nil
}

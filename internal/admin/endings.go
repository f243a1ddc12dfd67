package admin

// Members that were cut off through a recovery or a forced deletion serve until their mirror shows it, and the catalog may
// be down or have lost the record. So mirrors also tell each other: all that they know when a peer comes up, and then
// whatever they learn. Records carry their own order, so the outcome is that of the two meeting in the catalog.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	// A peer that fails to take an offer is tried ever less often.
	firstOfferRetry = 100 * time.Millisecond
	lastOfferRetry  = 10 * time.Second
	// offerPage keeps a call short on a narrow link.
	offerPage = 500
	// Every member of a new name offers it to every node, though its deploy has just told them all. So such
	// news waits this long for each node, and shares its calls with whatever follows.
	newNameDelayPerNode = 100 * time.Millisecond
)

// ending outlines a record that may stop an incarnation which a peer takes to be running.
type ending struct {
	ID id.Service `json:"id"`
	// Stopped is set if that goes for the record's own incarnation too.
	Stopped bool `json:"stopped,omitempty"`
	// ready has a record offered again once its deploy has finished.
	ready  bool
	serial uint64
}

// endings are those that one mirror shows, numbered in the order in which it learned them.
type endings struct {
	changed notify.Signal

	mu     sync.Mutex
	byName map[string]ending
	serial uint64
	// delayed is set while a broadcast is yet to come.
	delayed atomic.Bool
}

// note counts a service of which this node is a member too, since its name may have been deployed twice.
func (e *endings) note(record catalog.Service, self id.Node, newNameDelay time.Duration) {
	next := ending{ID: record.ID, Stopped: !record.Runs(record.ID), ready: record.State == catalog.Ready}
	// The oldest records list no ancestors, but count from 1.
	follows := len(record.Ancestors) > 0 || record.Ends(id.Service{Name: record.ID.Name, Incarnation: 1})
	if !next.Stopped && !follows && (record.State != catalog.Ready || !slices.Contains(record.Members, self)) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if last := e.byName[record.ID.Name]; last.ID != next.ID || last.Stopped != next.Stopped || last.ready != next.ready {
		e.serial++
		next.serial = e.serial
		e.byName[record.ID.Name] = next
		if next.Stopped || follows {
			e.changed.Broadcast()
		} else if !e.delayed.Swap(true) {
			time.AfterFunc(newNameDelay, func() {
				e.delayed.Store(false)
				e.changed.Broadcast()
			})
		}
	}
}

func (e *endings) since(serial uint64) (later []ending, now uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, each := range e.byName {
		if each.serial > serial {
			later = append(later, each)
		}
	}
	return later, e.serial
}

// spreadEndings has a goroutine for each live peer, until ctx ends.
func (s *Server) spreadEndings(ctx context.Context) {
	known := &endings{byName: map[string]ending{}}
	var (
		mu       sync.Mutex
		offering sync.WaitGroup
		cancels  = map[id.Node]context.CancelFunc{}
	)
	// A peer that returns may be on an older disk, so it is offered everything again.
	beginAgain := func(node id.Node) {
		mu.Lock()
		defer mu.Unlock()
		if cancel := cancels[node]; cancel != nil {
			cancel()
			delete(cancels, node)
		}
		if ctx.Err() == nil && s.Peers.Alive(node) {
			ctx, cancel := context.WithCancel(ctx)
			cancels[node] = cancel
			offering.Go(func() { s.keepOffering(ctx, node, known) })
		}
	}
	s.Peers.OnChange(beginAgain)
	for _, p := range s.Peers.Stats() {
		beginAgain(p.Node)
	}
	var newNameDelay time.Duration // What the mirror had at the start is offered at once.
	for seen := uint64(0); ctx.Err() == nil; {
		changed := s.Catalog.Changed()
		var names []string
		names, seen = s.Catalog.ChangedSince(seen)
		for _, name := range names {
			if record, ok := s.Catalog.Service(name); ok {
				known.note(record, s.self, newNameDelay)
			}
		}
		newNameDelay = time.Duration(len(s.Catalog.Nodes())) * newNameDelayPerNode
		notify.Await(ctx, changed)
	}
	mu.Lock() // no goroutine is started after this
	clear(cancels)
	mu.Unlock()
	offering.Wait()
}

func (s *Server) keepOffering(ctx context.Context, node id.Node, known *endings) {
	for offered, retry := uint64(0), firstOfferRetry; ctx.Err() == nil; {
		changed := known.changed.Wait()
		news, now := known.since(offered)
		if s.offer(ctx, node, news) != nil {
			notify.Sleep(ctx, retry)
			retry = min(2*retry, lastOfferRetry)
			continue
		}
		offered, retry = now, firstOfferRetry
		notify.Await(ctx, changed)
	}
}

// offer sends a node the records that it wants. One that it cannot take does not hold up the others.
func (s *Server) offer(ctx context.Context, node id.Node, news []ending) (failure error) {
	for page := range slices.Chunk(news, offerPage) {
		wanted, err := callWithin[[]string](ctx, s, node, methodEndings, page)
		if err != nil {
			return err
		}
		for _, name := range wanted {
			record, _ := s.Catalog.Service(name)
			if _, err := callWithin[struct{}](ctx, s, node, methodLearnEnding, record); err != nil {
				failure = err
			}
		}
	}
	return failure
}

func callWithin[Reply any](ctx context.Context, s *Server, node id.Node, method string, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return peer.CallJSON[Reply](ctx, s.Peers, node, method, request)
}

// chooseEndings names the services that this mirror shows as running, and that the offered records may stop,
// and those of whose later deploys it may have heard only a part, or nothing.
func (s *Server) chooseEndings(_ context.Context, _ id.Node, offered []ending) (wanted []string, _ error) {
	for _, e := range offered {
		if !e.Stopped && !s.Catalog.Misses(e.ID) {
			continue
		}
		known, ok := s.Catalog.Service(e.ID.Name)
		mayStop := known.Runs(known.ID) && (e.Stopped || e.ID != known.ID)
		mayComplete := known.State == catalog.Deleted || known.State == catalog.Creating && !e.Stopped
		if ok && !known.Supersedes(e.ID) && (mayStop || mayComplete) {
			wanted = append(wanted, e.ID.Name)
		}
	}
	return wanted, nil
}

func (s *Server) learnEnding(_ context.Context, _ id.Node, record catalog.Service) (struct{}, error) {
	return struct{}{}, s.Catalog.LearnEnding(record)
}

package admin

// Only a leader writes its service's record back to a catalog that has lost it. A service that needs
// `driftwell recover` has none, so nodes with new disks ask the others what they know.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// A node asks gatherPeers others at each gatherInterval, so that the cost does not grow with the fleet.
	gatherInterval = time.Second
	gatherPeers    = 2
	// unstoredPage keeps a reply within a message's size.
	unstoredPage = 2048
	maxSeeking   = 16
)

func (s *Server) reportRecord(_ context.Context, _ id.Node, name string) (catalog.Service, error) {
	return s.Catalog.Tell(name), nil
}

func (s *Server) reportUnstored(_ context.Context, _ id.Node, after string) ([]id.Service, error) {
	services := slices.DeleteFunc(s.Catalog.UnstoredIDs(), func(service id.Service) bool { return service.Name <= after })
	slices.SortFunc(services, func(a, b id.Service) int { return cmp.Compare(a.Name, b.Name) })
	return services[:min(len(services), unstoredPage)], nil
}

func (s *Server) reportClaimants(_ context.Context, _ id.Node, hosts []string) ([]catalog.Service, error) {
	return s.Catalog.Claimants(hosts), nil
}

func (s *Server) livePeers() []id.Node {
	return slices.DeleteFunc(catalog.Names(s.alive(s.Catalog.Nodes())), func(node id.Node) bool { return node == s.self })
}

// seek hears what all live nodes have under a name. Those of 5eba9b2 do not answer.
func (s *Server) seek(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var told []catalog.Service
	for _, r := range peer.CallAll[catalog.Service](ctx, s.Peers, s.livePeers(), methodRecord, name) {
		if r.Err == nil && r.Value.ID.Name == name {
			told = append(told, r.Value)
		}
	}
	s.Catalog.Hear(told)
}

// seekUnlessReady comes before a name is called unknown, or free.
func (s *Server) seekUnlessReady(ctx context.Context, name string) {
	if known, _ := s.Catalog.Service(name); known.State != catalog.Ready && spec.CheckName(name) == nil {
		s.seek(ctx, name)
	}
}

// seekClaimants returns the hosts that a spec would give its service, as far as this
// node knows, and the records of the services that any live node has them for.
func (s *Server) seekClaimants(ctx context.Context, declared spec.Spec) (hosts []string, told []catalog.Service) {
	known, _ := s.Catalog.Service(declared.Name)
	hosts = slices.DeleteFunc(slices.Clone(declared.Hosts), func(host string) bool { return slices.Contains(known.Spec.Hosts, host) })
	if known.State != catalog.Ready {
		hosts = append(hosts, declared.Name)
	}
	if len(hosts) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	for _, r := range peer.CallAll[[]catalog.Service](ctx, s.Peers, s.livePeers(), methodClaimants, hosts) {
		told = append(told, r.Value...) // one that fails is like one that is down
	}
	return hosts, append(told, s.Catalog.Claimants(hosts)...)
}

// gather seeks the services that some nodes have, and that the catalog and this mirror lack.
func (s *Server) gather(ctx context.Context, nodes []id.Node) {
	var asking, seeking errgroup.Group
	var sought sync.Map
	seeking.SetLimit(maxSeeking)
	for _, node := range nodes {
		asking.Go(func() error {
			for _, service := range s.unstoredAt(ctx, node) {
				if _, again := sought.LoadOrStore(service, true); !again && s.Catalog.Misses(service) {
					seeking.Go(func() error {
						s.seek(ctx, service.Name)
						return nil
					})
				}
			}
			return nil
		})
	}
	_, _ = asking.Wait(), seeking.Wait() // neither fails
}

func (s *Server) unstoredAt(ctx context.Context, node id.Node) (all []id.Service) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	for after := ""; ; after = all[len(all)-1].Name {
		page, _ := peer.CallJSON[[]id.Service](ctx, s.Peers, node, methodUnstored, after) // one that fails is like one that is down
		if all = append(all, page...); len(page) < unstoredPage {
			return all
		}
	}
}

// keepGathering is for the gateway, which waits for each peer only once before it denies a host.
func (s *Server) keepGathering(ctx context.Context) {
	for notify.Sleep(ctx, gatherInterval) {
		nodes := s.livePeers()
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		s.gather(ctx, nodes[:min(len(nodes), gatherPeers)])
	}
}

// firstRound has each live peer asked once, when a host is first about to be denied.
type firstRound struct {
	asked    sync.Map // of nodes
	wanted   chan struct{}
	finished notify.Signal
}

func (r *firstRound) unasked(nodes []id.Node) []id.Node {
	return slices.DeleteFunc(nodes, func(node id.Node) bool { _, asked := r.asked.Load(node); return asked })
}

func (s *Server) runFirstRounds(ctx context.Context) {
	for notify.Await(ctx, s.firstRound.wanted) {
		nodes := s.firstRound.unasked(s.livePeers())
		s.gather(ctx, nodes)
		for _, node := range nodes {
			s.firstRound.asked.Store(node, true)
		}
		s.firstRound.finished.Broadcast()
	}
}

// HearFromAll returns nil once each live peer has been asked, since this node started, for the services that the catalog has lost.
func (s *Server) HearFromAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return s.firstRound.finished.Until(ctx, func() bool {
		done := len(s.firstRound.unasked(s.livePeers())) == 0
		if !done {
			notify.Wake(s.firstRound.wanted)
		}
		return done
	})
}

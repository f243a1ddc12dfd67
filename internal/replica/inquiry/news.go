package inquiry

// An inquiry is made once, of the nodes that can be reached then. So each node also tells a peer that
// comes up of the groups that have gone on without it. That peer may not even have this node's address.

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	methodLogs = "replica.inquiry.logs"
	methodNews = "replica.inquiry.news"
	// newsTimeout allows for a node that is still opening its log.
	newsTimeout = time.Minute
)

// news has configurations in which its receiver has no vote, or whose groups have forked, by [id.Service.String].
type news map[string]sighting

// PeerChanged tells a node that has come up what it may have missed. It never blocks.
func (s *Service) PeerChanged(node id.Node) {
	s.call(node, func(ctx context.Context) {
		names, _ := peer.CallJSON[[]string](ctx, s.peers, node, methodLogs, struct{}{}) // if it has gone down, it is told when it returns
		for some := range slices.Chunk(names, maxRoundServices) {
			if missed := s.missedBy(node, some); len(missed) > 0 {
				_, _ = peer.CallJSON[struct{}](ctx, s.peers, node, methodNews, missed)
			}
		}
	})
}

func (s *Service) missedBy(node id.Node, names []string) news {
	missed := news{}
	for _, name := range names {
		if service, err := id.ParseService(name); err == nil {
			if seen := later(s.mirrored(service), s.saved(service)); seen.Forked || seen.At.Index != 0 && !slices.Contains(seen.voters, node) {
				missed[name] = seen
			}
		}
	}
	return missed
}

// TellOfFork tells every peer that a service has two histories, since this node may not know the members of the other. It never blocks.
func (s *Service) TellOfFork(service id.Service) {
	for _, p := range s.peers.Stats() {
		s.call(p.Node, func(ctx context.Context) {
			_, _ = peer.CallJSON[struct{}](ctx, s.peers, p.Node, methodNews, news{service.String(): {Forked: true}}) // if it has gone down, it is told when it returns
		})
	}
}

func (s *Service) call(node id.Node, call func(context.Context)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil && s.peers.Alive(node) {
		s.calls.Go(func() {
			ctx, cancel := context.WithTimeout(s.ctx, newsTimeout)
			defer cancel()
			call(ctx)
		})
	}
}

func (s *Service) listLogs(context.Context, id.Node, struct{}) ([]string, error) {
	logs, err := s.logs()
	if err != nil {
		return nil, err
	}
	return logs.Names(), nil
}

func (s *Service) hear(_ context.Context, _ id.Node, n news) (struct{}, error) {
	for name, seen := range n {
		if service, err := id.ParseService(name); err == nil && s.isNews(service, seen) {
			s.mu.Lock()
			s.heard[service] = later(s.heard[service], seen)
			onNews := s.onNews
			s.mu.Unlock()
			onNews(service)
		}
	}
	return struct{}{}, nil
}

// OnNews sets the function that is called when [Service.Tell] has something new.
func (s *Service) OnNews(onNews func(id.Service)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onNews = onNews
}

func (s *Service) isNews(service id.Service, seen sighting) bool {
	saved := s.saved(service)
	order := lineage.Compare(seen.lineage(), saved.lineage())
	return !saved.Forked && (seen.Forked || order == lineage.Later || order == lineage.Forked)
}

// Listener is a member of a group.
type Listener interface {
	Forked()
	Heard(other lineage.Lineage, members []id.Node)
}

// Tell passes on what peers have told of a service, until the node's log has caught up with it.
func (s *Service) Tell(service id.Service, member Listener) {
	s.mu.Lock()
	seen, ok := s.heard[service]
	s.mu.Unlock()
	switch {
	case !ok:
	case !s.isNews(service, seen):
		s.mu.Lock()
		defer s.mu.Unlock()
		if now := s.heard[service]; now.At == seen.At && now.Forked == seen.Forked {
			delete(s.heard, service)
		}
	case seen.Forked:
		member.Forked()
	default:
		member.Heard(seen.lineage(), seen.Nodes)
	}
}

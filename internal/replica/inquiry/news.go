package inquiry

// An inquiry is made once, of the nodes that can be reached then. So each node also tells a peer that
// comes up of the groups that have gone on without it. That peer may not even have this node's address.

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/roster"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	methodLogs = "replica.inquiry.logs"
	methodNews = "replica.inquiry.news"
	// newsTimeout allows for a node that is still opening its log.
	newsTimeout = time.Minute
)

// news has configurations in which its receiver has no vote, by [id.Service.String].
type news map[string]sighting

// PeerChanged tells a node that has come up what it may have missed. It never blocks.
func (s *Service) PeerChanged(node id.Node) {
	s.call(node, func(ctx context.Context) {
		names, _ := peer.CallJSON[[]string](ctx, s.peers, node, methodLogs, struct{}{}) // if it has gone down, it is told when it returns
		missed := news{}
		for _, name := range names {
			if service, err := id.ParseService(name); err == nil {
				if seen := s.latest(service); seen.Roster.Next != 0 && !slices.Contains(seen.voters, node) {
					missed[name] = seen
				}
			}
		}
		if len(missed) > 0 {
			_, _ = peer.CallJSON[struct{}](ctx, s.peers, node, methodNews, missed)
		}
	})
}

// PassOn tells the nodes of a second group what one of them has found out. It never blocks.
func (s *Service) PassOn(service id.Service, present *group.Superseded, nodes []id.Node) {
	for _, node := range nodes {
		s.call(node, func(ctx context.Context) {
			_, _ = peer.CallJSON[struct{}](ctx, s.peers, node, methodNews, news{service.String(): {At: present.At, Roster: present.Roster}})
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

// OnNews sets the function that is called when [Service.Heard] has something new.
func (s *Service) OnNews(onNews func(id.Service)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onNews = onNews
}

func (s *Service) isNews(service id.Service, seen sighting) bool {
	saved := s.saved(service)
	return saved == nil || roster.Compare(seen.Roster, saved.Roster()) > 0
}

// Heard returns a configuration that a peer has told of, until the node's log has caught up with it.
func (s *Service) Heard(service id.Service) (at group.Position, ids roster.Roster, ok bool) {
	s.mu.Lock()
	seen, ok := s.heard[service]
	s.mu.Unlock()
	if ok && !s.isNews(service, seen) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.heard[service].At == seen.At {
			delete(s.heard, service)
		}
		return at, ids, false
	}
	return seen.At, seen.Roster, ok
}

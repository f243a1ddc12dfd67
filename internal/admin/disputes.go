package admin

// A mirror that is cut off from the catalog can come to hold two records that claim one host, which then leads to
// neither. Nothing in them says which is stale. But a peer may have a later record of either.

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// disputePause is the time from asking one peer to asking the next.
const disputePause = time.Second

// settleDisputes asks its peers in turn for such records, until ctx ends.
func (s *Server) settleDisputes(ctx context.Context) {
	for turn := 0; notify.Sleep(ctx, disputePause); turn++ {
		if s.Catalog.Current() {
			continue
		}
		isAway := func(node id.Node) bool { return node == s.self || !s.Peers.Alive(node) }
		if peers := slices.DeleteFunc(catalog.Names(s.Catalog.Nodes()), isAway); len(peers) > 0 {
			if err := s.refreshDisputants(ctx, peers[turn%len(peers)]); err != nil {
				s.Logger.Debug("a peer has not said who has a disputed host", "error", err)
			}
		}
	}
}

// refreshDisputants takes only records of the incarnations that it knows. Their endings are offered unasked.
func (s *Server) refreshDisputants(ctx context.Context, from id.Node) error {
	for _, name := range s.Catalog.Disputants() {
		record, err := callWithin[catalog.Service](ctx, s, from, methodRecord, name)
		known, _ := s.Catalog.Service(name)
		if err == nil && record.Runs(known.ID) && record.Revision > known.Revision {
			err = s.Catalog.Learn(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) reportRecord(_ context.Context, _ id.Node, name string) (catalog.Service, error) {
	record, _ := s.Catalog.Service(name)
	return record, nil
}

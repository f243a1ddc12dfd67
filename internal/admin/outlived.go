package admin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

// keepEndingErased undoes the return of a deleted service's record, with a machine that was left out of a restore.
// It looks at one record at a time, since after a rebuild the catalog lacks them all.
func (s *Server) keepEndingErased(ctx context.Context) {
	for notify.Sleep(ctx, gatherInterval) {
		if names := s.Catalog.Unconfirmed(); len(names) > 0 && s.Catalog.Current() {
			_ = s.Catalog.EndIfErased(ctx, names[rand.N(len(names))], s.mayHold) // it is tried again
		}
	}
}

// mayHold returns the nodes that have a log of a service, or do not say. Neither this node nor a
// restored catalog need know all that have joined, so those that others name as its voters count too.
func (s *Server) mayHold(ctx context.Context, service id.Service, nodes []id.Node) (holders []id.Node) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var records []peer.Result[catalog.Service]
	var asking sync.WaitGroup
	asking.Go(func() { records = peer.CallAll[catalog.Service](ctx, s.Peers, nodes, methodRecord, service.Name) })
	logs := peer.CallAll[[]operator.Remains](ctx, s.Peers, nodes, operator.MethodRemains, operator.RemainsRequest{Sources: []id.Service{service}, LogsOnly: true})
	asking.Wait()
	var named []id.Node
	for i, node := range nodes {
		if logs[i].Err != nil || records[i].Err != nil || len(logs[i].Value) > 0 {
			holders = append(holders, node)
		}
		if record := records[i].Value; record.ID == service && record.State == catalog.Ready {
			named = append(named, record.Voting.Voters...)
		}
		for _, log := range logs[i].Value {
			if log.Configuration != nil {
				named = append(named, log.Configuration.VoterNodes()...)
			}
		}
	}
	for _, node := range named {
		if !slices.Contains(nodes, node) && !slices.Contains(holders, node) && !s.Catalog.Revoked(node) {
			holders = append(holders, node)
		}
	}
	return holders
}

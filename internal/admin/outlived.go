package admin

import (
	"context"
	"math/rand/v2"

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

// mayHold returns the nodes that have a log of a service, or do not say.
func (s *Server) mayHold(ctx context.Context, service id.Service, nodes []id.Node) (holders []id.Node) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	request := operator.RemainsRequest{Sources: []id.Service{service}, LogsOnly: true}
	for _, r := range peer.CallAll[[]operator.Remains](ctx, s.Peers, nodes, operator.MethodRemains, request) {
		if r.Err != nil || len(r.Value) > 0 {
			holders = append(holders, r.Node)
		}
	}
	return holders
}

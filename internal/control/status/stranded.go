package status

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// IsStranded reports whether a group has never acknowledged a write, and never will: its founder has restarted before
// it had f+1 voters, and so is stuck for good (I8). Every one of the cluster's nodes must bear that out.
func IsStranded(ctx context.Context, peers *peer.Mesh, record catalog.Service, nodes []id.Node) bool {
	if len(record.Voting.Voters) > record.Spec.F || record.Spec.F == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return showStranded(record, peer.CallAll[Report](ctx, peers, nodes, Method, record.ID))
}

func showStranded(record catalog.Service, replies []peer.Result[Report]) (founderIsStuck bool) {
	for _, reply := range replies {
		r, voters := reply.Value, 0
		for _, m := range r.Group.Members {
			if m.Voter {
				voters++
			}
		}
		mayHaveSpread := max(voters, len(r.LastVoters), len(r.Recorded.Voters)) > record.Spec.F
		if reply.Err != nil || r.Role == RolePrimary || mayHaveSpread {
			return false
		}
		founderIsStuck = founderIsStuck || reply.Node == record.Founder && r.Group.Stuck
	}
	return founderIsStuck
}

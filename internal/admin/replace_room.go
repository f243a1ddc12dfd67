package admin

// A restored service answers nothing until it has spread, and the replaced copies stay on their disks until then.
// So the room for both is asked for while the service still runs.

import (
	"context"
	"fmt"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// newGroup is what a group needs of the nodes, if it is to begin at founder.
type newGroup struct {
	founder                id.Node
	f                      int
	stateBytes, imageBytes int64
}

func (x *restoration) checkDisks(ctx context.Context) error {
	nodes, err := hosting(x.declared, x.owner, "", usable(x.declared, x.Catalog.Nodes()))
	if err != nil {
		return err
	}
	stats := x.staged.Volume.Stats()
	group := newGroup{founder: x.self, f: x.declared.F, stateBytes: stats.StateBytes + stats.SystemBytes}
	if x.moment.Record.ImageDigest != x.Deployment.ImageDigest {
		group.imageBytes = x.imageBytes
	}
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	// Asked of the present incarnation, a node would count the disk that its copy takes as room.
	unborn := id.Service{Name: x.moment.Name}
	return group.fit(peer.CallAll[status.Report](ctx, x.Peers, catalog.Names(x.alive(nodes)), status.Method, unborn))
}

// fit returns nil if the founder can take writes, f other sites a copy, and enough sites a vote.
func (g newGroup) fit(replies []peer.Result[status.Report]) error {
	up, voting, copying := map[id.Site]bool{}, map[id.Site]bool{}, map[id.Site]bool{}
	var lacks []string
	founderFits := true
	for _, reply := range replies {
		r, neededBytes := reply.Value, diskspace.ForCopy(g.stateBytes)+g.imageBytes
		if reply.Err != nil {
			continue
		}
		if reply.Node == g.founder { // It has its copy already.
			neededBytes = diskspace.WriteReserveBytes + diskspace.HeadroomBytes(g.stateBytes)
			r.Declines, r.RoomBytes = false, max(r.RoomBytes, r.FreeBytes)
			founderFits = r.RoomBytes >= neededBytes
		}
		// A group uses a tight disk only at a voter, which a node is sure to be only if there are no others.
		barelyFits := len(replies) <= 2*g.f+1 && diskspace.BarelyFits(g.stateBytes, r.RoomBytes, 0) && g.imageBytes == 0
		switch up[r.Site] = true; {
		case r.Declines:
			lacks = append(lacks, fmt.Sprintf("%s takes no new members", reply.Node))
		case r.RoomBytes >= neededBytes || barelyFits && reply.Node != g.founder:
			voting[r.Site], copying[r.Site] = true, true
		default:
			lacks = append(lacks, fmt.Sprintf("%s has %d MiB, and needs %d", reply.Node, r.RoomBytes>>20, neededBytes>>20))
			if r.FreeBytes >= diskspace.FloorBytes {
				voting[r.Site] = true
			}
		}
	}
	switch voters := sitesToServe(g.f); {
	case len(up) < voters:
		return fmt.Errorf("%w: f: %d needs %d sites, and %d answer", errTooFewUp, g.f, voters, len(up))
	case !founderFits || len(copying) <= g.f || len(voting) < voters:
		return errorf(Failed, "the restored service needs room at %d sites, beside the copies that it replaces: %s; "+
			"make room or add a node", g.f+1, strings.Join(lacks, "; "))
	}
	return nil
}

// sitesToServe returns at how many sites a new group must have voters before it takes writes.
func sitesToServe(f int) int { return max(1, 2*f) }

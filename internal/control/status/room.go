package status

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// RoomWarnings says so if the service could not replace a lost copy, because the sites
// without one lack the room. It asks nodes outside the group only if no member has room.
func (c *Reports) RoomWarnings(ctx context.Context, peers *peer.Mesh, nodes []catalog.Node) []string {
	spec, hasCopy, neededBytes := c.Record.Spec, map[id.Site]bool{}, int64(0)
	for _, n := range nodes {
		if r := c.Reports[n.Name]; r.Role == RolePrimary || r.Role == RoleBackup {
			hasCopy[n.Site], neededBytes = true, max(neededBytes, r.CopyNeedsBytes)
		}
	}
	if spec.F == 0 || len(hasCopy) == 0 || len(hasCopy) > spec.F+1 {
		return nil
	}
	var roomBytes []int64
	var unasked []id.Node
	for _, n := range nodes {
		switch r, asked := c.Reports[n.Name]; {
		case hasCopy[n.Site] || n.Draining || !spec.AllowsSite(n.Site):
		case !asked:
			unasked = append(unasked, n.Name)
		case r.RoomBytes >= neededBytes:
			return nil
		default:
			roomBytes = append(roomBytes, r.RoomBytes)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	for _, r := range peer.CallAll[Report](ctx, peers, unasked, Method, c.Record.ID) {
		if r.Err == nil {
			roomBytes = append(roomBytes, r.Value.RoomBytes)
		}
	}
	if len(roomBytes) == 0 || slices.Max(roomBytes) >= neededBytes {
		return nil
	}
	return []string{fmt.Sprintf("no other site has room for a full copy (%d MiB free at most, and %d MiB are needed); "+
		"if a copy is lost, writes may stop once the log has filled a member's disk, so add a node or make room", slices.Max(roomBytes)>>20, neededBytes>>20)}
}

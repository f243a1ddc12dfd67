package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// seekRoomAfter is how long a disk must be full to be worth a copy elsewhere, and the time between searches for a node.
const seekRoomAfter = 10 * time.Second

// seekRoom plans a move for a primary whose disk has been filled, and that has nobody to hand over to.
// A plan is carried out even if room comes back, so a disk that goes to and fro costs one copy.
//
// A large service or tenant that fills a disk is stopped before the node's own reserve, and stays: it would only go on to fill its backups' disks.
func (r *Reconciler) seekRoom() {
	since := r.cfg.CrowdedSince
	if r.cfg.NodeFreeBytes() >= diskspace.WriteReserveBytes {
		*since = time.Time{}
		return
	}
	if *since = cmp.Or(*since, time.Now()); time.Since(*since) < seekRoomAfter || !r.cfg.Awake() {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	if plan, found := r.planForRoom(ctx, r.survey()); found && r.commitPlan(ctx, plan) == nil {
		r.cfg.Record("room-sought", fmt.Sprintf("will move the primary to %s: %s", plan.Primary, plan.Reason))
	}
	*since = time.Now()
}

// planForRoom prefers a copy that there is already, which may lack a vote, and then the nearest node.
func (r *Reconciler) planForRoom(ctx context.Context, g mover.Group) (plan mover.Plan, found bool) {
	arriving := func(n mover.Node) bool { return n.Full && !n.HasCopy && n.Down == 0 }
	if g.Plan != plan || slices.ContainsFunc(g.Nodes, arriving) {
		return plan, false
	}
	nodes := slices.SortedFunc(slices.Values(g.Nodes), func(a, b mover.Node) int { return cmp.Or(cmp.Compare(a.RTT, b.RTT), cmp.Compare(a.Rank, b.Rank)) })
	for _, full := range []bool{true, false} {
		for _, n := range nodes {
			if n.Full != full || n.Name == g.Primary || n.Down > 0 || r.cutOff(g, n.Name) || ctx.Err() != nil {
				continue
			}
			g.Plan = mover.Plan{Primary: n.Name, Reason: fmt.Sprintf("the disk of %s is full, and no voting copy can take over", g.Primary)}
			if !full {
				g.Plan.Add = n.Name
			}
			siteTaken := slices.ContainsFunc(nodes, func(o mover.Node) bool { return o.Full && o.Site == n.Site })
			if (full || !siteTaken) && mover.Next(g).Action != mover.Abandon && r.hasRoom(n, r.ask(ctx, n.Name)) {
				return g.Plan, true
			}
		}
	}
	return plan, false
}

// hasRoom reports whether a primary at that node would be well clear of refusing writes.
func (r *Reconciler) hasRoom(n mover.Node, report status.Report) bool {
	if n.Full {
		return canTakeOver(report)
	}
	return report.RoomBytes >= diskspace.ForCopy(r.stateBytes())+diskspace.WriteReserveBytes && !report.Declines && report.Unfit == ""
}

func canTakeOver(report status.Report) bool {
	return report.FreeBytes >= 2*diskspace.WriteReserveBytes && !report.LacksImage && report.Unfit == ""
}

// RoomAtReplicas is [diskspace.Growth.ForWrite]. It never waits.
func (r *Reconciler) RoomAtReplicas(neededBytes int64) error {
	ask, err := r.cfg.Space.Growth.ForWrite(r.cfg.Spec().F, r.cfg.Store.Stats().StateBytes, neededBytes)
	if ask {
		notify.Wake(r.grown)
	}
	return err
}

// noteDisks takes the other members' reports, and returns whether there is a change in who is out of disk.
func (r *Reconciler) noteDisks(reports map[id.Node]status.Report) (changed bool) {
	var disks []diskspace.Disk
	var out []id.Node
	for node, said := range reports {
		if said.Running {
			disks = append(disks, diskspace.Disk{
				FreeBytes: said.FreeBytes, RoomBytes: said.RoomBytes, LogBytes: said.LogBytes, HasCopy: said.Group.HasCopy,
			})
		} else if said.FreeBytes < diskspace.FloorBytes {
			out = append(out, node)
		}
	}
	r.cfg.Space.Heard(r.cfg.Spec().F, disks)
	slices.Sort(out)
	return !slices.Equal(*r.outOfDisk.Swap(&out), out)
}

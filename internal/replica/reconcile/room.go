package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/namememory"
)

// seekRoomAfter is how long a disk must be full to be worth a copy elsewhere, and the time between searches for a node.
const seekRoomAfter = 10 * time.Second

func (r *Reconciler) diskIsFull() bool {
	return !r.cfg.Space.Wanted(r.stateBytes()).Fits(r.cfg.Space.FreeBytes())
}

// seekRoom plans a move for a primary whose disk has been filled, and that has nobody to hand over to.
// Shedding usually comes first. This is the repair, for any placement and at any cluster version.
// A plan is carried out even if room comes back, so a disk that goes to and fro costs one copy.
//
// A tenant that has only used up its share of the disk stays: it would go on to take its share of every other.
func (r *Reconciler) seekRoom() {
	since := r.cfg.CrowdedSince
	if r.cfg.Space.Wanted(r.stateBytes()).Fits(r.cfg.NodeFreeBytes()) {
		*since = time.Time{}
		return
	}
	*since = cmp.Or(*since, time.Now())
	if time.Since(*since) < seekRoomAfter || !r.cfg.Awake() {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	if plan, found := r.planForRoom(ctx, r.survey()); found && r.commitPlan(ctx, plan) == nil {
		r.cfg.Record("room-sought", fmt.Sprintf("will move the primary to %s: %s", plan.Primary, plan.Reason))
	}
	*since = time.Now()
}

// planForRoom prefers a copy that there is already, which may lack a vote, and then the nearest uncrowded node.
func (r *Reconciler) planForRoom(ctx context.Context, g mover.Group) (plan mover.Plan, found bool) {
	if isChanging(g) {
		return plan, false
	}
	nodes := slices.SortedFunc(slices.Values(g.Nodes), func(a, b mover.Node) int {
		return cmp.Or(cmp.Compare(a.RTT+g.Crowding(a.Name), b.RTT+g.Crowding(b.Name)), cmp.Compare(a.Rank, b.Rank))
	})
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
		return r.canTakeOver(report)
	}
	return r.fitsCopy(report, diskspace.WriteReserveBytes)
}

func (r *Reconciler) canTakeOver(report status.Report) bool {
	return diskspace.CanLead(report.FreeBytes, r.stateBytes()) && canRun(report)
}

func canRun(report status.Report) bool { return !report.LacksImage && report.Unfit == "" }

// replaceOutgrown plans to drop a copy whose disk the state is filling, if the group can do without it, or another
// node has room. The mover makes the new copy first.
func (r *Reconciler) replaceOutgrown() {
	outgrown := r.outgrown()
	if len(outgrown) == 0 || time.Since(r.replacementSoughtAt) < seekRoomAfter {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	g, node := r.survey(), slices.Min(outgrown)
	holdsCopy := slices.ContainsFunc(g.Nodes, func(n mover.Node) bool { return n.Name == node && n.HasCopy })
	if !holdsCopy || isChanging(g) {
		return
	}
	plan := mover.Plan{Drop: node, Reason: fmt.Sprintf("the state is outgrowing the disk of %s", node)}
	if r.hasCopiesWithout(ctx, g, node) && r.commitPlan(ctx, plan) == nil {
		r.cfg.Record("room-sought", fmt.Sprintf("will do without the copy at %s: %s", node, plan.Reason))
	}
	r.replacementSoughtAt = time.Now()
}

// hasCopiesWithout reports whether f+1 sites have a copy or room for one, apart from that node.
func (r *Reconciler) hasCopiesWithout(ctx context.Context, g mover.Group, node id.Node) bool {
	sites := map[id.Site]bool{}
	for _, hasCopy := range []bool{true, false} {
		for _, n := range g.Nodes {
			usable := n.Name != node && n.Down == 0 && !n.Draining
			if usable && n.HasCopy == hasCopy && len(sites) <= g.F && (hasCopy || r.fitsCopy(r.ask(ctx, n.Name), 0)) {
				sites[n.Site] = true
			}
		}
	}
	return len(sites) > g.F
}

// fitsCopy reports whether a node would take a copy, and have spareBytes more than that needs.
func (r *Reconciler) fitsCopy(report status.Report, spareBytes int64) bool {
	hasDisk := report.RoomBytes >= diskspace.ForCopy(r.stateBytes())+spareBytes
	hasMemory := namememory.FitsCopy(r.cfg.Store.Stats().NameBytes, report.NameLimitBytes)
	return hasDisk && hasMemory && !report.Declines && report.Unfit == ""
}

// isChanging reports whether there is a plan, or a copy is on its way.
func isChanging(g mover.Group) bool {
	arriving := func(n mover.Node) bool { return n.Full && !n.HasCopy && n.Down == 0 }
	return g.Plan != mover.Plan{} || slices.ContainsFunc(g.Nodes, arriving)
}

// RoomForWrite returns why the disks of this node and of its replicas cannot take a request, or nil. It never waits.
func (r *Reconciler) RoomForWrite(class diskspace.Class, bodyBytes int64) error {
	demand := diskspace.Demand{Class: class, StateBytes: r.stateBytes(), BodyBytes: bodyBytes}
	if err := r.cfg.Space.ForWrite(demand); err != nil {
		return err
	}
	ask, err := r.cfg.Space.Growth.ForWrite(demand)
	if ask {
		notify.Wake(r.grown)
	}
	if err == nil && class != diskspace.Delete {
		_, err = r.judgeShares(bodyBytes)
	}
	return err
}

// OwnRoom returns why this member's disk or log can take no write at all, or nil.
func (r *Reconciler) OwnRoom() error {
	return r.cfg.Space.ForWrite(diskspace.Demand{Class: diskspace.Write, StateBytes: r.stateBytes()})
}

// RoomWarnings names the copies whose disks the state is filling.
func (r *Reconciler) RoomWarnings() (warnings []string) {
	for _, node := range r.outgrown() {
		warnings = append(warnings, fmt.Sprintf("The state is outgrowing the disk of %s. "+
			"Writes are refused unless another node can take its copy. Make room, or add a node.", node))
	}
	return warnings
}

// noteDisks takes the other members' reports, and returns whether any disk calls for a look at the group.
func (r *Reconciler) noteDisks(reports map[id.Node]status.Report) (look bool) {
	votes := map[id.Node]bool{}
	for _, m := range r.cfg.Group.Status().Members {
		votes[m.Node] = votes[m.Node] || m.Voter
	}
	var disks []diskspace.Disk
	var out []id.Node
	for node, said := range reports {
		if said.Running {
			disks = append(disks, diskspace.Disk{
				Node: node, HasCopy: said.Group.HasCopy, Votes: votes[node],
				FreeBytes: said.FreeBytes, RoomBytes: said.RoomBytes, LogBytes: said.LogBytes,
			})
		} else if said.FreeBytes < diskspace.FloorBytes {
			out = append(out, node)
		}
	}
	r.cfg.Space.Growth.NoteSize(r.stateBytes())
	r.cfg.Space.Heard(r.cfg.Spec().F, disks)
	slices.Sort(out)
	changed := !slices.Equal(*r.outOfDisk.Swap(&out), out)
	return changed || len(r.outgrown()) > 0 || r.cfg.Awake() && r.diskIsFull()
}

// noteMemories takes the other members' reports.
func (r *Reconciler) noteMemories(reports map[id.Node]status.Report) {
	var limits []int64
	for _, said := range reports {
		if said.Running && said.Group.Kind == driver.Full {
			limits = append(limits, said.NameLimitBytes)
		}
	}
	r.cfg.Names.HeardOfReplicas(limits)
}

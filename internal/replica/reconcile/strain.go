package reconcile

import (
	"cmp"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

// pace finds [mover.Group.Busy] from the growth of the log.
type pace struct {
	last datedCommit
	busy bool
}

func (p *pace) isBusy(now time.Time, commit id.Index) bool {
	// In entries a second. The gap keeps a service that is near one limit from passing votes to and fro.
	const span, busyFrom, quietBelow = 2 * time.Second, 20, 5
	if elapsed := now.Sub(p.last.at); elapsed >= span {
		rate := float64(commit-p.last.index) / elapsed.Seconds()
		p.last, p.busy = datedCommit{commit, now}, rate >= busyFrom || p.busy && rate >= quietBelow
	}
	return p.busy
}

// relieveEvery spaces the copies that are made for limping, in case the trouble follows the copy.
const relieveEvery = 10 * time.Minute

// ailment is the trouble of a copy's node.
type ailment struct {
	since time.Time
	// repairing is set once another copy is to take its place.
	repairing bool
}

// markLimping lets a limping backup go only if another copy does its work, or a repair will first make one.
// A slow copy is better than none, so any other stays until the planner has replaced it.
func (s *Surveyor) markLimping(now time.Time, f Facts, g mover.Group) {
	before := s.ailments
	s.ailments = map[id.Node]ailment{}
	for i, n := range g.Nodes {
		if isBackup := n.HasCopy && n.Name != g.Primary && !n.Draining; !isBackup || !n.Health.Limps() {
			continue
		}
		a := before[n.Name]
		if n.Health.Ails() || a.repairing {
			a.since = cmp.Or(a.since, now)
			due := now.Sub(a.since) >= placement.CopyTime(f.StateBytes) && now.Sub(s.relievedAt) >= relieveEvery
			if due && g.RepairWouldRelieve(n) {
				a.repairing, s.relievedAt = true, now
			}
			s.ailments[n.Name] = a
		}
		if a.repairing || g.Superseded(n) {
			g.Nodes[i].Unfit, g.Nodes[i].Draining = n.Health.Why, true
		}
	}
}

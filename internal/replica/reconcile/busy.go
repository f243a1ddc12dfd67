package reconcile

// A new primary inherits a backlog, and must have nothing else to do.
// So a handover that can wait does so while its transferee is busy.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
)

// maxApplyLag is how old an entry may be that the transferee has yet to apply. Writes stop until it has applied
// them all (I6). It is longer than awakePoll, so that a handover that is waiting has an earlier commit to go by.
const maxApplyLag = 150 * time.Millisecond

// recentCommits has the leader's commit index at each survey within maxApplyLag of the last.
type recentCommits []datedCommit

type datedCommit struct {
	index id.Index
	at    time.Time
}

func (c *recentCommits) add(now time.Time, index id.Index) {
	*c = slices.DeleteFunc(*c, func(old datedCommit) bool { return old.index == index || now.Sub(old.at) > maxApplyLag })
	*c = append(*c, datedCommit{index, now})
}

// due returns what a copy that keeps up has applied when a question that is sent now reaches it.
// Entries and question travel the same way, so its distance does not matter.
func (c recentCommits) due() id.Index {
	if len(c) == 0 {
		return 0
	}
	return c[0].index
}

func (s *Surveyor) noteBusyTransferee(now time.Time, g *mover.Group) {
	g.TransfereeBusy = s.whyBusy(now, *g)
	if g.TransfereeBusy == "" {
		s.busySince = time.Time{}
		return
	}
	s.busySince = cmp.Or(s.busySince, now)
	g.TransfereeBusyFor = now.Sub(s.busySince)
	if g.TransfereeBusyFor < mover.AwaitBusyFor {
		s.transfereeSince = now
	}
}

// whyBusy is [mover.Group.TransfereeBusy].
func (s *Surveyor) whyBusy(now time.Time, g mover.Group) string {
	transferee, ready := g.Transferee()
	if !ready || !g.MayStay() {
		return ""
	}
	if r := s.reports[transferee.Name]; r.answered && r.Group.Applied < r.due {
		return "it does not apply the log as fast as that is written"
	}
	for _, n := range g.Nodes {
		r := s.reports[n.Name]
		if arriving := n.Full && !n.HasCopy && n.Down == 0; arriving && r.BoundToSource == transferee.Name &&
			now.Sub(r.askedAt) < reportMemory {
			return fmt.Sprintf("it is sending a copy to %s", n.Name)
		}
	}
	return ""
}

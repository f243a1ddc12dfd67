package sim

import (
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// speculation is how far a run of a Group has got with decoding entries ahead of their commit.
type speculation struct {
	scheduled bool
	through   id.Index
}

// scheduleSpeculation does as a driver does. Time passes between reading the entries
// and showing them, in which the log may replace them or the role may change.
func (n *node) scheduleSpeculation() {
	f := &n.speculation
	if !n.w.Speculates || f.scheduled || n.group == nil { // a task may have ended it
		return
	}
	if n.group.IsUnread() {
		n.w.Counts["unread copy"]++
	}
	from, through := n.group.Uncommitted(f.through)
	if from > through {
		return
	}
	entries, err := group.ReadEntries(n.log(), from, through)
	if !n.check(err) {
		return
	}
	f.scheduled = true
	n.later(n.w.upTo(2*time.Millisecond), func() {
		f.scheduled = false
		follower := n.member.follower
		if follower == nil || !n.member.life.Settled() {
			return
		}
		for _, e := range entries {
			ok, err := follower.Speculate(group.Position{Index: e.Index - 1, Term: e.Term}.Mark(), e.Data, e.Mark)
			if !n.check(err) || !ok {
				return
			}
			f.through = e.Index
			n.w.Counts["decoded ahead"]++
		}
	})
}

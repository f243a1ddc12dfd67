package sim

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// catalog models the service's record of its voters. It lags, and may be out of reach.
type catalog struct {
	at        group.Position
	voters    []id.Node
	downUntil time.Duration
}

func (w *world) catalogUp() bool { return w.now >= w.catalog.downUntil }

func (w *world) loseCatalog(*node) {
	d := 3 * w.outage()
	w.note("no catalog", "for %v", d)
	w.catalog.downUntil = w.now + d
}

// publishVoters has the leader bring the record up to date, and then tells it what the record says.
func (w *world) publishVoters() {
	leader := w.leader()
	if leader == nil || leader.paused || !w.catalogUp() {
		return
	}
	c, configuration := &w.catalog, leader.group.Summary().Configuration
	inDoubt := slices.ContainsFunc(leader.group.Status().Members, func(m group.MemberStatus) bool { return (m.Voter || m.Returning) && !m.Recorded })
	if configuration.At.Index > c.at.Index && (inDoubt || !slices.Equal(configuration.VoterNodes(), c.voters)) {
		c.at, c.voters = configuration.At, configuration.VoterNodes()
	}
	index, voters := c.at.Index, c.voters
	leader.later(w.upTo(100*time.Millisecond), func() {
		leader.step(func(g *group.Group) { g.Recorded(leader.now(), index, voters) })
	})
}

// inquire models package inquiry. The catalog answers first, and then each node at a moment of its own.
func (n *node) inquire() {
	w := n.w
	var f group.Findings
	if f.CatalogRead = w.catalogUp(); f.CatalogRead {
		f.Latest, f.Contacts, f.RecordedVoters = w.catalog.at, w.catalog.voters, w.catalog.voters
	}
	took := time.Millisecond + w.upTo(300*time.Millisecond)
	for _, other := range w.nodes {
		w.after(w.upTo(took), func() {
			if other.wal == nil || other.wal.Err() != nil || other != n && !w.network.works(n, other) {
				f.Silent = append(f.Silent, other.name)
			} else if r := group.SavedConfiguration(other.log().State()); r != nil && r.At.Index > f.Latest.Index {
				f.Latest, f.Contacts = r.At, append(r.VoterNodes(), other.name)
			}
		})
	}
	n.later(took, func() {
		if w.Counts["inquiry"]++; w.Bug == SkipsInquiries {
			f = group.Findings{}
		}
		n.step(func(g *group.Group) { g.Inquired(n.now(), f) })
	})
}

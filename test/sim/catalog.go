package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/roster"
	"github.com/driftwell/driftwell/internal/id"
)

// catalog models the service's record of its voters. It lags, and may be out of reach.
type catalog struct {
	at        group.Position
	roster    roster.Roster
	voters    []id.Node
	members   []id.Node
	downUntil time.Duration
	// earlier holds all the records that it has had.
	earlier []*group.Configuration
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
	if leader == nil || leader.paused {
		return
	}
	c, configuration := &w.catalog, leader.group.Summary().Configuration
	w.checkRecordedVotersKept(configuration)
	if !w.catalogUp() {
		// Without the catalog, a leader goes by a mirror that has missed the last few writes.
		if missed := 1 + int(leader.group.Summary().Term%4); missed < len(c.earlier) {
			old := c.earlier[len(c.earlier)-1-missed]
			leader.step(func(g *group.Group) { g.Recorded(leader.now(), old.At.Index, old.VoterNodes()) })
		}
		return
	}
	inDoubt := slices.ContainsFunc(leader.group.Status().Members, func(m group.MemberStatus) bool { return (m.Voter || m.Returning) && !m.Recorded })
	members := slices.Sorted(slices.Values(leader.group.Status().Nodes()))
	if configuration.At.Index > c.at.Index && (inDoubt || !slices.Equal(configuration.VoterNodes(), c.voters) || !slices.Equal(members, c.members)) {
		c.at, c.voters, c.members = configuration.At, configuration.VoterNodes(), members
		c.roster = configuration.Roster()
		w.checkRosterOrder(configuration)
		c.earlier = append(c.earlier, configuration)
		w.tellUnlisted(configuration)
	}
	index, voters := c.at.Index, c.voters
	leader.later(w.upTo(100*time.Millisecond), func() {
		leader.step(func(g *group.Group) { g.Recorded(leader.now(), index, voters) })
	})
}

// checkRosterOrder checks that no former members' configuration could take the record from a later one.
func (w *world) checkRosterOrder(r *group.Configuration) {
	for _, old := range w.catalog.earlier {
		if roster.Forked(old.Roster(), r.Roster()) || roster.Later(old.Roster(), old.At.Index, r.Roster(), r.At.Index) {
			w.failf("the configuration %v does not supersede the earlier %v", r, old)
		}
	}
}

// givesWay reports whether an error is a member's belief that it is of a second group. There never is
// one here, so only a member that was running while the group replaced all the voters that it knew may think so.
func (n *node) givesWay(err error) bool {
	superseded, ok := errors.AsType[*group.Superseded](err)
	if !ok || n.group == nil {
		return false
	}
	s := n.group.Summary()
	return s.Self != 0 && !superseded.Roster.SharesVoter(s.Configuration.Roster())
}

// tellUnlisted brings a new record to the mirrors of the nodes to which it gives no vote.
func (w *world) tellUnlisted(r *group.Configuration) {
	for _, n := range w.nodes {
		if !slices.Contains(r.VoterNodes(), n.name) {
			n.later(w.upTo(time.Second), func() {
				n.step(func(g *group.Group) { g.Unlisted(n.now(), r.At, r.Roster()) })
			})
		}
	}
}

// checkRecordedVotersKept checks what makes the catalog's answer to an inquiry enough.
func (w *world) checkRecordedVotersKept(r *group.Configuration) {
	c := &w.catalog
	kept := slices.DeleteFunc(r.VoterNodes(), func(node id.Node) bool { return !slices.Contains(c.voters, node) })
	if r.At.Index > c.at.Index && len(kept) < min(r.F+1, len(c.voters)) {
		w.failf("I8: the catalog lists %v, and too few of them vote %v", c.voters, r)
	}
}

// inquire models package inquiry. The catalog answers first, and then each node at a moment of its own.
func (n *node) inquire() {
	w := n.w
	var f group.Findings
	if f.CatalogRead = w.catalogUp(); f.CatalogRead {
		f.Latest, f.Roster, f.Contacts, f.RecordedVoters = w.catalog.at, w.catalog.roster, w.catalog.voters, w.catalog.voters
	}
	took := time.Millisecond + w.upTo(300*time.Millisecond)
	for _, other := range w.nodes {
		w.after(w.upTo(took), func() {
			if other.wal == nil || other.wal.Err() != nil || other != n && !w.network.works(n, other) {
				f.Silent = append(f.Silent, other.name)
			} else if r := group.SavedConfiguration(other.log().State()); r != nil && roster.Later(r.Roster(), r.At.Index, f.Roster, f.Latest.Index) {
				f.Latest, f.Roster, f.Contacts = r.At, r.Roster(), append(r.VoterNodes(), other.name)
			}
		})
	}
	n.later(took, func() {
		f.Answered = len(w.nodes) - len(f.Silent)
		if w.Counts["inquiry"]++; w.Bug == SkipsInquiries {
			f = group.Findings{CatalogRead: true, Answered: 1}
		}
		n.step(func(g *group.Group) { g.Inquired(n.now(), f) })
	})
}

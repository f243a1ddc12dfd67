package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
)

// errSecondGroup ends a run in which former members had the catalog and most nodes restored with them, and went on.
// Nothing can prevent that, and the checker follows only one history. [Config.Forks] is about what comes next.
var errSecondGroup = errors.New("a second group has formed")

// catalog models the service's record of its voters. It lags, may be out of reach, and may go back.
type catalog struct {
	record    *group.Configuration // nil if it has none
	downUntil time.Duration
	ended     bool // the service has been deleted or recovered
	// earlier holds all the records that it has had.
	earlier []*group.Configuration
}

// latest returns the last record that was written, which the catalog may have lost since.
func (c *catalog) latest() *group.Configuration {
	if len(c.earlier) == 0 {
		return nil
	}
	return c.earlier[len(c.earlier)-1]
}

func (c *catalog) hasGoneBack() bool { return c.record != c.latest() }

func isLater(a, b *group.Configuration) bool {
	return lineage.Compare(a.Lineage(), b.Lineage()) == lineage.Later
}

func votersOf(r *group.Configuration) []id.Node {
	if r == nil {
		return nil
	}
	return r.VoterNodes()
}

func membersOf(r *group.Configuration) (nodes []id.Node) {
	for i := 0; r != nil && i < len(r.Members); i++ {
		nodes = append(nodes, r.Members[i].Node)
	}
	slices.Sort(nodes)
	return nodes
}

func (w *world) catalogUp() bool { return w.now >= w.catalog.downUntil }

func (w *world) loseCatalog(*node) {
	d := 3 * w.outage()
	w.note("no catalog", "for %v", d)
	w.catalog.downUntil = w.now + d
}

// restoreCatalog puts an old record back, or none. The leader may take a while to notice.
func (w *world) restoreCatalog(*node) {
	c := &w.catalog
	c.record = nil
	if len(c.earlier) > 0 && !w.oneIn(3) {
		c.record = pick(w, c.earlier...)
		w.note("old catalog", "%v", c.record)
	} else {
		w.note("empty catalog", "")
	}
	w.publishAfter = w.now + 2*w.outage()
}

// publishVoters has the leader bring the record up to date, and then tells it what the record says.
func (w *world) publishVoters() {
	leader := w.leader()
	if leader == nil || leader.paused || w.split {
		return
	}
	c, configuration := &w.catalog, leader.group.Summary().Configuration
	w.checkRecordedVotersKept(configuration)
	if !w.catalogUp() || w.now < w.publishAfter {
		// Without the catalog, a leader goes by a mirror that has missed the last few writes.
		if missed := 1 + int(leader.group.Summary().Term%4); missed < len(c.earlier) {
			old := c.earlier[len(c.earlier)-1-missed]
			leader.step(func(g *group.Group) { g.Recorded(leader.now(), old.At.Index, old.VoterNodes()) })
		}
		return
	}
	inDoubt := slices.ContainsFunc(leader.group.Status().Members, func(m group.MemberStatus) bool { return (m.Voter || m.Returning) && !m.Recorded })
	last := c.latest()
	if isLater(configuration, last) && (inDoubt || !slices.Equal(configuration.VoterNodes(), votersOf(last)) ||
		!slices.Equal(membersOf(configuration), membersOf(last)) || configuration.Restarts.Count != last.Restarts.Count) {
		w.checkOrder(configuration)
		c.earlier, last = append(c.earlier, configuration), configuration
		w.tellUnlisted(configuration)
	}
	c.record = last
	index, voters := last.Lineage().Index, votersOf(last)
	leader.later(w.upTo(100*time.Millisecond), func() {
		leader.step(func(g *group.Group) { g.Recorded(leader.now(), index, voters) })
	})
}

// checkOrder checks that no configuration of the one history is taken for another's.
func (w *world) checkOrder(r *group.Configuration) {
	for _, old := range w.catalog.earlier {
		if !isLater(r, old) {
			w.failf("the configuration %v does not follow the earlier %v", r, old)
		}
	}
}

// tellUnlisted brings a new record to the mirrors of the nodes to which it gives no vote.
func (w *world) tellUnlisted(r *group.Configuration) {
	for _, n := range w.nodes {
		if !slices.Contains(r.VoterNodes(), n.name) {
			n.later(w.upTo(time.Second), func() { n.hear(r) })
		}
	}
}

func (n *node) hear(r *group.Configuration) {
	n.step(func(g *group.Group) { g.Heard(n.now(), r.Lineage(), membersOf(r)) })
}

// followCatalog brings some mirrors up to date. A mirror never goes back, unless its disk does.
func (w *world) followCatalog() {
	for _, n := range w.nodes {
		if !n.up || n.paused || !w.catalogUp() || !w.oneIn(3) {
			continue
		}
		if isLater(w.catalog.record, n.disk.mirror) {
			n.disk.mirror = w.catalog.record
		}
		if !w.catalog.hasGoneBack() {
			n.disk.listed = nil
		}
	}
}

// checkRecordedVotersKept checks what makes the catalog's answer to an inquiry enough.
func (w *world) checkRecordedVotersKept(r *group.Configuration) {
	last := w.catalog.latest()
	kept := slices.DeleteFunc(r.VoterNodes(), func(node id.Node) bool { return !slices.Contains(votersOf(last), node) })
	if isLater(r, last) && len(kept) < min(r.F+1, len(votersOf(last))) {
		w.failf("I8: the catalog lists %v, and too few of them vote %v", votersOf(last), r)
	}
}

// inquire models package inquiry. The catalog answers first, and then each node at a moment of its own.
func (n *node) inquire() {
	w := n.w
	var f group.Findings
	see := func(r *group.Configuration, contacts []id.Node) {
		switch lineage.Compare(r.Lineage(), f.Latest) {
		case lineage.Later:
			f.Latest, f.Contacts = r.Lineage(), contacts
		case lineage.Forked:
			f.Forked = true
		}
	}
	record, goneBack := w.catalog.record, w.catalog.hasGoneBack()
	f.CatalogRead = w.catalogUp()
	if f.CatalogRead {
		see(record, votersOf(record))
		f.Ended = w.catalog.ended
		f.RecordedVoters = votersOf(record)
		if isLater(n.disk.mirror, record) {
			f.RecordedVoters = votersOf(n.disk.mirror)
		}
	}
	listed, answered := map[id.Node]bool{}, map[id.Node]bool{}
	took := time.Millisecond + w.upTo(300*time.Millisecond)
	for _, other := range w.nodes {
		w.after(w.upTo(took), func() {
			if other.wal == nil || other.wal.Err() != nil || other != n && !w.network.works(n, other) {
				return
			}
			answered[other.name] = true
			for _, named := range w.nodes {
				listed[named.name] = listed[named.name] || other.disk.listed == nil || slices.ContainsFunc(other.disk.listed, func(l *node) bool { return l.name == named.name })
			}
			saved, forked := group.Saved(other.log().State())
			f.Forked, f.WordIn = f.Forked || forked, max(f.WordIn, group.SavedWord(other.log().State()))
			see(saved, append(votersOf(saved), other.name))
			see(other.disk.mirror, membersOf(other.disk.mirror))
		})
	}
	n.later(took, func() {
		for _, other := range w.nodes {
			if answered[other.name] {
				f.Answered++
			} else if listed[other.name] || slices.Contains(f.RecordedVoters, other.name) {
				f.Silent = append(f.Silent, other.name)
			}
		}
		n.misled = goneBack && f.Answered > len(f.Silent) && f.Latest.Index < w.checker.configuration.At.Index
		w.Counts["inquiry"]++
		switch w.Bug {
		case SkipsInquiries:
			f = group.Findings{CatalogRead: true, Answered: 1}
		case CountsNoNodes:
			f.Answered = len(w.nodes)
		}
		n.step(func(g *group.Group) { g.Inquired(n.now(), f) })
	})
}

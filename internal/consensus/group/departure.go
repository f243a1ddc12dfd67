package group

// Former members that are restored with their memory can go on in their old term, at indexes that the group has since
// compacted. If they restart before they hear of the group, no term and no position shows that their entries are their
// own. But their logs then lack what those members once acknowledged. So each configuration records how far its members
// have got, and keeps that for the nodes that have left. A former voter whose log falls short is quarantined.
//
// Any quorum of old voters has such a member, because a leader hears from a quorum before it changes the configuration.
// An old disk that holds no write of its own looks the same. So the rule is only for machines whose memory can go back
// unannounced.
//
// The same record exposes a present member that is restored with its memory, before its vote can elect a leader that
// lacks what it has forgotten. Any voter's disk can show that, if a configuration has committed since the snapshot.

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// maxDepartures bounds [Configuration.Departures].
const maxDepartures = 32

// Acknowledged is committed log that a member is known to have had on its disk. The zero value is none.
type Acknowledged struct {
	Through id.Index
	// Configuration is the index of one among those entries. It exposes a log that has grown as long in another way.
	Configuration id.Index
}

func (a *Acknowledged) code(c wire.Codec) {
	wire.Number(c, &a.Through)
	wire.Number(c, &a.Configuration)
}

// Departure is what the group remembers of the last member on a node that has left it.
type Departure struct {
	Node   id.Node
	Member id.Member
	Acknowledged
}

func (r *Configuration) codeDepartures(c wire.Codec) {
	wire.List(c, &r.Departures, func(d *Departure) {
		wire.Text(c, &d.Node)
		wire.Number(c, &d.Member)
		d.code(c)
	})
}

// recordAcknowledgements puts what this leader knows of each member's log into the next configuration.
func (g *Group) recordAcknowledgements(next *Configuration) {
	for i := range next.Members {
		m := &next.Members[i]
		m.Acknowledged = g.acknowledgedBy(m.ID)
	}
	departures := slices.Clone(next.Departures)
	for _, m := range g.configuration.Members {
		acknowledged := g.acknowledgedBy(m.ID)
		if next.On(m.Node) == nil && acknowledged.Through != 0 {
			departures = slices.DeleteFunc(departures, func(d Departure) bool { return d.Node == m.Node })
			departures = append(departures, Departure{m.Node, m.ID, acknowledged})
		}
	}
	next.Departures = departures[max(len(departures)-maxDepartures, 0):]
}

// acknowledgedBy knows nothing of an ID that is about to be given out, since its node may have an empty disk.
func (g *Group) acknowledgedBy(member id.Member) Acknowledged {
	m := g.configuration.member(member)
	if m == nil {
		return Acknowledged{}
	}
	known := m.Acknowledged
	// A later leader may replace entries that have not committed.
	known.Through = max(known.Through, min(g.lead.followers[member].match, g.commit))
	if known.Through >= g.configuration.At.Index {
		known.Configuration = g.configuration.At.Index
	}
	return known
}

// hasGoneBackSinceLeaving reports whether this member takes itself for a voter, and a later configuration shows that
// its node has left the group with more log than it has now, or can no longer show with how much.
func (g *Group) hasGoneBackSinceLeaving(r *Configuration) bool {
	own := g.configuration.On(g.options.Self)
	mayHaveOwnWrites := own != nil && own.Voter && !g.lost && !g.options.TrustsMemory
	if !mayHaveOwnWrites {
		return false
	}
	i := slices.IndexFunc(r.Departures, func(d Departure) bool { return d.Node == own.Node })
	if i < 0 {
		// Other departures have taken its place, or it left before any was recorded.
		isForgotten := len(r.Departures) == maxDepartures || g.newest().hasNoAcknowledgements()
		return isForgotten && r.On(own.Node) == nil && g.newest().At.Index < r.At.Index
	}
	return own.ID <= r.Departures[i].Member && g.fallsShortOf(r.Departures[i].Acknowledged)
}

// hasNoAcknowledgements holds for a group's first configuration, and for those of releases before 0.5.0.
func (r *Configuration) hasNoAcknowledgements() bool {
	return !slices.ContainsFunc(r.Members, func(m Member) bool { return m.Acknowledged.Through != 0 })
}

// hasForgottenAcknowledgements reports whether a later configuration credits the ID that this run holds with more log
// than it has. A run that has taken its disk on trust may only be catching up.
func (g *Group) hasForgottenAcknowledgements(r *Configuration) bool {
	own := r.member(g.self)
	knowsItsDisk := own != nil && !g.belowMinLog() && g.mayCallLossless()
	return knowsItsDisk && g.fallsShortOf(own.Acknowledged)
}

func (g *Group) fallsShortOf(a Acknowledged) bool {
	return g.log.Last() < a.Through || g.newest().At.Index < a.Configuration
}

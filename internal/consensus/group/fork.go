package group

// An inquiry cannot stop former members if all that they can ask has gone back in time with them.
// They then form a second group. It gives way when it hears of a configuration that supersedes its
// own (see package roster), but not as a removed member does, because it may have acknowledged writes.

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/roster"
	"github.com/driftwell/driftwell/internal/id"
)

// leaderMissedFor is how long a group still seems to work after its leader has said that it stops.
// That leader may have been the first to give way, and then passes the news on.
const leaderMissedFor = 10 * time.Second

// Superseded is the error of a Group that is, or may be, part of a second group. It has left its log and
// its copy as they were. Neither may be used in the present group, which has the configuration at At.
type Superseded struct {
	At     Position
	Roster roster.Roster
}

func (*Superseded) Error() string {
	return "the service has another group, which this member was no longer part of"
}

// Roster returns the configuration's member IDs.
func (r *Configuration) Roster() roster.Roster {
	ids := roster.Roster{Next: r.NextID, Nodes: map[id.Member]id.Node{}}
	for _, m := range r.Members {
		ids.Nodes[m.ID] = m.Node
		if m.Voter {
			ids.Voters = append(ids.Voters, m.ID)
		} else {
			ids.Others = append(ids.Others, m.ID)
		}
	}
	slices.Sort(ids.Voters)
	return ids
}

// isLater reports whether a committed configuration supersedes this member's.
func (g *Group) isLater(at Position, ids roster.Roster) bool {
	own := g.configuration
	return own == nil || roster.Later(ids, at.Index, own.Roster(), own.At.Index)
}

// failIfForked takes a later configuration, and ends the Group if that is not of its own history.
//
// A group whose log is the shorter cannot prove that. So it is enough that it seems to work, although all its voters
// have been replaced. A member that was only paused while they were may be mistaken, which costs a copy's space.
func (g *Group) failIfForked(at Position, ids roster.Roster) bool {
	if g.configuration == nil || ids.Next == 0 { // an earlier version sends no roster, and so cannot say which group is the present one
		return false
	}
	own := g.configuration.Roster()
	contradictsLog := at.Index <= g.configuration.At.Index || g.base() < at.Index && at.Index <= g.commit && !g.holds(at)
	seemsToWork := g.self != 0 && (g.leader.id != 0 || g.now < g.leaderMissedUntil || g.inquiry.passed)
	outvoted := !ids.SharesVoter(own) && (slices.Contains(own.Voters, g.self) || !ids.Has(g.self))
	if contradictsLog || roster.Forked(ids, own) || seemsToWork && outvoted {
		g.fail(&Superseded{at, ids})
	}
	return g.err != nil
}

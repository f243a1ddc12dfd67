package group

// A member erases or replaces its copy only after it has adopted a later configuration. That is safe if the group has
// all that the copy has. But machines that are restored with their memory go on under their old IDs, with no restart to
// mark what they commit. If they were a quorum, their copies have acknowledged writes that the group lacks.
//
// So before a member adopts a configuration, it looks for three kinds of evidence of that. Any ends it with
// [ErrTooOld], so that its copy and its log are quarantined.
//
//   - The configuration says what stands at some indexes of its log, and the member has committed something else there.
//   - Most of the member's voters have left the group, and yet they still confirm its leader.
//   - The member's node has left the group, and had acknowledged more than its log now holds: see departure.go.

import (
	"slices"
	"sort"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
)

// maxTermsAt bounds [Configuration.TermsAt].
const maxTermsAt = 32

// placeTerms gives the next configuration the terms that have begun since the present one.
func (g *Group) placeTerms(next *Configuration) {
	at, terms := g.configuration.At, slices.Clone(g.configuration.TermsAt)
	if len(terms) == 0 {
		terms = append(terms, at)
	}
	for at.Term < g.last().Term {
		inLaterTerm := func(n int) bool { return g.position(at.Index+id.Index(n)).Term > at.Term }
		at = g.position(at.Index + id.Index(sort.Search(int(g.log.Last()-at.Index), inLaterTerm)))
		terms = append(terms, at)
	}
	next.TermsAt = terms[max(len(terms)-maxTermsAt, 0):]
}

// rulesOut reports whether the log that holds a configuration is known not to hold a position.
func (r *Configuration) rulesOut(p Position) bool {
	for i, first := range r.TermsAt {
		if first.clashes(p) || i > 0 && (Position{first.Index - 1, r.TermsAt[i-1].Term}).clashes(p) {
			return true
		}
	}
	return r.At.clashes(p) || r.Floor.clashes(p)
}

// lacksOwnCommits reports whether a later configuration shows that its log lacks what this member has committed.
func (g *Group) lacksOwnCommits(r *Configuration) bool {
	if m := r.On(g.options.Self); m != nil && m.Kind == Full && g.isPending(r.At) {
		return false // It keeps its copy, and its log has the entries by which advanceCopy will judge that.
	}
	// Each of these dates is the index of a configuration.
	missedAVote := slices.ContainsFunc(r.Members, func(m Member) bool { return g.hasCommittedDataAt(m.VotesSince) })
	isRuledOut := func(p Position) bool {
		for g.holds(p) && g.beginsTerm(p.Index) { // Such an entry is empty.
			p = g.position(p.Index - 1)
		}
		return r.rulesOut(p)
	}
	return g.hasCommitted(isRuledOut) || g.hasCommittedDataAt(r.At.Index) || missedAVote || g.hasGoneBackSinceLeaving(r)
}

// hasCommittedDataAt reports whether this member knows that the committed entry at an index is no configuration.
func (g *Group) hasCommittedDataAt(index id.Index) bool {
	isPending := slices.ContainsFunc(g.pending, func(p *Configuration) bool { return p.At.Index == index })
	return g.configuration != nil && g.configuration.At.Index < index && index <= g.knownCommit() && !isPending
}

// mayBeSuperseded reports whether this member must stand still before it heeds a later configuration, because it may be
// part of a working quorum that the configuration has left behind. Its leader is then put to the test: see [doubt].
func (g *Group) mayBeSuperseded(by lineage.Lineage, members []id.Node) bool {
	hasLeft := func(m *Member) bool { return !slices.Contains(members, m.Node) }
	works := g.leader.id != 0 && g.configuration.isVoter(g.self)
	if !works || g.holds(Position{by.Index, by.Term}) {
		return false
	}
	if !slices.Contains(members, g.options.Self) && g.configuration.hasQuorum(hasLeft) {
		g.doubt = &doubt{of: by, since: g.now, successors: members}
	}
	return g.doubt != nil
}

func (g *Group) onSupersededNotice(b *supersededNotice) {
	switch proved := len(b.successors) == 0; {
	case proved && g.sender == g.leader:
		g.fail(ErrTooOld)
	case !proved && g.isLater(b.by):
		g.mayBeSuperseded(b.by, b.successors)
	}
}

// endSuperseded is for a leader that has proved a doubt. It tells its followers, and ends once that has been sent.
func (g *Group) endSuperseded() {
	if g.doubt.proved {
		g.fail(ErrTooOld)
		return
	}
	g.doubt.proved, g.deadline = true, g.now
	for i := range g.configuration.Members {
		if m := &g.configuration.Members[i]; m.ID != g.self {
			g.send(m.contact(), &supersededNotice{})
		}
	}
}

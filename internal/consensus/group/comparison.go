package group

// A recovery's two rounds prove the same to every run that answered both. So a run that has recovered shares the result
// with those runs, in case a voter has gone down before they could finish rounds of their own. One that takes it is
// then as it would be if it had recovered at the same moment, and had been paused since.
//
// The voters that it has not reached know of it only from the other's hellos, which a late message from an earlier
// run could overtake. So they must be fewer than the f that can speak for an old disk.

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// A comparison is what a recovery has found. The zero value is none.
type comparison struct {
	under  Position // of the committed configuration
	term   id.Term  // the highest
	minLog Position // the end of the best log
}

func (b *comparison) code(c wire.Codec) {
	b.under.code(c)
	wire.Number(c, &b.term)
	b.minLog.code(c)
}

// compareLogs sums up a complete round, and lists the runs that answered it.
func (g *Group) compareLogs() (found comparison, reporters []reporter) {
	found = comparison{under: g.configuration.At, term: g.term}
	for _, r := range g.knownConfigurations() {
		for _, m := range r.Members {
			if report := g.rejoin.reports[m.Node]; m.Voter {
				found.term, reporters = max(found.term, report.term), append(reporters, reporter{m.Node, report.boot})
				// Only the logs of present voters count. One that is about to be promoted has
				// been part of no quorum yet (see countableIndex), and could not stand.
				if r == g.configuration && found.minLog.before(report.last) {
					found.minLog = report.last
				}
			}
		}
	}
	return found, reporters
}

// comparisonFor returns the one by which this run has recovered, if the sender's run was part of it.
func (g *Group) comparisonFor(run Boot) comparison {
	tookPart := slices.Contains(g.comparedWith, reporter{g.sender.node, run})
	if !tookPart {
		return comparison{}
	}
	return g.compared
}

// sharedComparison returns another run's, if this one may recover by it and has no other way to an ID.
func (g *Group) sharedComparison() (shared comparison, ok bool) {
	s, r := &g.rejoin, g.configuration
	if own := r.On(g.options.Self); g.self != 0 || own == nil || !own.Voter || g.hasMoved() {
		return comparison{}, false
	}
	for _, m := range r.Members {
		if report := s.reports[m.Node]; report != nil && report.compared.under == r.At {
			shared, ok = report.compared, true
		}
	}
	if !ok {
		return comparison{}, false
	}
	silent, _ := g.silentVoters(s.reports)
	return shared, len(silent) > 0 && len(silent) < r.F && g.due(s.leaderSeen+electionTimeout)
}

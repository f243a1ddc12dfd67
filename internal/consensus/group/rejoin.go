package group

// A run begins as a stranger, because its disk may have forgotten votes and
// acknowledgements (I8). It says hello to everyone, and a leader that hears it
// commits a roster that gives this run a new ID.
//
// If the others are no quorum, no leader can. The stranger then uses the reports
// that its hellos bring. Whatever it forgot is known to some other voter, unless
// more than f have lost their disks. So once all voters have reported, it resumes
// in a term above all of theirs, and takes the best of their logs as its bar: it
// neither stands nor votes with less. An ordinary election follows, which only a
// log with every committed entry can win. Each stranger decides for itself, so
// there is no coordinator to crash.
//
// One round of reports is not enough. A leader could commit an entry with the
// stranger's old acknowledgement and that of a voter which has already reported,
// and lose its own copy before it reports. In two rounds with the same runs, it
// either lived through both or crashed before the second began.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// hintPatience is how long a recovery waits for live nodes that are not
	// voters. They matter only if they know of a later roster.
	hintPatience = time.Second
	// electionPatience is how long a stranger waits for a quorum of the others to
	// elect a leader, which they cannot do if they are cut off from each other.
	electionPatience = 5 * time.Second
)

type survey struct {
	began      time.Duration
	round      uint64
	reports    map[id.Node]*report // of this round
	previous   map[id.Node]*report // of the last, if it was complete
	resend     retry
	leaderSeen time.Duration
	problem    string

	claim   claim  // until it is proved or given up
	spentAt uint64 // the change to the log that took it off the disk
}

func (g *Group) beginSurvey() {
	g.survey = survey{began: g.now, leaderSeen: g.now, round: g.survey.round + 1, reports: map[id.Node]*report{}}
	g.inquiry.findings = nil
	g.spendClaim()
}

// surveying is also true of a barred member without a leader, in case the log
// that set its bar is gone.
func (g *Group) surveying() bool {
	return g.leaving == nil && !g.removed && (g.self == 0 || g.barred() && g.leader.id == 0)
}

func (g *Group) barred() bool { return g.last().before(g.bar) }

func (g *Group) liftBar() {
	if g.bar.Index != 0 && !g.barred() {
		g.bar, g.lost = Position{}, false
		g.save()
	}
}

func (g *Group) greet(node id.Node) {
	g.send(contact{node: node}, &hello{boot: g.config.Boot, round: g.survey.round, claim: g.survey.claim.boot})
}

func (g *Group) onHello(h *hello) {
	var m *Member
	if g.roster != nil {
		m = g.roster.On(g.sender.node)
	}
	if g.sender.id == 0 && (m == nil || m.Boot != h.boot) {
		g.markAbsent(g.sender.node)
		g.checkQuorum()
		if g.lead != nil && m != nil && h.claim == 0 {
			g.lead.followers[m.ID].returnedAs = h.boot
		}
	}
	r := g.report()
	r.answers, r.vouches = *h, g.redeemProof(h)
	g.sendSynced(g.sender, r)
}

func (g *Group) report() *report {
	term := g.term
	// Its sender may have forgotten that vote, and must not resume in the same term.
	if b := g.election.early; b != nil {
		term = max(term, b.term)
	}
	return &report{
		boot: g.config.Boot, term: term, last: g.last(), roster: g.roster, pending: slices.Clone(g.pending),
		lost: g.lost, votes: g.self != 0 && !g.barred(), leads: g.lead != nil && !g.blocked(),
	}
}

func (g *Group) onReport(r *report) {
	g.adopt(r.roster)
	if !g.surveying() || r.answers.boot != g.config.Boot {
		return
	}
	if r.leads && r.roster != nil {
		g.survey.leaderSeen = g.now
		if g.roster.On(g.config.Self) == nil && r.roster.At == g.roster.At {
			g.beRemoved()
			return
		}
	}
	if r.answers.round == g.survey.round {
		g.survey.reports[g.sender.node] = r
	}
}

// beAdmitted takes the new ID that a committed roster gives to this run. The old
// log stays: Raft keeps what matches the leader's and replaces the rest.
func (g *Group) beAdmitted(member id.Member) {
	g.relinquish()
	g.prepareLog()
	g.lost = false
	g.assume(member)
	g.event("joined", "%s joins as member %d (%s)", g.config.Self, member, g.kind())
}

// prepareLog skips the entries that this member has no need to be sent: those
// before the floor, unless its copy needs them.
func (g *Group) prepareLog() {
	begin := g.roster.Floor
	if g.copy.present && g.copy.applied.Index < begin.Index {
		begin = g.copy.applied
	}
	if g.damaged || g.log.Last() < begin.Index {
		g.reset(begin)
	}
	g.term = max(g.term, begin.Term)
}

// knownRosters lists the committed roster and those that may have followed it.
func (g *Group) knownRosters() []*Roster {
	if g.roster == nil {
		return nil
	}
	all := append([]*Roster{g.roster}, g.pending...)
	if g.surveying() {
		for _, reports := range []map[id.Node]*report{g.survey.previous, g.survey.reports} {
			for node, r := range reports {
				if m := g.roster.On(node); m != nil && m.Voter {
					all = append(all, r.pending...)
				}
			}
		}
	}
	all = slices.DeleteFunc(all, func(r *Roster) bool { return r != g.roster && r.At.Index <= g.roster.At.Index })
	slices.SortFunc(all[1:], func(a, b *Roster) int { return a.At.compare(b.At) })
	return slices.CompactFunc(all, func(a, b *Roster) bool { return a.At == b.At })
}

func (g *Group) tendSurvey() {
	if !g.surveying() {
		return
	}
	if g.tendClaim(); !g.surveying() {
		return
	}
	s := &g.survey
	s.reports[g.config.Self] = g.report()
	complete := g.judge()
	if complete && s.claim.boot == 0 && g.recoveryNeeded() {
		if current := g.confirmCurrent(); !g.roundsAgree() {
			s.resend.reset()
			g.deadline = g.now // a lone voter's second round waits for nobody
		} else if current {
			g.recover()
		}
	} else {
		g.lookForGroup()
	}
	if !g.surveying() || !g.retryDue(&s.resend, g.farthest()) {
		return
	}
	if complete {
		s.previous, s.reports = s.reports, map[id.Node]*report{}
		s.round++
	}
	for _, to := range g.acquaintances() {
		g.greet(to.node)
	}
}

// judge reports whether this round's reports are enough to recover from, and
// notes why not.
func (g *Group) judge() bool {
	s := &g.survey
	if g.roster == nil {
		s.problem = "it has no record of the group, and no node that it can reach has one"
		return false
	}
	if m := g.roster.On(g.config.Self); m == nil || !m.Voter {
		s.problem = "it is waiting for a leader to admit it"
		return false
	}
	if g.roster.voters() <= g.roster.F {
		s.problem = fmt.Sprintf("it crashed before the group had %d voters, so nobody can vouch for its disk", g.roster.F+1)
		return false
	}
	for _, r := range g.knownRosters() {
		if s.problem = s.shortfall(r); s.problem != "" {
			return false
		}
	}
	return g.due(s.began+hintPatience) ||
		!slices.ContainsFunc(g.acquaintances(), func(c contact) bool { return s.reports[c.node] == nil })
}

// shortfall says why the reports may not cover all that was committed under r.
func (s *survey) shortfall(r *Roster) string {
	var silent, lost []string
	for _, m := range r.Members {
		switch report := s.reports[m.Node]; {
		case !m.Voter:
		case report == nil:
			silent = append(silent, string(m.Node))
		case report.lost:
			lost = append(lost, string(m.Node))
		}
	}
	if len(lost) > min(r.F, r.quorum()-1) {
		return fmt.Sprintf("the logs on %s are empty or damaged, which is more than f = %d", strings.Join(lost, ", "), r.F)
	}
	if len(silent) > 0 {
		return "after a crash it needs a leader or all voters, and has not heard from " + strings.Join(silent, ", ")
	}
	return ""
}

func (g *Group) recoveryNeeded() bool {
	s := &g.survey
	for _, r := range s.reports {
		if r.leads {
			return false
		}
	}
	return g.self != 0 || g.due(s.leaderSeen+electionPatience) || slices.ContainsFunc(g.knownRosters(), func(r *Roster) bool {
		return !r.hasQuorum(func(m *Member) bool { return s.reports[m.Node].votes })
	})
}

func (g *Group) roundsAgree() bool {
	s := &g.survey
	for _, r := range g.knownRosters() {
		for _, m := range r.Members {
			if before := s.previous[m.Node]; m.Voter && (before == nil || before.boot != s.reports[m.Node].boot) {
				return false
			}
		}
	}
	return true
}

// recover resumes under the roster's ID, or lowers the bar if it has already.
func (g *Group) recover() {
	term, bar := g.term, Position{}
	for _, r := range g.knownRosters() {
		for _, m := range r.Members {
			if report := g.survey.reports[m.Node]; m.Voter {
				term = max(term, report.term)
				// A voter to be has been in no quorum, or it would know (see countable).
				if r == g.roster && bar.before(report.last) {
					bar = report.last
				}
			}
		}
	}
	if g.self == 0 {
		g.prepareLog()
		g.term, g.vote = max(g.term, term)+1, 0
		g.assume(g.roster.On(g.config.Self).ID)
		g.bar = bar
		g.event("recovered", "%s has compared logs with all voters, and goes on from entry %d in term %d", g.config.Self, bar.Index, g.term)
	} else if bar.before(g.bar) {
		g.bar = bar
	}
	g.liftBar()
}

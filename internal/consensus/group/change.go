package group

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftwell/driftwell/internal/id"
)

// Op is a kind of [Change].
type Op uint8

// The changes that a configuration can undergo.
const (
	Add     Op = iota + 1 // as a learner; or change the kind of a member
	Promote               // once it has caught up
	Demote
	Remove
	Relocate // to the site where its node now is, if no other member is there
)

// Change asks for something to be done to the member on one node. Site and Kind are for [Add], and Site for [Relocate].
type Change struct {
	Op   Op
	Node id.Node
	Site id.Site
	Kind Kind
}

// errNotYet puts off a change that is expected to become safe by itself, as when a member
// catches up or the catalog records the last change.
var errNotYet = errors.New("not yet")

// Change works towards c, and reports whether the committed configuration satisfies it.
// The caller repeats it, as the Group moves on, until then or until an error.
func (g *Group) Change(now time.Duration, c Change) (done bool, err error) {
	if g.err != nil || g.lead == nil {
		return false, ErrNotLeader
	}
	if !g.mayChange() {
		return false, nil
	}
	next, err := g.plan(c)
	switch {
	case errors.Is(err, errNotYet):
		return false, nil
	case err != nil || next == nil:
		return err == nil, err
	}
	g.run(now, func() { g.proposeConfiguration(next) })
	return false, nil
}

// mayChange holds I11: the last change, whoever proposed it, has committed.
func (g *Group) mayChange() bool {
	return g.established() && len(g.pending) == 0 && g.lead.transferee == 0
}

func (g *Group) proposeConfiguration(next *Configuration) {
	next.At = Position{g.log.Last() + 1, g.term}
	next.tagged = true
	g.dateVotes(next)
	g.placeTerms(next)
	g.recordAcknowledgements(next)
	g.proposed(g.raft.ProposeConfChange(&pb.ConfChangeV2{Context: encode(next)}))
}

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, args...))
}

// plan returns the configuration that c asks for, or nil if that is the present one.
func (g *Group) plan(c Change) (*Configuration, error) {
	next := g.configuration.clone()
	m := next.On(c.Node)
	var err error
	switch {
	case c.Op == Add && c.Kind != Full && c.Kind != Witness, c.Op < Add || c.Op > Relocate:
		err = refuse("no such change")
	case m == nil && c.Op == Promote:
		err = refuse("%s is not a member", c.Node)
	case m == nil && c.Op == Add && len(next.Members) == maxMembers:
		err = refuse("a group has at most %d members", maxMembers)
	case m == nil && c.Op == Add:
		next.Members = append(next.Members, Member{ID: next.newID(), Node: c.Node, Site: c.Site, Kind: c.Kind})
	case m == nil, c.Op == Add && m.Kind == c.Kind, c.Op == Promote && m.Voter, c.Op == Demote && !m.Voter && !m.Returning:
		return nil, nil
	case c.Op == Relocate && m.Site == c.Site:
		return nil, nil
	case c.Op == Relocate && slices.ContainsFunc(next.Members, func(o Member) bool { return o.Site == c.Site }):
		err = refuse("there is another member at %s", c.Site)
	case c.Op == Relocate:
		m.Site = c.Site
	case c.Op == Promote:
		err = g.promote(next, m)
	case c.Op == Add && c.Kind == Full:
		// A new group may acknowledge nothing until f+1 sites are marked, so it must not count a copy that is only asked for.
		m.Kind, m.Checkpointed = Full, m.Voter && next.checkpointedSites() > next.F
	case m.ID == g.self:
		err = refuse("%s leads, and must hand over first", c.Node)
	case c.Op == Add:
		err = g.releaseCopy(next, m)
		m.Kind = Witness
	case c.Op == Demote:
		err = g.demote(next, m)
	default:
		if err = g.demote(next, m); err == nil {
			err = g.releaseCopy(next, m)
		}
		next.Members = slices.DeleteFunc(next.Members, func(m Member) bool { return m.Node == c.Node })
	}
	return next, err
}

func (g *Group) promote(next *Configuration, m *Member) error {
	m.Voter, m.Returning, m.Checkpointed = true, false, m.Kind == Full
	err := g.checkVoters(next)
	if f := g.lead.followers[m.ID]; (err == nil || !g.live(m)) &&
		(!g.live(m) || !f.progress.caughtUp || f.match < next.Floor.Index || m.Kind == Full && !f.progress.hasCopy) {
		return errNotYet
	}
	return err
}

func (g *Group) demote(next *Configuration, m *Member) error {
	if m.Voter && g.live(m) && next.voters() <= 2*next.F+1 {
		return refuse("%s is one of only %d voters; add another first", m.Node, next.voters())
	}
	voted := m.Voter || m.Returning
	m.Voter, m.Returning = false, false
	err := g.checkVoters(next)
	if err == nil && voted && !g.keepsRecordedVoters(next) {
		return errNotYet
	}
	return err
}

// checkVoters refuses voters that would weaken the group.
func (g *Group) checkVoters(next *Configuration) error {
	old, f := g.configuration, next.F
	switch {
	case next.sameVoters(old):
	case next.voters() > 2*f+2:
		return refuse("there are %d voters already; remove one first", old.voters())
	case next.sharingSites() > 1 || next.sharingSites() == 1 && next.quorumSites() <= f:
		return refuse("two voters would share a site")
	case next.quorumSites() <= f && next.voters() < old.voters():
		return refuse("a quorum would span fewer than %d sites; add a voter first", f+1)
	case !next.hasQuorum(g.live):
		return refuse("too few of the voters could be reached")
	}
	return nil
}

func (r *Configuration) checkpointedSites() int {
	sites := map[id.Site]bool{}
	for _, m := range r.Members {
		if m.Checkpointed {
			sites[m.Site] = true
		}
	}
	return len(sites)
}

// releaseCopy lets m stop keeping a copy, if I7 holds without it.
func (g *Group) releaseCopy(next *Configuration, m *Member) error {
	if !m.Checkpointed {
		return nil
	}
	m.Checkpointed = false
	checkpoint, sites := g.checkpointedThrough(m.ID)
	switch {
	case sites <= next.F:
		return refuse("fewer than %d other sites have a full copy", next.F+1)
	case checkpoint < next.Floor.Index:
		return errNotYet
	}
	g.markCheckpointed(next, m.ID)
	return nil
}

// checkpointedThrough returns the index that the checkpoints at f+1 sites have reached. It
// also counts the sites that have a copy, or that have not said yet whether they do.
func (g *Group) checkpointedThrough(without id.Member) (checkpoint id.Index, sites int) {
	best := map[id.Site]id.Index{}
	for i := range g.configuration.Members {
		m := &g.configuration.Members[i]
		f := g.lead.followers[m.ID]
		if m.ID != without && m.Kind == Full && g.live(m) && (f.progress.hasCopy || !f.heard) {
			best[m.Site] = max(best[m.Site], f.progress.checkpoint)
		}
	}
	if len(best) <= g.configuration.F {
		return 0, len(best)
	}
	return slices.Sorted(maps.Values(best))[len(best)-1-g.configuration.F], len(best)
}

func (g *Group) markCheckpointed(next *Configuration, without id.Member) {
	for i := range next.Members {
		m := &next.Members[i]
		if m.ID != without && g.reachesFloor(m, next) {
			m.Checkpointed = true
		}
	}
}

// advanceConfiguration makes the changes that nobody has to ask for, repairs first.
func (g *Group) advanceConfiguration() {
	if !g.mayChange() {
		return
	}
	for _, plan := range []func() *Configuration{g.planPromotion, g.planAdmission, g.planRelocation, g.planFloor, g.planCheckpointed} {
		if next := plan(); next != nil {
			g.proposeConfiguration(next)
			return
		}
	}
}

// planPromotion restores a crashed voter's vote. A leader without a copy also
// gives one to any full learner, when no voter could take over.
func (g *Group) planPromotion() *Configuration {
	noCopyVotes := !g.copy.present && g.configuration.countVoters(func(m *Member) bool {
		f := g.lead.followers[m.ID]
		return m.Kind == Full && g.live(m) && (f.progress.hasCopy || !f.heard)
	}) == 0
	for i, m := range g.configuration.Members {
		if m.Voter || !g.lead.followers[m.ID].progress.caughtUp || !m.Returning && (!noCopyVotes || m.Kind != Full) {
			continue
		}
		if next := g.configuration.clone(); g.promote(next, &next.Members[i]) == nil {
			g.event("promoted", "%s has caught up and votes as member %d", m.Node, m.ID)
			return next
		}
	}
	return nil
}

// planAdmission gives a new ID to a run that has asked for one. If it replaces a
// voter, that voter's removal is committed by a quorum of the others (I8).
func (g *Group) planAdmission() *Configuration {
	for i, old := range g.configuration.Members {
		boot := g.lead.followers[old.ID].returnedAs
		if boot == 0 {
			continue
		}
		next := g.configuration.clone()
		m := &next.Members[i]
		m.ID, m.Boot, m.Voter, m.Returning = next.newID(), boot, false, m.Voter || m.Returning
		if g.checkVoters(next) != nil {
			continue
		}
		if old.Boot != 0 {
			g.event("replaced", "%s has restarted without proof of a clean stop: member %d becomes %d", m.Node, old.ID, m.ID)
		}
		return next
	}
	return nil
}

// planFloor raises the floor, when that frees enough log to be worth an entry.
func (g *Group) planFloor() *Configuration {
	floor, advanced := g.configuration.Floor.Index, 0
	for _, m := range g.configuration.Members {
		if g.lead.followers[m.ID].progress.checkpoint > floor {
			advanced++
		}
	}
	if advanced <= g.configuration.F {
		return nil
	}
	checkpoint, _ := g.checkpointedThrough(0)
	checkpoint = min(checkpoint, g.commit)
	worthwhile := min(max(g.options.RetainBytes/8, 2<<10), 1<<20)
	if checkpoint <= floor || g.log.Bytes(floor+1)-g.log.Bytes(checkpoint+1) < worthwhile {
		return nil
	}
	next := g.configuration.clone()
	next.Floor = g.position(checkpoint)
	g.markCheckpointed(next, 0)
	return next
}

// planCheckpointed records that a new copy is whole, which is otherwise forgotten when its node goes down.
func (g *Group) planCheckpointed() *Configuration {
	if !slices.ContainsFunc(g.configuration.Members, func(m Member) bool { return !m.Checkpointed && g.reachesFloor(&m, g.configuration) }) {
		return nil
	}
	next := g.configuration.clone()
	g.markCheckpointed(next, 0)
	return next
}

func (g *Group) reachesFloor(m *Member, r *Configuration) bool {
	return m.Kind == Full && g.lead.followers[m.ID].progress.checkpoint >= r.Floor.Index
}

// Package mover decides the next change to a group: what brings it back to full
// redundancy, and what carries out a [Plan].
//
// It is pure, and keeps no state. A primary asks [Next], takes the step and asks
// again, so a new primary goes on from wherever the last one got to. Steps obey
// I11: one change of voters at a time, add before remove, and repair before
// improvement. A copy is made by a member that does not count as one yet, so cheap
// steps never wait for it.
//
// The shape that it aims for is 2f+1 voters at different sites: the primary, the
// f nearest full copies as standbys, and the f nearest sites left, which need only
// be witnesses. Any further copies do not vote. For a handover it takes the
// shape that the next primary will want, so that its election and its first commits
// need no distant voter. The last swap of voters is left to the handover itself, so
// that the old primary's last commits need none either.
//
// While a vote passes between two nodes of a site, the loss of that site leaves no
// quorum. So the second gets a vote only if the first can lose its own at once.
package mover

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
)

// How long a node must be down before the group stops waiting for it. The
// dearer the remedy, the longer the wait.
const (
	// ReplaceNearVoterAfter is for a voter without which commits go much farther,
	// or whose place a member could take as it is.
	ReplaceNearVoterAfter = time.Second
	ReplaceLearnerAfter   = 3 * time.Second
	ReplaceVoterAfter     = 10 * time.Second
	ReplaceCopyAfter      = time.Minute
	ForgetCopyAfter       = time.Hour
)

// nearRTT is a difference in round trips that is not worth any hurry.
const nearRTT = 10 * time.Millisecond

// ArrangeFor is how long a handover waits for voters near the next primary.
const ArrangeFor = 15 * time.Second

// AwaitBusyFor is how long a handover waits for a transferee that is busy.
const AwaitBusyFor = 30 * time.Second

// Plan is a change that an operator or the planner asked for. It is kept in the
// group's log until it is done or abandoned. The zero Plan asks for nothing.
type Plan struct {
	// Add is to hold a full copy, and Drop is to stop holding one. Given both, the drop comes first.
	Add  id.Node `json:"add,omitempty"`
	Drop id.Node `json:"drop,omitempty"`
	// Primary is to become the primary, once it has a copy.
	Primary id.Node `json:"primary,omitempty"`
	// Replaces is to stop holding its copy once all the rest is done. Until then the group may have one too many.
	Replaces id.Node `json:"replaces,omitempty"`
	// Forced moves the primary without waiting for commands, scheduled jobs or streamed writes that are overdue.
	Forced bool `json:"forced,omitempty"`
	// Reason is the planner's. It is empty if an operator asked.
	Reason string `json:"reason,omitempty"`
}

// Node is a node at a site that the service may use, or one that is a member.
type Node struct {
	Name id.Node
	Site id.Site
	// RTT is measured from the primary, and TransfereeRTT from [Group.Transferee] if there is one.
	RTT, TransfereeRTT time.Duration
	// Rank orders nodes that are equally near, the least first. See [Rank].
	Rank float64
	// Down is how long the node has been unreachable, or zero.
	Down time.Duration
	// Draining marks a node that is to hold nothing, and NoRoom one whose disk cannot take a copy.
	Draining, NoRoom bool
	// Unfit, if it is not empty, is why a member counts as Draining though no operator has asked for that.
	Unfit string
	// BarelyFits says that it could take one after all, with no room to grow. See [Group.UseTightDisks].
	BarelyFits bool
	// RefusesWrites marks a node whose disk is so full that a primary there would take none.
	RefusesWrites bool
	// LacksImage marks a copy that has long been without the current release's image.
	LacksImage bool
	// Cache marks a node that is to keep a cache, for which it must be a witness.
	Cache bool
	// OutOfDisk marks a member that cannot run for want of room.
	OutOfDisk bool
	Health    limp.Health

	// The rest is its part in the group. Full marks a member that is meant to hold
	// a copy, HasCopy one that does, and CaughtUp one that keeps up with the log.
	Member, Voter, Full, HasCopy, CaughtUp bool
	// Joining marks a member that is Down only because it has yet to answer for the first time. Its node is up.
	Joining bool
	// Returning marks a voter that crashed, and has yet to be given its vote back.
	Returning bool
	// Unrecorded marks a node that the catalog may not list as a voter. The group
	// takes no vote away unless f+1 voters remain that it does list (I8).
	Unrecorded bool
	// BehindFloor marks a member whose log is not known to reach the group's floor, so that it cannot
	// be given a vote (I7). A distant one is so for a round trip each time that the floor rises.
	BehindFloor bool
}

// Group is all that the mover knows.
type Group struct {
	F, MaxCopies int
	Primary      id.Node
	Nodes        []Node
	Plan         Plan
	// TransfereeWaited is how long there has been a [Group.Transferee].
	TransfereeWaited time.Duration
	// TransfereeCold says that it is still building its delta index, without which its cuts would be many times larger,
	// or still warming its cache, or cannot run the app yet.
	TransfereeCold bool
	// TransfereeBusy, unless it is empty, says what would keep it from its new work, as it has for TransfereeBusyFor.
	TransfereeBusy    string
	TransfereeBusyFor time.Duration
	// Undrainable says that handovers keep failing, because writes run for too long.
	Undrainable bool
	// LogFilling says that writes will soon be refused, unless f+1 copies take checkpoints (I7).
	LogFilling bool
	// RefusesWrites is [Node.RefusesWrites] for the primary.
	RefusesWrites bool
	// Busy says that it commits often enough for a slow voter to be worth replacing at once.
	Busy bool
	// Toll is what the strain of the primary's node has cost its clients.
	Toll limp.Toll
	// CatalogDown says that it is no use waiting for the catalog to record a voter.
	CatalogDown bool
	// Broken lists the links that are not to be counted on. A new copy or a witness is put where it needs none of them, if that can be.
	Broken []Link
	// IsDown says that a service that was deployed takes no writes until it has spread, as after a restore.
	// Crowded then lists the nodes for which it was refused a permit.
	IsDown  bool
	Crowded []id.Node
	// IsNew says that the service or instance is still being made, which a client waits for.
	IsNew bool
	// Crowding, if it is set, is how much farther than it is a node counts for a new copy, because of its load.
	Crowding func(id.Node) time.Duration
	// Failed lists the steps that have just failed. They are passed over, so that none can hold up a repair.
	Failed []Step
}

// Action is a kind of step.
type Action int

const (
	// Rest: the group is as it should be.
	Rest Action = iota
	// Wait: it is not, and nothing can be done until time passes or a member catches up.
	Wait
	// AddWitness and AddCopy add a member that does not vote, or change the kind of one.
	AddWitness
	AddCopy
	Promote
	Demote
	Remove
	HandOver
	// Finish and Abandon replace the plan with the step's.
	Finish
	Abandon
)

// Step is one change, and the reason for it in a sentence.
type Step struct {
	Action Action
	Node   Node
	Plan   Plan
	// In is to vote in place of Out, from the moment of a HandOver. Both may be empty.
	In, Out id.Node
	Reason  string
}

// Next returns the step to take now.
func Next(g Group) Step {
	g.Nodes = g.nearestFirst(fromPrimary)
	if replaced, _ := g.node(g.Plan.Replaces); replaced.Full {
		g.MaxCopies++
	}
	voters := g.wantedVoters()
	awaitsBusy := g.TransfereeBusy != "" && g.TransfereeBusyFor < AwaitBusyFor
	g.TransfereeCold = g.TransfereeCold || awaitsBusy || g.AwaitsNearVoter()
	rules := []func([]Node) (Step, bool){g.abandon, g.handOver, g.changeVoters, g.addCopies, g.shed, g.finish, g.addCaches}
	for _, rule := range rules {
		if step, ok := rule(voters); ok && !g.failed(step.Action, step.Node) {
			return step
		}
	}
	if g.Plan != (Plan{}) || len(g.Failed) > 0 || !g.Redundant() || g.count(Node.unsettled) > 0 || slices.ContainsFunc(voters, not(Node.isVoter)) {
		return Step{Action: Wait}
	}
	return Step{Action: Rest}
}

func (g Group) failed(action Action, n Node) bool {
	return slices.ContainsFunc(g.Failed, func(s Step) bool { return s.Action == action && s.Node.Name == n.Name })
}

// Interrupts reports whether a handover that is waiting should give up, because
// its transferee is lost, or a repair has a step to take.
func (g Group) Interrupts(transferee id.Node) bool {
	if n, _ := g.node(transferee); n.Down > 0 {
		return true
	}
	g.Failed = slices.Clone(g.Failed)
	for _, n := range g.Nodes {
		g.Failed = append(g.Failed, Step{Action: HandOver, Node: n})
	}
	return !g.Redundant() && Next(g).Action != Wait
}

// CanRest reports whether nothing is left to do that cannot wait for hours: the
// group is as it should be, or only has yet to forget a copy that it has replaced.
func CanRest(g Group) bool {
	awaited := func(n Node) bool { return n.unsettled() && (n.Voter || n.Down < ReplaceCopyAfter) }
	action := Next(g).Action
	return action == Rest || action == Wait && g.Plan == Plan{} && len(g.Failed) == 0 && g.Redundant() && g.count(awaited) == 0
}

// Obstacle says why the group's shape allows no new plan. A planned copy that has
// begun needs its plan no longer, so cheap steps never wait for one (I11).
func (g Group) Obstacle() string {
	added, _ := g.node(g.Plan.Add)
	switch {
	case !g.Redundant():
		return "the group's repair comes first"
	case slices.ContainsFunc(g.Nodes, func(n Node) bool { return n.Member && n.Draining && n.Down == 0 }):
		return "a member is being drained"
	case g.Plan != Plan{} && (g.Plan.Reason == "" || !added.Full || g.Plan.Replaces != ""):
		return "another change is under way"
	}
	return ""
}

// Redundant reports whether the group could lose f sites now. A witness
// that is being given a copy still keeps the log, and still counts as a voter.
func (g Group) Redundant() bool {
	working := map[id.Site]int{}
	for _, n := range g.Nodes {
		if n.Voter && (n.current() || n.Down == 0 && n.Full && !n.HasCopy && !n.Returning) {
			working[n.Site]++
		}
	}
	return QuorumSurvives(g.F, g.count(Node.isVoter), working) && len(g.sites(func(n Node) bool { return n.Voter && n.readyCopy() })) > g.F
}

// QuorumSurvives reports whether most of a group's voters would be left after the loss of any f sites, given how many work at each.
func QuorumSurvives(f, voters int, working map[id.Site]int) bool {
	left := 0
	for _, n := range slices.Sorted(maps.Values(working))[:max(len(working)-f, 0)] {
		left += n
	}
	return left > voters/2
}

// Transferee returns the member that is to become the primary, once it is ready to.
func (g Group) Transferee() (Node, bool) {
	self, _ := g.node(g.Primary)
	transferee, _ := g.node(g.Plan.Primary)
	if (g.Plan.Primary == "" || g.Plan.Primary == g.Primary) && (self.Draining || self.Name == g.Plan.Drop) {
		g.Nodes = g.nearestFirst(fromPrimary)
		mustWait := func(n Node) bool { return n.LacksImage || g.CatalogDown && g.wouldCrowd(n) }
		lastChoices := slices.DeleteFunc(slices.Clone(g.Nodes), not(mustWait))
		g.Nodes = append(slices.DeleteFunc(slices.Clone(g.Nodes), mustWait), lastChoices...)
		// A copy that would refuse writes is chosen only if this one is no better, and the group needs no further copy, which might be.
		var found bool
		if transferee, found = g.first(func(n Node) bool { return g.reliable(n) && !n.RefusesWrites }); !found && g.noBetter(self) && g.sparable(self, g.reliable) {
			transferee, _ = g.first(g.reliable)
		}
	}
	return transferee, transferee.Name != g.Primary && transferee.readyCopy() && !g.Undrainable
}

func (g Group) noBetter(primary Node) bool { return g.RefusesWrites || primary.Unfit != "" }

// arranging returns the transferee, if the voters are to be the ones that it wants.
func (g Group) arranging() (Node, bool) {
	transferee, ok := g.Transferee()
	self, _ := g.node(g.Primary)
	return transferee, ok && g.F > 0 && !transferee.sharesSite(self) && g.TransfereeWaited < ArrangeFor
}

func fromPrimary(n Node) time.Duration    { return n.RTT }
func fromTransferee(n Node) time.Duration { return n.TransfereeRTT }

// nearestFirst favours a voter a little, and a witness that is to become one, so that noise in round trips moves nothing.
func (g Group) nearestFirst(rtt func(Node) time.Duration) []Node {
	distance := func(n Node) time.Duration {
		if n.Voter || n.newWitness() {
			return (rtt(n)+n.Health.Drag())*4/5 - 2*time.Millisecond
		}
		return rtt(n) + n.Health.Drag()
	}
	nodes := slices.Clone(g.Nodes)
	slices.SortFunc(nodes, func(a, b Node) int {
		if order := cmp.Compare(distance(a), distance(b)); order != 0 {
			return order
		}
		return cmp.Or(g.choose(a, b), cmp.Compare(a.Name, b.Name))
	})
	return nodes
}

// choose orders nodes that are equally near. It keeps to a member, rather than begin again on its neighbour.
// Of the others, one that has a calmer neighbour comes last.
func (g Group) choose(a, b Node) int {
	rank := func(n Node) float64 {
		switch {
		case n.Member:
			return -1
		case g.outdone(n):
			return math.Inf(1)
		}
		return n.Rank
	}
	return cmp.Compare(rank(a), rank(b))
}

func (n Node) isVoter() bool    { return n.Voter }
func (n Node) liveVoter() bool  { return n.Voter && n.Down == 0 }
func (n Node) isFull() bool     { return n.Full }
func (n Node) current() bool    { return n.Down == 0 && n.CaughtUp }
func (n Node) readyCopy() bool  { return n.Full && n.HasCopy && n.current() }
func (n Node) newWitness() bool { return n.Member && !n.Full && !n.Voter }
func (n Node) promotable() bool { return n.current() && (!n.Full || n.HasCopy) }
func (n Node) unsettled() bool {
	return n.Member && (n.Draining || !n.current() || n.Full && !n.HasCopy)
}

// leaving reports whether n's copy, if it has one, is not to be counted on.
func (g Group) leaving(n Node) bool {
	lost := n.Down >= ReplaceCopyAfter || g.LogFilling && n.Down >= ReplaceVoterAfter
	if hasNothingYet := n.Full && !n.HasCopy && !n.Voter; (g.IsDown || g.IsNew) && hasNothingYet && !n.Joining {
		lost = n.Down >= ReplaceLearnerAfter
	}
	return lost || n.Draining || n.Name == g.Plan.Drop || n.NoRoom && !n.HasCopy
}

func (n Node) unfitness() string { return fmt.Sprintf("%s is unfit, because %s", n.Name, n.Unfit) }

func (n Node) sharesSite(other Node) bool { return n.Site == other.Site }

func (g Group) abandon([]Node) (Step, bool) {
	for _, name := range []id.Node{g.Plan.Add, g.Plan.Primary} {
		if name == "" || name == g.Primary {
			continue
		}
		n, known := g.node(name)
		step := Step{Action: Abandon, Node: n}
		if n.Full && !n.HasCopy && name == g.Plan.Add {
			step.Plan.Drop = name
		}
		switch {
		case n.Unfit != "":
			step.Reason = n.unfitness()
		case !known || n.Draining:
			step.Reason = fmt.Sprintf("%s is being drained or is gone", name)
		case n.Down >= ReplaceCopyAfter:
			step.Reason = fmt.Sprintf("%s has been unreachable for %v", name, ReplaceCopyAfter)
		case n.NoRoom && !n.HasCopy:
			step.Reason = fmt.Sprintf("the disk of %s has no room for a copy", name)
		case n.RefusesWrites && name == g.Plan.Primary:
			step.Reason = fmt.Sprintf("the disk of %s is too full for it to be the primary", name)
		case g.Undrainable && name == g.Plan.Primary:
			step.Reason = "the app's running writes never finished in time for a handover"
		case name == g.Plan.Primary && g.Plan.Reason != "" && g.TransfereeBusyFor >= AwaitBusyFor:
			step.Reason = fmt.Sprintf("%s is too busy to be the primary: %s", name, g.TransfereeBusy)
		case name == g.Plan.Primary && g.missedNearVoter():
			step.Reason = fmt.Sprintf("no voter near %s was ready within %v", name, ArrangeFor)
		case !n.Full && g.Plan.Replaces != "" && !g.Redundant(): // or a repair there would wait for a planned copy's permit
			step.Reason = "the group's repair comes first"
		case !n.Full && !g.roomForCopy():
			step.Reason = fmt.Sprintf("the service already has its %d full copies", g.MaxCopies)
		case !n.Full && name != g.Plan.Add:
			step.Reason = fmt.Sprintf("%s no longer holds a copy", name)
		default:
			continue
		}
		return step, true
	}
	dropped, _ := g.node(g.Plan.Drop)
	if _, possible := g.repairCopy(); dropped.HasCopy && !possible && len(g.sites(g.staying)) <= g.F {
		return Step{Action: Abandon, Node: dropped, Reason: fmt.Sprintf("the copy at %s is now needed, and no other node can take one", dropped.Name)}, true
	}
	return Step{}, false
}

func (g Group) finish([]Node) (Step, bool) {
	added, _ := g.node(g.Plan.Add)
	dropped, _ := g.node(g.Plan.Drop)
	if rest := g.Plan; rest.Add != "" && rest.Drop != "" && !dropped.Full {
		rest.Drop = ""
		return Step{Action: Finish, Plan: rest, Reason: "there is room for the new copy"}, true
	}
	if g.Plan == (Plan{}) || g.Plan.Add != "" && !added.readyCopy() || dropped.Full ||
		g.Plan.Primary != "" && g.Plan.Primary != g.Primary {
		return Step{}, false
	}
	step := Step{Action: Finish, Reason: "the plan is carried out"}
	if g.Plan.Replaces != "" {
		// A failover may have made that copy the primary, and it then stays.
		if g.Plan.Replaces != g.Primary {
			step.Plan = Plan{Drop: g.Plan.Replaces, Reason: g.Plan.Reason}
		}
		return step, true
	}
	// A move that took the last place for a copy frees one, so that the next can be made.
	if copies := g.count(Node.isFull); g.Plan.Add != "" && g.Plan.Primary != "" && copies >= g.MaxCopies && copies > g.F+1 {
		for _, n := range g.Nodes {
			if n.Full && n.Name != g.Primary {
				step.Plan.Drop = n.Name
			}
		}
	}
	return step, true
}

func (g Group) node(name id.Node) (Node, bool) {
	return g.first(func(n Node) bool { return n.Name == name })
}

func (g Group) first(fits func(Node) bool) (Node, bool) {
	if i := slices.IndexFunc(g.Nodes, fits); i >= 0 {
		return g.Nodes[i], true
	}
	return Node{}, false
}

func (g Group) count(fits func(Node) bool) (n int) {
	for _, node := range g.Nodes {
		if fits(node) {
			n++
		}
	}
	return n
}

func contains(nodes []Node, n Node) bool {
	return slices.ContainsFunc(nodes, func(o Node) bool { return o.Name == n.Name })
}

func not(f func(Node) bool) func(Node) bool { return func(n Node) bool { return !f(n) } }

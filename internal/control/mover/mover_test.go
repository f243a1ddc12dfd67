package mover

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// world plays the group's part: it takes the mover's steps, and checks I11 at each.
type world struct {
	Group
	t     testkit.T
	steps []string
}

// newWorld lays nodes along a line. "b2" is the second node of site b, and each letter is 20 ms from the last.
func newWorld(t testkit.T, f int, names ...id.Node) *world {
	w := &world{t: t, Group: Group{F: f, MaxCopies: 5, Primary: names[0]}}
	for _, name := range names {
		w.Nodes = append(w.Nodes, Node{Name: name, Site: id.Site(name[:1])})
	}
	*w.at(names[0]) = Node{Name: names[0], Site: id.Site(names[0][:1]), Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true}
	return w
}

func (w *world) at(name id.Node) *Node {
	return &w.Nodes[slices.IndexFunc(w.Nodes, func(n Node) bool { return n.Name == name })]
}

func (w *world) step() Action {
	w.t.Helper()
	for i := range w.Nodes {
		w.Nodes[i].RTT = (time.Duration(w.Nodes[i].Name[0]) - time.Duration(w.Primary[0])).Abs() * 20 * time.Millisecond
	}
	if transferee, ok := w.Transferee(); ok {
		for i := range w.Nodes {
			w.Nodes[i].TransfereeRTT = (time.Duration(w.Nodes[i].Name[0]) - time.Duration(transferee.Name[0])).Abs() * 20 * time.Millisecond
		}
	}
	step := Next(w.Group)
	if step.Action == Rest || step.Action == Wait {
		return step.Action
	}
	w.steps = append(w.steps, fmt.Sprintf("%d %s: %s", step.Action, step.Node.Name, step.Reason))
	if step.Action == Finish || step.Action == Abandon {
		w.Plan = step.Plan
		return step.Action
	}
	copies, voters := w.count(Node.readyCopy), w.count(Node.isVoter)
	switch n := w.at(step.Node.Name); step.Action {
	case AddWitness:
		n.Member, n.Full, n.HasCopy = true, false, false
	case AddCopy:
		n.Member, n.Full = true, true
	case Promote, Demote:
		n.Voter = step.Action == Promote
	case Remove:
		*n = Node{Name: n.Name, Site: n.Site, Down: n.Down, Draining: n.Draining, NoRoom: n.NoRoom}
	case HandOver:
		if step.In != "" {
			w.at(step.In).Voter, w.at(step.Out).Voter = true, false
		}
		w.Primary = n.Name
	default:
	}
	if primary := w.at(w.Primary); !primary.Voter || !primary.HasCopy || w.count(Node.isVoter) > 2*w.F+2 ||
		w.count(Node.isVoter) < min(voters, 2*w.F+1) || w.count(Node.readyCopy) < min(copies, w.F+1) {
		w.t.Fatalf("a step left the group as %q:\n%s", w.shape(), strings.Join(w.steps, "\n"))
	}
	return step.Action
}

// catchUp lets every member that can finish copying and catch up.
func (w *world) catchUp() (changed bool) {
	for i := range w.Nodes {
		if n := &w.Nodes[i]; n.Member && n.Down == 0 {
			before := *n
			n.CaughtUp, n.HasCopy = true, n.HasCopy || n.Full && !n.NoRoom
			changed = changed || before != *n
		}
	}
	return changed
}

func (w *world) settle() Action {
	w.t.Helper()
	for range 200 {
		if action := w.step(); (action == Rest || action == Wait) && !w.catchUp() {
			return action
		}
	}
	w.t.Fatalf("the group never settles:\n%s", strings.Join(w.steps[len(w.steps)-10:], "\n"))
	return Wait
}

// shape lists the members: P the primary, V a voting copy, C a copy, W a witness.
func (w *world) shape() string {
	var parts []string
	for _, n := range w.Nodes {
		role := map[[2]bool]string{{true, true}: "V", {true, false}: "C", {false, true}: "W", {false, false}: "w"}[[2]bool{n.Full, n.Voter}]
		if n.Name == w.Primary {
			role = "P"
		}
		if n.Member {
			parts = append(parts, string(n.Name)+":"+role)
		}
	}
	return strings.Join(parts, " ")
}

func (w *world) expect(shape string) {
	w.t.Helper()
	w.settle()
	if w.shape() != shape || w.Plan != (Plan{}) {
		w.t.Fatalf("the group is %q with plan %+v, want %q, after:\n%s", w.shape(), w.Plan, shape, strings.Join(w.steps, "\n"))
	}
}

func (w *world) ask(verb Verb, site id.Site) {
	w.t.Helper()
	var err error
	w.Plan, err = w.Resolve(Request{Verb: verb, Site: site})
	if err != nil {
		w.t.Fatalf("%s at %s: %v", verb, site, err)
	}
}

func TestANewGroupGrowsAtTheNearestSites(t *testing.T) {
	for f, shape := range []string{"a1:P", "a1:P b1:V c1:W", "a1:P b1:V c1:V d1:W e1:W"} {
		newWorld(t, f, "a1", "a2", "b1", "b2", "c1", "d1", "e1", "f1").expect(shape)
	}
}

func TestABackupKeepsItsVoteUntilANearerCopyIsWhole(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "z1")
	w.ask(AddCopyAt, "z")
	w.settle()
	w.ask(DropCopyAt, "b")
	w.expect("a1:P b1:W z1:V")
	w.ask(AddCopyAt, "b")
	for range 10 {
		w.step()
		w.at("c1").CaughtUp = w.at("c1").Member // a witness catches up long before a copy
		if !w.Redundant() {
			t.Fatalf("the group is %q, after:\n%s", w.shape(), strings.Join(w.steps, "\n"))
		}
	}
	w.expect("a1:P b1:V c1:W z1:C")
}

func TestAnExchangeNeverExceedsTheLimitOnCopies(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "d1", "e1")
	w.MaxCopies = 3
	w.ask(AddCopyAt, "d")
	w.expect("a1:P b1:V c1:W d1:C")
	w.Plan = Plan{Drop: "b1", Add: "e1"}
	for w.step() != Rest {
		w.catchUp()
		if w.count(Node.isFull) > w.MaxCopies || len(w.steps) > 100 {
			t.Fatalf("the group is %q", w.shape())
		}
	}
	w.expect("a1:P b1:W d1:V e1:C")
}

func TestAMoveNeverExceedsTheLimitOnCopies(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "d1", "e1")
	w.MaxCopies = 2
	w.settle()
	if _, err := w.Resolve(Request{Verb: MovePrimary, Site: "e"}); err == nil {
		t.Error("a move may begin a third copy")
	}
	w.MaxCopies = 3
	for _, site := range []id.Site{"e", "a", "c", "d", "b"} {
		for w.ask(MovePrimary, site); w.step() != Rest; w.catchUp() {
			if w.count(Node.isFull) > w.MaxCopies || len(w.steps) > 200 {
				t.Fatalf("the group is %q", w.shape())
			}
		}
		if w.at(w.Primary).Site != site {
			t.Fatalf("the primary is at %s, and not %s", w.Primary, site)
		}
	}
}

func TestRepairRestoresTheQuorumFirstAndTheCopyLater(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "d1")
	w.expect("a1:P b1:V c1:W")
	w.at("b1").Down = time.Second
	w.expect("a1:P b1:V c1:W")
	w.at("b1").Down = ReplaceVoterAfter
	w.expect("a1:P b1:C c1:W d1:W")
	w.at("b1").Down = ReplaceCopyAfter
	w.expect("a1:P b1:C c1:V d1:W")
	w.at("b1").Down = ForgetCopyAfter
	w.expect("a1:P c1:V d1:W")
}

func TestTheOnlyNearVoterIsReplacedAtOnce(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "b2", "x1")
	w.expect("a1:P b1:V x1:W")
	w.at("b1").Down = ReplaceNearVoterAfter
	w.expect("a1:P b1:C b2:W x1:W")
	w.at("b1").Down = 0
	w.expect("a1:P b1:V x1:W")
}

func TestASpareCopyTakesALostVotersPlaceAtOnce(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "d1")
	w.settle()
	w.ask(AddCopyAt, "d")
	w.expect("a1:P b1:V c1:W d1:C")
	w.at("c1").Down = ReplaceNearVoterAfter
	w.expect("a1:P b1:V c1:w d1:V")
}

func TestWithoutASpareSiteTheWitnessTakesTheLostCopy(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1")
	w.settle()
	w.at("b1").Down = ReplaceCopyAfter
	w.expect("a1:P b1:V c1:V")
}

func TestTheQuorumFollowsThePrimary(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "x1", "y1")
	w.settle()
	w.ask(MovePrimary, "y")
	w.expect("a1:V b1:C x1:W y1:P")
	w.ask(DropCopyAt, "a")
	w.expect("b1:V x1:W y1:P")
}

func TestTheQuorumChangesSidesWithThePrimary(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "x1", "y1")
	w.settle()
	w.ask(MovePrimary, "y")
	for w.step() != HandOver {
		w.catchUp()
		if !w.at("b1").Voter || w.count(Node.isVoter) == 4 && !w.at("c1").Voter {
			t.Fatalf("the old primary's commits need a distant voter in %q", w.shape())
		}
	}
	if got, want := w.shape(), "a1:V b1:C c1:w x1:W y1:P"; got != want {
		t.Errorf("at the handover the group is %q, want %q", got, want)
	}
}

func TestAHandoverWaitsAWhileForTheGroupToAllowItsSwap(t *testing.T) {
	for name, hinder := range map[string]func(w *world){
		"the catalog": func(w *world) { w.at("x1").Unrecorded, w.at("y1").Unrecorded = true, true },
		"the floor":   func(w *world) { w.at("x1").BehindFloor = true },
	} {
		w := newWorld(t, 1, "a1", "b1", "c1", "x1", "y1")
		w.settle()
		w.ask(MovePrimary, "y")
		hinder(w)
		w.settle()
		if w.shape() != "a1:P b1:V c1:w x1:w y1:V" {
			t.Errorf("while it waits for %s the group is %q", name, w.shape())
		}
		w.TransfereeWaited = ArrangeFor
		w.expect("a1:C b1:V x1:W y1:P")
	}
}

func TestAHandoverWaitsForTheTransfereesIndex(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "x1", "y1")
	w.settle()
	w.ask(MovePrimary, "y")
	w.TransfereeCold = true
	w.settle()
	if w.shape() != "a1:P b1:V c1:W x1:w y1:C" {
		t.Errorf("meanwhile the group is %q", w.shape())
	}
	w.TransfereeCold = false
	w.expect("a1:V b1:C x1:W y1:P")
}

func TestAWitnessThatNeverCatchesUpOnlyDelaysAHandover(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "x1", "y1")
	w.settle()
	w.ask(MovePrimary, "y")
	w.step()
	w.catchUp()
	for w.step() != Wait {
	}
	if w.at("y1").Voter {
		t.Errorf("the voters changed before all were ready: %s", w.shape())
	}
	w.TransfereeWaited = ArrangeFor
	if w.step() != Promote || w.step() != HandOver {
		t.Errorf("no handover in:\n%s", strings.Join(w.steps, "\n"))
	}
}

func TestAMoveIsAbandonedIfWritesNeverDrain(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1")
	w.settle()
	w.ask(MovePrimary, "b")
	w.Undrainable = true
	w.expect("a1:P b1:V c1:W")
}

func TestDrainingThePrimarysNode(t *testing.T) {
	w := newWorld(t, 1, "a1", "a2", "b1", "c1")
	w.settle()
	w.at("a1").Draining = true
	w.expect("a2:W b1:P c1:V")
}

func TestACopyThatDoesNotFitIsAbandoned(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "x1")
	w.settle()
	w.ask(MovePrimary, "x")
	w.step()
	w.at("x1").NoRoom = true
	w.expect("a1:P b1:V c1:W")
}

func TestACopyThatIsOutOfDiskIsGivenUpOnceItHasBeenReplaced(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1")
	w.settle()
	w.at("b1").Down, w.at("b1").OutOfDisk = ReplaceCopyAfter, true
	w.expect("a1:P b1:W c1:V")
}

func TestRequestsThatCannotBeGranted(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "d1", "e1")
	w.settle()
	w.MaxCopies, w.at("d1").NoRoom, w.at("e1").Down = 2, true, time.Second
	for request, reason := range map[Request]string{
		{Verb: MovePrimary, Site: "z"}: "no node at site",
		{Verb: MovePrimary, Site: "e"}: "unreachable",
		{Verb: AddCopyAt, Site: "d"}:   "free disk",
		{Verb: MovePrimary, Site: "c"}: "copies: 2",
		{Verb: DropCopyAt, Site: "a"}:  "move it first",
		{Verb: DropCopyAt, Site: "b"}:  "add one first",
	} {
		if _, err := w.Resolve(request); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%v: got %v, want a refusal that says %q", request, err, reason)
		}
	}
}

func TestAnyHistoryEndsAtRest(t *testing.T) {
	names := []id.Node{"a1", "a2", "b1", "c1", "c2", "d1", "e1", "x1", "y1", "y2"}
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, rapid.IntRange(0, 2).Draw(t, "f"), names...)
		w.settle()
		pick := func(t *rapid.T) *Node { return w.at(rapid.SampledFrom(names).Draw(t, "node")) }
		t.Repeat(map[string]func(*rapid.T){
			"step":     func(*rapid.T) { w.step() },
			"catch up": func(*rapid.T) { w.catchUp() },
			"settle":   func(*rapid.T) { w.settle() },
			"drain":    func(t *rapid.T) { pick(t).Draining = w.count(func(n Node) bool { return n.Draining }) < 2 },
			"down": func(t *rapid.T) {
				if n := pick(t); n.Name != w.Primary {
					n.Down = rapid.SampledFrom([]time.Duration{0, 0, 1, ReplaceVoterAfter, ReplaceCopyAfter, ForgetCopyAfter}).Draw(t, "for")
				}
			},
			"fail over": func(t *rapid.T) {
				if n := pick(t); n.Voter && n.readyCopy() {
					w.Primary = n.Name
				}
			},
			"request": func(t *rapid.T) {
				verb := rapid.SampledFrom([]Verb{MovePrimary, AddCopyAt, DropCopyAt}).Draw(t, "verb")
				if plan, err := w.Resolve(Request{Verb: verb, Site: pick(t).Site}); err == nil {
					w.Plan = plan
				}
			},
		})
		for i := range w.Nodes {
			w.Nodes[i].Down = 0
		}
		if w.settle() != Rest || w.count(Node.isVoter) != 2*w.F+1 {
			t.Fatalf("stuck as %q with plan %+v, nodes %+v, after:\n%s", w.shape(), w.Plan, w.Nodes, strings.Join(w.steps, "\n"))
		}
	})
}

func TestAFillingLogHastensTheReplacementOfALostCopy(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1")
	w.expect("a1:P b1:V c1:W")
	w.at("b1").Down = ReplaceVoterAfter
	w.expect("a1:P b1:V c1:W")

	w.LogFilling, w.at("c1").NoRoom = true, true
	w.expect("a1:P b1:V c1:W")
	if !w.CannotRepair() {
		t.Error("the group hopes for a copy that no disk has room for")
	}
	w.LogFilling, w.at("c1").BarelyFits = false, true
	w.UseTightDisks()
	if !w.at("c1").NoRoom {
		t.Error("a tight disk is used before it is needed")
	}
	w.LogFilling = true
	w.UseTightDisks()
	if w.CannotRepair() {
		t.Error("the group overlooks a disk where a copy barely fits")
	}
	w.expect("a1:P b1:V c1:V")
}

func TestALowerLimitOnCopiesHoldsForVotersToo(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "d1")
	w.settle()
	w.ask(AddCopyAt, "c")
	w.settle()
	w.ask(AddCopyAt, "d")
	w.expect("a1:P b1:V c1:V d1:C")
	w.MaxCopies = 3
	w.expect("a1:P b1:V c1:V")
	w.MaxCopies = 2
	w.expect("a1:P b1:V c1:W")
}

// Faults are never mended here. Whatever can be repaired must be, and no step may cost a site that the group needs.
func TestAnyLastingFaultsLeaveTheBestGroupThatIsPossible(t *testing.T) {
	names := []id.Node{"a1", "a2", "b1", "c1", "c2", "d1", "e1", "x1", "y1", "y2"}
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, rapid.IntRange(0, 2).Draw(t, "f"), names...)
		w.settle()
		pick := func(t *rapid.T) *Node { return w.at(rapid.SampledFrom(names).Draw(t, "node")) }
		step := func() Action {
			copies, voters := len(w.sites(Node.readyCopy)), len(w.sites(func(n Node) bool { return n.Voter && n.current() }))
			action := w.step()
			if len(w.sites(Node.readyCopy)) < min(copies, w.F+1) || len(w.sites(func(n Node) bool { return n.Voter && n.current() })) < min(voters, 2*w.F+1) {
				t.Fatalf("a step cost a site, and left %q with %+v, after:\n%s", w.shape(), w.Nodes, strings.Join(w.steps, "\n"))
			}
			return action
		}
		t.Repeat(map[string]func(*rapid.T){
			"step":     func(*rapid.T) { step() },
			"steps":    func(*rapid.T) { step(); w.catchUp(); step(); step() },
			"catch up": func(*rapid.T) { w.catchUp() },
			"drain":    func(t *rapid.T) { pick(t).Draining = w.count(func(n Node) bool { return n.Draining }) < 3 },
			"fill":     func(t *rapid.T) { n := pick(t); n.NoRoom = !n.HasCopy },
			"limit":    func(t *rapid.T) { w.MaxCopies = w.F + rapid.IntRange(1, 3).Draw(t, "copies") },
			"cool":     func(*rapid.T) { w.TransfereeCold = !w.TransfereeCold },
			"lose": func(t *rapid.T) {
				if n := pick(t); n.Name != w.Primary && w.count(func(n Node) bool { return n.Down > 0 }) < w.F {
					n.Down = rapid.SampledFrom([]time.Duration{1, ReplaceVoterAfter, ReplaceCopyAfter}).Draw(t, "for")
				}
			},
			"request": func(t *rapid.T) {
				verb := rapid.SampledFrom([]Verb{MovePrimary, AddCopyAt, DropCopyAt}).Draw(t, "verb")
				if plan, err := w.Resolve(Request{Verb: verb, Site: pick(t).Site}); err == nil {
					w.Plan = plan
				}
			},
		})
		for i := range w.Nodes {
			if w.Nodes[i].Down > 0 {
				w.Nodes[i].Down = ReplaceCopyAfter
			}
		}
		w.TransfereeCold = false
		w.settle()
		w.TransfereeWaited = ArrangeFor
		w.settle()
		sound := func(n Node) bool { return n.Down == 0 && !n.Draining }
		possible := len(w.sites(sound)) > 2*w.F && len(w.sites(func(n Node) bool { return sound(n) && !n.NoRoom })) > w.F
		if possible && (!w.Redundant() || w.Plan != Plan{} || w.count(Node.readyCopy) > w.MaxCopies || w.count(func(n Node) bool { return n.Member && n.Draining }) > 0) {
			t.Fatalf("stuck as %q with plan %+v, %d copies allowed, nodes %+v, after:\n%s", w.shape(), w.Plan, w.MaxCopies, w.Nodes, strings.Join(w.steps, "\n"))
		}
	})
}

func TestADropIsAbandonedOnceItsCopyIsNeeded(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "d1")
	w.settle()
	w.ask(AddCopyAt, "d")
	w.settle()
	w.ask(DropCopyAt, "b")
	w.at("c1").NoRoom, w.at("d1").Down = true, ForgetCopyAfter
	w.settle()
	if w.Plan != (Plan{}) || !w.at("b1").HasCopy {
		t.Errorf("the group is %q with plan %+v", w.shape(), w.Plan)
	}
}

func TestARequestMayNameAnyNode(t *testing.T) {
	names := []id.Node{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}
	for _, verb := range []Verb{MovePrimary, AddCopyAt} {
		for _, name := range names {
			w := newWorld(t, 1, names...)
			w.settle()
			w.Plan = testkit.Must(w.Resolve(Request{Verb: verb, Site: w.at(name).Site, Node: name}))
			w.settle()
			isDone := w.at(name).HasCopy && (verb == AddCopyAt || w.Primary == name) && w.Plan == Plan{}
			if !isDone || len(w.sites(Node.isVoter)) != 3 || len(w.sites(Node.readyCopy)) < 2 {
				t.Errorf("%s %s left %q:\n%s", verb, name, w.shape(), strings.Join(w.steps, "\n"))
			}
		}
	}
}

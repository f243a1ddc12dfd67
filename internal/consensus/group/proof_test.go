package group

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

const noLeaderAfterCleanStops = "there is no leader after clean stops"

// twoOfThree is a group whose voter c is lost for good.
func twoOfThree(t *testing.T) (c *cluster, expectLeader func()) {
	c = &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	recorded := c.node("a").group.configuration
	c.crash([]id.Node{"c"})
	return c, func() {
		c.runWithCatalog(time.Minute, recorded, passAll)
		if c.node("b").group.leader.id == 0 {
			t.Errorf("%s: %s", noLeaderAfterCleanStops, c.node("b").describe())
		}
	}
}

// A copy of the disk is taken at each stop, while the run between them never had an ID. All are old once a later run has had one.
func TestAClaimThatIsPutBackWorksOnce(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	b, onlyB := c.node("b"), []id.Node{"b"}
	recorded, member := b.group.configuration, b.group.self
	c.crash([]id.Node{"c"})
	c.stop(onlyB)
	copies := []storedDisk{b.disk.clone()}
	c.start(onlyB, "")
	b.step(func(g *Group) { g.Leave(c.now) })
	b.sync()
	c.crash(onlyB) // nobody has heard it
	copies = append(copies, b.disk.clone())
	c.start(onlyB, "")
	c.runWithCatalog(time.Minute, recorded, passAll)
	if b.group.self != member {
		t.Fatal(b.describe())
	}
	for i, old := range copies {
		c.crash(onlyB)
		b.disk = old
		c.start(onlyB, "")
		for range 2 { // A stop must not make it sound, whether or not it has been denied.
			c.stop(onlyB)
			c.start(onlyB, "")
			c.runWithCatalog(time.Minute, recorded, passAll)
			if b.group.self != 0 {
				t.Fatalf("copy %d has an ID: %s", i, b.describe())
			}
		}
	}
}

// The holder may be the voter that left, which can then vouch from any disk.
func TestAClaimEndsIfTheVotersChangeAsItsMemberStops(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c", "d"}, nil, nil)
	a, b, onlyB := c.node("a"), c.node("b"), []id.Node{"b"}
	b.step(func(g *Group) { g.Leave(c.now) })
	c.settleWith(func(e envelope) bool { return e.from != "a" && e.from != "c" })
	if !slices.Equal(b.group.claim.holders, []id.Node{"d"}) {
		t.Fatalf("the test shows nothing: %+v", b.group.claim)
	}
	next := a.group.configuration.clone()
	next.At.Index++
	next.Members = slices.DeleteFunc(next.Members, func(m Member) bool { return m.Node == "d" })
	c.deliver([]envelope{{"a", a.group.packet(contact{node: "b"}, &configurationNotice{next})}})
	b.sync()
	c.crash(onlyB)
	c.start(onlyB, "")
	if b.group.configuration.On("d") != nil || b.group.rejoin.claim.boot != 0 {
		t.Errorf("it claims %+v under %v", b.group.rejoin.claim, b.group.configuration)
	}
}

func TestAStopThatNobodyHearsEnds(t *testing.T) {
	c, _ := twoOfThree(t)
	b := c.node("b")
	b.step(func(g *Group) { g.Leave(c.now) })
	c.runFor(holdersTimeout, func() { b.sync() })
	if !b.group.Left() {
		t.Error("it is still waiting")
	}
}

func TestTheLastVoterStopsAtOnceThoughAMessageHasFollowedTheOthersNotice(t *testing.T) {
	c, _ := twoOfThree(t)
	last, b := c.node("a"), c.node("b").group.self
	c.stop([]id.Node{"b"})
	last.step(func(g *Group) {
		late := encode(&message{from: b, to: g.self, term: g.term, body: &ack{}})
		testkit.Check(t, g.Receive(c.now, "b", late))
		g.Leave(c.now)
	})
	last.sync()
	if !last.group.Left() {
		t.Error("it waits for a voter that has stopped")
	}
}

func TestTwoCleanRestartsSurviveTheLossOfTheHoldersAnswer(t *testing.T) {
	c, expectLeader := twoOfThree(t)
	onlyB := []id.Node{"b"}
	c.stop(onlyB)
	c.start(onlyB, "")
	c.settleWith(func(e envelope) bool { return e.To != "b" })
	c.take(passAll)
	c.stop(onlyB)
	c.start(onlyB, "")
	expectLeader()
}

func TestARunThatHasResumedDoesNotPutItsClaimBack(t *testing.T) {
	c, _ := twoOfThree(t)
	b, onlyB := c.node("b"), []id.Node{"b"}
	c.stop(onlyB)
	c.start(onlyB, "")
	c.settle()
	if b.group.self == 0 {
		t.Fatal(b.describe())
	}
	b.step(func(g *Group) { g.Leave(c.now) })
	if b.group.claim.boot != 0 {
		t.Errorf("it claims %+v", b.group.claim)
	}
}

// The leader proposes to drop the lost voter. The other has that entry and does not know its fate, or stops just before it arrives.
func TestACleanStopOutlivesAPendingChangeOfVoters(t *testing.T) {
	for name, arrives := range map[string]bool{"that it knows of": true, "that is on its way": false} {
		t.Run(name, func(t *testing.T) {
			c, expectLeader := twoOfThree(t)
			a, b, onlyB := c.node("a"), c.node("b"), []id.Node{"b"}
			a.change(Change{Op: Demote, Node: "c"})
			if arrives {
				c.deliver(c.take(passAll))
			}
			if a.group.votersSettled() || b.group.votersSettled() == arrives {
				t.Fatal("the test shows nothing")
			}
			b.step(func(g *Group) { g.Leave(c.now) })
			c.runFor(holdersTimeout, c.settle)
			c.crash(onlyB)
			c.start(onlyB, "")
			expectLeader()
		})
	}
}

// b's first run after the stop uses the proof and stays idle. The next is on an earlier copy, and recovers.
func TestAProofIsNotPassedOnOnceAnotherRunHasBeenHeard(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	a, b, onlyB := c.node("a"), c.node("b"), []id.Node{"b"}
	recorded, member := a.group.configuration, b.group.self
	a.believe([]id.Node{"c"}, false) // so that no leader gives b a new ID
	c.node("c").believe([]id.Node{"a"}, false)
	c.stop(onlyB)
	first := b.disk.clone()
	c.start(onlyB, "")
	c.settleWith(func(e envelope) bool { return e.To != "b" })
	c.take(passAll)
	c.stop(onlyB)
	second := b.disk.clone()
	b.disk = first
	c.start(onlyB, "")
	c.runWithCatalog(time.Minute, recorded, passAll)
	if b.group.self != member {
		t.Fatalf("the test shows nothing: %s", b.describe())
	}
	c.crash([]id.Node{"b", "c"})
	b.disk = second
	c.start(onlyB, "")
	c.runWithCatalog(time.Minute, recorded, passAll)
	if b.group.self != 0 {
		t.Errorf("an old disk has an ID: %s", b.describe())
	}
}

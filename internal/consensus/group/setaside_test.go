package group

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// An absentee is a copy without a vote that is away while the voters restart, and
// until they have removed it or compacted their logs.
type absentee struct {
	restored   bool      // the voters go back to before its last writes
	writes     int       // how many those are
	handovers  []id.Node // before them
	crashes    bool
	removed    bool
	witness    bool // it is made one
	restarts   int  // after the first
	firstFails bool // its leader is cut off as soon as it is elected
	losesLog   bool // but not its copy
}

// comesBack reports whether the copy is then set aside as it was.
func (a absentee) comesBack(t *testing.T) (setAside bool) {
	c, voters := newTrio(t), []id.Node{"a", "b", "c"}
	d := c.node("d")
	leader := func() *node { return c.node(c.node("a").group.leader.node) }
	leader().change(Change{Op: Add, Node: "d", Site: "d", Kind: Full})
	c.runFor(time.Second, c.settle)
	c.savedDisks = map[string]storedDisk{}
	for _, name := range voters {
		c.savedDisks[string(name)] = c.node(name).disk.clone()
	}
	for _, to := range a.handovers {
		leader().step(func(g *Group) { testkit.Must(g.Handover(c.now, to, Swap{})) })
		c.runFor(time.Second, c.settle)
	}
	for range a.writes {
		c.commitAt(leader(), passAll)
	}
	if a.crashes {
		c.crash([]id.Node{"d"})
	}
	g, written, recorded := d.group, testkit.Must(ParseMark(d.disk.mark)), leader().group.configuration
	var passes func(envelope) bool
	for i := range 1 + a.restarts {
		c.crash(voters)
		if a.restored && i == 0 {
			c.start(voters, "saved")
		} else {
			c.start(voters, "")
		}
		passes = c.split([]id.Node{"d"})
		if a.firstFails && i == 0 {
			leads := func(n *node) bool { return n.group.lead != nil }
			c.runWithCatalog(10*time.Second, recorded,
				func(e envelope) bool { return passes(e) && !slices.ContainsFunc(c.nodes[:3], leads) })
			continue
		}
		c.runWithCatalog(10*time.Second, recorded, passes)
		recorded = leader().group.configuration
	}
	for _, name := range voters {
		c.node(name).step(func(g *Group) { g.Retain(c.now, 1) })
	}
	for range 20 {
		c.commitAt(leader(), passes)
	}
	if a.witness {
		leader().change(Change{Op: Add, Node: "d", Kind: Witness})
	}
	if a.removed {
		leader().change(Change{Op: Remove, Node: "d"})
	}
	c.runWithCatalog(time.Second, recorded, passes)
	if leader().group.base() <= written.Index {
		t.Fatalf("%+v: the log still has the copy's last entry, so the test shows nothing", a)
	}
	if a.losesLog {
		d.disk.files = crashdisk.New(1)
	}
	d.mayFail = true
	if a.crashes {
		c.start([]id.Node{"d"}, "")
		g = d.group
	}
	for _, n := range c.nodes {
		n.believe([]id.Node{"a", "b", "c", "d"}, true)
	}
	c.runWithCatalog(10*time.Second, leader().group.configuration, passAll)
	c.commitAt(leader(), passAll)
	if g.Err() == nil && (g.forked || g.removed != a.removed || !a.removed && g.copy.applied.Index <= written.Index) {
		t.Errorf("%+v: it has neither caught up nor left: %s", a, d.describe())
	}
	return errors.Is(g.Err(), ErrTooOld) && g.copy.present && g.copy.applied == written
}

func TestOnlyACopyThatARestartHasNotKeptIsSetAside(t *testing.T) {
	for _, a := range []absentee{
		{writes: 1, crashes: true},
		{writes: 6, removed: true},
		{writes: 6, crashes: true, losesLog: true},
		{writes: 6, crashes: true, restarts: 2},
		{writes: 6, crashes: true, handovers: []id.Node{"b"}}, // It has had the restart's term.
		{writes: 6, crashes: true, handovers: []id.Node{"b", "a"}},
		{writes: 6, removed: true, handovers: []id.Node{"b", "a", "b", "a"}},
		{writes: 2, crashes: true, restarts: 1, firstFails: true},
		{writes: 1, crashes: true, restarts: 1, firstFails: true},
		{writes: 1, removed: true, restarts: 1, firstFails: true},
		{writes: 1, crashes: true, restarts: 1, firstFails: true, losesLog: true},
	} {
		for _, a.restored = range []bool{false, true} {
			if setAside := a.comesBack(t); setAside != a.restored {
				t.Errorf("%+v: set aside is %v", a, setAside)
			}
		}
	}
}

// Its last entry is the empty one of an election, among those that come just before the restart.
func TestACopyThatHasOnlyAnElectionBeforeARestartIsNotSetAside(t *testing.T) {
	for _, restored := range []bool{false, true} {
		if a := (absentee{restored: restored, handovers: []id.Node{"b"}, restarts: 1, firstFails: true}); a.comesBack(t) {
			t.Errorf("%+v: it has been set aside", a)
		}
	}
}

// Without its configuration it seems to have missed every restart.
func TestACopyThatLosesItsLogInALaterTermThanARestartIsNotSetAside(t *testing.T) {
	c := newTrio(t)
	c.node("a").change(Change{Op: Add, Node: "d", Site: "d", Kind: Full})
	c.runFor(time.Second, c.settle)
	leader := c.node(c.cutPower([]id.Node{"a", "b", "c"}).options.Self)
	next := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n != leader })]
	leader.step(func(g *Group) { testkit.Must(g.Handover(c.now, next.name, Swap{})) })
	c.runFor(time.Second, c.settle)
	c.commitAt(next, passAll)
	c.crash([]id.Node{"d"})
	c.node("d").disk.files = crashdisk.New(1)
	c.start([]id.Node{"d"}, "")
	c.runFor(10*time.Second, c.settle)
	if written := c.commitAt(next, passAll); c.node("d").group.copy.applied != written {
		t.Errorf("it has not caught up: %s", c.node("d").describe())
	}
}

// Its mark is then the same as that of a copy which has been through the restart.
func TestACopyThatHasLostItsLogAndHadTheRestartsTermIsSetAside(t *testing.T) {
	if !(absentee{restored: true, writes: 6, crashes: true, losesLog: true, handovers: []id.Node{"b", "a"}}).comesBack(t) {
		t.Error("the only copy of some writes has been replaced")
	}
}

// Its one write stands where the leader that fell began.
func TestACopyThatIsJustAheadOfAFailedRestartIsSetAside(t *testing.T) {
	if !(absentee{restored: true, writes: 1, crashes: true, restarts: 1, firstFails: true}).comesBack(t) {
		t.Error("the only copy of a write has been replaced")
	}
}

func TestACopyThatARestartHasNotKeptIsSetAsideWhateverBecameOfIt(t *testing.T) {
	for _, a := range []absentee{
		{crashes: true}, {}, {crashes: true, losesLog: true},
		{crashes: true, restarts: 2}, {removed: true}, {crashes: true, witness: true},
	} {
		a.restored, a.writes = true, 6
		if !a.comesBack(t) {
			t.Errorf("%+v: the only copy of some writes has been replaced", a)
		}
	}
}

// It is still wanted, and the log still has all that it has missed, so it need not be given up.
func TestACopyThatCanCatchUpAfterARestartIsNotSetAside(t *testing.T) {
	c, voters := newTrio(t), []id.Node{"a", "b", "c"}
	c.node("a").change(Change{Op: Add, Node: "d", Site: "d", Kind: Full})
	c.runFor(time.Second, c.settle)
	c.commitAt(c.node("a"), passAll)
	recorded, d := c.node("a").group.configuration, c.node("d")
	c.crash(voters)
	c.start(voters, "")
	c.runWithCatalog(10*time.Second, recorded, c.split([]id.Node{"d"}))
	leader := c.node(c.node("a").group.leader.node)
	if d.group.configuration.Restarts.Count >= leader.group.configuration.Restarts.Count {
		t.Fatalf("it has not missed the restart, so the test shows nothing: %s", d.describe())
	}
	testkit.Check(t, d.group.Receive(c.now, leader.name,
		encode(&message{body: &configurationNotice{leader.group.configuration}})))
	for _, n := range c.nodes {
		n.believe([]id.Node{"a", "b", "c", "d"}, true)
	}
	c.runFor(10*time.Second, c.settle)
	if written := c.commitAt(leader, passAll); d.group.Err() != nil || d.group.copy.applied != written {
		t.Errorf("it has not caught up (%v): %s", d.group.Err(), d.describe())
	}
}

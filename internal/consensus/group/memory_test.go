package group

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// newTrio always makes the same group, so a second one is a snapshot of the first, memory and all.
func newTrio(t *testing.T) *cluster {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, []id.Node{"d", "e", "f"})
	return c
}

// restoreMemory puts nodes back as newTrio left them. A node that is told so crashes, and starts again.
func (c *cluster) restoreMemory(names []id.Node, told bool) {
	snapshot := newTrio(c.t)
	c.crash(names)
	for i, n := range c.nodes {
		if slices.Contains(names, n.name) {
			c.nodes[i] = snapshot.node(n.name)
			c.nodes[i].cluster = c
		}
	}
	c.announce(names)
	if told {
		c.crash(names)
		c.start(names, "")
	}
}

// split keeps the nodes and the rest from each other, and returns which messages pass.
func (c *cluster) split(names []id.Node) func(envelope) bool {
	for _, n := range c.nodes {
		for _, other := range c.nodes {
			if slices.Contains(names, n.name) != slices.Contains(names, other.name) {
				n.believe([]id.Node{other.name}, false)
			}
		}
	}
	return func(e envelope) bool { return slices.Contains(names, e.from) == slices.Contains(names, e.To) }
}

// commitAt returns the entry's position.
func (c *cluster) commitAt(n *node, passes func(envelope) bool) Position {
	n.step(func(g *Group) { testkit.Check(c.t, g.Propose(c.now, g.term, []byte("acknowledged"))) })
	c.runWithCatalog(time.Second, n.group.configuration, passes)
	if s := n.group.Status(); s.Commit != s.Last {
		c.t.Fatal(n.describe())
	}
	return n.group.last()
}

// leaderWithout returns a node that leads, though it lacks a committed entry, or nil.
func (c *cluster) leaderWithout(written Position) *node {
	for _, n := range c.nodes {
		if g := n.group; g != nil && g.established() && g.Status().Commit > 0 && !g.holds(written) {
			return n
		}
	}
	return nil
}

func (c *cluster) expectNoLeaderWithout(written Position) {
	if n := c.leaderWithout(written); n != nil {
		c.t.Errorf("a leader lacks the committed entry %s: %s", at(written), n.describe())
	}
}

// expectASecondHistory returns the leader of a group that has gone on without a committed entry.
func (c *cluster) expectASecondHistory(written Position) *node {
	n := c.leaderWithout(written)
	if n == nil {
		c.t.Fatal("no second history has begun, so docs/guarantees.md is out of date")
	}
	return n
}

// meet lets all nodes hear each other. Members of two histories may refuse each other's entries without end.
func (c *cluster) meet() {
	var names []id.Node
	for _, n := range c.nodes {
		names = append(names, n.name)
	}
	for _, n := range c.nodes {
		n.believe(names, true)
	}
	for range 300 {
		c.deliver(c.take(passAll))
		c.now += 10 * time.Millisecond
		for _, n := range c.nodes {
			n.step(func(g *Group) { g.Tick(c.now) })
			n.sync()
		}
	}
}

// expectStoppedWith checks that the node has seen both histories, and keeps its copy and an entry of its own.
func (n *node) expectStoppedWith(written Position) {
	if g := n.group; !g.forked || !g.copy.present || !g.holds(written) {
		n.cluster.t.Errorf("it has not stopped with the entry %s: %s", at(written), n.describe())
	}
}

// Only a and b have an entry. Then b forgets it, while a is cut off.
func restoreOneMemory(t *testing.T, told bool) (*cluster, Position) {
	c := newTrio(t)
	recorded := c.node("a").group.configuration
	written := c.commitAt(c.node("a"), func(e envelope) bool { return e.To != "c" })
	c.restoreMemory([]id.Node{"b"}, told)
	c.runWithCatalog(10*time.Second, recorded, c.split([]id.Node{"a"}))
	return c, written
}

// moveAway takes a trio from a, b and c to d, e and f, and returns its leader.
func (c *cluster) moveAway() *node {
	leader := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.group != nil && n.group.lead != nil })]
	// One that is down goes first, and the leader last.
	var down, following []id.Node
	for _, n := range c.nodes[:3] {
		if n.group == nil {
			down = append(down, n.name)
		} else if n != leader {
			following = append(following, n.name)
		}
	}
	voters := slices.Concat(down, following, []id.Node{leader.name})
	for i, name := range []id.Node{"d", "e", "f"} {
		old := voters[i]
		if old == leader.name {
			leader.step(func(g *Group) { _, err := g.Handover(c.now, "d", Swap{}); testkit.Check(c.t, err) })
			leader = c.node("d")
		}
		for _, change := range []Change{{Op: Add, Node: name, Site: id.Site(name), Kind: Full}, {Op: Promote, Node: name}, {Op: Remove, Node: old}} {
			c.runFor(time.Second, c.settle)
			leader.step(func(g *Group) { g.Recorded(c.now, g.configuration.At.Index, g.configuration.VoterNodes()) })
			leader.change(change)
		}
	}
	return leader
}

// The group moves from a, b and c to d, e and f. Then b and c return, cut off from all but the catalog.
func restoreAFormerQuorumsMemory(t *testing.T, told bool) (*cluster, Position) {
	c := newTrio(t)
	leader := c.moveAway()
	written := c.commitAt(leader, passAll)
	recorded := leader.group.configuration
	if !slices.Equal(recorded.VoterNodes(), []id.Node{"d", "e", "f"}) {
		t.Fatal(leader.describe())
	}
	c.restoreMemory([]id.Node{"b", "c"}, told)
	c.runWithCatalog(10*time.Second, recorded, c.split([]id.Node{"b", "c"}))
	return c, written
}

func TestMembersThatAreToldOfARestoreOfTheirMemoryLoseNothing(t *testing.T) {
	c, written := restoreOneMemory(t, true)
	c.expectNoLeaderWithout(written)
	c, written = restoreAFormerQuorumsMemory(t, true)
	c.expectNoLeaderWithout(written)
}

// This is outside the fault model: b and c are just as they would be if b had been paused, and must then go on without
// an operator. The write would be lost if a never returned.
func TestAnUnannouncedRestoreOfOneMemoryStartsASecondHistoryAndBothStop(t *testing.T) {
	c, written := restoreOneMemory(t, false)
	second := c.expectASecondHistory(written)
	later := c.commitAt(second, c.split([]id.Node{"a"}))
	c.meet()
	c.node("a").expectStoppedWith(written)
	second.expectStoppedWith(later)
}

func TestAVoterWhoseMemoryIsRestoredUnseenLosesNothing(t *testing.T) {
	if !testkit.KnownBug(t, "a leader lacks the committed entry") {
		c, written := restoreOneMemory(t, false)
		c.expectNoLeaderWithout(written)
	}
}

// c has restarted since the snapshot, so its node cannot expose the restore. But its disk has a later configuration.
func TestAVoterWhoseMemoryIsRestoredElectsNobodyWhoKnowsOfItsLaterLog(t *testing.T) {
	c, onlyC := newTrio(t), []id.Node{"c"}
	a := c.node("a")
	c.commitAt(a, passAll)
	a.change(Change{Op: Add, Node: "d", Site: "d", Kind: Witness})
	c.runFor(time.Second, c.settle)
	c.stop(onlyC)
	c.start(onlyC, "")
	c.runFor(time.Second, c.settle)
	recorded := a.group.configuration
	written := c.commitAt(a, func(e envelope) bool { return e.To != "c" && e.To != "d" })
	c.crash([]id.Node{"a"})
	c.restoreMemory([]id.Node{"b"}, false)
	b := c.node("b")
	b.mayFail = true
	b.believe([]id.Node{"a"}, false)
	c.runWithCatalog(10*time.Second, recorded, passAll)
	c.expectNoLeaderWithout(written)
	if !errors.Is(b.group.Err(), ErrTooOld) {
		t.Error(b.describe())
	}
}

// A revival is two former members that come back with their memory, unannounced, and commit writes of their own.
type revival struct {
	nodes    []id.Node // With a, which led, they go on in their old term.
	writes   int
	restarts bool // before they hear of the group
	byNotice bool // they hear of it from a member, and not from the catalog
	// lacksTerms leaves the terms out of the group's record, as in one that 0.3.0 has stored.
	lacksTerms bool
	// departures, if set, replaces those in the group's record.
	departures []Departure
	// distrustsMemory is as on a guest that has neither a generation ID nor --trust-memory.
	distrustsMemory bool
}

// expectQuarantine checks that they end with their copies as they were, and that the group goes on.
func (v revival) expectQuarantine(t *testing.T) {
	c := newTrio(t)
	for range 3 {
		c.commitAt(c.node("a"), passAll)
	}
	d := c.moveAway()
	written := c.commitAt(d, passAll)
	recorded := d.group.configuration
	c.restoreMemory(v.nodes, false)
	apart := c.split(v.nodes)
	c.runWithCatalog(10*time.Second, recorded, apart)
	second := c.expectASecondHistory(written)
	var own Position
	for range v.writes {
		own = c.commitAt(second, apart)
	}
	if v.restarts {
		c.crash(v.nodes)
		c.start(v.nodes, "")
	}
	if v.departures != nil {
		recorded = recorded.clone()
		recorded.Departures = v.departures
	}
	if v.lacksTerms {
		recorded = recorded.clone()
		recorded.TermsAt = nil
	}
	for _, name := range v.nodes {
		n := c.node(name)
		n.mayFail, n.group.options.TrustsMemory = true, !v.distrustsMemory
		if v.byNotice || v.restarts {
			c.deliver([]envelope{{"d", d.group.packet(contact{node: name}, &configurationNotice{recorded})}})
		} else {
			n.hearOf(recorded)
		}
	}
	c.meet()
	for _, name := range v.nodes {
		if g := c.node(name).group; !errors.Is(g.Err(), ErrTooOld) || g.copy.applied != own || !g.holds(own) {
			t.Errorf("%+v: a copy with a write that the group lacks is not kept: %s", v, c.node(name).describe())
		}
	}
	c.commitAt(d, passAll)
	if !d.group.holds(written) {
		t.Errorf("%+v: the group has lost its own entry: %s", v, d.describe())
	}
}

func TestFormerMembersWhoseMemoryIsRestoredUnannouncedKeepTheirWrites(t *testing.T) {
	inNewTerm, inOldTerm := []id.Node{"b", "c"}, []id.Node{"a", "b"}
	for _, v := range []revival{
		{nodes: inNewTerm, writes: 1},
		{nodes: inNewTerm, writes: 1, byNotice: true},
		{nodes: inNewTerm, writes: 1, restarts: true},
		{nodes: inOldTerm, writes: 1},
		{nodes: inOldTerm, writes: 1, byNotice: true},
		{nodes: inOldTerm, writes: 10, restarts: true},
		{nodes: inOldTerm, writes: 40, restarts: true},
		{nodes: inNewTerm, writes: 10, restarts: true, lacksTerms: true},
	} {
		v.expectQuarantine(t)
	}
}

// Their entries have the indexes and the term of others that the group has since compacted. Their logs may end anywhere
// short of those that they had when they left, or just as far.
func TestFormerMembersThatGoOnInTheirOldTermAndThenRestartKeepTheirWrites(t *testing.T) {
	for writes := 1; writes <= 16; writes++ {
		revival{nodes: []id.Node{"a", "b"}, writes: writes, restarts: true, distrustsMemory: true}.expectQuarantine(t)
	}
}

func TestFormerMembersWhoseDepartureIsForgottenKeepTheirWrites(t *testing.T) {
	later := slices.Repeat([]Departure{{Node: "z", Member: 99}}, maxDepartures)
	for writes := 1; writes <= 16; writes++ {
		v := revival{nodes: []id.Node{"a", "b"}, writes: writes, restarts: true, distrustsMemory: true, departures: later}
		v.expectQuarantine(t)
	}
}

// b is down while it is removed, and another leader takes over meanwhile.
func TestOnlyAFormerVoterWhoseDiskHasGoneBackIsQuarantined(t *testing.T) {
	for name, v := range map[string]struct{ goesBack, trustsMemory, isQuarantined bool }{
		"its disk is as it left it":       {},
		"its disk is old":                 {goesBack: true, isQuarantined: true},
		"and its memory cannot have been": {goesBack: true, trustsMemory: true},
	} {
		c, onlyB := newTrio(t), []id.Node{"b"}
		a, b := c.node("a"), c.node("b")
		old := b.disk.clone()
		c.commitAt(a, passAll)
		a.change(Change{Op: Add, Node: "d", Site: "d", Kind: Full})
		c.runFor(time.Second, c.settle)
		c.crash(onlyB)
		a.step(func(g *Group) { testkit.Must(g.Handover(c.now, "c", Swap{})) })
		leader := c.node("c")
		for _, change := range []Change{{Op: Promote, Node: "d"}, {Op: Remove, Node: "b"}} {
			c.runFor(time.Second, c.settle)
			leader.change(change)
		}
		c.runFor(time.Second, c.settle)
		if v.goesBack {
			b.disk = old
		}
		c.start(onlyB, "")
		b.mayFail, b.group.options.TrustsMemory = true, v.trustsMemory
		c.runWithCatalog(10*time.Second, leader.group.configuration, passAll)
		if errors.Is(b.group.Err(), ErrTooOld) != v.isQuarantined || b.group.removed == v.isQuarantined {
			t.Errorf("%s: %s (%v)", name, b.describe(), b.group.Err())
		}
	}
}

func TestALogFallsShortByItsLengthOrByAConfigurationThatItLacks(t *testing.T) {
	g := newTrio(t).node("b").group
	g.options.TrustsMemory = false
	last, at := g.log.Last(), g.configuration.At.Index
	for d, want := range map[Departure]bool{
		{"b", g.self, Acknowledged{last, at}}:         false,
		{"b", g.self, Acknowledged{last + 1, at}}:     true,
		{"b", g.self, Acknowledged{last, at + 1}}:     true,
		{"b", g.self - 1, Acknowledged{last + 1, at}}: false, // It has joined again since.
		{"c", g.self, Acknowledged{last + 1, at}}:     false,
	} {
		if got := g.hasGoneBackSinceLeaving(&Configuration{Departures: []Departure{d}}); got != want {
			t.Errorf("with %d entries and the configuration at %d, got %t for %+v", last, at, got, d)
		}
	}
}

// It still believes in its leader when it hears that all its voters have been replaced.
func TestAVoterThatWasOnlyPausedWhileItsGroupMovedAwayIsRemoved(t *testing.T) {
	for _, name := range []id.Node{"a", "b"} {
		for _, trustsMemory := range []bool{false, true} {
			c := newTrio(t)
			c.commitAt(c.node("a"), passAll)
			n := c.node(name)
			paused := n.group
			paused.options.TrustsMemory = trustsMemory
			paused.options.Contacts = func() []id.Node { return []id.Node{"d"} }
			n.group = nil
			c.announce([]id.Node{name})
			c.runFor(2*time.Second, c.settle)
			d := c.moveAway()
			c.commitAt(d, passAll)
			n.group = paused
			n.hearOf(d.group.configuration)
			if paused.doubt == nil {
				t.Error("it no longer believed in its leader, so the test shows nothing")
			}
			c.runWithCatalog(10*time.Second, d.group.configuration, passAll)
			if !paused.removed {
				t.Error(n.describe())
			}
		}
	}
}

// hearOf shows the node a configuration, as the catalog would.
func (n *node) hearOf(r *Configuration) {
	n.step(func(g *Group) { g.Heard(n.cluster.now, r.Lineage(), r.VoterNodes()) })
}

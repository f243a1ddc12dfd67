package group

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func passAll(envelope) bool { return true }

func (c *cluster) cutPower(nodes []id.Node) *Group {
	recorded := c.node(nodes[0]).group.configuration
	c.crash(nodes)
	c.start(nodes, "")
	c.runWithCatalog(10*time.Second, recorded, passAll)
	return c.node(c.node(nodes[0]).group.leader.node).group
}

func TestARestartIsListed(t *testing.T) {
	c, nodes := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, nodes, nil, nil)
	if leader := c.cutPower(nodes); leader.configuration.Restarts.Count != 1 || leader.copy.led == 0 {
		t.Errorf("want a primary, and one restart listed: %+v", leader.configuration.Restarts)
	}
}

func TestAFailoverAfterARestartListsNoOther(t *testing.T) {
	c, nodes := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, nodes, nil, nil)
	c.crash([]id.Node{c.cutPower(nodes).options.Self})
	c.runFor(2*time.Second, c.settle)
	for _, n := range c.nodes {
		if g := n.group; g != nil && (g.leader.id == 0 || g.configuration.Restarts.Count != 1) {
			t.Errorf("%s, with %d restarts", n.describe(), g.configuration.Restarts.Count)
		}
	}
}

// A member that never restarted may be elected by those that did. Theirs could be former members' disks.
func TestALeaderThatIsElectedByRestartedMembersListsARestart(t *testing.T) {
	c, nodes := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, nodes, nil, nil)
	a := c.node("a")
	a.step(func(g *Group) { _ = g.Propose(c.now, g.term, []byte("only here")) })
	a.sync()
	c.crash(nodes[1:])
	c.start(nodes[1:], "")
	c.runWithCatalog(10*time.Second, a.group.configuration, passAll)
	if a.group.lead == nil || a.group.configuration.Restarts.Count != 1 {
		t.Errorf("%s, with %d restarts", a.describe(), a.group.configuration.Restarts.Count)
	}
}

func TestAConfigurationWithoutRestartsKeepsItsForm(t *testing.T) {
	r := &Configuration{At: Position{9, 2}, F: 1, Floor: Origin, NextID: 2, Members: []Member{{ID: 1, Node: "a", Site: "s", Kind: Full, Voter: true, Boot: 3}}}
	if got, want := string(encode(r)), "\x09\x02\x01\x01\x01\x02\x01\x01\x01a\x01s\x01\x03\x01\x00\x00"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAConfigurationThatDoesNotSayWhereItsRestartsStandIsStillRead(t *testing.T) {
	const earlier = "\x09\x02\x41\x01\x01\x07\x02\x01\x01\x01\x01\x02\x01\x01\x01a\x01s\x01\x03\x01\x00\x00"
	var r Configuration
	testkit.Check(t, decode([]byte(earlier), &r))
	if r.F != 1 || r.Restarts.Latest() != (lineage.Restart{Nonce: 7, Term: 2, FromIndex: 1, FromTerm: 1}) || string(encode(&r)) != earlier {
		t.Errorf("got %+v", r)
	}
	r.RestartsAt, r.Members[0].VotesSince = []RestartPlace{{r.At, 2}}, 4
	for _, r.tagged = range []bool{false, true} {
		var again Configuration
		testkit.Check(t, decode(encode(&r), &again))
		if !reflect.DeepEqual(again, r) {
			t.Errorf("got %+v, want %+v", again, r)
		}
	}
}

// The present group's leader is a stranger to a member of a second group, which has the same ID in both. Its
// entries may arrive before the ping that would show the fork.
func TestAMemberHeedsNoLeaderThatItsConfigurationLacks(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, []id.Node{"d"})
	g := c.node("c").group
	last, term := g.last(), g.term
	for _, from := range []id.Member{g.configuration.NextID, g.configuration.On("b").ID} {
		for _, b := range []body{&appendEntries{prev: last, commit: last.Index + 1, entries: []wal.Entry{{Term: term + 1, Data: []byte("other")}}}, &confirmAsk{}} {
			c.deliver([]envelope{{"d", Packet{"c", encode(&message{from: from, to: g.self, term: term + 1, body: b})}}})
			c.node("c").sync()
			if g.last() != last || len(c.take(func(e envelope) bool { return e.To == "d" })) > 0 {
				t.Fatalf("it has taken or answered a %T from member %d on d: %s", b, from, c.node("c").describe())
			}
		}
	}
}

// A configuration is so many restarts ahead that it could have come from any other.
func TestAGroupThatStillHasItsQuorumIsNobodysPast(t *testing.T) {
	far := lineage.Lineage{Index: 1000, Term: 100}
	for i := range id.Term(2 * lineage.MaxRestarts) {
		far.Restarts = far.Restarts.With(lineage.Restart{Nonce: 1, Term: 10 + i, FromIndex: 500 + id.Index(i), FromTerm: 9 + i})
	}
	for _, hearer := range []id.Node{"a", "b"} {
		c := &cluster{t: t}
		c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
		c.node(hearer).step(func(g *Group) { g.Heard(c.now, far, nil) })
		c.runFor(time.Minute, c.settle)
		for _, n := range c.nodes {
			if !n.group.forked || !n.group.copy.present {
				t.Errorf("%s has heard of it, and %s", hearer, n.describe())
			}
		}
	}

	// A leader that has been paused all that while may not stop its successors, however lately it was confirmed.
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	g := c.node("a").group
	c.node("a").step(func(g *Group) { g.WantConfirmation(c.now) })
	c.settle()
	for g.Heard(c.now, far, nil); g.Deadline() < c.now+time.Minute; {
		g.Tick(g.Deadline())
	}
	if g.forked || !errors.Is(g.Err(), ErrTooOld) {
		t.Errorf("without a quorum's answer, forked is %v and the error %v", g.forked, g.Err())
	}
}

// The group has moved on. Then all that its former members can ask is put back with them, which to them is a power cut.
func TestRestoringTheCatalogAndMostMachinesStartsASecondHistoryAndBothStop(t *testing.T) {
	c, former, restored := newTrio(t), []id.Node{"a", "b", "c"}, []id.Node{"a", "b", "c", "f"}
	recorded := c.node("a").group.configuration
	c.savedDisks = map[string]storedDisk{}
	for _, name := range restored {
		c.savedDisks[string(name)] = c.node(name).disk.clone()
	}
	written := c.commitAt(c.moveAway(), passAll)
	c.crash(restored)
	c.start(restored, "saved")
	passes := c.split(restored)
	c.runFor(10*time.Second, func() {
		c.settleWith(passes)
		for _, name := range restored {
			if n := c.node(name); n.inquiring {
				n.answerInquiry(Findings{Latest: recorded.Lineage(), CatalogRead: true, RecordedVoters: former, Answered: len(restored), Silent: []id.Node{"d", "e"}})
			}
		}
		c.settleWith(passes)
	})
	second := c.expectASecondHistory(written)
	later := c.commitAt(second, passes)
	theirs := second.group.configuration
	second.hearOf(c.node("d").group.configuration)
	c.node("d").hearOf(theirs)
	c.meet()
	c.node("d").expectStoppedWith(written)
	second.expectStoppedWith(later)
}

// Two histories have a leader each in one term, and all members have kept their IDs.
func TestAMemberTakesNoEntryFromALeaderThatIsInBothHistories(t *testing.T) {
	nodes := []id.Node{"a", "b", "c"}
	present, second := &cluster{t: t}, &cluster{t: t}
	present.form(1, nodes, nil, nil)
	present.crash(nodes[:1])
	present.runFor(10*time.Second, present.settle)
	leader := present.node(present.node("b").group.leader.node)

	// The other two go on from the disks of a clean stop, out of that leader's reach.
	restored := slices.DeleteFunc(slices.Clone(nodes), func(n id.Node) bool { return n == leader.name })
	second.form(1, nodes, nil, nil)
	recorded := second.node("a").group.configuration
	second.crash([]id.Node{leader.name})
	second.stop(restored)
	second.start(restored, "")
	second.runWithCatalog(10*time.Second, recorded, passAll)
	member := second.node(restored[1])
	if member.group.leader.id == 0 || member.group.lead != nil || member.group.configuration.Restarts.Count == 0 || member.group.term != leader.group.term {
		t.Fatalf("want a follower in the term of %s: %s", leader.describe(), member.describe())
	}

	last := member.group.last()
	for leader.group.last().Index <= last.Index {
		leader.step(func(g *Group) { testkit.Check(t, g.Propose(present.now, g.term, []byte("present"))) })
		leader.sync()
	}
	second.deliver(present.take(func(e envelope) bool { return e.To == member.name }))
	member.sync()
	if member.group.last() != last {
		t.Errorf("after %s, it has taken an entry of the other history: %s", at(last), member.describe())
	}
}

// meetAfterRestarts has a second group go on from before a change, after which the present one restarts some times.
func meetAfterRestarts(t *testing.T, restarts int, cleanly bool) {
	nodes := []id.Node{"a", "b", "c"}
	present, second := &cluster{t: t}, &cluster{t: t}
	present.form(1, nodes, nil, []id.Node{"d"})
	present.node("a").change(Change{Op: Add, Node: "d", Site: "d", Kind: Full})
	present.runFor(time.Second, present.settle)
	for range restarts {
		present.cutPower(nodes)
	}
	second.form(1, nodes, nil, nil)
	if cleanly {
		for _, n := range second.nodes {
			n.step(func(g *Group) { g.Leave(second.now) })
		}
		second.settle()
	}
	leader := second.cutPower(nodes)
	if leader.copy.led == 0 {
		t.Fatal("the second group has no primary, so the test shows nothing")
	}
	if lineage.Compare(leader.configuration.Lineage(), present.node("a").group.configuration.Lineage()) != lineage.Forked {
		t.Error("the second group passes for the present one's history, though it has had a primary")
	}
}

func TestASecondGroupIsSeenToBeOne(t *testing.T) {
	meetAfterRestarts(t, 0, false)
	meetAfterRestarts(t, 0, true)
}

func TestASecondGroupIsSeenThoughBothRestart(t *testing.T) {
	meetAfterRestarts(t, 1, false)
	meetAfterRestarts(t, 3, true)
}

// presentBoots is where the present group's runs are numbered from. Real ones are random, so no two groups have the same.
const presentBoots = 1 << 12

// replaceVoters restarts a trio, and then gives some followers' votes to nodes that a snapshot of it does not know.
func replaceVoters(t *testing.T, joiners ...id.Node) *cluster {
	c, nodes := newTrio(t), []id.Node{"a", "b", "c"}
	c.boots = presentBoots
	leader := c.node(c.cutPower(nodes).options.Self)
	followers := slices.DeleteFunc(nodes, func(name id.Node) bool { return name == leader.name })
	c.commitAt(leader, passAll)
	for i, name := range joiners {
		for _, change := range []Change{{Op: Add, Node: name, Site: id.Site(name), Kind: Full}, {Op: Promote, Node: name}, {Op: Remove, Node: followers[i]}} {
			leader.step(func(g *Group) { g.Recorded(c.now, g.configuration.At.Index, g.configuration.VoterNodes()) })
			leader.change(change)
			c.runFor(time.Second, c.settle)
		}
	}
	c.commitAt(leader, passAll)
	return c
}

// shareVoters has a second group on a, b and c take a write, and then meet the present one, of which a is a voter too.
func shareVoters(t *testing.T, boots Boot, running bool, joiners ...id.Node) {
	meetASecondGroup(t, replaceVoters(t, joiners...), boots, running, joiners...)
}

func meetASecondGroup(t *testing.T, present *cluster, boots Boot, running bool, joiners ...id.Node) {
	c, nodes := newTrio(t), []id.Node{"a", "b", "c"}
	present.crash(nodes)
	c.boots = boots
	c.commitAt(c.node(c.cutPower(nodes).options.Self), passAll)
	c.now, c.boots = max(c.now, present.now), c.boots+present.boots
	if !running {
		c.crash(nodes)
		c.start(nodes, "")
	}
	for i := len(nodes); i < len(c.nodes); i++ {
		c.nodes[i] = present.nodes[i]
		c.nodes[i].cluster = c
	}
	all, before := slices.Concat(nodes, joiners), map[id.Node]Position{}
	for _, name := range all {
		before[name] = c.node(name).group.last()
	}
	c.announce(all)
	c.runFor(10*time.Second, c.settle)
	seen := slices.ContainsFunc(c.nodes, func(n *node) bool { return n.group.forked })
	for _, name := range all {
		if seen { // That member's node tells the others.
			c.node(name).step(func(g *Group) { g.Forked(c.now) })
		}
		if g := c.node(name).group; !g.forked || !g.copy.present || !g.holds(before[name]) {
			t.Errorf("the two histories have become one: %s", c.node(name).describe())
		}
	}
}

// Entries of both would have the same index and term, so a shared voter would take one log for the other's beginning.
func TestTwoGroupsThatShareVotersBothStop(t *testing.T) {
	for _, running := range []bool{true, false} {
		for _, boots := range []Boot{presentBoots / 2, presentBoots * 2} {
			shareVoters(t, boots, running, "d")
			shareVoters(t, boots, running, "d", "e")
		}
	}
}

func TestASecondGroupThatIsDownStopsOneThatHasCompactedItsLog(t *testing.T) {
	present := replaceVoters(t, "d", "e")
	for _, n := range present.nodes {
		n.step(func(g *Group) { g.Retain(present.now, 1) })
	}
	for range 20 {
		present.commitAt(present.node(present.node("d").group.leader.node), passAll)
	}
	meetASecondGroup(t, present, presentBoots/2, false, "d", "e")
}

// They have given one ID to two nodes.
func TestTwoHistoriesWithOtherMembersBothStop(t *testing.T) {
	nodes, spares := []id.Node{"a", "b", "c"}, []id.Node{"d", "e"}
	var sides [2]*cluster
	for i, added := range spares {
		c := &cluster{t: t}
		c.form(1, nodes, nil, spares)
		leader := c.node("a").group
		if i == 1 {
			leader = c.cutPower(nodes)
		}
		c.node(leader.options.Self).change(Change{Op: Add, Node: added, Site: id.Site(added), Kind: Full})
		c.runFor(time.Second, c.settle)
		sides[i] = c
	}
	for i, c := range sides {
		theirs, own := sides[1-i].node("a").group.configuration, c.node("b").group.configuration
		c.deliver([]envelope{{spares[1-i], Packet{"b", encode(&message{body: &configurationNotice{theirs}})}}})
		if g := c.node("b").group; !g.forked || g.configuration != own {
			t.Errorf("it has heard of %v: %s", theirs, c.node("b").describe())
		}
	}
}

// Nothing shows any more whether the configuration has come from the voter's.
func TestAVoterNeverGivesWayToAHistoryThatHasForgottenIt(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	c.crash([]id.Node{"a", "b"})
	g := c.node("c").group
	far := g.configuration.clone()
	far.At = Position{1 << 20, 1 << 20}
	for i := range id.Term(lineage.MaxRestarts + lineage.MaxOutlines + 1) {
		far.Restarts = far.Restarts.With(lineage.Restart{Nonce: 1, Term: 10 + i, FromIndex: 500 + id.Index(i), FromTerm: 9 + i})
	}
	testkit.Check(t, g.Receive(c.now, "a", encode(&message{body: &configurationNotice{far}})))
	c.runFor(time.Minute, c.settle)
	if g.self != 0 || g.Err() != nil || !g.copy.present || g.configuration.At == far.At {
		t.Errorf("the error is %v: %s", g.Err(), c.node("c").describe())
	}
	c.start([]id.Node{"b"}, "")
	c.runFor(time.Minute, c.settle)
	for _, g := range []*Group{g, c.node("b").group} {
		if !g.forked || !g.copy.present {
			t.Errorf("more than f voters are up, and %s", c.node(g.options.Self).describe())
		}
	}
}

// It is one fault, however old the disk is.
func TestOneDiskThatTheGroupHasForgottenStopsNothing(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	c.crash([]id.Node{"c"})
	for range lineage.MaxRestarts + lineage.MaxOutlines + 1 {
		c.node("a").step(func(g *Group) { // stands for a restart
			next := g.configuration.clone()
			next.Restarts = next.Restarts.With(lineage.Restart{Nonce: next.Restarts.Count + 1, Term: g.term, FromIndex: next.At.Index, FromTerm: next.At.Term})
			g.run(c.now, func() { g.proposeConfiguration(next) })
		})
		c.settle()
	}
	c.start([]id.Node{"c"}, "")
	old := c.node("c").group
	c.node("c").group = nil // so that its error is not the test's
	for range 3 {
		old.Tick(c.now)
		for _, p := range old.Outbox() {
			c.deliver([]envelope{{"c", p}})
		}
		c.node("a").sync()
		c.node("b").sync()
		for _, e := range c.take(func(e envelope) bool { return e.To == "c" }) {
			testkit.Check(t, old.Receive(c.now, e.from, e.Data))
		}
	}
	c.runFor(time.Minute, c.settle)
	if c.node("a").group.lead == nil || !errors.Is(old.Err(), ErrTooOld) {
		t.Errorf("want c to give way, and got %v; %s", old.Err(), c.node("a").describe())
	}
}

// With f = 0, a former member's one disk is all of its voters, so it looks like a group that was down.
func TestALoneFormerMemberThatTheGroupHasForgottenStopsNothing(t *testing.T) {
	c := &cluster{t: t}
	c.form(0, []id.Node{"a"}, nil, []id.Node{"b"})
	c.crash([]id.Node{"a"})
	c.start([]id.Node{"a"}, "")
	a := c.node("a")
	far := a.group.configuration.clone()
	far.At, far.Members[0].Node, far.Members[0].ID = Position{1 << 20, 1 << 20}, "b", far.newID()
	for i := range id.Term(lineage.MaxRestarts + lineage.MaxOutlines + 1) {
		far.Restarts = far.Restarts.With(lineage.Restart{Nonce: 1, Term: 10 + i, FromIndex: 500 + id.Index(i), FromTerm: 9 + i})
	}
	testkit.Check(t, a.group.Receive(c.now, "b", encode(&message{body: &configurationNotice{far}})))
	if a.group.forked {
		t.Error("it declares a fork, though the configuration has come from its own")
	}
	if g := a.group; !errors.Is(g.Err(), ErrTooOld) || !g.copy.present {
		t.Errorf("its copy is not kept: %s", a.describe())
	}
}

// All voters go back to a moment since which the members have not changed, so no configuration shows it. But d has not gone back.
func TestACopyThatIsAheadOfAllVotersNeitherAnswersNorIsErased(t *testing.T) {
	for name, test := range map[string]struct {
		handovers []id.Node
		restarts  bool
		misses    int // writes, while it is out of reach
	}{
		"it ran on":                           {},
		"it has restarted":                    {restarts: true},
		"it has had the term that comes next": {handovers: []id.Node{"b", "a"}, misses: 1},
		"the voters have overtaken it":        {misses: 10},
		"it has restarted and been overtaken": {restarts: true, misses: 10},
	} {
		c, voters := newTrio(t), []id.Node{"a", "b", "c"}
		d := c.node("d")
		c.node("a").change(Change{Op: Add, Node: "d", Site: "d", Kind: Full})
		c.runFor(time.Second, c.settle)
		c.savedDisks = map[string]storedDisk{}
		for _, name := range voters {
			c.savedDisks[string(name)] = c.node(name).disk.clone()
		}
		recorded := d.group.configuration
		for _, to := range test.handovers {
			c.node(d.group.leader.node).step(func(g *Group) { testkit.Must(g.Handover(c.now, to, Swap{})) })
			c.runFor(time.Second, c.settle)
		}
		var written Position
		for range 6 {
			written = c.commitAt(c.node("a"), passAll)
		}
		c.crash(voters)
		if test.restarts {
			c.crash([]id.Node{"d"})
			c.start([]id.Node{"d"}, "")
		}
		g := d.group
		d.mayFail = true
		c.start(voters, "saved")
		if test.misses > 0 {
			passes := c.split([]id.Node{"d"})
			c.runWithCatalog(10*time.Second, recorded, passes)
			for range test.misses {
				c.commitAt(c.node(c.node("a").group.leader.node), passes)
			}
			for _, n := range c.nodes {
				n.believe([]id.Node{"a", "b", "c", "d"}, true)
			}
		}
		c.runWithCatalog(10*time.Second, recorded, passAll)
		if !errors.Is(g.Err(), ErrTooOld) || g.copy.applied != written || c.node("a").group.leader.id == 0 {
			t.Errorf("%s, and the error is %v: %s\n%s", name, g.Err(), d.describe(), c.node("a").describe())
		}
	}
}

// A voter has committed an entry that the others have lost with their memory, and they have gone on.
func TestAVoterWhoseCommittedEntryIsReplacedStopsTheGroup(t *testing.T) {
	replaceACommittedEntry(t, 0)
	replaceACommittedEntry(t, 3)
}

func replaceACommittedEntry(t *testing.T, writes int) {
	c := newTrio(t)
	recorded := c.node("a").group.configuration
	written := c.commitAt(c.node("a"), func(e envelope) bool { return e.To != "c" })
	c.restoreMemory([]id.Node{"b"}, false)
	passes := c.split([]id.Node{"a"})
	c.runWithCatalog(10*time.Second, recorded, passes)
	for range writes {
		c.commitAt(c.node(c.node("b").group.leader.node), passes)
	}
	for _, n := range c.nodes {
		n.believe([]id.Node{"a", "b", "c"}, true)
	}
	for range 100 { // It could otherwise refuse the leader's entries without end.
		c.deliver(c.take(passAll))
		c.now += 10 * time.Millisecond
		for _, n := range c.nodes {
			n.step(func(g *Group) { g.Tick(c.now) })
			n.sync()
		}
	}
	if !c.node("a").group.holds(written) || slices.ContainsFunc(c.nodes[:3], func(n *node) bool { return !n.group.forked }) {
		t.Errorf("%s\n%s", c.node("a").describe(), c.node("b").describe())
	}
}

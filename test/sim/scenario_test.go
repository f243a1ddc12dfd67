package sim

import (
	"cmp"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// These tests script one fault each. Their times are simulated, so they count
// round trips and do not depend on the machine.

const ocean = 110 * time.Millisecond // one way

// scene is a formed group under load, whose nodes are all an ocean apart.
type scene struct {
	*world
	t                        *testing.T
	primary, backup, witness *node
}

func newScene(t *testing.T, f int) *scene {
	// The trips are counted for one schedule. In another, a change of the floor may happen to be in the way.
	seed := cmp.Or(*firstSeed, 1)
	config := Config{Seed: seed, GroupOnly: true}
	if *trace {
		config.Trace = os.Stdout
	}
	w := newWorld(config, rand.New(rand.NewPCG(seed, 0)), f)
	s := &scene{world: w, t: t, primary: w.nodes[0], backup: w.nodes[1], witness: w.nodes[2*f]}
	s.setDelays(ocean)
	for _, n := range w.nodes {
		n.boot()
	}
	s.primary.found()
	w.hints = []id.Node{s.primary.name, s.backup.name}
	w.every(10*time.Millisecond, w.serveClients)
	w.every(50*time.Millisecond, w.publishVoters)
	for i, n := range w.nodes[1 : 2*f+1] {
		kind := group.Full
		if i >= f {
			kind = group.Witness
		}
		s.change(group.Change{Op: group.Add, Node: n.name, Site: n.site, Kind: kind})
		s.change(group.Change{Op: group.Promote, Node: n.name})
	}
	w.formed = true
	s.wait(2 * time.Second)
	clear(w.Counts)
	return s
}

func (s *scene) setDelays(delay time.Duration) {
	for _, a := range s.nodes {
		for _, b := range s.nodes {
			s.network.link(a, b).delay = delay
		}
	}
}

func (s *scene) change(c group.Change) {
	s.until("change", func() (done bool) {
		s.primary.step(func(g *group.Group) { done, _ = g.Change(s.primary.now(), c) })
		return done
	})
}

func (s *scene) wait(d time.Duration) {
	s.t.Helper()
	s.runFor(d)
	if s.err != nil {
		s.t.Fatal(s.err)
	}
}

// until returns how long a condition took to come true.
func (s *scene) until(goal string, reached func() bool) time.Duration {
	s.t.Helper()
	began := s.now
	s.runUntil(goal, reached)
	s.wait(0)
	return s.now - began
}

func (s *scene) expect(kind string, want int) {
	s.t.Helper()
	if got := s.Counts[kind]; got != want {
		s.t.Errorf("%q happened %d times, want %d", kind, got, want)
	}
}

// expectPrimary waits for a node to be told to lead, within so many one-way trips.
func (s *scene) expectPrimary(n *node, fixed time.Duration, trips int) {
	s.t.Helper()
	took := s.until("get a new primary", func() bool { return n.leading != 0 })
	s.t.Logf("%s leads after %v", n.name, took)
	// A trip may take a tenth longer than its link's delay, and there are syncs.
	if limit := fixed + time.Duration(trips)*ocean*11/10 + 50*time.Millisecond; took > limit {
		s.t.Errorf("that is more than %d trips", trips)
	}
}

func (s *scene) expectWrites() {
	s.t.Helper()
	before := s.checker.commit()
	s.wait(time.Second)
	if s.checker.commit() < before+10 {
		s.t.Error("writes have stopped")
	}
}

func TestFailoverTakesOneElection(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		s := newScene(t, f)
		s.primary.powerOff()
		// The last heartbeat, a pre-vote each way, and the vote. With f=1 that comes unasked, behind the second pre-vote.
		s.expectPrimary(s.backup, detection, 1+2+(f-1))
		s.expect("elected", 1)
	}
}

func TestAWitnessThatIsAheadLetsTheCopyWin(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.network.link(s.primary, s.backup).cut = true
	s.wait(300 * time.Millisecond)
	s.primary.powerOff()
	s.expectPrimary(s.backup, detection, 1+2) // the entries and the vote follow its pre-vote
	s.expect("elected", 1)
}

func TestTheCopyNearestToALostLeaderWinsEvenWithAShorterLog(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	far, near := s.backup, s.witness
	s.change(group.Change{Op: group.Add, Node: near.name, Site: near.site, Kind: group.Full})
	s.network.link(s.primary, near).delay, s.network.link(near, s.primary).delay = ocean/20, ocean/20
	s.wait(10 * time.Second)
	s.network.link(s.primary, near).cut = true
	s.wait(200 * time.Millisecond)
	s.primary.powerOff()
	s.until("get a new primary", func() bool { return near.leading != 0 || far.leading != 0 })
	if far.leading != 0 {
		t.Error("the distant copy leads")
	}
	s.expect("elected", 1)
}

func TestHandoverTakesOneTrip(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.clients = false
	s.until("drain", func() bool { return s.checker.commit() == s.primary.log().Last() })
	s.primary.step(func(g *group.Group) {
		if _, err := g.Handover(s.primary.now(), s.backup.name, group.Swap{}); err != nil {
			t.Error(err)
		}
	})
	s.expectPrimary(s.backup, 0, 1)
}

// The old quorum is on one side of the ocean and the new one on the other.
func TestAHandoverCarriesTheQuorumAcrossInOneTrip(t *testing.T) {
	t.Parallel()
	const near = 5 * time.Millisecond
	s := newScene(t, 1)
	beside := s.nodes[3]
	for _, pair := range [][2]*node{{s.primary, s.witness}, {s.backup, beside}} {
		s.network.link(pair[0], pair[1]).delay, s.network.link(pair[1], pair[0]).delay = near, near
	}
	s.change(group.Change{Op: group.Add, Node: beside.name, Site: beside.site, Kind: group.Witness})
	s.wait(3 * time.Second)
	s.handOver(s.primary, s.backup.name, group.Swap{In: beside.name, Out: s.witness.name})
	s.expectPrimary(s.backup, 4*near, 1)
	before := s.checker.commit()
	if took := s.until("commit", func() bool { return s.checker.commit() > before+1 }); took > ocean {
		t.Errorf("the first commits took %v, so they crossed the ocean", took)
	}
	if configuration := s.backup.group.Summary().Configuration; !configuration.On(beside.name).Voter || configuration.On(s.witness.name).Voter {
		t.Errorf("the configuration is %v", configuration)
	}
	s.expect("elected", 1)
}

// The swap is chosen before the primary drains, and its incoming voter may have got its vote since.
func TestASwapThatAddsNoVoterTakesNoneAway(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.clients = false
	s.until("fall silent", func() bool { return s.converged() && s.asleep() })
	s.backup.powerOff() // which nobody has noticed yet
	s.network.link(s.primary, s.witness).alive = false
	s.handOver(s.primary, s.backup.name, group.Swap{In: s.backup.name, Out: s.witness.name})
	s.network.link(s.primary, s.witness).alive, s.clients = true, true
	s.wait(10 * time.Second)
	s.expectWrites()
}

func TestANewCopyIsRememberedAsWhole(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.clients = false
	s.until("fall silent", func() bool { return s.converged() && s.asleep() })
	added := s.nodes[3]
	s.change(group.Change{Op: group.Add, Node: added.name, Site: added.site, Kind: group.Full})
	s.until("record the copy", func() bool {
		m := s.witness.group.Summary().Configuration.On(added.name)
		return m != nil && m.Checkpointed
	})
}

func TestOneCutLinkUnseatsNobody(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.network.setCut(s.backup, s.primary, true)
	s.wait(20 * time.Second)
	s.expectWrites()
	s.network.setCut(s.backup, s.primary, false)
	s.wait(5 * time.Second)
	s.expectWrites()
	s.expect("elected", 0)
}

func TestAnEntryThatTakesAMinuteToArriveUnseatsNobody(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	for _, follower := range []*node{s.backup, s.witness} {
		s.network.link(s.primary, follower).clearAt = s.now + time.Minute
	}
	s.wait(time.Second)
	s.clients = false
	s.wait(time.Minute)
	s.clients = true
	s.expectWrites()
	s.expect("elected", 0)
}

func TestALeaderThatCannotHearStepsDownForGood(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.network.setCut(s.backup, s.primary, true)
	s.network.setCut(s.witness, s.primary, true)
	s.wait(20 * time.Second)
	s.expectWrites()
	s.expect("resigned", 1)
	s.expect("elected", 1)
}

func TestAWitnessThatAloneHasAQuorumKeepsTheLead(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	for _, a := range s.nodes {
		for _, b := range s.nodes {
			s.network.setCut(a, b, a != b && a != s.witness && b != s.witness)
		}
	}
	s.wait(20 * time.Second)
	s.expect("elected", 1)
	s.expect("handover", 0)
	s.heal()
	s.wait(5 * time.Second)
	s.expectWrites()
}

// Only a leader of an earlier version takes its followers' grants for a lease.
func TestALeaseAnswersReadsAndIsNotRenewedWithoutThem(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	for range 200 {
		s.primary.step(func(g *group.Group) { g.WantConfirmation(s.primary.now()) })
		s.wait(10 * time.Millisecond)
		if s.checker.record(s.primary).lease.until <= s.primary.now() {
			t.Fatal("there is a gap between leases")
		}
	}
	s.clients = false
	s.until("fall silent", func() bool { return s.converged() && s.asleep() })
	s.wait(time.Second)
	if s.checker.record(s.primary).lease.until > s.primary.now() {
		t.Error("an idle leader holds a lease")
	}
}

func TestAProofOfACleanStopWorksOnce(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	n := s.backup
	s.checker.leaving(n)
	n.whenLeft = n.halt
	n.step(func(g *group.Group) { g.Leave(n.now()) })
	s.until("stop", func() bool { return !n.up })
	s.copyDisk(n)
	n.boot()
	s.wait(3 * time.Second)
	s.expect("resumed", 1)
	s.expect("replaced", 0)

	n.powerOff()
	n.disk, n.harmed = n.old[0], true
	n.boot()
	s.until("rejoin", func() bool { return s.Counts["promoted"] == 1 })
	s.expect("resumed", 1)
	s.expect("replaced", 1)
}

// The primary and the backup alone have the last entries. The backup forgets them
// while the primary is away, and must not form a quorum with the witness.
func TestAnOldDiskWaitsForTheMemberThatKnowsBetter(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.copyDisk(s.backup)
	s.network.setCut(s.primary, s.witness, true)
	s.expectWrites()
	s.primary.powerOff()
	s.backup.powerOff()
	s.backup.disk, s.backup.harmed = s.backup.old[0], true
	s.backup.boot()
	s.wait(30 * time.Second)
	s.expect("elected", 0)
	for _, n := range []*node{s.backup, s.witness} {
		if status := n.group.Status(); !status.Stuck || status.Problem == "" {
			t.Errorf("%s says %+v", n.name, status.Summary)
		}
	}
	s.heal()
	s.wait(10 * time.Second)
	s.expectWrites()
}

// Both followers restart within the lease that a paused primary would have, if it were of an earlier version.
func TestARestartedMemberKeepsThePromiseThatItHasForgotten(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.setDelays(time.Millisecond)
	s.wait(time.Second)
	s.primary.step(func(g *group.Group) { g.WantConfirmation(s.primary.now()) })
	s.wait(20 * time.Millisecond)
	s.primary.paused = true
	for _, n := range []*node{s.backup, s.witness} {
		s.network.link(n, s.primary).alive = false
	}
	for _, n := range []*node{s.backup, s.witness} {
		s.checker.leaving(n)
		n.whenLeft = n.restart
		n.step(func(g *group.Group) { g.Leave(n.now()) })
		s.wait(40 * time.Millisecond)
	}
	s.expect("resumed", 2)
	s.until("get a new primary", func() bool { return s.backup.leading != 0 })
}

// A lost witness is demoted, and comes back in time to acknowledge that. If this
// committed the change, it would be on one voter's disk alone.
func TestALeavingVoterCannotCommitItsOwnDeparture(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.network.setCut(s.witness, s.primary, true)
	s.wait(time.Second)
	s.clients = false
	s.wait(5 * time.Second)
	s.network.link(s.primary, s.backup).clearAt = s.now + 2*time.Second
	s.primary.step(func(g *group.Group) {
		if _, err := g.Change(s.primary.now(), group.Change{Op: group.Demote, Node: s.witness.name}); err != nil {
			t.Error(err)
		}
	})
	s.network.setCut(s.witness, s.primary, false)
	demoted := func() bool { return !s.checker.configuration.On(s.witness.name).Voter }
	s.until("demote it", demoted)
	if at := s.checker.configuration.At.Index; s.backup.log().Last() < at {
		t.Errorf("entry %d is committed, and only the primary of the two voters has it", at)
	}
}

func TestARemovedMemberIsToldUntilItHears(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	spare := s.nodes[3]
	s.change(group.Change{Op: group.Add, Node: spare.name, Site: spare.site, Kind: group.Full})
	s.clients = false
	s.until("converge", s.converged)
	s.catalog.downUntil = group.Never
	for _, n := range s.nodes {
		s.network.link(n, spare).cut = true // and nobody notices
	}
	s.change(group.Change{Op: group.Remove, Node: spare.name})
	s.wait(15 * time.Second)
	for _, n := range s.nodes {
		s.network.link(n, spare).cut = false
	}
	s.until("tell it, and fall silent", func() bool { return s.converged() && s.asleep() })
}

// The others give up telling a removed member before it can hear them.
func TestARemovedMemberThatWasNeverToldFindsOut(t *testing.T) {
	t.Parallel()
	for name, byCatalog := range map[string]bool{"from the catalog": true, "when it reports to its leader": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 1)
			spare := s.nodes[3]
			s.change(group.Change{Op: group.Add, Node: spare.name, Site: spare.site, Kind: group.Full})
			s.clients = false
			s.until("converge", s.converged)
			if !byCatalog {
				s.catalog.downUntil = group.Never
			}
			for _, n := range s.nodes {
				s.network.link(n, spare).cut = true // and nobody notices
			}
			s.change(group.Change{Op: group.Remove, Node: spare.name})
			s.wait(2 * time.Minute)
			for _, n := range s.nodes {
				s.network.link(n, spare).cut = false
			}
			if !byCatalog { // it reports that it could no longer be elected
				s.network.setCut(spare, s.backup, true)
				s.network.setCut(spare, s.witness, true)
			}
			s.until("tell it, and fall silent", func() bool { return s.converged() && s.asleep() })
		})
	}
}

// Followers do not talk to each other. The transferee hears each of three say farewell,
// and misses the one message that would have told it of the return.
func TestAHandoverSucceedsAfterARollingRestart(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	for _, n := range s.nodes[2:5] {
		out, back := s.network.link(n, s.backup), s.network.link(s.backup, n)
		s.checker.leaving(n)
		back.cut = true // and nobody notices
		n.whenLeft = func() { out.cut = true; n.restart() }
		n.step(func(g *group.Group) { g.Leave(n.now()) })
		s.wait(5 * time.Second)
		out.cut, back.cut = false, false
	}
	s.expect("resumed", 3)
	s.handOver(s.primary, s.backup.name, group.Swap{})
	s.until("hand over", func() bool { return s.backup.leading != 0 })
}

package sim

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/endorse"
)

func TestLeasesConfirmNoStaleRead(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]Config{
		"suspicions": {Suspicious: true}, "migration": {Migrates: true}, "clean stops": {Restarts: true},
		"crashes": {Crashes: true},
	} {
		t.Run(name, func(t *testing.T) {
			config.GroupOnly, config.Leases = true, true
			sample(t, config, "leases confirmed", "leases confirmed amid a change", "one lease of a deposed leader", "handover")
		})
	}
}

// These script one clause of the rule each. The checker fails them if a stale read is confirmed.

func atOnce() time.Duration { return 0 }

// leasedRead makes a read at the first primary, and reports whether its leases have confirmed it.
func (s *scene) leasedRead() bool {
	s.t.Helper()
	before := s.Counts["leases confirmed"]
	s.beginGatewayRead().checkLeases(s.primary, atOnce)
	s.wait(time.Millisecond)
	return s.Counts["leases confirmed"] > before
}

// newQuickScene has an idle group that elects in a few milliseconds. Its voters' clocks are fast, and its leases' slow.
func newQuickScene(t *testing.T) (*scene, timekeepers) {
	t.Parallel()
	s := newScene(t, 1)
	s.setDelays(100 * time.Microsecond)
	keepers := s.primary.timekeepers()
	s.clients, s.backup.rate, s.witness.rate, keepers.own.rate = false, 1+maxDrift, 1+maxDrift, 1-maxDrift
	s.wait(2 * time.Second)
	return s, keepers
}

func newLeasedScene(t *testing.T) (*scene, timekeepers) {
	s, keepers := newQuickScene(t)
	if first, second := s.leasedRead(), s.leasedRead(); first || !second {
		t.Fatal("the first read must only ask for the leases, and the second have them")
	}
	return s, keepers
}

// depose has the others elect a leader as soon as they may. The primary never finds out.
func (s *scene) depose() {
	s.t.Helper()
	s.separate([]*node{s.primary}, []*node{s.backup, s.witness})
	for _, n := range []*node{s.backup, s.witness} { // Waiting for its heartbeats would outlast any promise.
		s.network.link(n, s.primary).alive = false
		n.step(func(g *group.Group) { g.LivenessChanged(n.now(), s.primary.name) })
	}
	for term := s.checker.elected; s.checker.elected == term; {
		s.wait(100 * time.Microsecond)
	}
	if s.primary.group.Claim() == nil {
		s.t.Fatal("the old leader knows that it is deposed")
	}
}

func TestLeasesEndBeforeAnybodyIsElected(t *testing.T) {
	s, _ := newLeasedScene(t)
	s.depose()
	for range 300 { // These also ask the voters again.
		s.leasedRead()
	}
}

func TestLeasesOutliveAStopOfThePrimarysClock(t *testing.T) {
	s, keepers := newLeasedScene(t)
	keepers.own.stop()
	s.depose()
	keepers.own.resume()
	s.leasedRead()
	s.expect("one lease of a deposed leader", 1)
}

func TestLeasesOutliveAStopOfTheSecondClock(t *testing.T) {
	s, keepers := newLeasedScene(t)
	keepers.second.stop()
	s.depose()
	keepers.second.resume()
	s.leasedRead()
	s.expect("one lease of a deposed leader", 1)
}

func TestLeasesNeedTwoHosts(t *testing.T) {
	for name, host := range map[string]string{"the same": "first", "an undeclared one": ""} {
		t.Run(name, func(t *testing.T) {
			s, keepers := newLeasedScene(t)
			keepers.second.lease.Host = host
			keepers.own.stop()
			keepers.second.stop()
			s.depose()
			keepers.own.resume()
			keepers.second.resume()
			s.leasedRead()
			s.expect("one lease of a deposed leader", 1)
		})
	}
}

func TestLeasesAreTimedFromTheQuestion(t *testing.T) {
	s, keepers := newQuickScene(t)
	claim := s.primary.group.Claim()
	keepers.own.check(claim, atOnce)
	renewal, _ := keepers.second.lease.Renew(keepers.second.now())
	var delayed endorse.Endorsement
	s.witness.step(func(g *group.Group) { delayed = g.Promise(s.witness.now(), claim.Lead) })
	s.wait(time.Millisecond)
	keepers.own.stop()
	s.depose()
	keepers.own.resume()
	keepers.second.lease.Promised(keepers.second.now(), renewal, delayed)
	s.leasedRead()
	s.expect("one lease of a deposed leader", 1)
}

func TestLeasesEndWithAHandover(t *testing.T) {
	s, keepers := newLeasedScene(t)
	claim := s.primary.group.Claim()
	s.handOver(s.primary, s.backup.name, group.Swap{})
	s.until("hand over", func() bool { return s.backup.leading != 0 })
	if !endorse.Leased(keepers.own.check(claim, atOnce), keepers.second.check(claim, atOnce)) {
		t.Fatal("the handover has waited for the leases to run out")
	}
	if s.leasedRead() {
		t.Error("the old leader confirms a read")
	}
}

func TestLeasesDoNotKeepALostLeader(t *testing.T) {
	s, keepers := newLeasedScene(t)
	claim := s.primary.group.Claim()
	s.every(10*time.Millisecond, func() { keepers.second.check(claim, atOnce) })
	s.primary.powerOff()
	s.until("get a new primary", func() bool { return s.backup.leading != 0 })
}

// TestEachClauseOfTheLeasesRuleIsNeeded takes each clause out of the product, and expects its script to fail.
// Package lease tests that both checks follow the read's arrival.
func TestEachClauseOfTheLeasesRuleIsNeeded(t *testing.T) {
	const rule, voter = "internal/endorse/lease.go", "internal/consensus/group/endorse.go"
	const noClaim = "	if g.err != nil || !g.established() {\n		return nil\n	}\n" +
		"	claim := &endorse.Claim{Lead: g.Endorsement().Of}"
	const oldClaim = "	claim := &endorse.Claim{Lead: g.Endorsement().Of}\n" +
		"	if g.lead == nil { claim.Term, claim.Leader = g.resigned, g.self }"
	expectScriptsToFail(t, "TestLeases", map[string]clause{
		"own lease":    {mutation{file: rule, old: "own.Holds && "}, "OutliveAStopOfTheSecond"},
		"second lease": {mutation{file: rule, old: "second.Holds && "}, "OutliveAStopOfThePrimarys"},
		"two hosts":    {mutation{file: rule, old: "a.Host != b.Host && "}, "NeedTwoHosts"},
		"declared":     {mutation{file: rule, old: ` && b.Host != ""`}, "NeedTwoHosts"},
		"expiry":       {mutation{file: rule, old: "now < p.until", new: "true"}, "EndBefore"},
		"drift":        {mutation{file: rule, old: "= 480 *", new: "= 500 *"}, "EndBefore"},
		"quorum":       {mutation{file: rule, old: "claim.ConfirmedBy(lasting)", new: "len(lasting) > 0"}, "EndBefore"},
		"from the ask": {mutation{file: rule, old: "r.askedAt +", new: "now +"}, "AreTimedFrom"},
		"promise":      {mutation{file: voter, old: "g.promiseLeader(now)"}, "EndBefore"},
		"its leader":   {mutation{file: voter, old: "e.Of != lead || lead.Term == 0", new: "false"}, "DoNotKeep"},
		"fresh claim":  {mutation{file: voter, old: noClaim, new: oldClaim}, "EndWithAHandover"},
	})
}

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// [Run] heals everything before it demands progress. Here up to f members are lost in the middle
// of moves and drains, and stay lost until the group takes writes again and has replaced them.
func TestAGroupReplacesMembersThatNeverReturn(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 59, 1096, 1191, 1393, 1571} {
		if err := loseForGood(seed); err != nil {
			t.Error(err)
		}
	}
}

func loseForGood(seed uint64) error {
	rng := rand.New(rand.NewPCG(seed, 0))
	f := []int{1, 1, 2}[rng.IntN(3)]
	w := newWorld(Config{Seed: seed, Migrates: rng.IntN(2) == 0}, rng, f) // which only gives it more sites
	w.Migrates, w.faults = false, []func(*node){func(*node) {}}
	w.reconciler = &reconciler{w: w, maxCopies: f + 1 + rng.IntN(3)}
	w.form()
	for episode := 0; episode < 3 && w.err == nil; episode++ {
		w.storm = true
		w.runFor(time.Second + w.upTo(8*time.Second))
		if w.oneIn(2) {
			w.awaitAChange()
		}
		w.loseMembers()
		if w.oneIn(2) {
			w.runFor(w.upTo(5 * time.Second))
		}
		w.storm = false
		committed := w.checker.commit()
		w.runUntil("take writes again", func() bool { return w.checker.commit() > committed+10 && w.hasPrimary() })
		w.clients = false
		for end := w.now + 150*time.Second; w.now < end && w.err == nil && !w.repaired(); {
			w.runFor(time.Second)
		}
		w.runUntil("replace its lost members", w.repaired)
		w.clients = true
		if w.err == nil {
			w.heal()
			w.runUntil("take them back", w.staffed)
		}
	}
	if last := w.reconciler.last; w.err != nil {
		return fmt.Errorf("seed %d, f = %d: %w; it keeps trying action %d for %s %v", seed, f, w.err, last.Action, last.Node.Name, w.checker.configuration)
	}
	return nil
}

func (w *world) awaitAChange() {
	for end := w.now + 10*time.Second; w.now < end && w.err == nil && w.leader() != nil; w.runFor(10 * time.Millisecond) {
		if voters, fullSites := countVoters(w.leader().group.Summary().Configuration); voters != 2*w.f+1 || fullSites <= w.f {
			w.runFor(w.upTo(500 * time.Millisecond))
			return
		}
	}
}

// loseMembers lets each victim restart a few times first, as a failing machine does.
func (w *world) loseMembers() {
	var lost []*node
	for range w.f {
		n := w.byName[pick(w, w.checker.configuration.Members...).Node]
		if leader := w.leader(); leader != nil && w.oneIn(2) {
			n = leader
		}
		if slices.Contains(lost, n) {
			continue
		}
		for lost = append(lost, n); w.oneIn(2); w.runFor(w.outage() / 2) {
			n.powerOff()
			w.runFor(w.outage())
			n.boot()
		}
		n.powerOff()
		if w.oneIn(2) {
			w.runFor(w.outage())
		}
	}
}

func (w *world) hasPrimary() bool { return w.leader() != nil && w.leader().leading != 0 }

func (w *world) repaired() bool {
	if !w.hasPrimary() {
		return false
	}
	voters, sites, copies := 0, map[id.Site]bool{}, map[id.Site]bool{}
	for _, n := range w.nodes {
		if n.up {
			sites[n.site] = true
		}
	}
	for _, m := range w.leader().group.Status().Members {
		if m.Up && m.CaughtUp && m.Voter {
			voters++
		}
		if m.Up && m.CaughtUp && m.Kind == group.Full && m.HasCopy {
			copies[m.Site] = true
		}
	}
	return voters >= min(len(sites), 2*w.f+1) && len(copies) > w.f
}

func TestAMemberThatKeepsCrashingIsReplaced(t *testing.T) {
	w := newWorld(Config{Seed: 1}, rand.New(rand.NewPCG(1, 0)), 1)
	w.reconciler = &reconciler{w: w, maxCopies: 2}
	w.form()
	members := w.checker.configuration.Members
	victim := w.byName[members[slices.IndexFunc(members, func(m group.Member) bool { return m.Node != w.leader().name })].Node]
	for crashes := 0; w.err == nil && w.checker.configuration.On(victim.name) != nil; crashes++ {
		if crashes == 12 {
			t.Fatalf("%s is still a member: %v", victim.name, w.checker.configuration)
		}
		victim.powerOff()
		victim.boot()
		w.runFor(4 * time.Second)
	}
	if w.err != nil {
		t.Error(w.err)
	}
}

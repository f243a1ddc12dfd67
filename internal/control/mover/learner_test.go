package mover

import (
	"testing"
	"time"
)

func TestANewWitnessIsGivenTimeToAnswer(t *testing.T) {
	for down, want := range map[time.Duration]Action{time.Millisecond: Wait, ReplaceLearnerAfter: Remove} {
		g := Group{F: 1, MaxCopies: 5, Primary: "a", Nodes: []Node{
			{Name: "a", Site: "a", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
			{Name: "b", Site: "b", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
			{Name: "c", Site: "c", Member: true, Down: down},
		}}
		if got := Next(g); got.Action != want {
			t.Errorf("silent for %v: got %+v, want action %v", down, got, want)
		}
	}
}

func TestNoiseInRoundTripsDoesNotChangeTheChoiceOfAWitness(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		old          Node
		chosen, next time.Duration
	}{
		"a repair, a little noise": {Node{Down: time.Minute}, 51 * ms, 50 * ms},
		"a repair, much noise":     {Node{Down: time.Minute}, 20 * ms, ms},
		"a drain":                  {Node{Draining: true, CaughtUp: true}, 51 * ms, 50 * ms},
		"a nearer site":            {Node{RTT: 65 * ms, CaughtUp: true}, 51 * ms, 52 * ms},
	} {
		tc.old.Name, tc.old.Site, tc.old.Member, tc.old.Voter = "c", "c", true, true
		g := Group{F: 1, MaxCopies: 5, Primary: "a", Nodes: []Node{
			{Name: "a", Site: "a", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
			{Name: "b", Site: "b", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
			tc.old,
			{Name: "d", Site: "d", Member: true, RTT: tc.chosen},
			{Name: "e", Site: "e", RTT: tc.next},
		}}
		if got := Next(g); got.Action != Wait {
			t.Errorf("%s: while d catches up, the step is %+v", name, got)
		}
	}
}

func TestALostVoterIsReplacedWhileAHandoverWaitsForItsTransferee(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1", "x1", "y1")
	w.settle()
	w.ask(MovePrimary, "y")
	w.TransfereeCold = true
	w.settle()
	w.at("c1").Down = ReplaceVoterAfter
	w.settle()
	if !w.Redundant() {
		t.Errorf("the group is %q, and c1 is lost", w.shape())
	}
}

func TestAWitnessIsNotDroppedForItsNeighboursSlowLinkWhileItJoins(t *testing.T) {
	g := Group{F: 1, MaxCopies: 5, Primary: "a", Nodes: []Node{
		{Name: "a", Site: "a", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
		{Name: "b", Site: "b", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
		{Name: "c", Site: "c", Member: true, Voter: true, CaughtUp: true, RTT: 60 * time.Millisecond},
		{Name: "d1", Site: "d", Member: true, Joining: true, Down: 1, RTT: 5 * time.Millisecond},
		{Name: "d2", Site: "d", RTT: 100 * time.Millisecond},
	}}
	g.LevelSites()
	if Next(g).Action != Wait {
		t.Errorf("the step is %+v", Next(g))
	}
}

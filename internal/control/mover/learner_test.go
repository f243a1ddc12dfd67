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

package inprocess

import (
	"testing"
	"time"
)

// flicker cuts links several times, each for long enough that a peer is down, but mostly not that it stops lingering.
func flicker(cut func(s *storm, victim, other *machine, isCut bool)) func(*storm, *machine) {
	return func(s *storm, victim *machine) {
		for range 4 {
			other := s.anyMachine()
			cut(s, victim, other, true)
			time.Sleep(600 * time.Millisecond)
			s.pause(2 * time.Second)
			cut(s, victim, other, false)
			s.pause(time.Second)
		}
	}
}

var flickers = faultsByName{
	"all links":  flicker(func(s *storm, m, _ *machine, cut bool) { s.isolate(m, cut) }),
	"a link out": flicker(func(s *storm, m, other *machine, cut bool) { s.sever(m, other, cut) }),
	"a link in":  flicker(func(s *storm, m, other *machine, cut bool) { s.sever(other, m, cut) }),
	"deaf": flicker(func(s *storm, m, _ *machine, cut bool) {
		for _, other := range s.machines {
			s.sever(other, m, cut)
		}
	}),
	"mute": flicker(func(s *storm, m, _ *machine, cut bool) {
		for _, other := range s.machines {
			s.sever(m, other, cut)
		}
	}),
}

// What was sent before such a cut arrives after it, on the same connection, perhaps when another member leads.
func TestBriefCutsKeepEveryPromise(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		declared := specWith([]string{sleepToDoze, "3s"}[seed%2], "")
		t.Log(runStormOf(t, seed, declared, flickers))
	})
}

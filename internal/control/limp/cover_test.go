package limp

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Pleas and their answers are delayed, reordered and lost, nodes restart, and what they know of each other is wrong.
func TestHalfOfASitesNodesAlwaysKeepTheirClients(t *testing.T) {
	type node struct {
		Cover
		name  id.Node
		began time.Duration
	}
	type message struct {
		at      time.Duration
		deliver func()
	}
	covered := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var now time.Duration
		var inFlight []message
		send := func(deliver func()) {
			if rng.IntN(10) > 0 {
				inFlight = append(inFlight, message{now + time.Duration(rng.ExpFloat64()*float64(CoverLasts/8)), deliver})
			}
		}
		anyHealth := func() Health {
			strain := float64(rng.IntN(2)) * rng.Float64()
			return Health{Strain: strain, Peak: strain}
		}
		nodes := make([]*node, 2+seed%3)
		for i := range nodes {
			nodes[i] = &node{name: id.Node(fmt.Sprint(i))}
		}
		for ; now < time.Minute; now += 20 * time.Millisecond {
			i, j := rng.IntN(len(nodes)), rng.IntN(len(nodes))
			from, askedAt := nodes[i], now-nodes[i].began
			if plea, asks := from.PleaTo(askedAt, anyHealth(), nodes[j].name, anyHealth()); asks && i != j {
				send(func() {
					if to := nodes[j]; to.Grant(now-to.began, anyHealth(), 0, from.name, plea) {
						send(func() { from.Granted(now-from.began, askedAt, to.name) })
					}
				})
			}
			if rng.IntN(100) == 0 {
				nodes[i] = &node{name: from.name, began: now}
			}
			sent := inFlight
			inFlight = nil
			for _, m := range sent {
				if m.at <= now {
					m.deliver()
				} else {
					inFlight = append(inFlight, m)
				}
			}
			parts := map[id.Node]int{}
			for _, n := range nodes {
				if by, is := n.By(now - n.began); is {
					parts[by]++
					parts[n.name]++
					covered++
					if parts[by] > 1 || parts[n.name] > 1 {
						t.Fatalf("seed %d, at %v: %s covers for %s, and one of them has another part too", seed, now, by, n.name)
					}
				}
			}
		}
	}
	if covered == 0 {
		t.Error("no node was ever covered")
	}
}

func TestClientsPassOnlyForAClearGainAndDoNotGoToAndFro(t *testing.T) {
	strained := func(share float64) Health { return Health{Strain: share, Peak: share} }
	var a, b Cover
	now := CoverLasts
	for _, step := range []struct {
		why      string
		own, its Health
		busy     float64
		want     bool
	}{
		{"a mild strain", strained(0.1), Health{}, 0, false},
		{"a forecast alone", Health{Forecast: 0.5}, Health{}, 0, false},
		{"the neighbour is little better", strained(0.4), strained(0.3), 0, false},
		{"it only looks better for being idle", strained(0.4), Health{Forecast: 0.3}, 0, false},
		{"it has no room", strained(0.4), Health{}, 0.7, false},
		{"two bad seconds", Health{Strain: 0.08, Peak: 0.4}, Health{}, 0.5, true},
		{"the clients have made it busier", strained(0.4), strained(0.3), 0.7, true},
		{"the node only looks better for being idle", Health{Forecast: 0.3}, Health{}, 0, true},
		{"the neighbour is full", strained(0.4), Health{}, 0.9, false},
		{"it was full a moment ago", strained(0.4), Health{}, 0, false},
		{"that is longer ago", strained(0.4), Health{}, 0, true},
		{"the node is calm again", strained(0.08), Health{}, 0, false},
	} {
		for end := now + coverPause*2/5; now < end; now += CoverLasts / 4 {
			if plea, asks := a.PleaTo(now, step.own, "b", step.its); asks && b.Grant(now, step.its, step.busy, "a", plea) {
				a.Granted(now, now, "b")
			}
		}
		if _, isCovered := a.By(now); isCovered != step.want {
			t.Errorf("%s: that the node is covered is %v", step.why, isCovered)
		}
	}
}

func TestACoverEndsAsSoonAsItsRenewalIsRefused(t *testing.T) {
	var c Cover
	c.Granted(time.Minute, time.Minute, "b")
	for _, from := range []id.Node{"c", "b"} {
		c.Refused(time.Minute, from)
		if _, isCovered := c.By(time.Minute); isCovered != (from == "c") {
			t.Errorf("after %s has refused, that the node is covered is %t", from, isCovered)
		}
	}
}

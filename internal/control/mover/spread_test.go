package mover

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

func TestASitesNodesShareServicesByCapacity(t *testing.T) {
	const services = 4000
	capacities, chosen := map[id.Node]float64{"paris-1": 8, "paris-2": 8, "paris-3": 16}, map[id.Node]float64{}
	for i := range services {
		g := Group{F: 1, MaxCopies: 5, Primary: "london-1", Nodes: []Node{
			{Name: "london-1", Site: "london", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
			{Name: "oslo-1", Site: "oslo", RTT: 30 * time.Millisecond},
		}}
		for node, capacity := range capacities {
			noise := time.Duration(capacity) * time.Microsecond
			g.Nodes = append(g.Nodes, Node{Name: node, Site: "paris", RTT: 10*time.Millisecond + noise, Rank: Rank(fmt.Sprint("service-", i), node, capacity)})
		}
		g.LevelSites()
		chosen[Next(g).Node.Name]++
	}
	for node, capacity := range capacities {
		if share := chosen[node] / services; math.Abs(share-capacity/32) > 0.03 {
			t.Errorf("%s, with a capacity of %v in 32, has %.0f%% of the first copies", node, capacity, 100*share)
		}
	}
}

func TestASitesBackupsAreSpreadOverTheSitesThatAreAboutAsNear(t *testing.T) {
	const services = 3000
	micros := map[id.Node]time.Duration{"paris": 9900, "lille": 10100, "ghent": 11800, "oslo": 12500}
	chosen := map[id.Node]int{}
	for i := range services {
		g := Group{F: 1, MaxCopies: 5, Primary: "london", Nodes: []Node{
			{Name: "london", Site: "london", Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
		}}
		for node, rtt := range micros {
			rank := Rank(fmt.Sprint("service-", i), node, 1)
			g.Nodes = append(g.Nodes, Node{Name: node, Site: id.Site(node), RTT: rtt * time.Microsecond, Rank: rank})
		}
		g.LevelSites()
		chosen[Next(g).Node.Name]++
	}
	if least := min(chosen["paris"], chosen["lille"], chosen["ghent"]); least < services*3/10 || chosen["oslo"] > 0 {
		t.Errorf("the first copies are at %v", chosen)
	}
}

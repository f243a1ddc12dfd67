package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/placesim"
)

// The parts of a wait. The first two are network time, which depends only on where the primary and the copies are.
const (
	floorPart   = iota
	farCopyPart // a read's round trip to the site that answered it, beyond its floor
	unansweredPart
	faultPart // the excess of a request that was due within faultGrace of a fault
	movePart  // or within moveGrace of a move
	steadyPart
	partCount
)

const moveGrace = 3 * time.Second

// parts adds up the waits of some requests.
type parts struct {
	requests int
	waits    [partCount]time.Duration
	// steady counts the requests of steadyPart, and stages sums their Server-Timing.
	steady int
	stages [3]float64
}

func (p *parts) add(w check.Wait, floor, farCopy time.Duration, rest int) {
	p.requests++
	p.waits[floorPart] += floor
	p.waits[farCopyPart] += farCopy
	p.waits[rest] += min(w.Wait, givenUpWait) - floor - farCopy
	if rest == steadyPart {
		p.steady++
		for i, stage := range []float32{w.Timing.QueueMillis, w.Timing.AppMillis, w.Timing.CommitMillis} {
			p.stages[i] += float64(stage)
		}
	}
}

// row gives the requests' own mean, and then what each part of their waits adds to the mean of all.
func (p *parts) row(name string, all int) string {
	var total time.Duration
	var cells string
	for _, wait := range p.waits {
		total += wait
		cells += fmt.Sprintf("\t%.2f", millis(wait)/float64(all))
	}
	steady := float64(max(p.steady, 1))
	return fmt.Sprintf("%s\t%.1f%%\t%.1f\t%.2f%s\t%.1f\t%.1f\t%.1f\t%.1f\t\n", name, percent(p.requests, all), millis(total)/float64(max(p.requests, 1)),
		millis(total)/float64(all), cells, millis(p.waits[steadyPart])/steady, p.stages[0]/steady, p.stages[1]/steady, p.stages[2]/steady)
}

// networkTime splits the part of an answered request's wait that its route explains.
func networkTime(topology devcluster.Topology, level string, w check.Wait) (floor, farCopy time.Duration) {
	floor = min(w.Wait, Floor(topology, level, w))
	if w.Kind == load.Read && level != "linearizable" && w.ServedBy != "" && w.ServedBy != w.Site {
		farCopy = max(0, min(w.Wait, topology.RTT(w.Site, w.ServedBy))-floor)
	}
	return floor, farCopy
}

// explainMean prints where the mean wait went: by continent and kind, and by the stretches between moves and faults.
func (d *day) explainMean(figures map[string]float64) {
	moves := d.marks("handover-started")
	starts := slices.Concat([]mark{{Text: "the start"}}, d.faults, moves)
	slices.SortFunc(starts, func(a, b mark) int { return cmp.Compare(a.At, b.At) })
	var all parts
	topology, byContinent, byStretch := Network(1), make([][load.Write + 1]parts, len(Continents)), make([]parts, len(starts))
	for _, w := range d.waits {
		floor, farCopy := networkTime(topology, d.level, w)
		rest := steadyPart
		switch {
		case w.Wait == check.Forever:
			floor, farCopy, rest = 0, 0, unansweredPart
		case leftToFailover(w, d.faults):
			rest = faultPart
		case slices.ContainsFunc(moves, func(m mark) bool { return span{m.At - inFlightFor/2, m.At + moveGrace}.holds(w.Due) }):
			rest = movePart
		}
		next, _ := slices.BinarySearchFunc(starts, w.Due+1, func(m mark, due time.Duration) int { return cmp.Compare(m.At, due) })
		for _, p := range []*parts{&all, &byContinent[ContinentOf(w.Site)][w.Kind], &byStretch[max(next-1, 0)]} {
			p.add(w, floor, farCopy, rest)
		}
	}
	figures["network mean"] = millis(all.waits[floorPart]+all.waits[farCopyPart]) / float64(max(all.requests, 1))

	rows := "\tshare\ttheir mean\tadds\tfloor\tfar copy\tunanswered\tfaults\tmoves\tsteady\texcess\tqueue\tapp\tcommit\t\n" + all.row("all", all.requests)
	for continent, name := range continentNames {
		for _, kind := range []load.Kind{load.Read, load.Write} {
			rows += byContinent[continent][kind].row(kindNames[kind]+" in "+name, all.requests)
		}
	}
	for i, start := range starts {
		rows += byStretch[i].row(fmt.Sprintf("from %.0f s, %.36s", start.At.Seconds(), start.Text), all.requests)
	}
	d.printTable("Where the mean wait went, in ms. The last four columns are means away from faults and moves.", rows)
}

// compareWithSimulation prints the steps that the planner took, and those that it takes when the same day is simulated without faults.
func (d *day) compareWithSimulation(demand demandCurve, home string) {
	fmt.Println("\nThe real plan:")
	for _, e := range d.events {
		if slices.Contains([]string{"planned-drop-copy", "copy-started", "copied", "handover-started", "primary-started"}, e.Kind) {
			fmt.Printf("%8.1f s  %-12s %-18s %.110s\n", e.Time.Sub(d.began).Seconds(), e.Node, e.Kind, e.Message)
		}
	}
	service := placesim.Service{StateBytes: StateBytes(), Linearizable: d.level == "linearizable"}
	service.Rate = func(site int, at time.Duration) float64 {
		return demand.scaled()(string(dayWorld.Sites[site].Name), at)
	}
	for i, site := range dayWorld.Sites {
		if string(site.Name) == home {
			service.Home = i
		}
	}
	result, err := placesim.Run(placesim.Config{World: dayWorld, Services: []placesim.Service{service}, Length: d.length, Tick: time.Second})
	must(d.b, err)
	o := result.Outcomes[0]
	fmt.Printf("The simulated plan, from two copies and with no faults, whose mean network time is %.1f ms, %.3f× the bare app's:\n",
		1000*o.Planner/o.Requests, o.Planner/o.Bare)
	for _, step := range o.Steps {
		fmt.Printf("%8.1f s  %-12s %s\n", step.At.Seconds(), dayWorld.Sites[step.Site].Name, step.Kind)
	}
}

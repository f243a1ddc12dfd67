// Command placesim simulates a fleet's placement under several kinds of demand,
// and prints how the planner compares with other policies. With -days it
// plays generated days instead, and compares it with the best plan with hindsight.
package main

import (
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

var (
	data     = flag.String("data", "", "a directory with sites.csv and rtt-ms.csv (default: invented sites)")
	sites    = flag.Int("sites", 70, "how many sites to invent")
	services = flag.Int("services", 5000, "how many services there are")
	only     = flag.String("only", "", "run only the scenarios whose names contain this")
	warmUp   = flag.Duration("warm-up", 20*time.Minute, "how long services have to leave the random sites at which they start, before waits count")
	story    = flag.Bool("story", false, "list the steps of each service that began more than one copy in 10 minutes, or of the worst days")
	seed     = flag.Uint64("seed", 1, "the seed of all that is random")
)

type scenario struct {
	name         string
	curve        placesim.Curve
	length, tick time.Duration
	losses       []placesim.Loss
}

func scenarios() []scenario {
	const half, tick = 30 * time.Minute, 2 * time.Second
	all := []scenario{
		{"day of 30m", placesim.Daylight(half), half, tick, nil},
		{"day of 24h", placesim.Daylight(24 * time.Hour), 24 * time.Hour, 30 * time.Second, nil},
		{"flash crowd", placesim.FlashCrowd(*warmUp, half), half, tick, nil},
		{"two sites lost", placesim.Daylight(half), half, tick, []placesim.Loss{{At: *warmUp + half/6, Site: 0}, {At: *warmUp + half*2/3, Site: 28 % *sites}}},
	}
	for _, every := range []time.Duration{30 * time.Second, 2 * time.Minute, 10 * time.Minute} {
		all = append(all, scenario{fmt.Sprint("swing of ", every), placesim.Swing(every), 40 * time.Minute, tick, nil})
	}
	return all
}

const row = "%-15v %-12v %7v %7v %7v %8v %7v %7v %7v %8v %6v %9v\n"

func main() {
	flag.Parse()
	world := days.Invent(*sites, *seed)
	if *data != "" {
		var err error
		if world, err = days.Load(*data); err != nil {
			log.Fatal(err)
		}
	}
	if *dayCount > 0 && *faults && !*noisy {
		playFaultyDays(world)
		return
	}
	if *dayCount > 0 && *noisy {
		playNoisyDays(world)
		return
	}
	if *dayCount > 0 {
		playDays(world)
		return
	}
	fmt.Printf("Simulated: %d sites, %d services, seed %d. Waits are mean network time in ms.\n", len(world.Sites), *services, *seed)
	fmt.Printf(row, "scenario", "level", "planner", "fixed", "ideal", "centroid", "bare", "moves", "copies", "centroid", "most", "site/link")
	fmt.Printf(row, "", "", "", "", "", "", "", "", "", "copies", "in 10m", "at once")
	for _, s := range scenarios() {
		if !strings.Contains(s.name, *only) {
			continue
		}
		config := placesim.Config{
			World: world, Services: placesim.Fleet(world, *services, s.curve, *seed), Losses: s.losses,
			WarmUp: *warmUp, Length: *warmUp + s.length, Tick: s.tick, Seed: *seed,
		}
		result, err := placesim.Run(config)
		if err != nil {
			log.Fatalf("%s: %v", s.name, err)
		}
		report(s.name, "linearizable", config, result)
		report(s.name, "session", config, result)
		if *story {
			tell(config, result)
		}
	}
}

func report(name, level string, config placesim.Config, result placesim.Result) {
	var w placesim.Waits
	var moves, copies, naiveCopies, most int
	for i, o := range result.Outcomes {
		if config.Services[i].Linearizable == (level == "linearizable") {
			w, naiveCopies, most = w.Plus(o.Waits), naiveCopies+o.CentroidCopies, max(most, o.MostCopies(2*time.Minute, 10*time.Minute))
			moves, copies = moves+len(o.Of(placement.Move)), copies+len(o.Of(placement.AddCopy))
		}
	}
	mean := func(total float64) string { return fmt.Sprintf("%.1f", 1000*total/w.Requests) }
	fmt.Printf(row, name, level, mean(w.Planner), mean(w.Fixed), mean(w.Ideal), mean(w.Centroid), mean(w.Bare),
		moves, copies, naiveCopies, most, fmt.Sprintf("%d/%d", result.MostPerSite, result.MostPerLink))
}

func tell(config placesim.Config, result placesim.Result) {
	for i, o := range result.Outcomes {
		if o.MostCopies(2*time.Minute, 10*time.Minute) <= 1 {
			continue
		}
		s := config.Services[i]
		fmt.Printf("\nservice %d: %d MiB, %.0f requests/s, linearizable: %v\n", i, s.StateBytes>>20, o.Requests/(config.Length-config.WarmUp).Seconds(), s.Linearizable)
		tellSteps(config.World, o.Steps)
	}
}

func tellSteps(world days.World, steps []placesim.Step) {
	for _, step := range steps {
		fmt.Printf("%8v %-9s %-14s %s\n", step.At, step.Kind, world.Sites[step.Site].Name, step.Reason)
	}
}

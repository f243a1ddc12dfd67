package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

var (
	dayCount = flag.Int("days", 0, "in place of a fleet, play one service on that many generated days, whose seeds begin at -seed")
	mainJob  = flag.Bool("main-job", false, "with -days, keep the main job's reference network, length, load and state, as a benchmark's -day does")
)

// playedDay is one day at one level.
type playedDay struct {
	days.Day
	placesim.Played
}

func generate(world days.World, seed uint64) days.Day {
	if !*mainJob {
		return days.Generate(world.Draw(seed), seed, 0)
	}
	day := days.Generate(days.Reference(), seed, 30*time.Minute)
	day.Peak, day.WriteShare, day.StateBytes = 6000, 0.2, 8<<30
	return day
}

// playDays compares the planner with the best plan that has hindsight.
func playDays(world days.World) {
	fmt.Printf("Simulated: %d days from seed %d. The planner's mean wait against the best plan with hindsight, in network time.\n", *dayCount, *seed)
	for _, level := range []string{"linearizable", "session"} {
		played := make([]playedDay, *dayCount)
		var playing errgroup.Group
		playing.SetLimit(runtime.GOMAXPROCS(0))
		for i := range played {
			playing.Go(func() (err error) {
				played[i].Day = generate(world, *seed+uint64(i))
				played[i].Played, err = placesim.Play(played[i].Day, level == "linearizable")
				return err
			})
		}
		if err := playing.Wait(); err != nil {
			log.Fatal(err)
		}
		reportDays(level, played)
	}
}

func reportDays(level string, played []playedDay) {
	const worstShown, worstWanted = 3, 1.4
	slices.SortFunc(played, func(a, b playedDay) int { return cmp.Compare(b.Ratio(), a.Ratio()) })
	var moves, copies, over int
	for _, p := range played {
		moves, copies = moves+len(p.Of(placement.Move)), copies+len(p.Of(placement.AddCopy))
		if p.Ratio() > worstWanted {
			over++
		}
	}
	n := len(played)
	fmt.Printf("\n%s: median %.3f×, nine in ten %.3f×, worst %.3f×, %d days over %v×; %d moves and %d copies in all\n",
		level, played[n/2].Ratio(), played[n/10].Ratio(), played[0].Ratio(), over, worstWanted, moves, copies)
	for _, p := range played[:min(worstShown, n)] {
		fmt.Printf("  %.3f× (%.1f ms, %.2f× bare) on %v\n", p.Ratio(), 1000*p.Planner/p.Requests, p.Planner/p.Bare, p.Day)
		if *story {
			tellSteps(p.World, p.Steps)
		}
	}
}

package main

import (
	"flag"
	"fmt"
	"log"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

var noisy = flag.Bool("noisy", false, "with -days, play on two machines at each site, whose hosts withhold processors")
var byLoad = flag.Bool("by-load", false, "with -noisy, hosts take little from a machine until it is given work")

// playNoisyDays compares nodes that measure their hosts with nodes that do not.
func playNoisyDays(world days.World) {
	const row = "%-13v %-6v %8.4v %16.3v %14.3v %6v %7v %6v %12v\n"
	hosts := placesim.Noisy
	if *byLoad {
		hosts = placesim.Shared
	}
	fmt.Printf("Simulated: %d days from seed %d, on noisy hosts. The p99 is the days' mean, in ms.\n", *dayCount, *seed)
	fmt.Println("level         blind   mean ms  starved primary% starved voter%  moves  copies  votes  writes' p99")
	for _, level := range []string{"linearizable", "session"} {
		for _, blind := range []bool{true, false} {
			var sum placesim.HostedOutcome
			for i := range uint64(*dayCount) {
				day := hosts(generate(world, *seed+i))
				day.Linearizable, day.Blind = level == "linearizable", blind
				if *faults {
					day.Outages = placesim.Calm(day.Day).Outages
				}
				o, err := day.Play()
				if err != nil {
					log.Fatalf("%v: %v", day.Day, err)
				}
				if *story && !blind {
					tellSteps(day.World, o.Steps)
				}
				sum.Waits, sum.Steps, sum.Votes = sum.Plus(o.Waits), append(sum.Steps, o.Steps...), sum.Votes+o.Votes
				sum.Writes += o.Writes
				sum.WritesP99 += o.WritesP99
				sum.StarvedPrimary += o.StarvedPrimary
				sum.StarvedVoter += o.StarvedVoter
			}
			fmt.Printf(row, level, blind, 1000*sum.Planner/sum.Requests, 100*sum.StarvedPrimary/sum.Writes,
				100*sum.StarvedVoter/sum.Writes, len(sum.Of(placement.Move)), len(sum.Of(placement.AddCopy)), sum.Votes,
				sum.WritesP99.Milliseconds()/int64(*dayCount))
		}
	}
}

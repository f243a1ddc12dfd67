package main

import (
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

var faults = flag.Bool("faults", false, "with -days, strike the main job's two faults, and count the far reads")

// playFaultyDays plays the reference day at several lengths, and then the generated ones.
func playFaultyDays(world days.World) {
	fmt.Println("Simulated, at session, in network time. Far reads are those of the continent that has the most.")
	for _, size := range []struct{ minutes, gib int64 }{{6, 1}, {10, 1}, {30, 8}} {
		length := time.Duration(size.minutes) * time.Minute
		day := days.Day{World: days.Reference(), Length: length, StateBytes: size.gib << 30}
		curve := bench.ReferenceDay(day.Length)
		rate := func(site int, at time.Duration) float64 { return curve(string(day.World.Sites[site].Name), at) }
		reportFaultyDays(fmt.Sprint("The reference day in ", day.Length), []days.Day{day.WithRate(rate)})
	}
	var generated []days.Day
	for i := range uint64(*dayCount) {
		generated = append(generated, generate(world, *seed+i))
	}
	reportFaultyDays(fmt.Sprintf("%d days from seed %d", *dayCount, *seed), generated)
}

func reportFaultyDays(title string, played []days.Day) {
	const p99 = 0.01
	outcomes := make([]placesim.HostedOutcome, len(played))
	var playing errgroup.Group
	playing.SetLimit(runtime.GOMAXPROCS(0))
	for i, day := range played {
		playing.Go(func() (err error) {
			outcomes[i], err = placesim.Calm(day).Play()
			return err
		})
	}
	if err := playing.Wait(); err != nil {
		log.Fatal(err)
	}
	var shares []float64
	var mean float64
	var moves, copies, lost, lostLater int
	for i, o := range outcomes {
		far, farLater := o.Reads.WorstShares()
		shares, mean = append(shares, far), mean+1000*o.Planner/o.Requests/float64(len(played))
		moves, copies = moves+len(o.Of(placement.Move)), copies+len(o.Of(placement.AddCopy))
		if far > p99 {
			lost++
		}
		if farLater > p99 {
			lostLater++
		}
		if *story && (farLater > p99 || len(played) == 1) {
			fmt.Printf("%.0f of %.0f reads were far after the first minute, on %v\n", o.Reads.FarLater, o.Reads.All, played[i])
			tellSteps(played[i].World, o.Steps)
		}
	}
	slices.Sort(shares)
	fmt.Printf("%s: mean %.2f ms, %.2f%% far in the median, over 1%% on %d (%d without the first minute), ",
		title, mean, 100*shares[len(shares)/2], lost, lostLater)
	fmt.Printf("%d moves, %d copies\n", moves, copies)
}

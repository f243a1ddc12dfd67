// Command balancesim compares ways of balancing a simulated fleet. See journal/balancing.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/balancesim"
)

var scenarios = map[string]func(uint64) balancesim.Scenario{
	"markets": balancesim.Markets, "edges": balancesim.Edges, "large": balancesim.Large,
}

func main() {
	name := flag.String("fleet", "edges", "markets (32 machines), edges (70 sites) or large (1,000 machines)")
	only := flag.String("policy", "", "run only this policy")
	first := flag.Uint64("seed", 1, "the first seed")
	seeds := flag.Uint64("seeds", 1, "how many seeds to run")
	busy := flag.Float64("busy", 0, "the share of the fleet's CPU in use, if not the fleet's own")
	swing := flag.Float64("swing", 0, "how far demand swings about its mean, if not as the fleet's own does")
	length := flag.Duration("length", time.Hour, "the simulated time")
	flag.Parse()
	scenario, known := scenarios[*name]
	if !known || *only != "" && !slices.Contains(balancesim.Policies, balancesim.Policy(*only)) {
		fmt.Fprintf(os.Stderr, "the fleets are markets, edges and large, and the policies %q\n", balancesim.Policies)
		os.Exit(2)
	}
	if *busy < 0 || *swing < 0 || *swing >= 1 || *length < time.Minute {
		fmt.Fprintln(os.Stderr, "-busy must not be negative, -swing must be from 0 to below 1, and -length a minute or more")
		os.Exit(2)
	}
	fmt.Println("simulated  seed busiest% heir% unsafe  full unserved% delay-ms added% " +
		"copies/h   late  GiB/h handovers/h hasty repairs refusals unprotected")
	for _, policy := range balancesim.Policies {
		if *only != "" && *only != string(policy) {
			continue
		}
		for seed := *first; seed < *first+*seeds; seed++ {
			s := scenario(seed)
			s.Busy, s.Swing, s.Length = cmp.Or(*busy, s.Busy), cmp.Or(*swing, s.Swing), *length
			o := balancesim.Run(s, policy)
			fmt.Printf("%-10s %4d %8.2f %5.0f %6.1f %5.1f %9.2f %8.1f %6.0f %8.0f %6.0f %6.0f %11.0f %5d %7d %8d %11d\n",
				policy, seed, 100*o.BusiestShare, 100*o.WorstHeir, o.UnsafeSites, o.FullDisks, 100*o.Unserved,
				o.DelayMillis, 100*o.AddedLoad, o.Copies, o.LateCopies, o.CopiedGiB, o.Handovers,
				o.HastyCopies, o.Repairs, o.Refusals, o.Unprotected)
		}
	}
}

// Command twins bounds what any planner without foresight can do. Twins are days that are the same until their
// first crowd, and differ in where it comes. So a planner holds the same copies on all of them when it comes, and has no
// others for as long as a copy takes. In all else the planner is given hindsight.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	twin "github.com/driftwell/driftwell/test/cmd/trials/twins/days"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

func main() {
	n, data := flag.Int("n", 1000, ""), flag.String("data", "", "")
	flag.Parse()
	const twins = 12
	world, _ := twin.Load(*data)
	same, _ := days.Load(*data)
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(6)
	var over, families float64
	for seed := uint64(1); seed <= uint64(*n); seed++ {
		g.Go(func() error {
			w := world.Draw(seed)
			if d := twin.Generate(w, seed, time.Second, 0); d.Crowds == 0 || d.WriteShare > 0.2 {
				return nil
			}
			var sets []uint
			for set := range uint(1) << len(w.Sites) {
				if bits.OnesCount(set) == 5 {
					sets = append(sets, set)
				}
			}
			worst, count := make([]float64, len(sets)), make([]float64, len(sets))
			for k := range uint64(twins) {
				d := twin.Generate(w, seed, 0, k)
				if d.Length > 2*time.Hour {
					return nil
				}
				s := placesim.Service{StateBytes: d.StateBytes, WriteShare: d.WriteShare, MoveStall: d.MoveStall, Home: d.Home, Rate: d.Rate}
				h := placesim.Hindsight(same.Draw(seed), s, d.Length, time.Second)
				for i, wait := range bound(d, sets) {
					worst[i] = max(worst[i], wait/h)
					if wait/h > 1.4 {
						count[i]++
					}
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if over += slices.Min(count) / twins; slices.Min(worst) > 1.4 {
				families++
				fmt.Printf("day %d: some twin is at least %.2f, and %v of %d are over 1.4\n", seed, slices.Min(worst), slices.Min(count), twins)
			}
			return nil
		})
	}
	g.Wait()
	fmt.Printf("%v of %d days have a twin over 1.4 for any planner; at least %.2f days are expected to be\n", families, *n, over)
}

// bound is the least wait, by the set of copies that are held or in transit when the crowd comes. Moves are free.
func bound(d twin.Day, sets []uint) []float64 {
	w, all := d.World, []int{}
	for site := range w.Sites {
		all = append(all, site)
	}
	wait := func(from, to time.Duration, sets []uint) []float64 {
		waits, near := make([]float64, len(sets)), make([][]float64, len(sets))
		for i, set := range sets {
			for c := range all {
				least := math.Inf(1)
				for p := range all {
					if set>>p&1 == 1 {
						least = min(least, w.RTT[c][p])
					}
				}
				near[i] = append(near[i], least)
			}
		}
		rate := make([]float64, len(all))
		for at := from + time.Second; at <= min(to, d.Length); at += time.Second {
			trips := make([]float64, len(all))
			for c := range all {
				rate[c] = d.Rate(c, at)
			}
			for p := range all {
				commit := w.RTT[p][w.Nearest(p, all)]
				for c := range all {
					trips[p] += rate[c] * d.WriteShare * (w.RTT[c][p] + commit)
				}
			}
			for i, set := range sets {
				least := math.Inf(1)
				for p := range all {
					waits[i] += rate[p] * (1 - d.WriteShare) * near[i][p]
					if set>>p&1 == 1 {
						least = min(least, trips[p])
					}
				}
				waits[i] += least
			}
		}
		return waits
	}
	stretch := (5*time.Second + time.Duration(float64(d.StateBytes)/80e6*1e9)).Truncate(time.Second)
	comes := d.First.Truncate(time.Second)
	rest := wait(0, stretch, []uint{1<<d.Home | 1<<w.Nearest(d.Home, all)})[0]
	for from := stretch; from < comes; from += stretch {
		rest += slices.Min(wait(from, min(from+stretch, comes), sets))
	}
	for from := comes + stretch; from < d.Length; from += stretch {
		rest += slices.Min(wait(from, from+stretch, sets))
	}
	waits := wait(max(comes, stretch), comes+stretch, sets)
	for i := range waits {
		waits[i] += rest
	}
	return waits
}

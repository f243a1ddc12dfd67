// Command late counts the services that begin more than one copy in 10 minutes, when swings of 5 minutes become swings of 2.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/placesim"
)

func main() {
	const from = 20 * time.Minute
	world, _ := days.Load(os.Args[1])
	curve := func(w days.World, random *rand.Rand) func(int, time.Duration) float64 {
		swing := placesim.Swing(2*time.Minute)(w, random)
		return func(site int, at time.Duration) float64 {
			if at < from {
				return swing(site, at*2/5)
			}
			return swing(site, at)
		}
	}
	result, _ := placesim.Run(placesim.Config{World: world, Services: placesim.Fleet(world, 2000, curve, 1), Length: 2 * from, Tick: 2 * time.Second, Seed: 1})
	over := 0
	for _, o := range result.Outcomes {
		if o.MostCopies(from, 10*time.Minute) > 1 {
			over++
		}
	}
	fmt.Println(over, "services are over the limit")
}

package demand

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A fixed number of clients each send again when they are answered, and the service's speed keeps changing.
func TestClientsThatWaitForEachAnswerAreNoRiseInDemand(t *testing.T) {
	for seed := range uint64(16) {
		var j Judge
		rng, perInterval := rand.New(rand.NewPCG(seed, 0)), 0
		for now := time.Duration(0); now < 20*time.Second; now += interval {
			if now%period == 0 {
				perInterval = 1 + rng.IntN(4)*rng.IntN(4)
			}
			j.Update(now, 0)
			for range perInterval {
				j.Answer()
				j.Arrive()
			}
			if j.IsRising() {
				t.Fatalf("seed %d: demand seems to rise at %v", seed, now)
			}
		}
	}
}

package inprocess

import (
	"net/http"
	"testing"
	"time"
)

// The clock is fake, so these count trips and do not depend on the machine.
const trip = 100 * time.Millisecond

// newOceans returns four sites that are a trip apart, and a service at a level whose primary is at the first.
func newOceans(t *testing.T, level string) *cluster {
	c := newClusterOn(t, 1, 4, func(byte, byte) time.Duration { return trip / 2 })
	time.Sleep(3 * time.Second)
	declared := awakeSpec("consistency: " + level + "\n")
	declared.Env = map[string]string{steadyEnv: "1"}
	c.create(declared)
	c.awaitRedundant()
	c.book(c.machines[0], "first")
	time.Sleep(5 * time.Second)
	return c
}

func (c *cluster) expectTrips(at *machine, want int) {
	c.t.Helper()
	c.customers(at) // Nodes dial each other at their first call.
	time.Sleep(time.Second)
	for range 3 {
		began := time.Now()
		code, header, _ := c.sendWith(at, http.Header{}, http.MethodGet, "/bookings?limit=10", "")
		if took := time.Since(began); code != http.StatusOK || int((took+trip/2)/trip) != want {
			c.t.Errorf("a read at %s took %v, want %d trips: %d %s", at.Name, took, want, code, header["Server-Timing"])
		}
	}
}

func TestALinearizableReadTakesOneTripFromEverySite(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newOceans(t, "linearizable")
		for _, m := range c.machines {
			c.expectTrips(m, 1)
		}
	})
}

func TestAWeakReadAtThePrimaryNeedsNoQuorum(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newOceans(t, "session")
		c.expectTrips(c.machines[0], 0)
		c.expectTrips(c.machines[3], 1)
	})
}

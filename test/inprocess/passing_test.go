package inprocess

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
)

func TestAMoveWithinASiteStartsTheAppOnceAndLosesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const oneWay = 100 * time.Millisecond
		c := newClusterOn(t, 1, 5, func(from, to byte) time.Duration {
			if strings.ContainsAny(string([]byte{from, to}), "bcd") {
				return oneWay
			}
			return time.Millisecond
		})
		old, far, neighbour := c.machines[0], c.machines[2], c.machines[4]
		c.relocate(neighbour, old.Site)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		saved, starts := c.bookMany(far, "first", 1), c.count("primary-started")
		old.host.Health.Set(limp.Health{Strain: 0.5, Peak: 0.5, Why: "its host stalls it"})
		var longest time.Duration
		for i := 0; c.count("primary-started") == starts && i < 500; i++ {
			began := time.Now()
			saved = append(saved, c.bookMany([]*machine{old, far}[i%2], fmt.Sprint("write ", i), 1)...)
			longest = max(longest, time.Since(began))
		}
		if now := c.awaitRedundant(); now != neighbour || c.count("handover") != 2 || c.count("primary-started") != starts+1 {
			t.Errorf("%s is the primary, after %d handovers", now.Name, c.count("handover"))
		}
		if lost := c.missing(far, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
		t.Logf("the longest write took %v", longest)
	})
}

package queue

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// crowdOut has so many addresses queue all that they can, one after another, and then a customer.
func crowdOut(t *testing.T, addresses int, roomBytes int64) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.change(func() { c.service.Spec.Resources.DiskBytes = roomBytes })
		keys := 0
		send := func(client string, bytes int) int {
			keys++
			return c.sendFrom(client, "a", fmt.Sprint(keys), strings.Repeat("x", bytes))
		}
		for i := range addresses {
			for bytes := 256 << 10; bytes >= 1<<10; {
				if send(fmt.Sprint("192.0.2.", i), bytes) != 202 {
					bytes /= 16
				}
			}
		}
		if status := send("198.51.100.1", 2<<10); status != 202 {
			c.t.Errorf("after %d addresses, a customer's write got %d", addresses, status)
		}
		c.settle()
	})
}

func TestADozenAddressesCannotFillTheQueue(t *testing.T) { crowdOut(t, 12, 8<<20) }

func TestManyAddressesCannotFillTheQueue(t *testing.T) {
	if !testkit.KnownBug(t, "a customer's write got 503") {
		crowdOut(t, 64, 1<<20)
	}
}

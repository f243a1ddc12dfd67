package queue

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// narrowLinks gives each call 5 Mbit/s.
func (c *cluster) narrowLinks() {
	c.change(func() { c.linkBytesPerSecond = 5e6 / 8 })
}

func TestTheLargestWriteIsAcceptedOverANarrowLink(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.narrowLinks()
		c.expect(202, "a", "large", strings.Repeat("x", MaxBodyBytes))
	})
}

func TestTheLargestWriteIsCopiedOverAVeryNarrowLink(t *testing.T) {
	for _, nodes := range []string{"ab", "abcd"} {
		inCluster(t, nodes, nil, func(c *cluster) {
			c.heal()
			c.change(func() { c.linkBytesPerSecond = 0.5e6 / 8 })
			c.expect(202, "a", "large", strings.Repeat("x", MaxBodyBytes))
			c.settle()
			c.expectRuns("large", 1)
		})
	}
}

func TestALargeWriteIsRepairedOverAVeryNarrowLink(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.expect(202, "a", "large", strings.Repeat("x", 2<<20))
		var copies atomic.Int32
		c.change(func() {
			c.linkBytesPerSecond = 0.5e6 / 8
			c.intercept = func(to id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if to == "c" && method == holdMethod {
					copies.Add(1)
				}
				return call()
			}
		})
		c.destroy("b")
		time.Sleep(3 * time.Minute)
		if n := copies.Load(); n > 2 {
			c.t.Errorf("it has been sent %d times", n)
		}
		c.destroy("a")
		c.heal()
		c.expectRuns("large", 1)
	})
}

func TestLargeWritesAndThoseBehindThemAreRepairedOverANarrowLink(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		for _, key := range []string{"first", "second", "third"} {
			c.expect(202, "a", key, strings.Repeat(key[:1], MaxBodyBytes))
		}
		c.expect(202, "a", "small", "z")
		c.narrowLinks()
		c.destroy("b")
		time.Sleep(2 * time.Minute)
		c.destroy("a")
		c.heal()
		for _, key := range []string{"small", "first", "second", "third"} {
			c.expectRuns(key, 1)
		}
	})
}

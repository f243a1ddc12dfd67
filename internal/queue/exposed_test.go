package queue

import (
	"errors"
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

func (c *cluster) expectExposed(at id.Node, want string) {
	c.t.Helper()
	got := ""
	holders, silent := c.machines[at].queue.Exposed(c.t.Context(), "shop")
	for _, node := range silent {
		got += string(node) + "?"
	}
	for _, d := range holders {
		got += fmt.Sprint(d.Node, d.Exposed)
	}
	if got != want {
		c.t.Errorf("exposed are %q, and not %q", got, want)
	}
}

func TestAWriteIsExposedUntilItsLostCopyIsRestored(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		c.expect(202, "a", "two", "x")
		c.expectExposed("c", "")
		c.settle()
		c.expectExposed("c", "")

		c.change(func() {
			c.intercept = func(_ id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if method == holdMethod {
					return nil, errors.New("the link is too narrow")
				}
				return call()
			}
		})
		c.destroy("a")
		c.expectExposed("c", "b2") // before it is missed
		c.start("a")
		c.expectExposed("c", "b2")
		c.settle()
		c.expectExposed("a", "b2")

		c.change(func() { c.intercept = nil })
		c.settle()
		c.expectExposed("c", "")
		c.destroy("b")
		c.heal()
		c.expectRuns("one", 1)
		c.expectRuns("two", 1)
	})
}

func TestAHolderThatIsTooBusyToAnswerMayHaveExposedWrites(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.change(func() {
			c.intercept = func(to id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if to == "b" && method == depthsMethod {
					return nil, errors.New("the link is too narrow")
				}
				return call()
			}
		})
		c.expectExposed("c", "b?")
	})
}

func TestAWriteIsExposedWhileNoSecondSiteCanHoldIt(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		c.destroy("b")
		c.settle()
		c.expectExposed("a", "a1")
	})
}

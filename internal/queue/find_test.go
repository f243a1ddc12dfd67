package queue

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A Location would otherwise say that the write will never run.
func TestASearchIsNotCompleteAtANodeThatDoesNotKnowOfTheHolders(t *testing.T) {
	t.Parallel()
	holders := []id.Node{"c", "d"}
	for name, forget := range map[string]func(c *cluster, a, b *machine){
		"it has a new disk, and the catalog was rebuilt": func(_ *cluster, a, _ *machine) { a.unknown = holders },
		"it knows of no node":                            func(_ *cluster, a, _ *machine) { a.unknown = []id.Node{"a", "b", "c", "d"} },
		"they joined after all others lost the catalog": func(c *cluster, a, b *machine) {
			a.unknown, a.mirror, b.unknown, b.mirror = holders, &c.service, holders, &c.service
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abcd", nil, func(c *cluster) {
				a, b := c.machines["a"], c.machines["b"]
				c.expect(202, "d", "one", "the body")
				c.expectHolders("cd")
				request := testkit.Must(a.queue.List(c.t.Context(), "shop", ID{})).Waiting[0].ID
				c.change(func() { forget(c, a, b) })
				if state, complete := a.queue.Find(c.t.Context(), c.service.ID, request); complete {
					c.t.Errorf("the write waits, and a complete search finds it %q", state)
				}
				c.change(func() { a.unknown, b.unknown, b.mirror = nil, nil, nil })
				c.heal()
				c.expectRuns("one", 1)
				if state, complete := a.queue.Find(c.t.Context(), c.service.ID, request); state != "" || !complete {
					c.t.Errorf("the write is %q, and the search is complete: %t", state, complete)
				}
			})
		})
	}
}

func TestAListingNamesTheNodesThatOnlyOthersKnowOf(t *testing.T) {
	t.Parallel()
	inCluster(t, "abcd", nil, func(c *cluster) {
		a, holders := c.machines["a"], []id.Node{"c", "d"}
		c.expect(202, "d", "one", "the body")
		c.expectHolders("cd")
		c.change(func() { a.unknown = holders })
		listing := testkit.Must(a.queue.List(c.t.Context(), "shop", ID{}))
		slices.Sort(listing.Unreachable)
		if !slices.Equal(listing.Unreachable, holders) {
			c.t.Errorf("%d writes are listed, and %v may hold more", len(listing.Waiting), listing.Unreachable)
		}
	})
}

// The other request's key may be forgotten before the second holder delivers the write, which then runs.
func TestAWriteThatOneHolderWasRefusedStillWaitsAtAnother(t *testing.T) {
	t.Parallel()
	inCluster(t, "abc", nil, func(c *cluster) {
		c.expect(202, "c", "one", "the body")
		c.expectHolders("bc")
		q := c.machines["a"].queue
		request := testkit.Must(q.List(c.t.Context(), "shop", ID{})).Waiting[0].ID
		c.change(func() {
			c.intercept = func(to id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if to == "c" && method == stateMethod {
					return []byte(KeyReused), nil
				}
				return call()
			}
		})
		if state, _ := q.Find(c.t.Context(), c.service.ID, request); state != Waiting {
			c.t.Errorf("the write is %q", state)
		}
	})
}

// The holders joined while the others were cut off from the catalog, which was then lost and rebuilt.
func TestASearchIsNotCompleteWhenNoNodeInReachHasHeardOfTheHolders(t *testing.T) {
	t.Parallel()
	inCluster(t, "abcd", nil, func(c *cluster) {
		a, b, holders := c.machines["a"], c.machines["b"], []id.Node{"c", "d"}
		c.expect(202, "d", "one", "the body")
		c.expectHolders("cd")
		request := testkit.Must(a.queue.List(c.t.Context(), "shop", ID{})).Waiting[0].ID
		// A catalog that was rebuilt is sealed until it lists all nodes, and no mirror counts as current meanwhile.
		c.change(func() { a.unknown, b.unknown, a.mirror, b.mirror = holders, holders, &c.service, &c.service })
		if state, complete := a.queue.Find(c.t.Context(), c.service.ID, request); complete {
			c.t.Errorf("the write waits, and a complete search finds it %q", state)
		}
	})
}

package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// What a reader writes is kept in its copy's volume until it ends. The tenant has the default terms.
func TestWhatAReaderWritesLeavesItsNeighboursTheirRoom(t *testing.T) {
	t.Run("the control, at the primary", func(t *testing.T) {
		hoardBesideANeighbour(t, func(hog *rig.Service) { hog.Expect("200", "london-1", "POST /hoard", "") })
	})
	t.Run("at the readers", func(t *testing.T) {
		hoardBesideANeighbour(t, func(hog *rig.Service) {
			for _, node := range []string{"newyork-1", "tokyo-1"} {
				hog.Cluster.Eventually("a reader at "+node, func() error {
					if answer := hog.Send(node, "GET /notice", ""); !servedAt(answer, node) {
						return fmt.Errorf("got %+v", answer)
					}
					return nil
				})
				hog.Expect("200", node, "GET /hoard", "")
			}
		})
	})
}

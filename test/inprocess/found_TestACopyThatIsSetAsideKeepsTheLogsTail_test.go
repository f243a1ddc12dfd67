package inprocess

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A copy that is set aside must have all that its log held, even if one read of that fails, once.
func TestACopyThatIsSetAsideKeepsTheLogsTail(t *testing.T) {
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint("fails=", fails), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				a, b := c.machines[0], c.machines[1]
				c.create(disksSpec("never", "f: 0\n"))
				c.disksBookMany(b, "saved", 5)
				version := testkit.Must(b.operator.Status(t.Context(), serviceName)).Version
				if fails {
					a.disk.SetFault(disksFailOneLogRead())
				}
				c.registry.update(func(r *catalog.Service) bool { r.ID.Incarnation, r.Members = 1<<50, []id.Node{b.Name}; return true })
				time.Sleep(20 * time.Second)
				dir := filepath.Join("set-aside", serviceName+"@1")
				kept := testkit.Must(volume.Open(a.disk, filepath.Join(dir, testkit.Must(a.disk.List(dir))[0]), volume.Options{}))
				if kept.Stats().Version < version {
					t.Errorf("version %d of %d is kept", kept.Stats().Version, version)
				}
				testkit.Check(t, kept.Close())
			})
		})
	}
}

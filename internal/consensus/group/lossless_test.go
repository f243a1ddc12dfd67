package group

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/version"
)

func TestOnlyARestartOnTrustIsDoubtful(t *testing.T) {
	for _, at := range []version.Cluster{version.Oldest, version.Newest} {
		c, all := &cluster{t: t, version: version.NewGate(at)}, []id.Node{"a", "b", "c"}
		c.form(1, all, all[2:], nil)
		expectRestart := func(doubtful bool) {
			t.Helper()
			before := c.node("c").group.configuration
			c.runWithCatalog(time.Minute, before, passAll)
			after := c.node("c").group.configuration
			differs := after.LastDoubtfulRestart() != before.LastDoubtfulRestart()
			if after.Restarts.Count == before.Restarts.Count || differs != doubtful {
				t.Errorf("at version %d, the restarts are %+v, and %+v is lossless", at, after.Restarts, after.Lossless)
			}
		}
		c.crash(all[1:2])
		c.stop(all[:1])
		c.start(all[:1], "")
		expectRestart(at == version.Oldest)
		c.crash([]id.Node{"a", "c"})
		c.start(all, "")
		expectRestart(true)
	}
}

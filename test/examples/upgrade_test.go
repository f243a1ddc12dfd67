//go:build examples

package examples_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// PocketBase runs both at start-up. The second does its harm outside any
// transaction, so the app itself could not undo it.
const (
	addCollection = `migrate((app) => app.save(new Collection({name: "tags", type: "base", listRule: ""})))`
	dropNotes     = `onBootstrap((e) => { e.next(); $os.removeAll("/pb_data/storage"); e.app.db().newQuery("DELETE FROM notes").execute(); $os.exit(1) })`
)

func TestPocketBaseIsUpgradedWhileInUse(t *testing.T) {
	t.Parallel()
	e := example{name: "pocketbase"}
	c := threeSites(t)
	service := c.Deploy(e.spec(c).With(rig.Spec{"readers": "live"}))
	users := startCrowd(service, &pocketbase{})
	users.awaitNotes(100)

	ruinous := c.WriteSpec(c.Extended(service.Spec, map[string]string{"pb_hooks/ruin.pb.js": dropNotes}))
	for _, flags := range [][]string{nil, {"--skip-rehearsal"}} {
		if _, err := c.Try(append([]string{"deploy", ruinous}, flags...)...); err == nil || !strings.Contains(err.Error(), "release 1 goes on serving") {
			t.Fatalf("the ruinous release: %v", err)
		}
	}
	service.Expect("404", "tokyo-1", "GET /api/collections/tags/records", "")
	c.Deploy(c.Extended(service.Spec, map[string]string{"pb_migrations/2_tags.js": addCollection}))
	for _, node := range c.Nodes() {
		service.Expect("200", node.Name, "GET /api/collections/tags/records", "")
	}
	users.awaitNotes(100)
	users.stop()
	users.readEverything(service.Primary(), "")
	service.Verify()
}

func TestEachAppIsRedeployedAndRestored(t *testing.T) {
	for _, e := range examples {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			c := threeSites(t)
			service := c.Deploy(e.spec(c))
			users := startCrowd(service, e.new())
			users.awaitNotes(e.notes / 2)
			c.Deploy(service.Spec.With(rig.Spec{"resources": rig.Spec{"memory": "2GiB"}}))
			users.awaitNotes(e.notes / 2)
			users.stop()

			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("backup", e.name, backup)
			c.Run("delete", e.name, "--yes")
			restore := []string{"restore", backup}
			if file, ok := service.Spec["secrets"].(string); ok { // A backup holds none.
				restore = append(restore, "--secrets", file)
			}
			c.Run(restore...)
			users.readEverything(service.Primary(), "")
		})
	}
}

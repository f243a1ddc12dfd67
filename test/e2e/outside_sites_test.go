package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

func TestANodeOutsideTheSitesKeepsNoSeedAndNoKey(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	outside := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n devcluster.Machine) bool { return n.Name == "london-1" })]
	var rooms *rig.Service
	for version := range 2 {
		file := filepath.Join(t.TempDir(), "patients")
		c.Must(os.WriteFile(file, fmt.Append(nil, "grace-hopper-", version), 0o600))
		files := rig.Spec{"/patients": file}
		rooms = c.Deploy(instancesSpec(nil).With(rig.Spec{"f": 0, "sites": []string{"paris"}, "files": files}))
	}
	expectNowhere(c, "grace-hopper", outside)

	opsNote(atKey(rooms, "ada-lovelace"), "london-1", "a note")
	var found []requestlog.Entry
	c.Eventually("the gateway's entry", func() error {
		if err := c.TryJSON(&found, "requests", rooms.Name); err != nil || len(found) == 0 {
			return fmt.Errorf("there is none: %w", err)
		}
		return nil
	})
	for _, entry := range found {
		if entry.Site == "london" && strings.Contains(fmt.Sprint(entry), "ada-lovelace") {
			t.Errorf("the record has %+v", entry)
		}
	}
}

package e2e_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// The operator stops the node as soon as the command has returned.
func TestARetiredNodeKeepsNoneOfAServicesData(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"drain", "remove"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			const secret, node = "a tenant's secret ", "oslo-1"
			c := opsUp(t, "oslo")
			s := c.Deploy(opsSpec(rig.Spec{"f": 0}), "--primary", "oslo")
			opsAwait(s, "200", node, "POST /notes", strings.Repeat(secret, 1000))
			status := testkit.Must(c.Status(t.Context()))
			dir := status.Node(node).Dir
			c.Run("node", command, node)
			c.Must(c.Kill(t.Context(), node))
			c.Must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || !entry.Type().IsRegular() {
					return err
				}
				data, err := os.ReadFile(path)
				if bytes.Contains(data, []byte(secret)) {
					t.Errorf("%s has the service's data", path)
				}
				return err
			}))
		})
	}
}

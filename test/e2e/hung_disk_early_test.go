package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// A request wakes a service whose primary's disk hangs. The node's event says which of its two rules withdrew it.
func TestAWaitingRequestShortensTheDiskTimeoutOnlyIfOtherDisksWork(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		alsoHung []status.Role
		reason   string
	}{
		"alone":             {nil, "while requests wait"},
		"beside its backup": {[]status.Role{status.RoleBackup}, "in 10s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			b := &bounded{Service: c.Deploy(rig.Hostile("blobs").With(rig.Spec{"sleep": "2s"})), t: t}
			primary, gateway := b.Primary(), nodeWithRole(b.Service, status.RoleWitness)
			var hung []string
			for _, role := range test.alsoHung {
				hung = append(hung, nodeWithRole(b.Service, role))
			}
			hung = append(hung, primary)
			awaitShelved(c, b.Name)

			for _, node := range hung {
				c.Must(c.HangDisk(t.Context(), node))
			}
			write := b.write(gateway, "POST /blobs/during?bytes=1000")
			waiting := b.inBackground(write)
			awaitHealth(b.Service, primary, "503 disk-hung")
			for _, node := range hung {
				c.Must(c.ThawDisk(t.Context(), node))
			}
			<-waiting
			b.succeed(write)
			c.Eventually("the primary's reason", func() error {
				all := c.Events("")
				for _, e := range all {
					if e.Kind == "disk-hung" && string(e.Node) == primary && strings.Contains(e.Message, test.reason) {
						return nil
					}
				}
				return fmt.Errorf("the events are %v", all)
			})
			b.Verify()
		})
	}
}

package e2e_test

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// One flusher opens every file that any of the node's apps has open for writing: up to 16,384 for each mount, and with
// no bound on a tenant's sum. The unit allows it 1,048,576, which is 64 services. Here the node has a lower limit instead.
func TestATenantsOpenFilesFailNoOtherTenantsWrites(t *testing.T) {
	const nodeFiles = 4096
	for name, many := range map[string]bool{"control": false, "many": true} {
		t.Run(name, func(t *testing.T) {
			c := prowlerUp(t)
			status, err := c.Status(t.Context())
			c.Must(err)
			c.Must(unix.Prlimit(status.SupervisorPid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: nodeFiles, Max: nodeFiles}, nil))
			c.Must(c.Stop(t.Context(), prowlerNode))
			c.Must(c.Start(t.Context(), prowlerNode))
			c.Eventually("the catalog", func() error { _, err := c.Try("list"); return err })

			alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
			shop, first, second := alice.Deploy(prowlerSpec("shop")), mallory.Deploy(prowlerSpec("first")), mallory.Deploy(prowlerSpec("second"))
			first.Send(prowlerNode, fmt.Sprint("POST /open/", nodeFiles/2), "")
			if inUse, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", prowlerFlusher(t, c.Nodes()[0].Pid))); many {
				second.Send(prowlerNode, fmt.Sprint("POST /open/", nodeFiles-len(inUse)), "")
			}
			if answer := shop.Send(prowlerNode, "POST /open/5", ""); answer.Status != 200 {
				t.Errorf("another tenant's write got %s: %s", answer.Outcome(), answer.Body)
			}
		})
	}
}

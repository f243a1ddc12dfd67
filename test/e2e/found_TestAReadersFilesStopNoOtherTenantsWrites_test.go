package e2e_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// What a reader writes is never kept, and goes to the node's disk meanwhile. No reserve above the floor applies to it.
func TestAReadersFilesStopNoOtherTenantsWrites(t *testing.T) {
	const mib = 1 << 20
	for name, hoardBytes := range map[string]int64{"control": 100 * mib, "large": 460 * mib} {
		t.Run(name, func(t *testing.T) {
			c := prowlerUp(t, "paris")
			shop, mallory := c.Tenant("alice").Deploy(prowlerSpec("shop"), "--primary", prowlerSite), c.Tenant("mallory")
			hoarder := mallory.Deploy(prowlerSpec("hoarder").With(rig.Spec{
				"resources": rig.Spec{"disk": "2GiB"}, "reads": []string{"GET /"}, "readers": "snapshot", "consistency": "eventual",
			}), "--primary", "paris")
			mallory.Run("copy", "add", hoarder.Name, "--site", prowlerSite)
			c.Must(c.FillDisk(t.Context(), prowlerNode, 600*mib))
			hoarder.Expect("200", prowlerNode, fmt.Sprint("POST /hoard/", hoardBytes), "")
			hoarding := prowlerWithin(20*time.Second, func() bool { // its reader may be stopped before that
				hoarder.Send(prowlerNode, "GET /", "")
				return bytes.Contains(mallory.Run("logs", hoarder.Name), []byte("hoarding"))
			})
			t.Log("its reader has finished writing:", hoarding)

			if answer := shop.Send(prowlerNode, "POST /open/1", ""); answer.Status != 200 {
				t.Errorf("another tenant's write got %s, with %d MiB free: %s", answer.Outcome(), c.Sample().Nodes[prowlerNode].FreeDiskBytes/mib, answer.Body)
			}
		})
	}
}

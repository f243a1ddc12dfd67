package e2e_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// A service gives way earlier by a quarter of its size, even if it is not growing. So small services can grow past the point at which a larger one is refused.
func TestATenantThatFillsTheDiskStopsNoOtherTenantsWrites(t *testing.T) {
	const mib = 1 << 20
	c := prowlerUp(t)
	alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
	data, random := t.TempDir(), make([]byte, 400*mib)
	_, _ = rand.Read(random)
	c.Must(os.WriteFile(filepath.Join(data, "stock"), random, 0o644))
	shop := alice.Deploy(prowlerSpec("shop").With(rig.Spec{"resources": rig.Spec{"disk": "1GiB"}}), "--import", data)
	var small []*rig.Service
	for i := range 6 {
		small = append(small, mallory.Deploy(prowlerSpec(fmt.Sprint("small-", i))))
	}
	c.Must(c.FillDisk(t.Context(), prowlerNode, 480*mib))
	shop.Expect("200", prowlerNode, "POST /open/1", "") // the control

	for refused, round := 0, 0; refused < len(small) && round < 14; round++ {
		refused = 0
		for _, s := range small {
			if s.Send(prowlerNode, "POST /grow", "").Status != 200 {
				refused++
			}
		}
		time.Sleep(1200 * time.Millisecond) // for the node to see each tenant's size
	}
	var answer rig.Answer
	if !prowlerWithin(15*time.Second, func() bool { answer = shop.Send(prowlerNode, "POST /open/1", ""); return answer.Status == 200 }) {
		t.Errorf("a tenant that added nothing gets %s, with %d MiB free: %s", answer.Outcome(), c.Sample().Nodes[prowlerNode].FreeDiskBytes/mib, answer.Body)
	}
}

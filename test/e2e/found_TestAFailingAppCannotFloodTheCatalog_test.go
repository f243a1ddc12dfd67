package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// A primary that keeps failing is handed over, without end and with no back-off, and each new leader writes the service's
// whole record to the catalog. No allowance is charged for that, and etcd keeps every revision for minutes.
func TestAFailingAppCannotFloodTheCatalog(t *testing.T) {
	const services, watch = 8, 30 * time.Second
	c := prowlerUp(t, "paris", "rome")
	mallory, cache := c.Tenant("mallory"), filepath.Join(c.Nodes()[0].Dir, "catalog-cache", "records")
	var failing []*rig.Service
	for i := range services {
		spec := prowlerSpec(fmt.Sprint("flap-", i)).With(rig.Spec{"f": 1, "sleep": "never"}).WithEnv("PADDING", strings.Repeat("x", 60<<10))
		failing = append(failing, mallory.Deploy(spec))
	}
	revisions := func() (sum int) {
		records, err := os.ReadFile(cache)
		c.Must(err)
		latest := map[string]int{}
		for _, match := range regexp.MustCompile(`service\.(flap-\d+) .*?"revision":(\d+)`).FindAllSubmatch(records, -1) {
			latest[string(match[1])], _ = strconv.Atoi(string(match[2]))
		}
		for _, revision := range latest {
			sum += revision
		}
		return sum
	}
	for _, s := range failing {
		s.Expect("200", prowlerNode, "POST /arm", "")
	}
	before := revisions()
	time.Sleep(watch)
	const allowedKiB = 1024 + 16*int(watch/time.Second) // what a node allows a tenant
	if written := revisions() - before; written*60 > allowedKiB {
		t.Errorf("with no call of their tenant's, %d services wrote %d records of over 60 KiB to the catalog in %v", services, written, watch)
	}
}

package inprocess

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/load"
)

// A holder whose machine has restarted has nothing else by which to show that a write is not too old.
func TestTheCatalogFollowsTheLedgersAgeOnlyIfARouteHasAQueue(t *testing.T) {
	const runFor, keys = 40 * time.Second, "idempotency: {keys: 160s}\n" // a step is then 10 s
	for name, test := range map[string]struct {
		routes string
		want   time.Duration
	}{"none": {}, "one": {"writes: [{match: POST /events, consistency: eventual, queue: always}]\n", runFor}} {
		follow := func(t *testing.T) {
			c := newCluster(t, 1, 2)
			c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"f: 0\n"+keys+test.routes))))
			m := c.machines[0]
			run := testkit.Must(load.Start(t.Context(), load.Config{
				Host: serviceName, Path: filepath.Join(t.TempDir(), "record"), Patience: time.Minute, Dial: port{c.net, "", t.Context()}.Dial,
				Gateways: []load.Gateway{{Site: string(m.Site), URL: "http://" + m.Gateway}}, Demand: func(string, time.Duration) float64 { return 10 },
			}))
			time.Sleep(runFor)
			record, _ := c.registry.Service(serviceName)
			if age := record.LedgerAge; age > test.want || age < test.want/2 {
				t.Errorf("the catalog has the age %v after %v", age, runFor)
			}
			testkit.Check(t, run.Finish())
		}
		t.Run(name, func(t *testing.T) { inBubble(t, follow) })
	}
}

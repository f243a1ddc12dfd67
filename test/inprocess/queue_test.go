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
	const queued = "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"
	const longKeys, shortKeys = "idempotency: {keys: 160s}\n", "idempotency: {keys: 1s}\n" // a step is 10 s with either
	for name, test := range map[string]struct {
		spec                    string
		runFor, atLeast, atMost time.Duration
	}{
		"none":                 {longKeys, 40 * time.Second, 0, 0},
		"one":                  {longKeys + queued, 40 * time.Second, 20 * time.Second, 40 * time.Second},
		"forgetting in a step": {shortKeys + queued, 8 * time.Second, time.Second, 8 * time.Second},
	} {
		follow := func(t *testing.T) {
			c := newCluster(t, 1, 2)
			c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"f: 0\n"+test.spec))))
			m := c.machines[0]
			run := testkit.Must(load.Start(t.Context(), load.Config{
				Host: serviceName, Path: filepath.Join(t.TempDir(), "record"), Patience: time.Minute, Dial: port{c.net, "", t.Context()}.Dial,
				Gateways: []load.Gateway{{Site: string(m.Site), URL: "http://" + m.Gateway}}, Demand: func(string, time.Duration) float64 { return 10 },
			}))
			time.Sleep(test.runFor)
			record, _ := c.registry.Service(serviceName)
			if age := record.LedgerAge; age > test.atMost || age < test.atLeast {
				t.Errorf("the catalog has the age %v after %v", age, test.runFor)
			}
			testkit.Check(t, run.Finish())
		}
		t.Run(name, func(t *testing.T) { inBubble(t, follow) })
	}
}

func TestARecoveryTellsTheAgeFromWhichItsLedgerGoesOn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"))
		backup, began := c.machines[1], time.Now()
		time.Sleep(5 * time.Second)
		c.bookMany(backup, "saved", 1)
		c.powerOff(c.machines[0])
		c.powerOff(c.machines[2])
		most := time.Since(began) + 10*time.Second
		time.Sleep(20 * time.Second)
		testkit.Check(t, c.recoverNow(backup))
		record, _ := c.registry.Service(serviceName)
		if age := record.RecoveredAges[record.ID.Incarnation]; age < 5*time.Second || age > most {
			t.Errorf("the catalog has the age %v", age)
		}
	})
}

// The members may know of two histories though the catalog does not. One history's ages say nothing of the other's.
func TestARecoveryFromAChosenCopyTellsOfNoAge(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"))
		backup := c.machines[1]
		c.bookMany(backup, "saved", 1)
		c.powerOff(c.machines[0])
		c.powerOff(c.machines[2])
		time.Sleep(20 * time.Second)
		plan := testkit.Must(backup.operator.PlanRecoveryFrom(t.Context(), serviceName, backup.Name))
		testkit.Check(t, backup.operator.Recover(t.Context(), serviceName, plan))
		if record, _ := c.registry.Service(serviceName); len(record.RecoveredAges) > 0 {
			t.Errorf("the catalog has the ages %v", record.RecoveredAges)
		}
	})
}

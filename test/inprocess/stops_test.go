package inprocess

// These tests count how long writes stop when the primary changes. The clock is fake and
// computing takes no time on it, so the figures are sums of round trips and timeouts.

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// The sites, by their index.
const (
	paris = iota
	amsterdam
	newYork
	tokyo
	seoul
)

const oceanRTT = 225 * time.Millisecond

var rttMillis = [...][5]time.Duration{
	paris:     {0, 10, 75, 225, 240},
	amsterdam: {10, 0, 80, 230, 245},
	newYork:   {75, 80, 0, 170, 195},
	tokyo:     {225, 230, 170, 0, 30},
	seoul:     {240, 245, 195, 30, 0},
}

// world is a service that started in Paris, with clients in Amsterdam and Seoul.
type world struct {
	*cluster
	clients *load.Run
	record  string
}

// inWorld runs a test in a process of its own, as [TestRealHostsKeepEveryPromiseUnderFaults] does.
func inWorld(t *testing.T, test func(*testing.T, *world)) {
	if !*alone {
		t.Parallel()
		output, err := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v", "-test.timeout", "5m", "-alone").CombinedOutput()
		t.Logf("%s", output)
		testkit.Check(t, err)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		w := &world{record: filepath.Join(t.TempDir(), "record")}
		w.cluster = newClusterOn(t, 1, len(rttMillis), func(from, to byte) time.Duration { return rttMillis[from-'a'][to-'a'] * time.Millisecond / 2 })
		w.registry.writeTime = 2 * oceanRTT
		time.Sleep(time.Second) // the handshakes across the ocean take longer
		declared := testkit.Must(spec.Parse("market.yaml", []byte(marketSpec)))
		declared.Env = map[string]string{steadyEnv: "1"}
		w.create(declared)
		w.awaitRedundant()
		config := load.Config{Host: serviceName, Path: w.record, Rate: 400, Mix: load.Mix{Writes: 0.5}, Dial: port{w.net, "", t.Context()}.Dial}
		for _, m := range []*machine{w.machines[amsterdam], w.machines[seoul]} {
			config.Gateways = append(config.Gateways, load.Gateway{Site: string(m.Site), URL: "http://" + m.Gateway})
		}
		w.clients = testkit.Must(load.Start(t.Context(), config))
		time.Sleep(2 * time.Second)
		test(t, w)
	})
}

func (w *world) moveTo(site int) {
	request := mover.Request{Verb: mover.MovePrimary, Site: w.machines[site].Site}
	testkit.Check(w.t, w.machines[paris].operator.Change(w.t.Context(), serviceName, request, func(operator.Progress) {}))
}

// longestWait ends the load and checks its record. It returns the longest time for which
// one write waited, or for which the clients at one site had no write answered.
func (w *world) longestWait() (longest time.Duration) {
	time.Sleep(3 * time.Second)
	testkit.Check(w.t, w.clients.Finish())
	testkit.Check(w.t, testkit.Must(check.File(w.t.Context(), w.record, check.Options{})).Err())
	answers, slowest := map[string][]time.Duration{}, map[string]time.Duration{}
	for _, wait := range check.Waits(testkit.Must(load.ReadFile(w.record))) {
		if wait.Kind == load.Write && wait.Wait != check.Forever {
			answers[wait.Site], slowest[wait.Site] = append(answers[wait.Site], wait.Due+wait.Wait), max(slowest[wait.Site], wait.Wait)
		}
	}
	for site, times := range answers {
		slices.Sort(times)
		var stop time.Duration
		for i := 1; i < len(times); i++ {
			stop = max(stop, times[i]-times[i-1])
		}
		w.t.Logf("at %s writes stopped for %v, and the longest took %v", site, stop.Round(time.Millisecond), slowest[site].Round(time.Millisecond))
		longest = max(longest, stop, slowest[site])
	}
	return longest
}

// The new primary must not have to commit across the ocean, which it would if a voter were left there.
// And a write that the old primary held must be sent on at once, without running there.
func TestAMoveAcrossAnOceanStopsWritesForTwoRoundTripsAtMost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moveTo(tokyo)
		if stop := w.longestWait(); stop > 2*oceanRTT {
			t.Errorf("writes stopped for %v", stop)
		}
	})
}

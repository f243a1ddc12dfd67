package inprocess

// These tests count how long writes stop when the primary changes. The clock is fake and
// computing takes no time on it, so the figures are sums of round trips and timeouts.

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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

const (
	oceanRTT    = 225 * time.Millisecond
	peerTimeout = 600 * time.Millisecond
	// steadyAfter is long enough for links without silences to count as steady.
	steadyAfter = 35 * time.Second
)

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

// inBubble runs a test in a process of its own, as [TestRealHostsKeepEveryPromiseUnderFaults] does.
func inBubble(t *testing.T, test func(*testing.T)) {
	if !*alone {
		t.Parallel()
		args := []string{"-test.run", "^" + t.Name() + "$", "-test.v", "-test.timeout", hangTimeout, "-alone"}
		flag.Visit(func(f *flag.Flag) {
			if !strings.HasPrefix(f.Name, "test.") {
				args = append(args, "-"+f.Name+"="+f.Value.String())
			}
		})
		output, err := exec.Command(os.Args[0], args...).CombinedOutput()
		t.Logf("%s", output)
		testkit.Check(t, err)
		return
	}
	testkit.Bubble(t, test)
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	inBubble(t, func(t *testing.T) {
		w := &world{record: filepath.Join(t.TempDir(), "record")}
		w.cluster = newClusterOn(t, 1, len(rttMillis), func(from, to byte) time.Duration { return rttMillis[from-'a'][to-'a'] * time.Millisecond / 2 })
		w.registry.writeTime = 2 * oceanRTT
		time.Sleep(time.Second) // the handshakes across the ocean take longer
		declared := testkit.Must(spec.Parse("market.yaml", []byte(marketSpec)))
		declared.Env = map[string]string{steadyEnv: "1"}
		w.create(declared)
		w.awaitRedundant()
		// Nothing keeps the service awake yet, but heartbeats do not rest in so small a cluster.
		time.Sleep(steadyAfter)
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

// stall holds up all that a site sends and receives, as the pause of a virtual machine would.
func (w *world) stall(site int, length time.Duration) {
	w.isolate(w.machines[site], true)
	time.Sleep(length)
	w.isolate(w.machines[site], false)
	time.Sleep(2 * time.Second)
}

// expectElections counts the founder's too.
func (w *world) expectElections(want int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if got := w.counts["elected"]; got != want {
		w.t.Errorf("%d members have been elected, want %d", got, want)
	}
}

// The standby is in Amsterdam. If it waited for the peer timeout, it would not have New York's vote by then.
func TestAFailoverOnSteadyLinksDoesNotWaitForThePeerTimeout(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.powerOff(w.machines[paris])
		time.Sleep(peerTimeout + 50*time.Millisecond)
		w.expectElections(2)
		w.longestWait()
	})
}

// The standby is in Paris, and must be elected and commit with Seoul.
func TestAFailoverAcrossAnOceanKeepsNoWriteWaitingForASecondAndAHalf(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moveTo(tokyo)
		time.Sleep(2 * time.Second)
		w.powerOff(w.machines[tokyo])
		if wait := w.longestWait(); wait > 1500*time.Millisecond {
			t.Errorf("a write waited for %v", wait)
		}
	})
}

func TestAPrimaryThatHasStalledLatelyIsGivenTheWholePeerTimeout(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.stall(paris, 250*time.Millisecond)
		for range 3 {
			w.stall(paris, 550*time.Millisecond)
		}
		w.longestWait()
		w.expectElections(1)
	})
}

func TestOneSilentLinkCausesNoFailover(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for _, cut := range []bool{true, false} {
			w.sever(w.machines[paris], w.machines[amsterdam], cut)
			time.Sleep(2 * peerTimeout)
		}
		w.longestWait()
		w.expectElections(1)
	})
}

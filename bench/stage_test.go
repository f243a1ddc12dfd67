package bench

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	clusterConfig = flag.String("cluster", "", "the config.yaml of a cluster of separate machines on the reference network (default: start one here)")
	gatewayList   = flag.String("gateways", "", "with -cluster, every node's gateway: SITE=URL,SITE=URL,...")
)

// A stage is the machines on which a day is played.
type stage interface {
	gateways() []load.Gateway
	// powerOff lasts until powerOn, and cutOff for cutOffFor. All may take a while to return.
	powerOff(node string)
	powerOn(node string)
	cutOff(node string)
	// struck returns when a fault that was asked for at some time really came.
	struck(asked time.Duration, waits []check.Wait) time.Duration
}

func newStage(b *testing.B, topology devcluster.Topology) (*rig.Cluster, stage) {
	if *clusterConfig != "" {
		return rig.Attach(b, *clusterConfig), separateMachines{b}
	}
	c := Up(b, topology, StateBytes())
	return c, oneMachine{c}
}

// oneMachine is a development cluster.
type oneMachine struct{ c *rig.Cluster }

func (m oneMachine) gateways() []load.Gateway { return m.c.Gateways() }

func (m oneMachine) powerOff(node string) {
	m.c.Must(m.c.PowerOff(m.c.T.Context(), node))
	// It seldom returns, and its disk is as large as any.
	Hold(m.c.T, 2*faultGrace)
	m.c.Must(m.c.Wipe(m.c.T.Context(), node))
}

func (m oneMachine) powerOn(node string) { m.c.Must(m.c.Start(m.c.T.Context(), node)) }

func (m oneMachine) cutOff(node string) {
	m.c.Must(m.c.Isolate(m.c.T.Context(), node, false))
	Hold(m.c.T, cutOffFor)
	m.c.Must(m.c.Heal(m.c.T.Context()))
}

func (oneMachine) struck(asked time.Duration, _ []check.Wait) time.Duration { return asked }

// separateMachines belong to whoever runs the benchmark, who has to strike them.
type separateMachines struct{ b *testing.B }

// byHandWithin is how far from the appointed time a fault may come.
const byHandWithin = 30 * time.Second

func (m separateMachines) gateways() (gateways []load.Gateway) {
	for gateway := range strings.SplitSeq(*gatewayList, ",") {
		site, url, ok := strings.Cut(gateway, "=")
		if !ok || ContinentOf(site) < 0 {
			m.b.Fatalf("-gateways: %q is not a reference site, = and a URL", gateway)
		}
		gateways = append(gateways, load.Gateway{Site: site, URL: url})
	}
	return gateways
}

func (m separateMachines) powerOff(node string) { m.ask("cut the power of " + node) }

func (m separateMachines) powerOn(node string) { m.ask("start " + node + " again") }

func (m separateMachines) cutOff(node string) {
	m.ask(fmt.Sprintf("cut %s off from the other nodes for %v", node, cutOffFor))
}

func (separateMachines) ask(what string) { Progressf("NOW, or within %v: %s", byHandWithin, what) }

// struck takes the old primary's last answer for the moment of the fault, which
// can only make the failover look longer. A run without its fault is no run.
func (m separateMachines) struck(asked time.Duration, waits []check.Wait) time.Duration {
	stop := span{asked - byHandWithin, asked + byHandWithin}.longestStop(writesAtPrimary(waits))
	if noFailoverIsShorter := 250 * time.Millisecond; stop.length() < noFailoverIsShorter {
		m.b.Errorf("writes never stopped within %v of %v, so there was no fault", byHandWithin, asked)
	}
	return stop.from
}

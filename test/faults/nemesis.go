// Package faults breaks a cluster of real processes while a service is under load.
//
// A [Fault] has a name, a way to strike and be mended, and a sign by which the
// nodes' logs show that it bit. A [Nemesis] strikes faults alone or in seeded
// random mixtures. It never destroys the data of more than f nodes before the
// service is whole again, so every promise must hold throughout, and the service
// must come back unaided. Judging what the clients saw is left to package check.
//
// A Nemesis is used from its test's goroutine, and fails that test on an error.
package faults

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

// progressWrites is how many writes show that a service is working.
const progressWrites = 20

// Tally counts how often a fault struck, and how often the logs show that it bit.
type Tally struct{ Struck, Bit int }

// Nemesis strikes the cluster of one service.
type Nemesis struct {
	cluster *rig.Cluster
	service *rig.Service
	clients *rig.Load
	// tenants are the service, and any neighbours that suffer with it.
	tenants []tenant
	// f is the least of theirs.
	f int
	// random makes the schedule. Bits are drawn from flips, as their number differs from run to run.
	random, flips *rand.Rand

	// blows are those since the service was last whole, mended or not.
	blows []*Blow
	// saved holds the nodes of whose disk there is an old copy.
	saved   map[string]bool
	tallies map[string]Tally
	deploys int
}

// New returns a Nemesis whose choices follow from seed, and from where the service's members are.
func New(service *rig.Service, clients *rig.Load, seed uint64) *Nemesis {
	service.Cluster.T.Logf("faults: seed %d", seed)
	n := &Nemesis{
		cluster: service.Cluster, service: service, clients: clients, f: math.MaxInt,
		random: rand.New(rand.NewPCG(seed, 0)), flips: rand.New(rand.NewPCG(seed, 1)),
		saved: map[string]bool{}, tallies: map[string]Tally{},
	}
	n.Watch(service, clients)
	return n
}

// Watch makes the same demands of another service on the cluster. No fault is aimed at it.
func (n *Nemesis) Watch(service *rig.Service, clients *rig.Load) {
	f, given := service.Spec["f"].(int)
	if !given {
		f = 1
	}
	n.tenants, n.f = append(n.tenants, tenant{service, clients, f}), min(n.f, f)
}

// awaitWrites demands that every service works.
func (n *Nemesis) awaitWrites() {
	n.cluster.T.Helper()
	defer n.noteIfSlow("writes", time.Now())
	for _, t := range n.tenants {
		t.clients.Writes(progressWrites)
	}
}

// noteIfSlow points whoever reads the log to what is worth a look. It fails nothing.
func (n *Nemesis) noteIfSlow(what string, began time.Time) {
	if took := time.Since(began); took > 10*time.Second {
		n.notef("SLOW: waited %v for %s", took.Round(time.Second), what)
	}
}

// Blow is one fault, struck at one node.
type Blow struct {
	*Nemesis
	fault Fault
	node  string
	// logSizes is where each node's log ended when the blow fell.
	logSizes map[string]int64
	// mend is nil once it has run, and for a fault that leaves nothing to undo.
	mend func()
	// finally, if set, runs when every fault has been mended.
	finally func()
	// disturb is how a fault of the network is laid, while it lasts.
	disturb func()
	// measure looks for the effect of a fault that has no sign, and proven is set once it has been seen.
	measure func() bool
	proven  bool
	// former are the nodes that [FormerMembers] has made the service leave.
	former []string
}

// Strike lays a fault on a node, where it stays until it is mended.
func (n *Nemesis) Strike(fault Fault, node string) *Blow {
	n.cluster.T.Helper()
	b := &Blow{Nemesis: n, fault: fault, node: node, logSizes: map[string]int64{}}
	for _, machine := range n.cluster.Nodes() {
		info, err := os.Stat(machine.Log)
		n.cluster.Must(err)
		b.logSizes[machine.Name] = info.Size()
	}
	n.blows = append(n.blows, b)
	n.notef("%s", b)
	b.mend = fault.strike(b)
	return b
}

func (b *Blow) String() string { return b.fault.Name + " at " + b.node }

// Mend takes the fault away, as an operator would: it restores power, links and
// disks, and starts nodes. It does nothing for the service.
func (b *Blow) Mend() {
	if mend := b.mend; mend != nil {
		if b.measure != nil {
			b.bit() // the last chance to see it
		}
		b.notef("mend %s", b)
		b.mend = nil
		mend()
	}
}

// AwaitBite waits for the sign that the fault had its effect.
func (b *Blow) AwaitBite() {
	b.cluster.T.Helper()
	b.cluster.Eventually(fmt.Sprintf("%s to bite", b), func() error {
		if b.bit() {
			return nil
		}
		return fmt.Errorf("no log shows %q", b.fault.sign)
	})
}

func (b *Blow) bit() bool {
	if b.fault.sign == "" {
		b.proven = b.proven || b.mend != nil && b.measure()
		return b.proven
	}
	sign := regexp.MustCompile(strings.ReplaceAll(b.fault.sign, "NODE", b.node))
	return slices.ContainsFunc(b.cluster.Nodes(), func(machine devcluster.Machine) bool {
		return sign.Match(b.logOf(machine)[b.logSizes[machine.Name]:])
	})
}

func (n *Nemesis) logOf(machine devcluster.Machine) []byte {
	text, err := os.ReadFile(machine.Log)
	n.cluster.Must(err)
	return text
}

// Alone strikes one fault at a member with that role. It demands that the fault
// bites, that writes go on if the service should survive it, and that the
// service is whole again once it is mended.
func (n *Nemesis) Alone(fault Fault, role status.Role) {
	n.cluster.T.Helper()
	n.awaitWrites()
	b := n.Strike(fault, n.Member(role))
	if !fault.bitesOnReturn {
		b.AwaitBite()
	}
	if n.survivable() {
		n.awaitWrites()
	}
	b.Mend()
	b.AwaitBite()
	n.Settle()
}

// Member returns the node of a voter with that role.
func (n *Nemesis) Member(role status.Role) (node string) {
	n.cluster.T.Helper()
	n.service.Await("a "+string(role), func(status status.Service) bool {
		for _, m := range status.Members {
			if m.Role == role && m.Voter && m.Up {
				node = string(m.Node)
			}
		}
		return node != ""
	})
	return node
}

// Settle mends every fault, and demands that the service returns by itself to
// full redundancy, takes writes, and has identical copies.
func (n *Nemesis) Settle() {
	n.cluster.T.Helper()
	for _, i := range n.random.Perm(len(n.blows)) {
		n.blows[i].Mend()
	}
	for _, b := range n.blows {
		if b.finally != nil {
			b.finally()
		}
	}
	for _, machine := range n.cluster.Nodes() {
		if !machine.Up {
			n.cluster.T.Fatalf("%s has ended by itself", machine.Name)
		}
		if line := signTorn.Find(n.logOf(machine)); line != nil {
			n.cluster.T.Fatalf("an app met files that kill -9 could not have left: %s", line)
		}
	}
	n.awaitWrites()
	defer n.noteIfSlow("full redundancy", time.Now())
	for _, t := range n.tenants {
		n.cluster.Eventually("copies that can all be read", t.verify)
	}
	for _, b := range n.blows {
		tally := n.tallies[b.fault.Name]
		tally.Struck++
		if b.bit() {
			tally.Bit++
		}
		n.tallies[b.fault.Name] = tally
	}
	n.blows = nil
	n.notef("settled")
}

// Tallies returns the counts of the blows that have been settled, by the fault's name.
func (n *Nemesis) Tallies() map[string]Tally { return maps.Clone(n.tallies) }

// harmed returns the nodes that have been done at least that harm since the service was whole.
func (n *Nemesis) harmed(least harm) map[string]bool {
	nodes := map[string]bool{}
	for _, b := range n.blows {
		if b.fault.harm >= least {
			nodes[b.node] = true
		}
	}
	return nodes
}

// survivable reports whether the service must be able to take writes now.
func (n *Nemesis) survivable() bool {
	return len(n.harmed(disables)) <= n.f && !slices.ContainsFunc(n.blows, func(b *Blow) bool { return b.fault.everywhere })
}

func (n *Nemesis) machine(node string) devcluster.Machine {
	status, err := n.cluster.Status(n.cluster.T.Context())
	n.cluster.Must(err)
	return status.Node(node)
}

// upTo lets a random time pass, so that the next step meets the cluster at any point of its work.
func (n *Nemesis) upTo(limit time.Duration) { <-time.After(n.duration(limit)) }

func (n *Nemesis) duration(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(limit)))
}

func (n *Nemesis) heads() bool { return n.random.IntN(2) == 0 }

func pick[T any](n *Nemesis, from []T) T { return from[n.random.IntN(len(from))] }

func (n *Nemesis) notef(format string, args ...any) {
	n.clients.Notef(format, args...)
	n.cluster.T.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

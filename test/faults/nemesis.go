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
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/replica"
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
	f       int
	// random makes the schedule. Bits are drawn from flips, as their number differs from run to run.
	random, flips *rand.Rand

	// blows are those since the service was last whole, mended or not.
	blows []*Blow
	// saved holds the nodes of whose disk there is an old copy.
	saved   map[string]bool
	tallies map[string]Tally
}

// New returns a Nemesis whose choices follow from seed, and from where the service's members are.
func New(service *rig.Service, clients *rig.Load, seed uint64) *Nemesis {
	f, given := service.Spec["f"].(int)
	if !given {
		f = 1
	}
	service.Cluster.T.Logf("faults: seed %d", seed)
	return &Nemesis{
		cluster: service.Cluster, service: service, clients: clients, f: f,
		random: rand.New(rand.NewPCG(seed, 0)), flips: rand.New(rand.NewPCG(seed, 1)),
		saved: map[string]bool{}, tallies: map[string]Tally{},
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
	// disturb is how a fault of the network is laid, while it lasts.
	disturb func()
	// measure looks for the effect of a fault that has no sign, and proven is set once it has been seen.
	measure func() bool
	proven  bool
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
		text, err := os.ReadFile(machine.Log)
		b.cluster.Must(err)
		return sign.Match(text[b.logSizes[machine.Name]:])
	})
}

// Alone strikes one fault at a member with that role. It demands that the fault
// bites, that writes go on if the service should survive it, and that the
// service is whole again once it is mended.
func (n *Nemesis) Alone(fault Fault, role replica.Role) {
	n.cluster.T.Helper()
	n.clients.Writes(progressWrites)
	b := n.Strike(fault, n.Member(role))
	if !fault.bitesOnReturn {
		b.AwaitBite()
	}
	if n.survivable() {
		n.clients.Writes(progressWrites)
	}
	b.Mend()
	b.AwaitBite()
	n.Settle()
}

// Member returns the node of a voter with that role.
func (n *Nemesis) Member(role replica.Role) (node string) {
	n.cluster.T.Helper()
	n.service.Await("a "+string(role), func(status replica.Status) bool {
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
	for _, machine := range n.cluster.Nodes() {
		if !machine.Up {
			n.cluster.T.Fatalf("%s has ended by itself", machine.Name)
		}
	}
	n.clients.Writes(progressWrites)
	n.cluster.Eventually("copies that can all be read", n.verify)
	for _, b := range n.blows {
		tally := n.tallies[b.fault.Name]
		if tally.Struck++; b.bit() {
			tally.Bit++
		}
		n.tallies[b.fault.Name] = tally
	}
	n.blows = nil
	n.notef("settled")
}

// verify returns an error while a copy cannot be read, for it may be the first to
// come upon damage, or meet a change of the group. Copies that differ end the test.
func (n *Nemesis) verify() error {
	n.service.Await("no plan", func(status replica.Status) bool { return status.Plan == mover.Plan{} })
	n.service.AwaitRedundant()
	verification, err := n.service.Compare()
	digests := map[string]bool{}
	for _, c := range verification.Copies {
		if c.Error == "" {
			digests[c.Digest] = true
		}
	}
	if len(digests) > 1 {
		n.cluster.T.Fatalf("the copies differ: %+v", verification)
	}
	if err == nil && len(verification.Copies) <= n.f {
		err = fmt.Errorf("there are only %d copies", len(verification.Copies))
	}
	return err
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

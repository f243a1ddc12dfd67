package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

// harm is the worst that a fault may do to the node that it strikes.
type harm int

const (
	harmless harm = iota // its member must go on working
	disables             // it counts as one of the f that may fail
	destroys             // and it may have lost data that it had synced
)

// Fault is one way in which things go wrong.
type Fault struct {
	Name string
	// Operation marks what is no fault, but an operator's command to mix in with them.
	Operation bool

	harm harm
	// everywhere marks a fault that takes all nodes down.
	everywhere bool
	// occupies marks a fault of a node's process or disk. A node has one at a time.
	occupies bool
	// sign matches a log line that shows that the fault bit. NODE stands for the
	// node. Without one, the fault measures its own effect.
	sign string
	// bitesOnReturn says that the sign appears only when the fault is mended.
	bitesOnReturn bool
	// strike returns how to mend the fault, or nil.
	strike func(*Blow) (mend func())
}

// The signs that several faults share.
const (
	signUnreachable = `msg="peer is down".* peer=NODE `
	signRejoined    = `msg="NODE (joins as member|has compared logs)`
	signContinued   = `msg="NODE has shown that its disk is as it left it`
	signAppFailed   = `node=NODE event=app-failed`
)

// Faults of processes.
var (
	// Kill is SIGKILL to a node and its containers.
	Kill = Fault{Name: "kill", harm: disables, occupies: true, bitesOnReturn: true,
		sign:   signContinued + "|" + signRejoined,
		strike: func(b *Blow) func() { b.do(b.cluster.Kill); return b.start }}
	// PowerLoss also drops what was not synced, and closes no connection.
	PowerLoss = Fault{Name: "power-loss", harm: disables, occupies: true, sign: signRejoined, bitesOnReturn: true,
		strike: func(b *Blow) func() { b.do(b.cluster.PowerOff); return b.start }}
	// Restart stops a node cleanly.
	Restart = Fault{Name: "restart", harm: disables, occupies: true, sign: `node=NODE event=node-stopping`,
		strike: func(b *Blow) func() { b.do(b.cluster.Stop); return b.start }}
	// Pause freezes a node and its containers, which then wake with all their beliefs intact.
	Pause = Fault{Name: "pause", harm: disables, occupies: true, sign: signUnreachable,
		strike: func(b *Blow) func() { b.do(b.cluster.Pause); return b.resume }}
	// Blackout cuts the power of every node, and of the catalog, at once.
	Blackout = Fault{Name: "blackout", harm: disables, everywhere: true, sign: `msg="\S+ has compared logs`, bitesOnReturn: true,
		strike: blackout}
	// CatalogGone cuts the power of the whole catalog.
	CatalogGone = Fault{Name: "catalog-gone", sign: `the catalog is unreachable.* node=NODE `, strike: func(b *Blow) func() {
		b.cluster.Must(b.cluster.PowerOff(b.context(), devcluster.Catalog))
		return b.startCatalog
	}}
	// AppCrash is SIGKILL to every process in a node's containers.
	AppCrash = Fault{Name: "app-crash", sign: signAppFailed, strike: func(b *Blow) func() { b.signalApps(syscall.SIGKILL); return nil }}
	// AppHang stops them, and nothing ever wakes them. The spec's limits.request_timeout says how long that lasts.
	AppHang = Fault{Name: "app-hang", sign: signAppFailed, strike: func(b *Blow) func() { b.signalApps(syscall.SIGSTOP); return nil }}
)

// All lists every fault and operation.
var All = []Fault{
	Kill, PowerLoss, Restart, Pause, Blackout, CatalogGone, AppCrash, AppHang, ClockStep,
	Isolate, Mute, Deafen, CutLink, SlowLinks,
	FullDisk, FullDiskAtRest, FailingDisk, EmptyDisk, OldDisk, RottenState, RottenStateAtRest, RottenLog, RottenLogAtRest, RottenImage, Vandalism,
	Move, AddCopy, RemoveCopy, Drain,
}

func (n *Nemesis) context() context.Context { return n.cluster.T.Context() }

func (b *Blow) do(action func(ctx context.Context, node string) error) {
	b.cluster.T.Helper()
	b.cluster.Must(action(b.context(), b.node))
}

func (b *Blow) start() { b.do(b.cluster.Start) }

func (n *Nemesis) startCatalog() { n.cluster.Must(n.cluster.Start(n.context(), devcluster.Catalog)) }

func blackout(b *Blow) (mend func()) {
	targets := []string{devcluster.Catalog}
	for _, machine := range b.cluster.Nodes() {
		if machine.Up {
			targets = append(targets, machine.Name)
		}
	}
	Together(b.cluster, b.cluster.PowerOff, targets...)
	return func() { Together(b.cluster, b.cluster.Start, targets...) }
}

func (b *Blow) signalApps(signal syscall.Signal) { SignalApps(b.cluster, b.node, signal) }

// SignalApps signals every process in a node's containers.
func SignalApps(c *rig.Cluster, node string, signal syscall.Signal) {
	status, err := c.Status(c.T.Context())
	c.Must(err)
	for _, pid := range status.Node(node).ContainerPids {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			c.Must(fmt.Errorf("signal process %d: %w", pid, err))
		}
	}
}

// others returns the names of all nodes but the blow's.
func (b *Blow) others() (nodes []string) {
	for _, machine := range b.cluster.Nodes() {
		nodes = append(nodes, machine.Name)
	}
	return slices.DeleteFunc(nodes, func(node string) bool { return node == b.node })
}

// resume allows for a blackout that fell during the pause.
func (b *Blow) resume() {
	if b.machine(b.node).Up {
		b.do(b.cluster.Resume)
	}
}

// Package devcluster runs many sites on one machine, and breaks them on request.
//
// Nodes and the catalog's members are the real program, each in a process of its
// own. Faults come from outside them: the network is a [relay.Network], each
// node has a [loopdisk.Disk], and the rest is signals and the freezer.
//
// [Up] leaves a supervisor process behind, which owns all of that and the
// goroutines that go with it. A [Cluster] is a client of the supervisor and has
// no state of its own. Whatever happens to the supervisor, [Cluster.Down]
// leaves no process, mount, control group or loop device. Clusters in
// different directories share nothing, not even a port number.
package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster/relay"
)

// Catalog stands for all the catalog's members wherever a machine can be named.
// They are catalog-1 to catalog-3, at the first three sites; with fewer sites
// there is one.
const Catalog = "catalog"

// Everywhere is the target that stands for all nodes, in [Cluster.Lose] and [Cluster.Noise].
const Everywhere = ""

// minMbit is a rate at which one packet takes about a second.
const minMbit = 0.01

// ErrNotRunning means that no supervisor answers in the cluster's directory.
var ErrNotRunning = errors.New("no development cluster is running")

// Status is a cluster at one moment.
type Status struct {
	Nodes   []Machine       `json:"nodes"`
	Catalog []Machine       `json:"catalog"`
	Links   []relay.Traffic `json:"links"` // since Up, the catalog's included
	// SupervisorPid is the process that runs the relays.
	SupervisorPid int `json:"supervisor_pid"`
}

// Machine is a node or a member of the catalog.
type Machine struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Up      bool   `json:"up"` // its process exists, paused or not
	Paused  bool   `json:"paused"`
	Gateway string `json:"gateway,omitempty"` // a URL, the same after every start
	Admin   string `json:"admin,omitempty"`   // host:port
	Peer    string `json:"peer,omitempty"`    // host:port, past the simulated network
	Pid     int    `json:"pid"`               // zero while it is down
	Dir     string `json:"dir"`               // can be read and changed while it is down, too
	Log     string `json:"log"`
	// Credentials is the directory of the machine's key and certificate.
	Credentials string `json:"credentials"`
	// ContainerPids lists every process in the node's containers.
	ContainerPids []int `json:"container_pids,omitempty"`
}

// Node returns the node of that name, or the zero value.
func (s Status) Node(name string) Machine {
	for _, node := range s.Nodes {
		if node.Name == name {
			return node
		}
	}
	return Machine{}
}

// Extra is added to a node's command line and environment.
type Extra struct {
	Flags []string `json:"flags"`
	Env   []string `json:"env"` // NAME=value
}

// Slowness is what [Cluster.Slow] adds to each direction of a link.
type Slowness = relay.Impairment

// Cluster is a handle on the cluster in one directory. It is safe for concurrent use.
//
// A target is the name of a node, of a site, of a member of the catalog, or
// [Catalog]. A site stands for its nodes, and in faults of the network for its
// member of the catalog too. Asking for a state that already holds is no error.
type Cluster struct{ dir layout }

// Open returns a handle on the cluster in dir, whether or not one is running.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	return &Cluster{layout(dir)}, err
}

// ConfigPath returns the file through which commands find the cluster.
func (c *Cluster) ConfigPath() string { return c.dir.config() }

// Status never waits for a fault that is being carried out.
func (c *Cluster) Status(ctx context.Context) (Status, error) {
	r, err := c.call(ctx, request{Verb: verbStatus})
	return r.Status, err
}

// Kill sends SIGKILL to the target and its containers, and waits until they are gone.
func (c *Cluster) Kill(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbKill, Target: target})
}

// PowerOff is Kill, but also drops what a node had not synced and closes no
// connection to another machine.
func (c *Cluster) PowerOff(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbPowerOff, Target: target})
}

// Stop sends SIGTERM and waits. It fails unless the target exits with status 0.
func (c *Cluster) Stop(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbStop, Target: target})
}

// Pause stops the target and its containers where they are.
func (c *Cluster) Pause(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbPause, Target: target})
}

// Resume undoes Pause.
func (c *Cluster) Resume(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbResume, Target: target})
}

// Start returns once the target is listening. A node that can reach the others
// is also given a few seconds to pass its health check.
func (c *Cluster) Start(ctx context.Context, target string) error {
	return c.StartWith(ctx, target, Extra{})
}

// StartWith is Start with more flags and environment, for this run only.
func (c *Cluster) StartWith(ctx context.Context, target string, extra Extra) error {
	return c.do(ctx, request{Verb: verbStart, Target: target, Extra: extra})
}

// Wipe kills a node, gives it an empty disk and leaves it down. Its credentials and log are kept.
func (c *Cluster) Wipe(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbWipe, Target: target})
}

// FillDisk takes all but about leaveBytes of a node's free space.
func (c *Cluster) FillDisk(ctx context.Context, target string, leaveBytes int64) error {
	return c.do(ctx, request{Verb: verbFillDisk, Target: target, LeaveBytes: leaveBytes})
}

// FreeDisk undoes FillDisk.
func (c *Cluster) FreeDisk(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbFreeDisk, Target: target})
}

// FailDisk makes a node's syncs fail, and soon its writes. The disk works again,
// without what was not synced, once the node has been killed or has ended and been started.
func (c *Cluster) FailDisk(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbFailDisk, Target: target})
}

// HangDisk makes every write to a node's disk wait, until [Cluster.ThawDisk]. Ending the
// node, starting it, or doing anything else to its disk also thaws it.
func (c *Cluster) HangDisk(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbHangDisk, Target: target})
}

// ThawDisk undoes [Cluster.HangDisk].
func (c *Cluster) ThawDisk(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbThawDisk, Target: target})
}

// SaveDisk keeps a copy of a node's disk. The node may be running; its writes wait meanwhile.
func (c *Cluster) SaveDisk(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbSaveDisk, Target: target})
}

// RestoreDisk kills a node, puts back the disk from SaveDisk and leaves it down.
func (c *Cluster) RestoreDisk(ctx context.Context, target string) error {
	return c.do(ctx, request{Verb: verbRestoreDisk, Target: target})
}

// Isolate cuts the target off from all other machines, the catalog included;
// clients still reach it. With outboundOnly it still hears them.
func (c *Cluster) Isolate(ctx context.Context, target string, outboundOnly bool) error {
	return c.do(ctx, request{Verb: verbIsolate, Target: target, OneWay: outboundOnly})
}

// Cut stalls the link between two targets, or with oneWay only what from sends.
func (c *Cluster) Cut(ctx context.Context, from, to string, oneWay bool) error {
	return c.do(ctx, request{Verb: verbCut, Target: from, Other: to, OneWay: oneWay})
}

// Slow replaces the slowness of the link between two targets.
func (c *Cluster) Slow(ctx context.Context, a, b string, slowness Slowness) error {
	return c.do(ctx, request{Verb: verbSlow, Target: a, Other: b, Slowness: slowness})
}

// Lose sets the share of packets that is lost, each way, between the target and all other nodes. With
// [Everywhere] it is those between all sites. The topology must have [Topology.LossPercent].
func (c *Cluster) Lose(ctx context.Context, target string, percent float64) error {
	return c.do(ctx, request{Verb: verbLose, Target: target, Percent: percent})
}

// Noise sets the share of the time for which the target's host withholds its processors, in stalls
// that come about ten times a second. The target may be [Everywhere]. It outlasts restarts.
func (c *Cluster) Noise(ctx context.Context, target string, percent float64) error {
	return c.do(ctx, request{Verb: verbNoise, Target: target, Percent: percent})
}

// Heal undoes every Isolate, Cut, Slow and Lose.
func (c *Cluster) Heal(ctx context.Context) error { return c.do(ctx, request{Verb: verbHeal}) }

type verb string

const (
	verbBoot        verb = "boot"
	verbStatus      verb = "status"
	verbKill        verb = "kill"
	verbPowerOff    verb = "power-off"
	verbStop        verb = "stop"
	verbPause       verb = "pause"
	verbResume      verb = "resume"
	verbStart       verb = "start"
	verbWipe        verb = "wipe"
	verbFillDisk    verb = "fill-disk"
	verbFreeDisk    verb = "free-disk"
	verbFailDisk    verb = "fail-disk"
	verbHangDisk    verb = "hang-disk"
	verbThawDisk    verb = "thaw-disk"
	verbSaveDisk    verb = "save-disk"
	verbRestoreDisk verb = "restore-disk"
	verbIsolate     verb = "isolate"
	verbCut         verb = "cut"
	verbSlow        verb = "slow"
	verbLose        verb = "lose"
	verbNoise       verb = "noise"
	verbHeal        verb = "heal"
)

// A connection to the supervisor carries one request and one reply, as JSON.
type request struct {
	Verb          verb
	Target, Other string
	OneWay        bool
	LeaveBytes    int64
	Percent       float64
	Slowness      Slowness
	Extra         Extra
}

type reply struct {
	Error  string
	Status Status
}

func (c *Cluster) do(ctx context.Context, req request) error {
	_, err := c.call(ctx, req)
	return err
}

// call gives up when ctx ends, but the supervisor finishes what it has begun.
func (c *Cluster) call(ctx context.Context, req request) (reply, error) {
	var conn net.Conn
	err := c.dir.withSocket(func(path string) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	if ctx.Err() != nil && err != nil {
		return reply{}, ctx.Err()
	} else if err != nil {
		return reply{}, fmt.Errorf("%w in %s (%w)", ErrNotRunning, c.dir, errors.Unwrap(err))
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	var r reply
	if err = json.NewEncoder(conn).Encode(req); err == nil {
		err = json.NewDecoder(conn).Decode(&r)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return r, ctx.Err()
	case err != nil:
		return r, fmt.Errorf("the cluster's supervisor went away: %w%s", err, lastLines(c.dir.log(supervisorName)))
	case r.Error != "":
		return r, errors.New(r.Error)
	}
	return r, nil
}

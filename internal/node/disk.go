package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/watchdog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/member"
)

const (
	// methodDiskPrompt asks a node whether its disk takes a write at once. A node that lacks it counts as saying no.
	methodDiskPrompt = "disk.prompt"
	// diskAnswerWait allows for that write, and for a round trip across the world.
	diskAnswerWait = 600 * time.Millisecond
)

var errDiskStopped = errors.New("its disk has stopped while requests wait, and other nodes can serve them")

// diskWatch is what a node's two watchdogs work with.
type diskWatch struct {
	calls, earlyCalls, requests watchdog.Calls
	early                       watchdog.Early

	mu sync.Mutex
	// verdicts counts the watchdogs that take the disk for hung.
	verdicts int
}

// prepareDiskWatch returns the disk for the node's members.
func (n *node) prepareDiskWatch() disk.FS {
	w := &n.disk
	w.early = watchdog.Early{
		FS: disk.OS{}, Path: filepath.Join(n.Dir, "disk-probe"), Timeout: n.DiskTimeout,
		Calls: &w.earlyCalls, Requests: &w.requests, OthersCanServe: n.othersCanServe,
		OnChange: func(hung bool) { n.heedDisk(hung, errDiskStopped) },
	}
	peer.HandleJSON(n.peers, methodDiskPrompt, func(ctx context.Context, _ id.Node, _ struct{}) (bool, error) {
		return w.early.IsPrompt(ctx), nil
	})
	return w.earlyCalls.Watch(w.calls.Watch(disk.OS{}))
}

// watchDisk takes the node out of the cluster for as long as its disk hangs. Its
// members would otherwise count as up, and keep their places, while they do nothing.
func (n *node) watchDisk(ctx context.Context) {
	var early sync.WaitGroup
	defer early.Wait()
	early.Go(func() { n.disk.early.Run(ctx) })
	why := fmt.Errorf("its disk has not finished a read or a write in %v", n.DiskTimeout)
	watchdog.Run(ctx, watchdog.Config{
		FS: disk.OS{}, Path: n.disk.early.Path, Calls: &n.disk.calls, Timeout: n.DiskTimeout, Logger: n.Logger,
		OnSlow: func(slow bool) {
			n.host.DiskIsSlow.Store(slow)
			if slow {
				n.events.Record("", "disk-slow", "the disk takes seconds for each write, so the node's members are replaced where that is possible")
			} else {
				n.events.Record("", "disk-recovered", "the disk is no longer slow, so the node takes members again")
			}
		},
		OnChange: func(hung bool) { n.heedDisk(hung, why) },
	})
}

// heedDisk keeps the node withdrawn from the first watchdog's verdict until the last has taken its own back.
func (n *node) heedDisk(hung bool, why error) {
	n.disk.mu.Lock()
	defer n.disk.mu.Unlock()
	if hung {
		n.disk.verdicts++
		if n.disk.verdicts == 1 {
			n.gateway.SetDiskHung(true)
			n.peers.Withdraw(why)
			n.events.Record("", "disk-hung", fmt.Sprintf("the node counts as down, because %v", why))
		}
	} else {
		n.disk.verdicts--
		if n.disk.verdicts == 0 {
			n.gateway.SetDiskHung(false)
			n.peers.Return()
			n.events.Record("", "disk-recovered", "the disk works again, so the node returns to the cluster")
		}
	}
}

// othersCanServe reports whether a service with a request in progress here could elect a leader among nodes whose
// disks are prompt. Disks that share a server or a machine stall together, and a failover would then gain nothing.
func (n *node) othersCanServe(ctx context.Context) bool {
	groups := n.host.VotersOfBusyLeaders()
	var others, prompt []id.Node
	for _, voters := range groups {
		others = append(others, voters.All...)
	}
	slices.Sort(others)
	others = slices.DeleteFunc(slices.Compact(others), func(node id.Node) bool { return node == n.name })
	ctx, cancel := context.WithTimeout(ctx, diskAnswerWait)
	defer cancel()
	for _, answer := range peer.CallAll[bool](ctx, n.peers, others, methodDiskPrompt, struct{}{}) {
		if answer.Value {
			prompt = append(prompt, answer.Node)
		}
	}
	return slices.ContainsFunc(groups, func(voters member.Voters) bool { return voters.CanElect(prompt) })
}

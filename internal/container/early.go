package container

// An app may run before it is needed. It must then have no effect outside its container.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// An app that is not needed yet leaves 1/headroomPart of each share of memory to those that serve.
	headroomPart = 4
	headroomPoll = 250 * time.Millisecond
)

var errYielded = errors.New("the app was stopped before it was needed, because memory is short")

// RunEarly is [Container.Run], but the app's outbound connections and queries wait for [Container.GoOn].
func (c *Container) RunEarly() error {
	if err := c.runtime.tenants.lend(c); err != nil {
		return err
	}
	return c.Run()
}

// waits reports whether the app was run early, and is neither needed nor dead yet.
func (c *Container) waits() bool { return c.early.Load() && !notify.Closed(c.Done()) }

// AwaitsOutbound reports whether the app has tried to use the outbound network since RunEarly.
func (c *Container) AwaitsOutbound() bool { return c.relay != nil && c.relay.Used() }

// Park freezes the container until [Container.GoOn], however long that takes. It does not
// wait, since a thread whose call on a file is being held stops only when that is answered.
func (c *Container) Park() error { return c.cgroup.BeginFreeze() }

// GoOn undoes Park, and opens the outbound network. RunEarly must have returned.
func (c *Container) GoOn() error {
	c.endEarlyRun()
	return errors.Join(c.cgroup.Thaw(), c.Err())
}

func (c *Container) endEarlyRun() {
	c.early.Store(false)
	if c.relay != nil {
		c.relay.Release()
	}
}

// YieldMemory kills the app as soon as memory is short, unless ctx or the app ends first. Otherwise the kernel would
// choose the largest process, which is probably one that serves. It first calls unblock, to end any held calls.
func (c *Container) YieldMemory(ctx context.Context, unblock func()) error {
	for !c.runtime.tenants.crowdedBy(c) {
		if !notify.Sleep(ctx, headroomPoll) || c.Err() != nil {
			return nil
		}
	}
	c.runtime.logger.Info("stopping an app that was started early, because memory is short", "service", c.config.Name)
	c.fate.blame(errYielded)
	unblock()
	return errors.Join(errYielded, c.Kill())
}

// crowdedBy reports whether c takes memory that others may soon need: the machine's, all tenants' or its own tenant's.
func (ts *tenants) crowdedBy(c *Container) bool {
	machineIsShort := ts.spare() < MachineBytes()/16
	if machineIsShort || c.tenant == nil {
		return machineIsShort
	}
	nears := func(heldBytes, limitBytes int64) bool { return heldBytes > limitBytes-limitBytes/headroomPart }
	tenantBytes := ts.memoryBytes(c) // zero if the runtime sets no limits
	tenantIsShort := tenantBytes > 0 && nears(c.tenant.cgroup.HeldBytes(), tenantBytes)
	return tenantIsShort || ts.outgrewLoan(c.tenant) || nears(ts.cgroup.HeldBytes(), ts.runtime.Shares.Memory.All)
}

// MayOwnThread reports whether a thread of the machine is in the container, or is not known to be elsewhere.
func (c *Container) MayOwnThread(thread int) bool {
	own, ownErr := c.network.Stat()
	its, err := os.Stat(fmt.Sprintf("/proc/%d/ns/net", thread))
	return ownErr != nil || err != nil || os.SameFile(own, its)
}

package container

// A tenant's containers are in one control group, and all such groups are in another:
//
//	driftwell-HASH/7                        a container of no tenant
//	driftwell-HASH/tenants/of-acme/8        one of acme's
//
// So the kernel's search for a process to kill stays within the tenant that has run out of memory.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	"github.com/opencontainers/cgroups"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

const (
	tenantsGroup = "tenants"
	// lingeringBytes of sockets or cached files keep a tenant's group after its last container,
	// so that they still count against its next. Such a group is looked at again after lingerFor.
	lingeringBytes = 1 << 20
	lingerFor      = time.Minute
	// For statisticsLag after a group is removed, its parent's statistics can lack what it left behind.
	statisticsLag = 3 * time.Second
)

// tenants keeps the control groups of a runtime's tenants. One goroutine watches them while there are any.
type tenants struct {
	runtime *Runtime
	cgroup  cgroup.Group
	spare   func() int64 // see spareBytes
	// These belong to the watcher.
	looks            int
	scratchRoom      int64
	scratchStoppedAt time.Time
	scratchKept      map[*tenant]scratchSize // the least that each has had since the disk last had room for it
	squeezed         squeezed
	squeezedAt       time.Time

	ctx      context.Context
	cancel   context.CancelFunc
	watching sync.WaitGroup

	mu     sync.Mutex
	byName map[string]*tenant
}

// tenant is guarded by the lock of [tenants], but for its first four fields.
type tenant struct {
	name    string
	path    string // within the runtime's group
	cgroup  cgroup.Group
	backlog backlog

	// containers are true from when they have been set up until they are being stopped.
	containers map[*Container]bool
	// The limits that have been applied, which only grow.
	memoryBytes, processes int64
	barredUntil, keptUntil time.Time
	// lentBytes is what the kernel allows it beyond memoryBytes. See loans.go.
	lentBytes int64
}

func newTenants(rt *Runtime) *tenants {
	ts := &tenants{runtime: rt, cgroup: rt.cgroup.Child(tenantsGroup), spare: spareBytes, byName: map[string]*tenant{}}
	ts.ctx, ts.cancel = context.WithCancel(context.Background())
	return ts
}

// join puts a new container among its tenant's, if it has one.
func (ts *tenants) join(c *Container) error {
	name := c.config.Tenant
	if name == "" {
		return nil
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byName[name]
	if t == nil {
		if len(ts.byName) == 0 {
			ts.watching.Go(ts.watch)
		}
		path := filepath.Join(tenantsGroup, "of-"+url.PathEscape(name)) // a bare name might be that of a control file
		t = &tenant{name: name, path: path, cgroup: ts.runtime.cgroup.Child(path), containers: map[*Container]bool{}}
		ts.byName[name] = t
	}
	if left := time.Until(t.barredUntil); left > 0 {
		return fmt.Errorf("its tenant may start nothing at this node for %v, since its sockets took far more than their %s",
			left.Round(time.Second), mebibytes(ts.runtime.Shares.Sockets.Each))
	}
	t.containers[c] = false
	c.tenant, c.ownGroup = t, filepath.Join(t.path, c.name)
	return nil
}

// confine applies the limits above a container. Its groups exist by now, and nothing of its image has run.
func (ts *tenants) confine(c *Container) error {
	t, shares := c.tenant, ts.runtime.Shares
	if t == nil {
		return nil
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.containers[c] = true
	if !ts.runtime.limits {
		return nil
	}
	memoryBytes := max(t.memoryBytes, shares.Memory.Each, min(c.config.Resources.memoryBytes(), shares.Memory.All))
	processes := max(t.processes, shares.Processes.Each, cmp.Or(c.config.Resources.Processes, defaultProcesses))
	if memoryBytes > t.memoryBytes || processes > t.processes {
		err := errors.Join(
			limit(ts.cgroup, shares.Memory.All+shares.Memory.Each, shares.Processes.All),
			limit(t.cgroup, memoryBytes+t.lentBytes, processes), t.cgroup.LimitOwnSockets(burstFactor*shares.Sockets.Each))
		if err != nil {
			return fmt.Errorf("limit its tenant: %w", err)
		}
		t.memoryBytes, t.processes = memoryBytes, processes
	}
	return ts.weigh(t)
}

func limit(g cgroup.Group, memoryBytes, processes int64) error {
	limits := cgroups.Resources{Memory: memoryBytes, PidsLimit: &processes}
	if canLimitSwap(g.Dir("memory")) {
		limits.MemorySwap = memoryBytes
	}
	return g.Limit(limits)
}

// weight makes a tenant, however many containers it has, count as its most preferred one.
func (t *tenant) weight() (weight int) {
	for c := range t.containers {
		if weight = 1; c.config.Resources.Preferred {
			return preferredWeight
		}
	}
	return weight
}

// weigh follows a change to t's containers. The group of all gets the sum, so that it takes nothing from any. The caller holds mu.
func (ts *tenants) weigh(t *tenant) error {
	sum := 0
	for _, each := range ts.byName {
		sum += each.weight()
	}
	return errors.Join(t.cgroup.Weigh(max(t.weight(), 1)), ts.cgroup.Weigh(max(sum, 1)))
}

func (ts *tenants) leave(c *Container) {
	if c.tenant == nil {
		return
	}
	c.tenant.backlog.forget(c)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	delete(c.tenant.containers, c)
	c.tenant.keptUntil = time.Now().Add(statisticsLag)
	_ = ts.weigh(c.tenant) // the next to start tries again and reports
}

// memoryBytes returns the limit on the containers of c's tenant, or zero.
func (ts *tenants) memoryBytes(c *Container) int64 {
	if c.tenant == nil {
		return 0
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return c.tenant.memoryBytes
}

// dropUnused removes the groups that have nothing left to count, and reports whether any remain.
func (ts *tenants) dropUnused() (remain bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for name, t := range ts.byName {
		now := time.Now()
		switch {
		case len(t.containers) > 0 || now.Before(t.barredUntil) || now.Before(t.keptUntil):
		case t.cgroup.SocketBytes()+t.cgroup.CachedBytes() >= lingeringBytes:
			t.keptUntil = now.Add(lingerFor)
		case t.cgroup.Destroy(0) == nil:
			delete(ts.byName, name)
		}
	}
	return len(ts.byName) > 0
}

// close leaves the groups to be removed with the runtime's. No container may be starting.
func (ts *tenants) close() {
	ts.cancel()
	ts.watching.Wait()
}

func mebibytes(bytes int64) string { return fmt.Sprintf("%d MiB", bytes>>20) }

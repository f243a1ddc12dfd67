package container

// An app that dozes has been run early, at the node's own wish. It is not frozen: its supervisor might then find its
// workers silent for hours, and kill them as they take their first request.

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// Doze is [Container.RunEarly], but the app's memory is not sampled until [Container.Rouse].
func (c *Container) Doze() error {
	c.dozes.Store(true)
	return c.RunEarly()
}

// Rouse opens the outbound network of an app that dozes. It may be called once.
func (c *Container) Rouse() {
	c.dozes.Store(false)
	c.endEarlyRun()
}

// Restless returns why an app cannot go on dozing, or nil.
func (c *Container) Restless() error {
	switch {
	case c.AwaitsOutbound():
		return errors.New("it has tried to call out")
	case c.Err() != nil:
		return c.Err()
	case c.fate.ending():
		return errors.New("it is ending")
	}
	return nil
}

// Footprint is what a dozing app takes.
type Footprint struct {
	// CPU is all that it has used.
	CPU       time.Duration
	HeldBytes int64
	// CrowdsTenant says that tenants' apps which serve may soon need its memory or its processes.
	CrowdsTenant bool
}

// Footprint reads some files of the kernel's.
func (c *Container) Footprint() Footprint {
	return Footprint{
		CPU: c.cgroup.CPUTime(), HeldBytes: c.heldBytes(),
		CrowdsTenant: c.tenant != nil && (c.runtime.tenants.crowdedBy(c) || c.runtime.tenants.lacksProcesses(c.tenant)),
	}
}

// lacksProcesses reports whether a tenant, or all of them, have half of those that they may.
func (ts *tenants) lacksProcesses(t *tenant) bool {
	shares := ts.runtime.Shares.Processes
	return ts.runtime.limits && (2*t.cgroup.Tasks() > shares.Each || 2*ts.cgroup.Tasks() > shares.All)
}

// overdrawn is [fair.Overdrawn], but judges the apps that serve as if none dozed. Those have only what is left.
func overdrawn(found holdings, share fair.Share) map[*Container]fair.Overdraft {
	dozers := map[*Container]int64{}
	for _, containers := range found {
		for c, held := range containers {
			if c.dozes.Load() {
				dozers[c] = held
				delete(containers, c)
			}
		}
	}
	excess := fair.Overdrawn(found, share)
	sums, total := map[*tenant]int64{}, int64(0)
	for t, containers := range found {
		for _, held := range containers {
			sums[t], total = sums[t]+held, total+held
		}
	}
	smallerFirst := func(a, b *Container) int { return cmp.Compare(dozers[a], dozers[b]) }
	for _, c := range slices.SortedFunc(maps.Keys(dozers), smallerFirst) {
		t, held := c.tenant, dozers[c]
		if sums[t]+held > share.Each || total+held > share.All {
			excess[c] = fair.Overdraft{Share: share, TenantBytes: sums[t] + held, TotalBytes: total + held}
		} else {
			found[t][c], sums[t], total = held, sums[t]+held, total+held
		}
	}
	return excess
}

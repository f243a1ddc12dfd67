package container

// An app that dozes has been run early, at the node's own wish. It is not frozen: its supervisor might then find its
// workers silent for hours, and kill them as they take their first request.

import (
	"errors"
	"time"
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

package container

// When a tenant reaches its limit, the kernel kills its largest process at once, and that may be an app that serves.
// An app that waits gives way only at its next look (see [Container.YieldMemory]). So while a tenant has such apps,
// its limit is raised by a loan that covers them, and the watcher holds its other apps to the share.
//
// A control group of their own would not do, since what they had taken would stay charged to it once they serve.

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/fair"
)

// loanBytes is the most that leaves one tenant unable to reach the kernel's limit on all of them,
// given that no app waits once they hold three quarters of their share.
func (ts *tenants) loanBytes() int64 { return ts.runtime.Shares.Memory.Each / 2 }

// lend marks c as waiting, and gives its tenant the loan.
func (ts *tenants) lend(c *Container) error {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	c.early.Store(true)
	if c.tenant == nil || !ts.runtime.limits {
		return nil
	}
	return c.tenant.setLoan(ts.loanBytes())
}

func (t *tenant) setLoan(bytes int64) error {
	if err := limit(t.cgroup, t.memoryBytes+bytes, t.processes); err != nil {
		return fmt.Errorf("limit its tenant: %w", err)
	}
	t.lentBytes = bytes
	return nil
}

// outgrewLoan reports whether a tenant's waiting apps have begun to take from the share of its others.
func (ts *tenants) outgrewLoan(t *tenant) bool {
	ts.mu.Lock()
	waiting, leftBytes := t.waiting(), t.lentBytes
	ts.mu.Unlock()
	for _, c := range waiting {
		leftBytes -= c.heldBytes()
	}
	return ts.runtime.limits && leftBytes < 0
}

func (t *tenant) waiting() (found []*Container) {
	for c := range t.containers {
		if c.waits() {
			found = append(found, c)
		}
	}
	return found
}

// checkLoans stops the serving apps that have used a loan to pass their tenant's share.
func (ts *tenants) checkLoans() {
	shares := ts.recallLoans()
	if len(shares) == 0 {
		return
	}
	found := ts.measure(func(c *Container) int64 {
		if shares[c.tenant] == 0 {
			return 0
		}
		return c.servingBytes()
	})
	for t, bytes := range shares {
		ts.stopOverdrawn(holdings{t: found[t]}, fair.Share{Each: bytes, All: bytes}, "memory")
	}
}

// recallLoans ends the loans that are no longer used. It returns the shares of the tenants that still have one.
func (ts *tenants) recallLoans() (shareBytes map[*tenant]int64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	shareBytes = map[*tenant]int64{}
	for _, t := range ts.byName {
		if t.lentBytes > 0 && len(t.waiting()) == 0 {
			_ = t.setLoan(0) // Version 1 refuses a limit below what is held. The next look tries again.
		}
		if t.lentBytes > 0 {
			shareBytes[t] = t.memoryBytes
		}
	}
	return shareBytes
}

func (c *Container) heldBytes() int64 { return c.cgroup.HeldBytes() + c.copiers.heldBytes() }

// servingBytes leaves out a waiting app, which gives its memory up by itself.
func (c *Container) servingBytes() int64 {
	if c.waits() {
		return 0
	}
	return c.heldBytes()
}

package container

// A tenant pays for the cached pages of its own program. When its other memory nears a limit, the kernel drops
// those and reads them again without end, and so never finds it out of memory. The runtime says so instead.

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/fair"
)

const (
	// thrashInterval is the time between two checks of a group.
	thrashInterval = 2 * time.Second
	// A group thrashes if under 1/leastCachePart of its limit is left for cached files
	// at two checks in a row, and between them it has read more again than would fit there.
	leastCachePart = 32
)

// squeezed has the groups that had little room for cached files, by their directories, with what each had read again by then.
type squeezed map[string]int64

func (ts *tenants) checkThrashing() {
	if time.Since(ts.squeezedAt) < thrashInterval {
		return
	}
	before := ts.squeezed
	ts.squeezed, ts.squeezedAt = squeezed{}, time.Now()
	thrashes := func(g cgroup.Group, heldBytes, limitBytes int64) bool {
		if limitBytes-heldBytes > limitBytes/leastCachePart {
			return false
		}
		key, reread := g.Dir("memory"), g.RereadBytes()
		earlier, was := before[key]
		ts.squeezed[key] = reread
		return was && reread-earlier > max(0, limitBytes-heldBytes)
	}
	for t, containers := range ts.measure(func(c *Container) int64 { return c.cgroup.HeldBytes() }) {
		stop := func(c *Container) {
			ts.end(c, &ExitError{Code: -1, Signal: unix.SIGKILL, OutOfMemory: true, TenantBytes: ts.memoryBytes(c)})
		}
		var sum, limitBytes int64
		for c, held := range containers {
			if limitBytes = ts.memoryBytes(c); thrashes(c.cgroup, held, c.config.Resources.memoryBytes()) {
				stop(c)
			} else {
				sum += held
			}
		}
		if limitBytes > 0 && thrashes(t.cgroup, sum, limitBytes) {
			for c := range overdrawn(holdings{t: containers}, fair.Share{Each: sum - 1, All: sum - 1}) {
				stop(c)
			}
		}
	}
}

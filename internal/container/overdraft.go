package container

// The kernel cannot be told whom to blame when tenants together take too much memory, and on cgroup v2
// it cannot limit their sockets at all. So the runtime watches both, and stops the containers that are at fault.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	watchInterval = 100 * time.Millisecond
	// A tenant that is found with burstFactor times its share of sockets is too quick to be stopped in
	// time. It loses all its containers, and for barredFor it can start none with which to do it again.
	burstFactor = 2
	barredFor   = time.Minute
	// However short of memory the machine is, tenants keep 1/leastRoomPart of their share.
	leastRoomPart = 8
)

// holdings are what running containers hold of one resource, by tenant.
type holdings map[*tenant]map[*Container]int64

func (ts *tenants) watch() {
	for pause := watchInterval; notify.Sleep(ts.ctx, pause) && ts.dropUnused(); {
		began := time.Now()
		ts.checkMemory()
		ts.checkSockets()
		pause = max(watchInterval, 3*time.Since(began)) // at most a quarter of a core
	}
}

func (ts *tenants) checkMemory() {
	all, held := ts.runtime.Shares.Memory.All, ts.cgroup.HeldBytes()
	// The node and the containers of no tenant come first.
	room := min(all, max(held+ts.spare(), all/leastRoomPart))
	if held > room {
		found := ts.measure(func(c *Container) int64 { return c.cgroup.HeldBytes() })
		ts.stop(found.overdrawn(Share{Each: room, All: room}, "memory"))
	}
}

func (ts *tenants) checkSockets() {
	share := ts.runtime.Shares.Sockets
	if socketPoolBytes() <= share.Each {
		return
	}
	unaccepted := map[*tenant]int64{}
	found := ts.measure(func(c *Container) int64 {
		waiting := c.unacceptedBytes(burstFactor * share.Each)
		unaccepted[c.tenant] += waiting
		return waiting + c.cgroup.SocketBytes()
	})
	for t, containers := range found {
		// Its own group also counts what containers have left behind.
		if held := unaccepted[t] + t.cgroup.SocketBytes(); held > burstFactor*share.Each {
			ts.bar(t, slices.Collect(maps.Keys(containers)), excess("socket buffers", held, share.Each))
			delete(found, t)
		}
	}
	ts.stop(found.overdrawn(share, "socket buffers"))
}

// measure leaves out the containers that are being stopped, so that no other pays for what they have yet to give back.
func (ts *tenants) measure(held func(*Container) int64) holdings {
	found := holdings{}
	ts.mu.Lock()
	for _, t := range ts.byName {
		found[t] = map[*Container]int64{}
		for c, running := range t.containers {
			if running {
				found[t][c] = 0
			}
		}
	}
	ts.mu.Unlock()
	for _, containers := range found {
		for c := range containers {
			containers[c] = held(c)
		}
	}
	return found
}

// overdrawn returns the containers that must go for the rest to be within share, each with the reason.
// It takes the largest of the tenant that has the most, again and again.
func (h holdings) overdrawn(share Share, resource string) map[*Container]string {
	sums, total := map[*tenant]int64{}, int64(0)
	for t, containers := range h {
		for _, held := range containers {
			sums[t] += held
			total += held
		}
	}
	reasons := map[*Container]string{}
	for total > 0 {
		t := largest(sums)
		reason := excess(resource, sums[t], share.Each)
		if total > share.All {
			reason = fmt.Sprintf("tenants had %s of %s at this node, where %s is allowed, and its own had the most, %s",
				mebibytes(total), resource, mebibytes(share.All), mebibytes(sums[t]))
		} else if sums[t] <= share.Each {
			break
		}
		c := largest(h[t])
		reasons[c] = reason
		sums[t] -= h[t][c]
		total -= h[t][c]
		delete(h[t], c)
	}
	return reasons
}

func excess(resource string, held, allowed int64) string {
	return fmt.Sprintf("its tenant had %s of %s at this node, where %s is allowed", mebibytes(held), resource, mebibytes(allowed))
}

func largest[K comparable](amounts map[K]int64) K {
	return slices.MaxFunc(slices.Collect(maps.Keys(amounts)), func(a, b K) int { return cmp.Compare(amounts[a], amounts[b]) })
}

func (ts *tenants) bar(t *tenant, containers []*Container, reason string) {
	ts.mu.Lock()
	t.barredUntil = time.Now().Add(barredFor)
	ts.mu.Unlock()
	reasons := map[*Container]string{}
	for _, c := range containers {
		reasons[c] = reason
	}
	ts.stop(reasons)
}

// stop does not wait, since an app can put off its death for some seconds.
func (ts *tenants) stop(reasons map[*Container]string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for c, reason := range reasons {
		if !c.tenant.containers[c] {
			continue // it has been closed meanwhile
		}
		c.tenant.containers[c] = false
		c.fate.blame(&ExitError{Code: -1, Signal: unix.SIGKILL, Overdraft: reason})
		ts.runtime.logger.Warn("stopping a tenant's container", "tenant", c.tenant.name, "service", c.config.Name, "reason", reason)
		ts.watching.Go(func() { _ = c.killProcesses() }) // Close tries again and reports
	}
}

package container

// The kernel cannot be told whom to blame when tenants together take too much memory, and on cgroup v2
// it cannot limit their sockets at all. Nor can it limit the sum of their scratch disks, which are sparse. So the runtime watches these, and stops the containers that are at fault.

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
)

const (
	watchInterval = 100 * time.Millisecond
	// Only one look in dozerLooks takes in the apps that doze, which may be many, and do nothing.
	dozerLooks = 10
	// A tenant that is found with burstFactor times its share of sockets is too quick to be stopped in
	// time. It loses all its containers, and for barredFor it can start none with which to do it again.
	burstFactor = 2
	barredFor   = time.Minute
	// However short of memory or disk the machine is, tenants keep 1/leastRoomPart of their share.
	leastRoomPart = 8
	// A stopped container's scratch disk has been given back after freedWithin.
	freedWithin = 10 * time.Second
	// A tenant's scratch may grow by scratchGraceBytes on a disk that has no room for it, so that apps can still start and log there.
	scratchGraceBytes = 32 << 20
)

// holdings are what running containers hold of one resource, by tenant.
type holdings map[*tenant]map[*Container]int64

func (ts *tenants) watch() {
	for pause := watchInterval; notify.Sleep(ts.ctx, pause) && ts.dropUnused(); {
		began := time.Now()
		ts.looks++
		if ts.looks%dozerLooks != 0 && ts.allAreStill() {
			continue
		}
		ts.checkMemory()
		ts.checkLoans()
		ts.checkThrashing()
		ts.checkSockets()
		ts.checkScratch()
		ts.checkTerminals()
		pause = max(watchInterval, 3*time.Since(began)) // at most a quarter of a core
	}
}

// isStill reports whether most looks may pass a container over. A disk can be filled too quickly for that.
func (c *Container) isStill() bool { return c.dozes.Load() && c.scratch == nil }

func (ts *tenants) allAreStill() bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	hasAny := false
	for _, t := range ts.byName {
		for c, running := range t.containers {
			if !running || !c.isStill() {
				return false
			}
			hasAny = true
		}
	}
	return hasAny
}

func (ts *tenants) checkMemory() {
	all, held := ts.runtime.Shares.Memory.All, ts.cgroup.HeldBytes()
	// The node and the containers of no tenant come first.
	room := min(all, max(held+ts.spare(), all/leastRoomPart))
	if held > room {
		ts.stopOverdrawn(ts.measure((*Container).servingBytes), fair.Share{Each: room, All: room}, "memory")
	}
}

func (ts *tenants) checkScratch() {
	var takenBytes int64
	sizes := map[*tenant]scratchSize{}
	found := ts.measure(func(c *Container) int64 {
		if c.scratch == nil {
			return 0
		}
		taken, due := c.scratch.usage()
		takenBytes += taken
		sizes[c.tenant] = scratchSize{sizes[c.tenant].taken + taken, sizes[c.tenant].due + due}
		return due
	})
	ts.checkScratchGrowth(found, sizes)
	if takenBytes == 0 {
		return
	}
	// What a stopped container has is neither counted nor free yet, and nobody else is to pay for that.
	if all := ts.runtime.Shares.ScratchBytes; time.Since(ts.scratchStoppedAt) > freedWithin {
		ts.scratchRoom = min(all, max(takenBytes+ts.runtime.SpareDisk(), all/leastRoomPart))
	}
	for c, overdraft := range overdrawn(found, fair.Share{Each: ts.scratchRoom, All: ts.scratchRoom}) {
		ts.stopForScratch(c, overdraft.Explain("scratch files"))
	}
}

// scratchSize is the sum of a tenant's [scratchDisk.usage]. Either part can grow alone, since an app can allocate a file long before it writes it.
type scratchSize struct{ taken, due int64 }

// checkScratchGrowth lets a tenant keep its scratch when the disk has no more room for it, since another may have filled
// the disk, but stops its largest container if it adds to that. It deletes those containers from found.
func (ts *tenants) checkScratchGrowth(found holdings, sizes map[*tenant]scratchSize) {
	kept := ts.scratchKept
	ts.scratchKept = sizes
	for t, now := range sizes {
		if ts.runtime.DiskRoomOf(t.name) >= now.due-now.taken {
			continue
		}
		least := scratchSize{min(kept[t].taken, now.taken), min(kept[t].due, now.due)} // what it gives back is no longer its own
		sizes[t] = least
		if max(now.taken-least.taken, now.due-least.due) <= scratchGraceBytes {
			continue
		}
		for c := range fair.Overdrawn(holdings{t: found[t]}, fair.Share{Each: now.due - 1, All: now.due - 1}) {
			ts.stopForScratch(c, fmt.Sprintf("its tenant added over %s of scratch files at this node, whose disk is nearly full", mebibytes(scratchGraceBytes)))
		}
	}
}

func (ts *tenants) stopForScratch(c *Container, reason string) {
	ts.stop(c, reason)
	ts.watching.Go(c.scratch.abandon)
	ts.scratchStoppedAt = time.Now()
}

func (ts *tenants) checkSockets() {
	const resource = "socket buffers"
	share := ts.runtime.Shares.Sockets
	mostBytes := socketPoolBytes()
	ts.measure(func(c *Container) int64 {
		mostBytes += c.uncharged.netlinkBytes()
		return 0
	})
	if mostBytes <= share.Each {
		return
	}
	unchargedBytes := map[*tenant]int64{}
	found := ts.measure(func(c *Container) int64 {
		bytes := c.unaccepted(burstFactor*share.Each).bytes() + c.uncharged.netlinkBytes()
		unchargedBytes[c.tenant] += bytes
		return bytes + c.cgroup.SocketBytes()
	})
	ts.resetDialed(found, fair.Share{Each: share.Each / 2, All: share.All / 2})
	for t, containers := range found {
		// Its own group also counts what containers have left behind.
		if held := unchargedBytes[t] + t.cgroup.SocketBytes(); held > burstFactor*share.Each {
			ts.bar(t)
			for c := range containers {
				ts.stop(c, fair.Overdraft{Share: share, TenantBytes: held}.Explain(resource))
			}
			delete(found, t)
		}
	}
	ts.stopOverdrawn(found, share, resource)
}

// resetDialed keeps the node's ends of connections to apps within share. It stops no app, since any client can send what the app does not read.
func (ts *tenants) resetDialed(running holdings, share fair.Share) {
	held := map[*tenant]map[*socket.Conn]int64{}
	for t, containers := range running {
		held[t] = map[*socket.Conn]int64{}
		for c := range containers {
			c.uncharged.weighDialed(held[t])
		}
	}
	excess := fair.Overdrawn(held, share)
	for conn := range excess {
		conn.Reset()
	}
	if len(excess) > 0 {
		ts.runtime.logger.Warn("reset connections on which tenants' apps left too much unread", "connections", len(excess))
	}
}

// measure leaves out the containers that are being stopped, so that no other pays for what they have yet to give back.
func (ts *tenants) measure(held func(*Container) int64) holdings {
	found := holdings{}
	ts.mu.Lock()
	for _, t := range ts.byName {
		containers, passesOver := map[*Container]int64{}, false
		for c, running := range t.containers {
			if running && c.isStill() && ts.looks%dozerLooks != 0 {
				passesOver = true
			} else if running {
				containers[c] = 0
			}
		}
		if len(containers) > 0 || !passesOver {
			found[t] = containers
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

func (ts *tenants) bar(t *tenant) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.barredUntil = time.Now().Add(barredFor)
}

func (ts *tenants) stopOverdrawn(found holdings, share fair.Share, resource string) {
	for c, overdraft := range overdrawn(found, share) {
		ts.stop(c, overdraft.Explain(resource))
	}
}

func (ts *tenants) stop(c *Container, reason string) {
	ts.end(c, &ExitError{Code: -1, Signal: unix.SIGKILL, Overdraft: reason})
}

// end does not wait, since an app can put off its death for some seconds.
func (ts *tenants) end(c *Container, cause *ExitError) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if !c.tenant.containers[c] {
		return // it has been closed meanwhile
	}
	c.tenant.containers[c] = false
	c.fate.blame(cause)
	ts.runtime.logger.Warn("stopping a tenant's container", "tenant", c.tenant.name, "service", c.config.Name, "reason", cause)
	ts.watching.Go(func() { _ = c.killProcesses() }) // Close tries again and reports
}

package container

// All containers take their terminals from one pool of the machine's, and the kernel can limit only each container.

import (
	"fmt"
	"os"
	"sync"
)

// terminals counts those of one container. It is safe for concurrent use.
type terminals struct {
	mu  sync.Mutex
	dir *os.File // its /dev/pts, or nil
}

// follow must be given a container's first process before anything of its image runs, since that can change its root.
func (t *terminals) follow(pid int) {
	t.close()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dir, _ = os.Open(fmt.Sprintf("/proc/%d/root/dev/pts", pid)) // It may have been killed.
}

func (t *terminals) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.dir.Close() // It may be nil.
}

// count is zero if the directory is nil or closed.
func (t *terminals) count() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, _ = t.dir.Seek(0, 0)
	names, _ := t.dir.Readdirnames(0)
	return int64(max(0, len(names)-1)) // One is ptmx.
}

func (ts *tenants) checkTerminals() {
	share := ts.runtime.Shares.Terminals
	if sysctl("kernel/pty/nr", 0) <= share.Each {
		return
	}
	found := ts.measure(func(c *Container) (count int64) {
		for _, each := range c.all() {
			count += each.terminals.count()
		}
		return count
	})
	for c, overdraft := range overdrawn(found, share) {
		ts.stop(c, fmt.Sprintf("its tenant had %d terminals at this node, where each may have %d, and all %d",
			overdraft.TenantBytes, share.Each, share.All))
	}
}

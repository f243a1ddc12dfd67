package container

// All containers take their terminals from one pool of the machine's, and the kernel can limit only each container.

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cyphar/filepath-securejoin/pathrs-lite"
	"golang.org/x/sys/unix"
)

// terminals counts those of one container. It is safe for concurrent use.
type terminals struct {
	mu  sync.Mutex
	dir *os.File // its /dev/pts, or nil
}

// followTerminals must be given the first process before anything of its image runs, since that can change its root.
func (c *Container) followTerminals(pid int) error {
	if c.config.Tenant == "" {
		return nil
	}
	dir, err := openTerminals(fmt.Sprintf("/proc/%d/root", pid))
	if err != nil {
		return fmt.Errorf("count its terminals: %w", err)
	}
	t := &c.terminals
	t.close()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dir = dir
	return nil
}

// openTerminals opens a container's /dev/pts. If that were something else, its terminals would count for nothing.
func openTerminals(root string) (*os.File, error) {
	found, err := pathrs.OpenInRoot(root, "/dev/pts")
	if err != nil {
		return nil, err
	}
	defer func() { _ = found.Close() }()
	var mounted unix.Statfs_t
	if err := unix.Fstatfs(int(found.Fd()), &mounted); err != nil {
		return nil, os.NewSyscallError("fstatfs", err)
	} else if mounted.Type != unix.DEVPTS_SUPER_MAGIC {
		return nil, errors.New("something covers /dev/pts; remove it from the spec")
	}
	return pathrs.Reopen(found, unix.O_RDONLY|unix.O_DIRECTORY)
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

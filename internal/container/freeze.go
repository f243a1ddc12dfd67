package container

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

const (
	freezeTimeout = 2 * time.Second
	// Long enough to flush a large page cache; short enough that a stuck cut
	// shows as a slow service, not a dead one.
	maxFrozen = 5 * time.Second
)

type freezer struct {
	mu       sync.Mutex
	watchdog *time.Timer // set from Freeze until Thaw
	// isDozing is set from Doze until Rouse. No Thaw lets the container run meanwhile.
	isDozing bool
}

// Freeze returns once no process of the container is running or in the middle
// of a call on a file. The state directory must go on serving meanwhile. On an
// error the container is left running.
//
// A watchdog thaws it after five seconds, so a caller must not conclude from
// Freeze alone that nothing has changed since.
func (c *Container) Freeze() error { return c.FreezeAndNotify(func() {}) }

// FreezeAndNotify is Freeze, and calls begun, perhaps several times, once no process can get past its present call.
func (c *Container) FreezeAndNotify(begun func()) error {
	c.freezer.mu.Lock()
	defer c.freezer.mu.Unlock()
	if c.freezer.watchdog != nil {
		return errors.New("freeze container: it is frozen already")
	}
	stillEnough := func() bool { begun(); return c.onlySyncsRun() }
	if err := c.cgroup.FreezeUntil(freezeTimeout, stillEnough); err != nil {
		return fmt.Errorf("freeze container: %w", errors.Join(err, c.thawUnlessDozing()))
	}
	var watchdog *time.Timer
	watchdog = time.AfterFunc(maxFrozen, func() {
		c.freezer.mu.Lock()
		defer c.freezer.mu.Unlock()
		if c.freezer.watchdog == watchdog { // else it would undo a later freeze
			_ = c.thawUnlessDozing() // Thaw tries again and reports
		}
	})
	c.freezer.watchdog = watchdog
	return nil
}

// Thaw lets the container run again. It does nothing to one that is running.
func (c *Container) Thaw() error {
	c.freezer.mu.Lock()
	defer c.freezer.mu.Unlock()
	if c.freezer.watchdog == nil {
		return nil
	}
	c.freezer.watchdog.Stop()
	c.freezer.watchdog = nil
	if err := c.thawUnlessDozing(); err != nil {
		return fmt.Errorf("thaw container: %w", err)
	}
	return nil
}

// thawUnlessDozing needs the freezer's lock.
func (c *Container) thawUnlessDozing() error {
	if c.freezer.isDozing {
		return nil
	}
	return c.cgroup.Thaw()
}

// Doze freezes the container until [Container.Rouse], however long that takes, and returns the memory that it holds.
// It refuses one with a connection of its own, whose other end may be keeping something for it, such as a lock.
// It does not wait for the processes to stop. After an error the container runs.
func (c *Container) Doze() (heldBytes int64, err error) {
	c.freezer.mu.Lock()
	defer c.freezer.mu.Unlock()
	if !cgroup.HaveIDs() { // It would outlive a node that was killed.
		return 0, errors.New("without cgroup v2, a frozen process cannot be killed")
	}
	if c.fate.ending() || c.relay != nil && c.relay.HasCalls() {
		return 0, errors.New("the app is ending, or has a connection open")
	}
	if err := c.cgroup.BeginFreeze(); err != nil {
		return 0, errors.Join(err, c.rouse())
	}
	c.freezer.isDozing = true
	return c.cgroup.HeldBytes(), nil
}

// Rouse undoes Doze, but not a Freeze. It does nothing to a container that does not doze, or is dead.
func (c *Container) Rouse() error {
	c.freezer.mu.Lock()
	defer c.freezer.mu.Unlock()
	if !c.freezer.isDozing || c.Killed() {
		return nil
	}
	return c.rouse()
}

func (c *Container) rouse() error {
	c.freezer.isDozing = false
	if c.freezer.watchdog != nil {
		return nil
	}
	return c.cgroup.Thaw()
}

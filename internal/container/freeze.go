package container

import (
	"errors"
	"fmt"
	"sync"
	"time"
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
		return fmt.Errorf("freeze container: %w", errors.Join(err, c.cgroup.Thaw()))
	}
	var watchdog *time.Timer
	watchdog = time.AfterFunc(maxFrozen, func() {
		c.freezer.mu.Lock()
		defer c.freezer.mu.Unlock()
		if c.freezer.watchdog == watchdog { // else it would undo a later freeze
			_ = c.cgroup.Thaw() // Thaw tries again and reports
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
	if err := c.cgroup.Thaw(); err != nil {
		return fmt.Errorf("thaw container: %w", err)
	}
	return nil
}

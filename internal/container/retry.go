package container

// A sidecar's open port does not mean that it serves: a database may turn its clients away until it has recovered.
// Many apps exit at that. If the sidecars were killed with the app, the recovery would never finish.

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

// The pause before an app is started again doubles each time. A failover waits for it.
const firstRetryPause, maxRetryPause = 20 * time.Millisecond, time.Second

// Ready ends the time in which [Config.RetryUntilReady] starts the app again. It fails, and
// changes nothing, if [Container.Awaited] has an error.
func (c *Container) Ready() error {
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	if c.fate.awaited == nil && c.fate.retrying && c.fate.cause == nil {
		c.fate.retrying = false
		c.tidying.Go(c.removeBundle)
	}
	return c.fate.awaited
}

// Retried returns how the app last ended before it was started again, or nil if it never was.
func (c *Container) Retried() error {
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	return c.fate.retried
}

func (c *Container) retries() bool { return c.config.RetryUntilReady && len(c.sidecars) > 0 }

// beginRetry reports whether an app that has exited is to be started again.
func (f *fate) beginRetry(exit error) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.retrying || f.cause != nil || f.stopping.Load() {
		return false
	}
	f.retried, f.awaited = exit, fmt.Errorf("%w, and is being started again", exit)
	return true
}

// retry gives the app a new first process, with the same files and network. Unless it
// fails, that process must be waited for.
func (c *Container) retry(exit error, pause time.Duration) error {
	_, _ = fmt.Fprintf(cmp.Or(c.config.Output, io.Discard), "driftwell: %v before it was ready, and is started again beside its sidecars\n", exit)
	c.tidying.Wait() // for the first start, which uses the old process
	for end := time.Now().Add(pause); time.Now().Before(end) && !c.fate.ending(); {
		time.Sleep(sidecarPoll)
	}

	defer c.keepThawed()()
	if err := os.RemoveAll(filepath.Join(c.runtime.dir, c.name)); err != nil {
		return err
	}
	if c.fate.ending() {
		return exit
	}
	if err := c.spawn(); err != nil {
		return err
	}
	// A kill since the last look may have missed the new process.
	if c.fate.ending() || c.execute() != nil {
		_ = c.process.Signal(os.Kill) // a signal fails only for a process that is dead
	}
	c.fate.await(nil)
	return nil
}

func (f *fate) ending() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cause != nil || f.stopping.Load()
}

// keepThawed waits for the end of any freeze, and delays the next until release is called. No process can be made in a frozen group.
func (c *Container) keepThawed() (release func()) {
	for c.freezer.mu.Lock(); c.freezer.watchdog != nil && !c.fate.ending(); c.freezer.mu.Lock() {
		c.freezer.mu.Unlock()
		time.Sleep(sidecarPoll)
	}
	return c.freezer.mu.Unlock
}

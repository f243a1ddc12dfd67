package container

// A sidecar's open port does not mean that it serves: a database may turn its clients away until it has recovered.
// Many apps exit at that, and so do later sidecars, such as a pooler. If the database were killed with them, the recovery would never finish.

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The pause before an app is started again doubles each time. A failover waits for it.
const firstRetryPause, maxRetryPause = 20 * time.Millisecond, time.Second

// Ready ends the time in which [Config.RetryUntilReady] starts containers again. Call it when the app
// answers, until it succeeds. It fails while [Container.Awaited] has an error, and until the app's health check
// has passed, the sidecars that follow the app are ready, and so is each container that has been started again.
func (c *Container) Ready() error {
	return c.ReadyAfter(func(time.Duration) time.Duration { return 0 })
}

// ReadyAfter is Ready, but each container must also have run for as long as proof says.
// That is given the longest of the container's earlier lives, or zero.
func (c *Container) ReadyAfter(proof func(longest time.Duration) time.Duration) error {
	c.fate.appAnswers.Store(true)
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	if c.fate.awaitedLater != nil {
		return cmp.Or(c.fate.unready(), c.fate.awaitedLater)
	}
	for _, each := range c.all() {
		if err := each.unproven(proof); err != nil {
			return cmp.Or(c.fate.unready(), err)
		}
	}
	if c.fate.unready() == nil && c.fate.retrying && c.fate.cause == nil {
		c.fate.retrying = false
		for _, each := range c.all() {
			if each.retries() {
				each.tidying.Go(each.removeBundle)
			}
		}
	}
	return c.fate.unready()
}

// Retried returns how a container last ended before it was started again, or nil if none ever was.
func (c *Container) Retried() error {
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	return c.fate.retried
}

// SteadyFor returns for how long none of the containers has been started, or started again.
func (c *Container) SteadyFor() time.Duration {
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	return time.Since(c.fate.lastStart)
}

// lives is what is known of one container's starts. Its fate's mu guards it.
type lives struct {
	// ended counts those that were followed by another, and began is when the present one did.
	ended int
	began time.Time
	// longest is how long any of the earlier ones lasted.
	longest time.Duration
	// wasReady is set once any has been ready. unproven then says why the present one is not.
	wasReady bool
	unproven error
}

// unproven returns why a container does not count as ready in its present life. The caller holds its fate's mu.
func (c *Container) unproven(proof func(longest time.Duration) time.Duration) error {
	needed := proof(c.lives.longest)
	if c.lives.unproven == nil && !c.succeeded.Load() && time.Since(c.lives.began) < needed {
		return fmt.Errorf("%s has not yet stayed up for %v", c.title(), needed.Round(time.Millisecond))
	}
	return c.lives.unproven
}

// retries is for all but a sidecar that is the first to start, which has nothing to wait for.
// Nor has anything if all sidecars are jobs that end before the app starts.
func (c *Container) retries() bool {
	app := cmp.Or(c.app, c)
	runsOn := func(sidecar *Container) bool { return !sidecar.role.AwaitExit || sidecar.role.AfterApp }
	if !app.config.RetryUntilReady || !slices.ContainsFunc(app.sidecars, runsOn) {
		return false
	}
	return c != app.sidecars[0] || c.role.AfterApp
}

// unready returns what the containers' start is waiting for. The caller holds mu.
func (f *fate) unready() error {
	if f.restarting > 0 {
		return fmt.Errorf("%w, and is being started again", f.retried)
	}
	return f.awaited
}

// executeFirst is execute for a first process that [Container.retry] may replace.
func (c *Container) executeFirst() error {
	c.executing.Lock()
	defer c.executing.Unlock()
	if c.fate.stopping.Load() {
		return nil
	}
	c.hadItsTurn.Store(true)
	c.fate.mu.Lock()
	c.fate.lastStart, c.lives.began = time.Now(), time.Now()
	c.fate.mu.Unlock()
	return c.execute()
}

// beginRetry reports whether a container that has exited is to be started again.
func (c *Container) beginRetry(exit error) bool {
	f, l := c.fate, &c.lives
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.retrying || f.cause != nil || f.stopping.Load() {
		return false
	}
	f.retried = exit
	f.restarting++
	// An app that has never answered shows by doing so that it has got further.
	l.ended++
	if c.app != nil || f.appAnswers.Load() {
		l.longest = max(l.longest, time.Since(l.began))
	}
	return true
}

// retry gives a container a new first process, with the same files and network. Unless it
// fails, that process must be waited for.
func (c *Container) retry(exit error, pause time.Duration) error {
	_, _ = fmt.Fprintf(c.config.notices(),
		"driftwell: %v before the service was ready, and is started again beside its sidecars\n", exit)
	c.executing.Lock() // The first start uses the old process.
	defer c.executing.Unlock()
	for end := time.Now().Add(pause); time.Now().Before(end) && !c.fate.ending(); {
		time.Sleep(sidecarPoll)
	}

	defer cmp.Or(c.app, c).keepThawed()()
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
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	c.fate.restarting--
	c.fate.lastStart, c.lives.began = time.Now(), time.Now()
	if c.lives.wasReady && c.lives.unproven == nil {
		c.lives.unproven = fmt.Errorf("%s has been started again", c.title())
		cmp.Or(c.app, c).tidying.Go(func() { c.awaitReady(c.noteUnproven) })
	}
	return nil
}

func (c *Container) noteUnproven(why error) {
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	c.lives.unproven = why
}

// noteReady reports whether the container has had no other life since that many had ended, and how many have now.
func (c *Container) noteReady(ended int) (_ int, same bool) {
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	if same = c.lives.ended == ended; same {
		c.lives.wasReady, c.lives.unproven = true, nil
	}
	return c.lives.ended, same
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

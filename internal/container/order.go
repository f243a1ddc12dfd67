package container

// Containers start one after another, each once the one before is ready.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// sidecarPoll is how often the port of a starting sidecar is tried. A failover waits for it.
	sidecarPoll = 5 * time.Millisecond
	// A health check costs a process, so the pause between its tries grows: slowly, since a failover waits for it.
	firstCheckPause, maxCheckPause = 20 * time.Millisecond, 500 * time.Millisecond
	// checkOutputBytes is how much of a failed check's output is reported.
	checkOutputBytes = 512
)

// HealthCheck is a command that succeeds in a container once that is ready. It is not run after that.
type HealthCheck struct {
	Command []string
	// Timeout is for each try.
	Timeout time.Duration
}

// startOrder returns the app's container among its sidecars.
func (c *Container) startOrder() []*Container {
	at := slices.IndexFunc(c.sidecars, func(s *Container) bool { return s.role.AfterApp })
	if at < 0 {
		at = len(c.sidecars)
	}
	return slices.Concat(c.sidecars[:at], []*Container{c}, c.sidecars[at:])
}

// startsInSteps reports whether there is more to a start than executing the app.
func (c *Container) startsInSteps() bool { return len(c.sidecars) > 0 || c.hasLaterSteps() }

// hasLaterSteps reports whether anything is left to do once the app answers.
func (c *Container) hasLaterSteps() bool {
	return len(c.config.HealthCheck.Command) > 0 || c.all()[0] != c
}

// title names a container in messages.
func (c *Container) title() string {
	if c.app == nil {
		return "the app"
	}
	return "the sidecar " + c.config.Name
}

// executeInOrder returns nil once all are ready, or are ending.
func (c *Container) executeInOrder() error {
	report := c.fate.await
	for _, each := range c.startOrder() {
		if c.fate.ending() {
			return nil
		}
		if each == c {
			report(nil)
			report = c.fate.awaitLater
		}
		if err := each.executeFirst(); err != nil {
			return fmt.Errorf("start %s: %w", each.title(), err)
		}
		if each == c && !c.hasLaterSteps() || !each.awaitReady(report) {
			return nil
		}
	}
	report(nil)
	return nil
}

// awaitReady reports what it is waiting for, and returns false if the containers end first.
// All its steps must pass in one life.
func (c *Container) awaitReady(report func(error)) bool {
	c.fate.mu.Lock()
	ended, ready := c.lives.ended, false
	c.fate.mu.Unlock()
	for !ready && c.passSteps(report) {
		ended, ready = c.noteReady(ended)
	}
	return ready
}

func (c *Container) passSteps(report func(error)) bool {
	for err := c.notServing(); err != nil; err = c.notServing() {
		report(err)
		if c.doneWithin(sidecarPoll) {
			return false
		}
	}
	var shown []byte
	for pause := firstCheckPause; len(c.config.HealthCheck.Command) > 0; pause = min(pause+pause/8, maxCheckPause) {
		output, err := c.checkHealth()
		if err == nil || c.succeeded.Load() {
			break
		}
		// The output goes to the log, where secrets are masked, and not into the error.
		if c.config.Notices != nil && len(output) > 0 && !bytes.Equal(output, shown) {
			_, _ = fmt.Fprintf(c.config.Notices, "health check: %s\n", output)
			shown = output
		}
		report(fmt.Errorf("the health check of %s fails: %w", c.title(), err))
		if c.doneWithin(pause) {
			return false
		}
	}
	return true
}

// notServing returns why a container is not ready, apart from its health check.
func (c *Container) notServing() error {
	switch {
	case c.app == nil && !c.fate.appAnswers.Load():
		return errors.New("the containers are still starting")
	case c.role.AwaitExit && !c.succeeded.Load():
		return fmt.Errorf("%s has not finished", c.title())
	case c.role.Port != 0 && !c.app.accepts(c.role.Port):
		return fmt.Errorf("%s does not accept connections on port %d", c.title(), c.role.Port)
	}
	return nil
}

func (c *Container) accepts(port int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, err := c.Dial(ctx, port)
	return err == nil && conn.Close() == nil
}

// checkHealth runs the health check once, and returns the first whole lines of its output.
func (c *Container) checkHealth() ([]byte, error) {
	var stdout, stderr head
	check := c.config.HealthCheck
	command := Command{Args: check.Command, Stdout: &stdout, Stderr: &stderr}
	if c.app != nil {
		command.Sidecar = c.config.Name
	}
	if notify.Closed(c.exited) {
		return nil, errEnded
	}
	c.executing.Lock() // The first process must not be replaced meanwhile.
	process, err := cmp.Or(c.app, c).Exec(command)
	c.executing.Unlock()
	if err != nil {
		return nil, err
	}
	late := fmt.Errorf("it took longer than %v", check.Timeout)
	ctx, cancel := context.WithTimeoutCause(context.Background(), check.Timeout, late)
	defer cancel()
	status, err := process.Wait(ctx)
	if status != 0 {
		err = fmt.Errorf("it exited with status %d", status)
	}
	return bytes.TrimSpace(bytes.Join([][]byte{stdout.lines(), stderr.lines()}, []byte("\n"))), err
}

// head keeps the beginning of what is written to it.
type head struct {
	mu   sync.Mutex
	kept []byte
}

func (h *head) Write(data []byte) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.kept = append(h.kept, data[:min(len(data), checkOutputBytes-len(h.kept))]...)
	return len(data), nil
}

// lines drops a line that was cut, since a part of a secret would not be masked.
func (h *head) lines() []byte {
	if len(h.kept) == checkOutputBytes {
		return h.kept[:max(0, bytes.LastIndexByte(h.kept, '\n'))]
	}
	return bytes.TrimSpace(h.kept)
}

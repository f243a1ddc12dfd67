package container

// A copier is a process that answers a tenant's calls of sendfile: see package sendfile. There is one for an app, a sidecar
// or a command, from its first such call. It is in a group beside the container's, so the tenant pays for it and no freeze stops it.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"github.com/opencontainers/cgroups"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/container/entrance"
)

// leastCopierBytes leaves room for this program, however little the app may take.
const leastCopierBytes = 128 << 20

// copiers are those of an app, its sidecars and their commands.
type copiers struct {
	cgroup cgroup.Group // it exists once one has started
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex // held to add to running, and to cancel
	running sync.WaitGroup
}

func newCopiers(c *Container) *copiers {
	if !c.distrusted() {
		return nil
	}
	cs := &copiers{cgroup: c.tenant.cgroup.Child(c.name + "-copiers")}
	cs.ctx, cs.cancel = context.WithCancel(context.Background())
	return cs
}

func (cs *copiers) heldBytes() int64 {
	if cs == nil {
		return 0
	}
	return cs.cgroup.HeldBytes()
}

// answerSendfile takes the listener. If its copier fails the containers end, since calls would go unanswered.
// If the node reads the listener itself, it passes the calls on through relayed, which this takes too.
func (c *Container) answerSendfile(listener, relayed *os.File, limits cgroups.Resources) {
	cs := c.copiers
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.ctx.Err() != nil {
		_ = errors.Join(listener.Close(), relayed.Close()) // its process has been killed
		return
	}
	cs.running.Go(func() {
		// While it is open, the container cannot make a listener of its own, which could let the real call go ahead.
		defer func() { _ = errors.Join(listener.Close(), relayed.Close()) }()
		if relayed == nil && !awaitFirstCall(cs.ctx, listener) {
			return
		}
		if err := c.runCopier(listener, relayed, limits); err != nil && cs.ctx.Err() == nil {
			c.fate.blame(fmt.Errorf("the app was stopped, because the process that answers its sendfile failed, perhaps for want of memory or processes: %w", err))
			_ = c.killProcesses() // Close tries again and reports
		}
	})
}

// awaitFirstCall returns false if none will come. After any other error a copier is started, which does no harm.
func awaitFirstCall(ctx context.Context, listener *os.File) bool {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	return !errors.Is(awaitCall(listener), io.EOF) && ctx.Err() == nil
}

// awaitCall returns [io.EOF] once no process is left that could call. It takes no thread meanwhile.
func awaitCall(listener *os.File) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	state := []unix.PollFd{{Events: unix.POLLIN}}
	readErr := raw.Read(func(fd uintptr) bool {
		state[0].Fd = int32(fd)
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(state, 0)
		}
		return state[0].Revents != 0 || err != nil
	})
	switch events := state[0].Revents; {
	case readErr != nil || err != nil:
		return errors.Join(readErr, err)
	case events&unix.POLLHUP != 0:
		return io.EOF
	case events&unix.POLLIN == 0:
		return unix.ENOENT // A signal kept the kernel from looking.
	}
	return nil
}

// runCopier returns nil once no process is left that could call.
func (c *Container) runCopier(listener, relayed *os.File, limits cgroups.Resources) error {
	copier := exec.CommandContext(c.copiers.ctx, "/proc/self/exe")
	copier.Args, copier.ExtraFiles = []string{"driftwell-sendfile"}, []*os.File{listener}
	copier.Env = []string{entrance.CopierEnv + "=1", "GOMAXPROCS=2"}
	if relayed != nil {
		copier.Env[0], copier.ExtraFiles = entrance.CopierEnv+"="+entrance.RelayedCalls, append(copier.ExtraFiles, relayed)
	}
	if err := copier.Start(); err != nil {
		return err
	}
	if err := c.confineCopier(copier.Process, limits); err != nil {
		_ = copier.Process.Kill() // it may be dead
		return errors.Join(err, copier.Wait())
	}
	return copier.Wait()
}

// confineCopier holds a new copier up meanwhile, because memory stays charged to the group in which it was taken.
func (c *Container) confineCopier(copier *os.Process, limits cgroups.Resources) error {
	_ = copier.Signal(unix.SIGSTOP) // a signal fails only for a process that is dead
	defer func() { _ = copier.Signal(unix.SIGCONT) }()
	err := errors.Join(c.copiers.cgroup.Add(copier.Pid), os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", copier.Pid), []byte(strconv.Itoa(tenantOOMScore)), 0))
	if err != nil || !c.runtime.limits {
		return err
	}
	limits.Memory, limits.PidsLimit = max(limits.Memory, leastCopierBytes), nil
	if limits.MemorySwap > 0 {
		limits.MemorySwap = limits.Memory
	}
	return c.copiers.cgroup.Limit(limits)
}

// endCopiers ends them as [Container.Kill] does the container's own processes.
func (c *Container) endCopiers() error {
	cs := c.copiers
	if cs == nil {
		return nil
	}
	cs.mu.Lock()
	cs.cancel()
	cs.mu.Unlock()
	if err := cs.cgroup.Kill(abortAfter); err != nil {
		c.abortMount()
		if err := cs.cgroup.Kill(killTimeout); err != nil {
			return fmt.Errorf("end the process that answers sendfile: %w", err)
		}
	}
	defer time.AfterFunc(abortAfter, c.abortMount).Stop() // The last of an exit can still wait for the mount's server.
	cs.running.Wait()
	return cs.cgroup.Destroy(abortAfter)
}

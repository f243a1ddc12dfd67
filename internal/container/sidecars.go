package container

// An app and its sidecars share a user namespace, a network namespace, and a control group
// above their own. So one freeze, one kill and one set of limits cover them all (I1).

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/opencontainers/runc/libcontainer/configs"
	"github.com/prometheus/procfs"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/procstat"
)

// Sidecar is a container that runs beside the app's. It has the app's tenant, state source,
// resources and networks, whatever its own Config says.
type Sidecar struct {
	Config
	Role
}

// Role says when a sidecar starts, and what waits for it.
type Role struct {
	// Port, unless it is zero, must accept a connection before the next container starts.
	Port int
	// Job lets it exit with status 0 and leave the others running. With AwaitExit, the next container waits for that.
	Job, AwaitExit bool
	// OnSuccess, if set, is called when a job has exited with status 0, unless it was told to stop. An error fails it.
	OnSuccess func() error
	// AfterApp starts it, and those that follow it, only after the first call of [Container.Ready].
	AfterApp bool
}

// fate is what an app's container shares with its sidecars: they end together.
type fate struct {
	// inStop is shared by each [Container.Stop], and obeys is set from its start unless it has to kill.
	inStop sync.RWMutex
	obeys  atomic.Bool

	done chan struct{}
	// stopping is set once they are being stopped or killed on purpose.
	stopping atomic.Bool
	// killed is set before the first of their processes is killed.
	killed atomic.Bool
	// appAnswers is set by the first call of [Container.Ready].
	appAnswers atomic.Bool

	mu      sync.Mutex
	running int
	// cause is why the first of them ended.
	cause error
	// awaited says which sidecar is not ready yet, if any. awaitedLater is the same for the steps after the app answers.
	awaited, awaitedLater error
	// retrying is set while a container that exits is started again, and retried is the last such exit.
	retrying bool
	retried  error
	// restarting counts those that have exited so, and have no new process yet.
	restarting int
	// lastStart is when any of them was last started.
	lastStart time.Time
}

// all returns the app's container and its sidecars, in the order in which they are stopped.
func (c *Container) all() []*Container {
	all := c.startOrder()
	slices.Reverse(all)
	return all
}

// addSidecars gives a new container its sidecars, which are still to be created.
func (c *Container) addSidecars(sidecars []Sidecar) {
	whole := c.ownGroup
	for i, config := range sidecars {
		name := c.name + "-" + strconv.Itoa(i)
		config.StateSource, config.Resources = c.config.StateSource, c.config.Resources
		config.Tenant, config.Outbound, config.RealSync = c.config.Tenant, c.config.Outbound, c.config.RealSync
		config.HoldSyncs, config.Internal = c.config.HoldSyncs, c.config.Internal
		c.sidecars = append(c.sidecars, &Container{
			runtime: c.runtime, name: name, config: config.Config, bundle: c.runtime.bundle(name), users: c.users,
			cgroup: c.cgroup, ownGroup: filepath.Join(whole, strconv.Itoa(i)), fate: c.fate, exited: make(chan struct{}),
			app: c, tenant: c.tenant, role: config.Role,
		})
		c.ownGroup = filepath.Join(whole, "app")
	}
}

// shareNetwork puts a sidecar, or an app that starts again, in the app's network, which is set up already.
func (c *Container) shareNetwork(joining *configs.Config) {
	joining.Namespaces.Add(configs.NEWNET, pathOf(c.network))
	joining.Networks, joining.Sysctl = nil, nil
}

// pathOf returns how libcontainer can join a namespace. For nil it makes a new one.
func pathOf(namespace *os.File) string {
	if namespace == nil {
		return ""
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
}

// Awaited returns an error that names the sidecar for which the app's start is waiting, or nil.
func (c *Container) Awaited() error {
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	return c.fate.unready()
}

// LostSidecar reports whether the command of any sidecar has begun to exit, unless it is a job that succeeds. That is
// so before its connections break, whereas [Container.Done] closes some time after.
func (c *Container) LostSidecar() bool { return slices.ContainsFunc(c.sidecars, (*Container).lost) }

// lost waits a moment for the status of a job that is exiting.
func (c *Container) lost() bool {
	if c.succeeded.Load() || !c.exiting() {
		return false
	}
	return !c.role.Job || !c.exitsWithin(context.Background(), endNotice) || !c.succeeded.Load()
}

// reportSuccess takes a job that has exited with status 0. A worker does so too, when it is stopped.
func (c *Container) reportSuccess() error {
	if c.role.OnSuccess == nil || c.fate.ending() {
		return nil
	}
	return c.role.OnSuccess()
}

// Ending reports whether the containers are being stopped, or the first process of any has begun to exit.
// That is so before any other process is killed, whereas a port stays open until the last that shares it is dead.
func (c *Container) Ending() bool {
	c.fate.mu.Lock()
	retrying := c.fate.retrying // The app's process may then be replaced at any moment.
	c.fate.mu.Unlock()
	return c.fate.ending() || !retrying && c.exiting() || c.LostSidecar()
}

// Pids lists the processes of the app and its sidecars.
func (c *Container) Pids() ([]int, error) { return c.cgroup.Pids() }

// Killed reports whether the runtime has begun to kill the containers. Their processes die one by one,
// so what one says from then on may be only its account of another's death.
func (c *Container) Killed() bool { return c.fate.killed.Load() }

// exiting reports whether every thread of the container's command has begun to exit.
func (c *Container) exiting() bool {
	pid := int(c.commandPid.Load())
	alive := !procstat.Exiting(pid)
	if !alive { // A program may end its first thread, and go on in the others.
		threads, _ := procfs.AllThreads(pid) // there are none if it is gone
		alive = slices.ContainsFunc(threads, func(thread procfs.Proc) bool { return !procstat.Exiting(thread.PID) })
	}
	return !alive || notify.Closed(c.exited) // Its ID may be another's by now.
}

func (f *fate) await(sidecar error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.awaited = sidecar
}

func (f *fate) awaitLater(step error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.awaitedLater = step
}

// blame records why the containers end, unless that is known already.
func (f *fate) blame(cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cause = cmp.Or(f.cause, cause)
}

// ended records that one container is dead, and reports whether the others must be killed.
func (f *fate) ended() (kill bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.running--
	if f.running == 0 {
		close(f.done)
	}
	return f.running > 0 && !f.stopping.Load()
}

func (c *Container) exitsWithin(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-c.exited:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return false
}

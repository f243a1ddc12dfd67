package container

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	_ "github.com/opencontainers/cgroups/devices" // enforces the list of allowed devices
	"github.com/opencontainers/runc/libcontainer"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	startTimeout = 30 * time.Second
	// A dying process flushes its files, which takes a working mount well under this.
	abortAfter  = 3 * time.Second
	killTimeout = 30 * time.Second
)

// Container is a running or finished process tree, together with those of its sidecars.
// It is safe for concurrent use.
type Container struct {
	runtime *Runtime
	name    string
	config  Config
	bundle  bundle
	users   users
	tenant  *tenant // nil if it has none
	// cgroup holds the app and its sidecars. ownGroup names this container's, within the runtime's.
	cgroup   cgroup.Group
	ownGroup string
	inner    *libcontainer.Container
	process  *libcontainer.Process // nil until it has been created
	outputs  outputs
	upper    *os.File // what the app has written to a root that is thrown away
	abort    *os.File // see openAbort; nil unless the state is on FUSE
	tidying  sync.WaitGroup
	exited   chan struct{} // closed once its own processes are dead
	fate     *fate
	faults   counter
	exits    groupCount

	terminals terminals // counted only for a tenant

	// pid is that of process, for those who may look while it is being replaced.
	pid atomic.Int64
	// commandPid is the same, until an init process has started the command and said so in initReport.
	commandPid atomic.Int64
	initReport *os.File
	// executing is held while process is being let run or replaced, and hadItsTurn is set from the first time.
	executing  sync.Mutex
	hadItsTurn atomic.Bool
	lives      lives
	// reapers has the IDs of the node's further children in the container, for each of which somebody waits.
	reapers sync.Map

	// Only a sidecar has these.
	app  *Container
	role Role
	// succeeded is set once a job has exited with status 0.
	succeeded atomic.Bool

	// Only an app has these.
	sidecars     []*Container
	scratch      *scratchDisk    // its sidecars' too; nil if none has a scratch directory
	relay        *outbound.Relay // nil without an outbound network
	trap         *outbound.Trap  // takes its place with [Config.Trapped]
	early        atomic.Bool     // from [Container.RunEarly] until [Container.GoOn]
	dozes        atomic.Bool     // from [Container.Doze] until [Container.Rouse]
	network      *os.File        // its namespace
	handshakes   handshakes
	owner        *os.File // the user namespace that owns it; nil with neither sidecars nor a tenant
	copiers      *copiers // nil if its sendfile is the kernel's
	syncs        syncs
	freezer      freezer
	uncharged    uncharged
	crashes      crashes
	workers      workers
	hangUps      *hangUps // nil if the kernel takes no such notes
	ownNotes     ownHangUps
	searching    sync.Mutex    // for a connection's [Handlers]
	handled      atomic.Int32  // how many of those are open
	commands     atomic.Uint64 // how many have been started by Exec
	closeOnce    sync.Once
	closeErr     error
	releaseImage func()
	outliveImage func() <-chan struct{}
	sampledCPU   time.Duration // see [meter], whose lock guards it
}

// ExitError says how a container's first process ended.
type ExitError struct {
	Sidecar        string         // its name, or empty for the app
	Code           int            // -1 after a signal
	Signal         syscall.Signal // zero after an exit
	OutOfMemory    bool           // the kernel killed some process for want of memory
	OutOfProcesses bool           // it was refused a process or a thread
	// TenantBytes, with OutOfMemory, is the limit on all containers of its tenant, which may be the one that was reached.
	TenantBytes int64
	// Overdraft says why the runtime itself stopped it: what its tenant had too much of.
	Overdraft string
}

func (e *ExitError) Error() string {
	if e.Overdraft != "" {
		return "the app was stopped, because " + e.Overdraft
	}
	who := "the app"
	if e.Sidecar != "" {
		who = "the sidecar " + e.Sidecar
	}
	text := fmt.Sprintf("%s exited with status %d", who, e.Code)
	if e.Signal != 0 {
		text = who + " was ended by " + unix.SignalName(e.Signal)
	}
	if e.OutOfMemory {
		text += " after running out of memory"
	}
	if e.TenantBytes > 0 {
		text += fmt.Sprintf(" (its own, or the %s that its tenant's containers share at this node)", mebibytes(e.TenantBytes))
	}
	if e.OutOfProcesses {
		text += " after reaching its limit on processes"
	}
	return text
}

// createAll sets up the container and its sidecars. After an error, those that were set up are still to be killed.
func (c *Container) createAll() (err error) {
	// No process is waited for until the last is made, so until then the app's ID leads to its namespaces.
	defer func() {
		created := slices.DeleteFunc(c.all(), func(each *Container) bool { return each.process == nil })
		c.fate.running = len(created)
		if len(created) == 0 {
			close(c.fate.done)
		}
		for _, each := range created {
			go each.wait()
		}
	}()
	c.syncs.hasHolder = make(chan struct{})
	if c.distrusted() { // Libcontainer's would be the host's root's, and share its limits with all others.
		c.owner, err = c.users.namespace(c.users.onHost(0))
		if err != nil {
			return err
		}
	}
	if err := c.create(); err != nil {
		return err
	}
	c.followInterruptions()
	c.hangUps, _ = watchHangUps() // Without it, the workers are watched.
	c.network, err = os.Open(c.namespace("net"))
	if err != nil {
		return err
	}
	if err := inNetwork(c.network, c.setUpNetwork); err != nil || len(c.sidecars) == 0 {
		return err
	}
	if c.owner == nil {
		c.owner, err = os.Open(c.namespace("user"))
		if err != nil {
			return err
		}
	}
	for _, sidecar := range c.sidecars {
		if err := sidecar.create(); err != nil {
			return fmt.Errorf("the sidecar %s: %w", sidecar.config.Name, err)
		}
	}
	if !c.runtime.limits {
		return nil
	}
	return c.cgroup.Limit(*c.inner.Config().Cgroups.Resources)
}

// namespace returns the path of one of the container's namespaces.
func (c *Container) namespace(kind string) string {
	return fmt.Sprintf("/proc/%d/ns/%s", c.pid.Load(), kind)
}

// create sets one container up, and leaves its first process waiting for [Container.Run].
func (c *Container) create() (err error) {
	c.abort, err = openAbort(c.config.StateSource)
	if err != nil {
		return err
	}
	if err := c.assemble(c.config); err != nil {
		return err
	}
	return c.spawn()
}

// spawn makes the first process of a container whose files have been put together.
func (c *Container) spawn() error {
	isolation, err := c.isolation(c.config)
	if err != nil {
		return err
	}
	c.inner, err = libcontainer.Create(c.runtime.dir, c.name, isolation)
	if err != nil {
		return err
	}
	outputs, err := c.config.openOutputs()
	if err != nil {
		return err
	}
	process := c.config.process()
	process.Stdout, process.Stderr = outputs[0].theirs, outputs[len(outputs)-1].theirs

	// Setting up touches the state directory, and so can hang with it.
	watchdog := time.AfterFunc(startTimeout, func() { _ = c.killProcesses() })
	defer watchdog.Stop()
	err = c.startFirst(process)
	outputs.closeTheirs()
	if err != nil {
		outputs.close()
		return err
	}
	pid, _ := process.Pid() // it fails only for a process that was never started
	if err := c.followTerminals(pid); err != nil {
		_ = process.Signal(os.Kill) // a signal fails only for a process that is dead
		_, _ = process.Wait()
		outputs.close()
		return err
	}
	c.process, c.outputs = process, outputs
	c.pid.Store(int64(pid))
	c.commandPid.Store(int64(pid))
	c.faults.follow(pid, faultPoint)
	c.exits.followExits(c.runtime.cgroup.Child(c.ownGroup))
	// Libcontainer begins each later process in this directory of the node's, and the bundle will be gone by then.
	isolation.Rootfs = "/"
	return nil
}

// Trap returns nil unless the container is [Config.Trapped], and has been run.
func (c *Container) Trap() *outbound.Trap { return c.trap }

// Run executes the command of a container from [Runtime.Create]. It may be called once.
// If it fails, the container can only be closed. With sidecars it returns before any
// command runs, and a failure ends the container; see [Container.Awaited].
func (c *Container) Run() error {
	if err := c.runtime.beginStart(); err != nil {
		return err
	}
	defer c.runtime.starting.Done()
	if err := c.Err(); err != nil {
		return err
	}
	if c.config.Outbound || c.config.Internal.Carry != nil {
		open, policy := outbound.Open, c.runtime.Outbound
		if !c.config.Outbound {
			policy = nil
		}
		if c.early.Load() {
			open = outbound.OpenHeld
		}
		err := inNetwork(c.network, func() (err error) {
			if c.config.Trapped {
				c.trap, err = outbound.OpenTrap()
				return err
			}
			owner := outbound.Owner{
				Tenant: c.config.Tenant, Report: c.config.notices(), Watch: c.watchCall, Admit: c.admitCall,
				FindGate: c.config.FindGate,
			}
			c.relay, err = open(policy, c.config.Internal, owner)
			return err
		})
		if err != nil {
			return fmt.Errorf("open the outbound network: %w", err)
		}
	}
	if c.tenant != nil {
		if err := inNetwork(c.network, c.uncharged.begin); err != nil {
			return fmt.Errorf("count its sockets: %w", err)
		}
	}
	if !c.startsInSteps() {
		return c.execute()
	}
	c.fate.mu.Lock()
	c.fate.retrying, c.fate.awaited = c.retries(), errors.New("the containers are starting")
	if c.hasLaterSteps() {
		c.fate.awaitedLater = c.fate.awaited
	}
	c.fate.mu.Unlock()
	c.tidying.Go(func() {
		if err := c.executeInOrder(); err != nil {
			c.fate.blame(err)
			_ = c.killProcesses() // Close tries again and reports
		}
	})
	return nil
}

// assemble puts the container's files together.
func (c *Container) assemble(config Config) (err error) {
	if c.tenant != nil {
		if err := config.Image.Uncache(); err != nil {
			return fmt.Errorf("drop its image from the node's cache: %w", err)
		}
	}
	if c.tenant != nil && len(config.Files) > 0 {
		if err := config.FileSource.Uncache(); err != nil {
			return fmt.Errorf("drop its files from the node's cache: %w", err)
		}
	}
	if err := c.bundle.create(config, c.etcFiles(), c.users); err != nil {
		return err
	}
	c.upper, err = os.Open(c.bundle.path("upper"))
	if err != nil {
		return err
	}
	if err := c.mountScratch(); err != nil {
		return fmt.Errorf("make a disk for the scratch directories: %w", err)
	}
	if err := c.bundle.divideScratch(config, c.users); err != nil {
		return err
	}
	defer time.AfterFunc(startTimeout, c.abortMount).Stop() // Mounting a layer can hang with the state's mount.
	return c.bundle.mountRoot(config, c.users)
}

// execute lets a container that has been set up run its command.
func (c *Container) execute() error {
	if err := c.cgroup.LimitSockets(c.config.Resources.memoryBytes()); err != nil {
		return fmt.Errorf("limit the memory of its sockets: %w", err)
	}
	watchdog := time.AfterFunc(startTimeout, func() { _ = c.killProcesses() })
	defer watchdog.Stop()
	_ = c.process.Signal(unix.SIGCONT) // in case it was stopped while it waited; Exec reports a dead one
	if err := c.inner.Exec(); err != nil {
		return err
	}
	if c.config.Init {
		if err := c.findCommand(); err != nil {
			return fmt.Errorf("find the command of its init process: %w", err)
		}
	}
	if !c.retries() {
		c.tidying.Go(c.removeBundle) // the app need not wait for the kernel's grace period
	}
	return nil
}

// removeBundle spares every later container from copying these mounts and dropping them again.
func (c *Container) removeBundle() {
	_ = c.bundle.remove() // release tries again and reports
}

// wait relies on the kernel, which reports the death of a pid namespace's first
// process only when all the others are gone.
func (c *Container) wait() {
	var copying sync.WaitGroup
	var exit error
	var finished bool
	for pause := firstRetryPause; ; pause = min(2*pause, maxRetryPause) {
		c.copyOutputs(&copying)
		exit = c.waitForExit()
		if end, ok := errors.AsType[*ExitError](exit); ok && c.role.Job {
			finished = end.Code == 0 && c.hadItsTurn.Load()
		}
		if finished {
			if err := c.reportSuccess(); err != nil {
				exit, finished = err, false
			}
			break
		}
		if !c.retries() || !c.hadItsTurn.Load() || !c.beginRetry(exit) {
			break
		}
		copying.Wait()
		if exit = c.retry(exit, pause); exit != nil {
			break
		}
	}
	if toldToEnd := c.app != nil && c.fate.stopping.Load(); !toldToEnd && !finished {
		c.fate.blame(exit)
	}
	copying.Wait()
	c.tellOfOverdraft()
	c.succeeded.Store(finished)
	close(c.exited)
	if c.fate.ended() && !finished {
		_ = c.killProcesses() // Close tries again and reports
	}
}

func (c *Container) waitForExit() error {
	state, err := c.process.Wait()
	if state == nil {
		return fmt.Errorf("wait for the app: %w", err)
	}
	reached := c.limitsReached()
	exit := &ExitError{Code: state.ExitCode(), OutOfMemory: reached.killed > 0, OutOfProcesses: reached.refused > 0}
	if status := state.Sys().(syscall.WaitStatus); status.Signaled() {
		exit.Signal = status.Signal()
	}
	if exit.OutOfMemory {
		exit.TenantBytes = c.runtime.tenants.memoryBytes(c)
	}
	if c.app != nil {
		exit.Sidecar = c.config.Name
	}
	return exit
}

// Done is closed once every process is dead and all output has been written.
func (c *Container) Done() <-chan struct{} { return c.fate.done }

// Err is nil until [Container.Done] closes, and then says why it did: an
// [*ExitError], even for status 0, because a service is not meant to end.
// It is that of the first container to end, which takes the others with it.
func (c *Container) Err() error {
	if !notify.Closed(c.fate.done) {
		return nil
	}
	c.fate.mu.Lock()
	defer c.fate.mu.Unlock()
	return c.fate.cause
}

// Kill ends every process, frozen or not, and returns nil once all are dead. If
// they are stuck on the state directory's FUSE server, it aborts that mount,
// which is then of no more use to anyone.
func (c *Container) Kill() error {
	if notify.Closed(c.fate.done) {
		return nil
	}
	c.fate.stopping.Store(true)
	if err := c.killProcesses(); err != nil {
		return fmt.Errorf("kill container: %w", err)
	}
	// The last of a process's exit, such as dropping its mounts, can still wait for the server.
	if c.doneWithin(abortAfter) {
		return nil
	}
	c.abortMount()
	if c.doneWithin(killTimeout) {
		return nil
	}
	return fmt.Errorf("kill container: %w", cgroup.ErrNotSettled)
}

func (c *Container) killProcesses() error {
	c.fate.killed.Store(true)
	if err := c.cgroup.Kill(abortAfter); !errors.Is(err, cgroup.ErrNotSettled) {
		return err
	}
	c.abortMount()
	return c.cgroup.Kill(killTimeout)
}

func (c *Container) doneWithin(timeout time.Duration) bool {
	select {
	case <-c.fate.done:
		return true
	case <-time.After(timeout):
		return false
	}
}

// Close kills the container and removes its files and control groups. Further
// calls return the same result.
func (c *Container) Close() error {
	c.closeOnce.Do(func() { c.closeErr = errors.Join(c.Kill(), c.release()) })
	return c.closeErr
}

func (c *Container) release() (err error) {
	c.fate.inStop.Lock() // The relay may still be passing calls on.
	defer c.fate.inStop.Unlock()
	if c.relay != nil {
		c.relay.Stop()
	}
	defer c.runtime.forget(c)
	defer c.releaseImage()
	c.tidying.Wait() // The start may still be using any of the containers.
	err = c.endCopiers()
	for _, each := range c.all() {
		err = errors.Join(err, each.releaseOwn())
	}
	c.runtime.meter.closing(c)
	return errors.Join(err, c.cgroup.Destroy(abortAfter))
}

func (c *Container) releaseOwn() error {
	c.tidying.Wait()
	err := errors.Join(c.bundle.remove(), os.RemoveAll(filepath.Join(c.runtime.dir, c.name)))
	_ = c.network.Close() // any may be nil, and none holds data that is wanted
	c.uncharged.close()
	c.crashes.close()
	c.workers.close()
	c.faults.close()
	c.exits.close()
	c.syncs.interruptions.close()
	c.terminals.close()
	_ = c.owner.Close()
	_ = c.abort.Close()
	_ = c.upper.Close()
	_ = c.initReport.Close()
	// The kernel takes its time over these, and a successor may be waiting.
	c.runtime.releasing.Go(func() {
		if c.trap != nil {
			_ = c.trap.Close() // Its network goes with it.
		}
		if c.relay != nil {
			_ = c.relay.Close()
		}
		if c.scratch != nil {
			c.scratch.close()
		}
		c.ownNotes.close(c.hangUps)
	})
	return err
}

func (c *Container) abortMount() {
	if c.abort != nil {
		_, _ = c.abort.WriteString("1") // if this fails, the kill times out and says so
	}
}

// openAbort returns the control file that fails all requests of the FUSE mount
// at dir, or nil if dir is something else. It is opened early because it stays
// tied to this mount, whereas the device's number may be reused.
func openAbort(dir string) (*os.File, error) {
	if dir == "" {
		return nil, nil
	}
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat); err != nil {
		return nil, &os.PathError{Op: "statx", Path: dir, Err: err}
	}
	if stat.Dev_major != 0 {
		return nil, nil
	}
	// The control filesystem is often not mounted, so use a mount attached nowhere.
	setup, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if errors.Is(err, unix.ENODEV) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("open fusectl: %w", err)
	}
	defer func() { _ = unix.Close(setup) }()
	if err := unix.FsconfigCreate(setup); err != nil {
		return nil, fmt.Errorf("create fusectl: %w", err)
	}
	control, err := unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("mount fusectl: %w", err)
	}
	defer func() { _ = unix.Close(control) }()
	file, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", control, stat.Dev_minor), os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return file, err
}

package devcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/devcluster/loopdisk"
	"github.com/driftwell/driftwell/internal/disk"
)

// SuperviseCommand is the subcommand of `driftwell dev` that must call [Supervise].
const SuperviseCommand = "supervise"

const (
	pollInterval = 10 * time.Millisecond
	killTimeout  = 30 * time.Second
	// teardownTimeout is how long the supervisor gets to clean up before it is killed.
	teardownTimeout = 20 * time.Second
)

// Options says what [Up] starts.
type Options struct {
	Dir string
	// Binary is the driftwell program. Empty means the running one.
	Binary string
	// Topology, if it has no sites, is [DefaultTopology].
	Topology Topology
	// Extra applies to every start of every node.
	Extra Extra
	// Direct lets nodes reach each other without the relay, and so saves its CPU. They are then no distance apart, and
	// no link can be cut, so it is off by default. Turn it on to measure throughput. See journal/many-instances.md.
	Direct bool
	// EndWithCaller takes the cluster down when this process ends, however it does.
	EndWithCaller bool
}

// plan is what Up tells the supervisor, and all that is needed to clean up after it.
type plan struct {
	Options
	Cgroup cgroup.Group
	// RuntimeDir is on a tmpfs, and has a directory for each machine.
	RuntimeDir string
}

// Up starts a new, empty cluster and returns once every node is healthy and in
// the catalog. If it fails, only logs are left.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	c, err := Open(options.Dir)
	if err != nil {
		return nil, err
	}
	p, err := newPlan(options)
	if err != nil {
		return nil, err
	}
	if err := c.launch(p); err != nil {
		return nil, err
	}
	if err := c.do(ctx, request{Verb: verbBoot}); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

func newPlan(options Options) (p plan, err error) {
	p.Options = options
	if len(p.Topology.Sites) == 0 {
		p.Topology = DefaultTopology()
	}
	if err := p.Topology.check(); err != nil {
		return p, err
	}
	var files unix.Rlimit
	if needed := p.Topology.RelayFiles(); !p.Direct && unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil && needed > files.Max {
		return p, fmt.Errorf("the network between so many nodes needs %d open files, and the limit is %d: raise it with `ulimit -n %[1]d`, or use fewer sites", needed, files.Max)
	}
	if p.Binary == "" {
		p.Binary, err = os.Executable()
	} else {
		p.Binary, err = filepath.Abs(p.Binary)
	}
	if err != nil {
		return p, err
	}
	if _, err := cgroup.Vacate(); err != nil { // so that the nodes' groups can have limits
		return p, fmt.Errorf("prepare control groups: %w", err)
	}
	name := "driftwell-dev-" + strings.ToLower(rand.Text()[:12])
	p.RuntimeDir = filepath.Join("/dev/shm", name)
	p.Cgroup, err = cgroup.Beneath(name)
	return p, err
}

// launch takes the directory, clears what a killed supervisor left, and starts a new one.
func (c *Cluster) launch(p plan) error {
	if _, err := os.Stat(c.dir.lock()); err != nil {
		for _, path := range []string{c.dir.machines(), c.dir.config(), c.dir.archive()} {
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s is in the way; choose an empty directory", path)
			}
		}
	}
	if err := os.MkdirAll(c.dir.logs(), 0o755); err != nil {
		return err
	}
	lock, err := os.OpenFile(c.dir.lock(), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if !awaitLock(lock, 100*time.Millisecond) { // a process that is being forked may hold an old one briefly
		return fmt.Errorf("a cluster is already running in %s; end it with `driftwell dev down`", c.dir)
	}
	if err := errors.Join(lock.Truncate(0), teardown(c.dir)); err != nil {
		return err
	}
	if err := c.spawn(p, lock); err != nil {
		return errors.Join(fmt.Errorf("start the supervisor: %w", err), teardown(c.dir))
	}
	return nil
}

// spawn hands the supervisor the lock, and a socket that is already listening.
func (c *Cluster) spawn(p plan, lock *os.File) error {
	if err := os.Mkdir(c.dir.machines(), 0o700); err != nil {
		return err
	}
	if err := c.dir.savePlan(p); err != nil {
		return err
	}
	socket, err := c.listen()
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	log, err := c.dir.openLog(supervisorName)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()

	cmd := exec.Command(p.Binary, "dev", SuperviseCommand, "--dir", string(c.dir))
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	cmd.ExtraFiles = []*os.File{socket, lock}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if p.EndWithCaller {
		if _, err := cmd.StdinPipe(); err != nil { // cmd keeps our end open until Wait returns
			return err
		}
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() { _ = cmd.Wait() }()
	if _, err := lock.WriteAt([]byte(strconv.Itoa(cmd.Process.Pid)), 0); err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	return nil
}

func (c *Cluster) listen() (socket *os.File, err error) {
	err = c.dir.withSocket(func(path string) error {
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
		if err != nil {
			return err
		}
		listener.SetUnlinkOnClose(false)
		socket, err = listener.File()
		return errors.Join(err, listener.Close())
	})
	return socket, err
}

// Down ends the cluster and deletes everything but its logs. It works whatever
// state the cluster is in, and does nothing if there is none.
func (c *Cluster) Down() error {
	lock, err := os.OpenFile(c.dir.lock(), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if !awaitLock(lock, 0) && !c.endSupervisor(lock) {
		return fmt.Errorf("the supervisor that holds %s will not end", c.dir.lock())
	}
	return errors.Join(lock.Truncate(0), teardown(c.dir))
}

// endSupervisor reports whether it got the lock. While that is held, the pid in it cannot be stale.
func (c *Cluster) endSupervisor(lock *os.File) bool {
	text, _ := os.ReadFile(c.dir.lock())
	pid, err := strconv.Atoi(string(text))
	if err != nil || pid <= 0 { // it is another Down that holds the lock
		return awaitLock(lock, killTimeout)
	}
	supervisor, _ := os.FindProcess(pid) // never fails on Linux
	defer func() { _ = supervisor.Release() }()
	// Signals fail only if it has ended meanwhile.
	_, _ = supervisor.Signal(unix.SIGTERM), supervisor.Signal(unix.SIGCONT)
	if awaitLock(lock, teardownTimeout) {
		return true
	}
	_ = supervisor.Kill()
	return awaitLock(lock, killTimeout)
}

func awaitLock(lock *os.File, timeout time.Duration) bool { return disk.Lock(lock, timeout) == nil }

// teardown works from the files alone. The caller holds the lock.
func teardown(dir layout) error {
	p, err := dir.loadPlan()
	if errors.Is(err, fs.ErrNotExist) { // then nothing was started
		return os.RemoveAll(dir.machines())
	} else if err != nil {
		return err
	}
	var disks []loopdisk.Disk
	for _, s := range p.Topology.Sites {
		for _, name := range s.nodeNames() {
			disks = append(disks, loopdisk.Disk(dir.machine(name)))
		}
	}
	for _, disk := range disks {
		disk.Thaw()
	}
	if err := p.Cgroup.Destroy(killTimeout); err != nil {
		return fmt.Errorf("end the cluster's processes: %w", err)
	}
	err = inParallel(disks, func(disk loopdisk.Disk) error {
		_ = disk.CutPower() // only saves flushing what is about to be deleted
		return disk.Unmount()
	})
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(p.RuntimeDir), os.RemoveAll(dir.config()), os.RemoveAll(dir.archive()),
		os.RemoveAll(dir.machines()))
}

func inParallel[T any](items []T, work func(T) error) error {
	errs := make([]error, len(items))
	var working sync.WaitGroup
	for i, item := range items {
		working.Go(func() { errs[i] = work(item) })
	}
	working.Wait()
	return errors.Join(errs...)
}

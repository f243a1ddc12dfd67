// Package container runs an image as an isolated process.
//
// A container has its own user, pid, mount, network, IPC, UTS and cgroup
// namespaces, an overlay on the image's root (see [Layer]), few capabilities, no way
// to gain more, and a bound on all that it can use up. Its only network is its own
// loopback, which [Container.Dial] reaches, and package outbound if it asks.
// When built with the tag seccomp, dangerous system calls are denied,
// and the calls that wait for a disk return at once: durability is the log's job.
//
// A container may have sidecars: further containers in its network, which start before
// it. They are frozen, limited and killed with it, and the end of one is the end of all.
//
// A tenant's containers are also limited together, and so are all tenants': see [Shares].
//
// Containers die with their node if the node is pid 1 of a pid namespace, which
// [Isolate] arranges. In any case [NewRuntime] removes those of an earlier run.
//
// The state directory is usually a FUSE mount served by this same process, and
// a thread that waits for its own server cannot be killed. So nothing here
// makes a request of that mount; only the container does, and a child that mounts its root.
//
// Each container owns up to three goroutines, which end with it: two copy its output and
// one waits for its exit. With sidecars, a third starts them in order. A tenant's container or
// command has one more, for the process that answers its sendfile, and so has each [Handlers] until its search is over. While there are
// tenants' containers, the runtime owns one that watches them.
package container

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/opencontainers/cgroups"
	cgroupv1 "github.com/opencontainers/cgroups/fs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/socket"
)

// ErrClosed is returned by a runtime that has been closed.
var ErrClosed = errors.New("the container runtime is closed")

// Runtime starts a node's containers. It is safe for concurrent use.
type Runtime struct {
	// Outbound says what containers may reach. It may be replaced before the first starts.
	Outbound *outbound.Policy
	// Shares may be replaced likewise.
	Shares Shares
	// SpareDisk returns how much more of the disk scratch directories may take, which is negative if they
	// should give some back. It may be replaced likewise, and at first allows all.
	SpareDisk func() int64
	// DiskRoomOf returns how much a tenant may add to the disk before others' writes are at risk. The same holds for it.
	DiskRoomOf func(tenant string) int64
	// TrustTenants lets tenants' containers start though [CheckTenants] fails. It may be set likewise.
	TrustTenants bool

	logger      *slog.Logger
	tenants     *tenants
	meter       meter
	descriptors *socket.Descriptors // for the node's ends of containers' connections
	dir         string              // for libcontainer's records and the scratch disks
	scratch     scratchDisks
	namespaced  bool   // whether containers can have user namespaces
	cgroupPath  string // relative to the node's own
	cgroup      cgroup.Group
	limits      bool  // whether the kernel lets us set any
	unconfined  error // why a tenant's container would not be kept from the machine and its neighbours

	pinsProcesses bool // the node is confined to some CPUs, and has no cpuset to confine its containers with

	starting, releasing sync.WaitGroup
	mu                  sync.Mutex
	closed              bool
	started             uint64
	nextSlot            uint32
	containers          map[*Container]struct{}
}

// primeCgroups makes the library look up, once, some file names that it keeps in a
// global without a lock. The first two containers to start would race for them.
// A manager without paths touches nothing.
var primeCgroups = sync.OnceFunc(func() {
	nothing := &cgroups.Resources{SkipDevices: true}
	if manager, err := cgroupv1.NewManager(&cgroups.Cgroup{Resources: nothing}, map[string]string{}); err == nil {
		_ = manager.Set(nothing)
	}
})

// NewRuntime takes dir for its own, and kills and removes whatever an earlier
// runtime left there, frozen or not. Only one may use dir at a time.
func NewRuntime(dir string, logger *slog.Logger) (*Runtime, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("running containers needs root")
	}
	primeCgroups()
	catchIgnoredSignals()
	dir, err := realDir(dir)
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256([]byte(dir))
	rt := &Runtime{
		Outbound: &outbound.Policy{}, dir: dir, scratch: scratchDisks{dir: dir, blanks: map[int64][]extent{}},
		cgroupPath: fmt.Sprintf("driftwell-%x", hash[:8]), containers: map[*Container]struct{}{},
		nextSlot: rand.Uint32(), // apart, most likely, from other nodes on the machine
	}
	rt.limits, err = cgroup.Vacate()
	if err != nil {
		return nil, fmt.Errorf("prepare control groups: %w", err)
	}
	rt.cgroup, err = cgroup.ForContainers(rt.cgroupPath)
	if err != nil {
		return nil, err
	}
	rt.Shares, rt.logger, rt.tenants = MachineShares(), logger, newTenants(rt)
	rt.descriptors = socket.NewDescriptors(socket.AppDescriptors())
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return nil, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	diskBytes := int64(stat.Blocks) * stat.Bsize
	rt.Shares.ScratchBytes, rt.SpareDisk = shareOf(diskBytes).All, func() int64 { return diskBytes }
	rt.DiskRoomOf = func(string) int64 { return diskBytes }
	if err := rt.sweep(); err != nil {
		return nil, fmt.Errorf("remove leftover containers: %w", err)
	}
	if err := rt.cgroup.MatchCaller(); err != nil {
		logger.Warn("containers may get too little of a busy machine", "reason", err)
	}
	if err := rt.cgroup.KeepToAffinity(); err != nil {
		logger.Info("containers are pinned to the node's CPUs, and cannot choose among them", "reason", err)
		rt.pinsProcesses = true
	}
	noUsers := CheckUserNamespaces(dir)
	rt.namespaced, rt.unconfined = noUsers == nil, whyUnconfined(CheckLimits(), noUsers)
	return rt, nil
}

// realDir creates dir and returns its one true path, by which a runtime knows its leftovers.
func realDir(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(dir)
}

func (rt *Runtime) sweep() error {
	if err := rt.cgroup.Destroy(killTimeout); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(bundlesDir, 0o711), os.Chmod(bundlesDir, 0o711)); err != nil {
		return err
	}
	leftovers, err := filepath.Glob(string(rt.bundle("*")))
	for _, path := range leftovers {
		err = errors.Join(err, bundle(path).remove())
	}
	records, failure := os.ReadDir(rt.dir)
	for _, record := range records {
		err = errors.Join(err, os.RemoveAll(filepath.Join(rt.dir, record.Name())))
	}
	return errors.Join(err, failure)
}

func (rt *Runtime) bundle(name string) bundle {
	return bundle(filepath.Join(bundlesDir, rt.cgroupPath+"-"+name))
}

// Start runs a container and returns once its command has been executed. The
// caller must [Container.Close] it, even if it exits by itself.
func (rt *Runtime) Start(config Config) (*Container, error) {
	c, err := rt.Create(config)
	if err != nil {
		return nil, err
	}
	if err := c.Run(); err != nil {
		return nil, fmt.Errorf("start container %s: %w", config.Name, errors.Join(err, c.Close()))
	}
	return c, nil
}

// Create does nearly all the work of [Runtime.Start], and leaves the rest to [Container.Run].
// Until then nothing of the image runs. The caller must [Container.Close] it in any case.
func (rt *Runtime) Create(config Config) (*Container, error) {
	if err := config.check(); err != nil {
		return nil, fmt.Errorf("start container %s: %w", config.Name, err)
	}
	beginTracing()
	imageIsCurrent, releaseImage, err := config.Image.Hold()
	if err != nil {
		return nil, fmt.Errorf("start container %s: %w", config.Name, err)
	}
	c, err := rt.admit(config)
	if err != nil {
		releaseImage()
		return nil, err
	}
	defer rt.starting.Done()
	c.releaseImage = releaseImage
	if config.GivesWay {
		err = givingWay(c.createAll)
	} else {
		err = c.createAll()
	}
	if err == nil {
		err = rt.tenants.confine(c)
	}
	if err != nil {
		return nil, fmt.Errorf("start container %s: %w", config.Name, errors.Join(err, c.Close()))
	}
	unwatch := context.AfterFunc(imageIsCurrent, func() {
		c.fate.blame(errImageReplaced)
		_ = c.killProcesses() // Close tries again and reports
	})
	c.releaseImage = func() { unwatch(); releaseImage() }
	c.outliveImage = func() <-chan struct{} { unwatch(); return imageIsCurrent.Done() }
	return c, nil
}

// OutliveImage keeps the container from being killed when its image is repaired. The channel is closed then,
// and the caller must stop the container, which still runs on the damaged files.
func (c *Container) OutliveImage() (repaired <-chan struct{}) { return c.outliveImage() }

// beginTracing must precede the first container. It is slow only once, and a node does that beside the rest of its
// start. Package doctor says what is lost without each.
func beginTracing() { _, _, _ = CheckFaults(), CheckExits(), CheckHangUps() }

var errImageReplaced = errors.New("the app was stopped, because its image was damaged and has been repaired")

// beginStart makes Close wait until the caller has called starting.Done.
func (rt *Runtime) beginStart() error {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if rt.closed {
		return ErrClosed
	}
	rt.starting.Add(1)
	return nil
}

func (rt *Runtime) admit(config Config) (*Container, error) {
	if config.Tenant != "" && rt.unconfined != nil && !rt.TrustTenants {
		return nil, fmt.Errorf("start container %s: this node runs no tenant's app, because %w", config.Name, rt.unconfined)
	}
	if err := rt.beginStart(); err != nil {
		return nil, err
	}
	rt.mu.Lock()
	defer rt.mu.Unlock()
	rt.started++
	name := strconv.FormatUint(rt.started, 10)
	c := &Container{
		runtime:  rt,
		name:     name,
		bundle:   rt.bundle(name),
		users:    rt.freeUsers(),
		config:   config,
		ownGroup: name,
		exited:   make(chan struct{}),
		fate:     &fate{done: make(chan struct{})},
	}
	if err := rt.tenants.join(c); err != nil {
		rt.starting.Done()
		return nil, fmt.Errorf("start container %s: %w", config.Name, err)
	}
	c.cgroup, c.copiers = rt.cgroup.Child(c.ownGroup), newCopiers(c)
	c.addSidecars(config.Sidecars)
	rt.containers[c] = struct{}{}
	return c, nil
}

// freeUsers returns IDs that no other container has, unless all are taken. The caller holds mu.
func (rt *Runtime) freeUsers() users {
	if !rt.namespaced {
		return 0
	}
	taken := make(map[users]bool, len(rt.containers))
	for c := range rt.containers {
		taken[c.users] = true
	}
	for rt.nextSlot++; len(taken) < slots && taken[usersOfSlot(rt.nextSlot)]; {
		rt.nextSlot++
	}
	return usersOfSlot(rt.nextSlot)
}

func (rt *Runtime) forget(c *Container) {
	rt.tenants.leave(c)
	rt.mu.Lock()
	defer rt.mu.Unlock()
	delete(rt.containers, c)
}

// Close closes every container and removes the runtime's control groups.
func (rt *Runtime) Close() error {
	rt.mu.Lock()
	rt.closed = true
	rt.mu.Unlock()
	rt.starting.Wait()

	rt.mu.Lock()
	containers := slices.Collect(maps.Keys(rt.containers))
	rt.mu.Unlock()
	errs := make([]error, len(containers))
	var closing sync.WaitGroup
	for i, c := range containers {
		closing.Go(func() { errs[i] = c.Close() })
	}
	closing.Wait()
	rt.tenants.close()
	rt.releasing.Wait()
	return errors.Join(append(errs, rt.cgroup.Destroy(killTimeout))...)
}

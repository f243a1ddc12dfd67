// Package container runs an image as an isolated process.
//
// A container has its own pid, mount, network, IPC, UTS and cgroup namespaces,
// a throw-away overlay on the image's root, few capabilities, and no way to
// gain more. Its only network is its own loopback, which [Container.Dial]
// reaches. When built with the tag seccomp, dangerous system calls are denied,
// and the calls that wait for a disk return at once: durability is the log's job.
//
// Containers die with their node if the node is pid 1 of a pid namespace, which
// [Isolate] arranges. In any case [NewRuntime] removes those of an earlier run.
//
// The state directory is usually a FUSE mount served by this same process, and
// a thread that waits for its own server cannot be killed. So nothing here
// makes a request of that mount; only the container does.
//
// Each container owns two goroutines, which end before [Container.Done] closes:
// one copies its output and one waits for its exit.
package container

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/opencontainers/cgroups"
	cgroupv1 "github.com/opencontainers/cgroups/fs"
	"github.com/opencontainers/runc/libcontainer/seccomp"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// ErrClosed is returned by a runtime that has been closed.
var ErrClosed = errors.New("the container runtime is closed")

// Runtime starts a node's containers. It is safe for concurrent use.
type Runtime struct {
	dir        string
	cgroupPath string // relative to the node's own
	cgroup     cgroup.Group
	limits     bool // whether the kernel lets us set any

	starting   sync.WaitGroup
	mu         sync.Mutex
	closed     bool
	started    uint64
	containers map[*Container]struct{}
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
	dir, err := realDir(dir)
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256([]byte(dir))
	rt := &Runtime{dir: dir, cgroupPath: fmt.Sprintf("driftwell-%x", hash[:8]), containers: map[*Container]struct{}{}}
	if rt.limits, err = cgroup.Vacate(); err != nil {
		return nil, fmt.Errorf("prepare control groups: %w", err)
	}
	if rt.cgroup, err = cgroup.ForContainers(rt.cgroupPath); err != nil {
		return nil, err
	}
	if err := rt.sweep(); err != nil {
		return nil, fmt.Errorf("remove leftover containers: %w", err)
	}
	if !rt.limits {
		logger.Warn("containers' resource limits are not enforced: run the node in a control group of its own, as systemd's Delegate=yes gives")
	}
	if !seccomp.Enabled {
		logger.Warn("containers' system calls are not filtered and their syncs are slower: this binary was built without the tag seccomp")
	}
	return rt, nil
}

// realDir creates dir and returns its path without links, as libcontainer demands.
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
	leftovers, err := os.ReadDir(rt.dir)
	for _, entry := range leftovers {
		err = errors.Join(err, bundle(filepath.Join(rt.dir, entry.Name())).remove())
	}
	return err
}

// Start runs a container and returns once its command has been executed. The
// caller must [Container.Close] it, even if it exits by itself.
func (rt *Runtime) Start(config Config) (*Container, error) {
	if err := config.check(); err != nil {
		return nil, fmt.Errorf("start container %s: %w", config.Name, err)
	}
	c, err := rt.admit()
	if err != nil {
		return nil, err
	}
	defer rt.starting.Done()
	if err := c.start(config); err != nil {
		return nil, fmt.Errorf("start container %s: %w", config.Name, errors.Join(err, c.release()))
	}
	return c, nil
}

func (rt *Runtime) admit() (*Container, error) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if rt.closed {
		return nil, ErrClosed
	}
	rt.starting.Add(1)
	rt.started++
	name := strconv.FormatUint(rt.started, 10)
	c := &Container{
		runtime: rt,
		name:    name,
		bundle:  bundle(filepath.Join(rt.dir, name)),
		cgroup:  rt.cgroup.Child(name),
		done:    make(chan struct{}),
	}
	rt.containers[c] = struct{}{}
	return c, nil
}

func (rt *Runtime) forget(c *Container) {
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
	return errors.Join(append(errs, rt.cgroup.Destroy(killTimeout))...)
}

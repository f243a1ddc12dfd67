// Package cgroup names, freezes, kills and removes trees of control groups, in
// the same way on cgroup v1, v2 and the hybrid of the two.
//
// Groups are made beneath the caller's own, so whatever limits and
// accounts for the caller also covers them. [Obtain] first moves the caller, if its
// own group cannot have such children. No goroutine outlasts a call.
package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fs2"
	"github.com/opencontainers/cgroups/manager"
	"golang.org/x/sys/unix"
)

const (
	unified     = "" // the key of the v2 hierarchy
	hybridMount = "/sys/fs/cgroup/unified"

	// On v2, a group that gives controllers to its children may hold no process
	// itself. A process that makes groups therefore moves into this child.
	leafName = "driftwell-self"

	controllers = "+cpu +memory +pids"
)

// anchored is set by [Anchor], on a hybrid machine.
var anchored atomic.Bool

// ErrNotSettled means that some process had not stopped when time ran out.
var ErrNotSettled = errors.New("some processes did not stop")

// Group is a control group with all that is beneath it: a directory in each
// hierarchy, by controller. It can be saved as JSON and used by another
// process, and need not exist.
type Group map[string]string

// Beneath returns the group at the relative path name under the caller's own.
// The caller must not have called [Anchor].
func Beneath(name string) (Group, error) {
	g, err := ForContainers(name)
	if err != nil || !cgroups.IsCgroup2HybridMode() {
		return g, err
	}
	own, err := cgroups.GetOwnCgroup(unified)
	g[unified] = filepath.Join(hybridMount, own, name)
	return g, err
}

// Anchor makes the caller's group look like the root of a hybrid machine's v2
// hierarchy, which is where libcontainer starts relative paths from. The caller
// must be in a mount namespace of its own.
func Anchor() error {
	if !cgroups.IsCgroup2HybridMode() {
		return nil
	}
	own, err := Beneath(".")
	if err != nil {
		return err
	}
	anchored.Store(true)
	return os.NewSyscallError("bind control group", unix.Mount(own[unified], hybridMount, "", unix.MS_BIND, ""))
}

// ForContainers returns the group that libcontainer takes the relative path
// name to mean. After [Anchor] and [Vacate] that is beneath the caller's own.
func ForContainers(name string) (Group, error) {
	if cgroups.IsCgroup2UnifiedMode() {
		home, err := home()
		return Group{unified: filepath.Join(home, name)}, err
	}
	m, err := manager.New(&cgroups.Cgroup{Path: name, Resources: &cgroups.Resources{SkipDevices: true}})
	if err != nil {
		return nil, fmt.Errorf("find control groups: %w", err)
	}
	return m.GetPaths(), nil
}

// home returns the caller's directory on v2, as it was before [Vacate].
func home() (string, error) {
	own, err := cgroups.ParseCgroupFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	return filepath.Join(fs2.UnifiedMountpoint, strings.TrimSuffix(own[unified], "/"+leafName)), nil
}

// Vacate prepares the caller's group to have children, and reports whether they
// can be given limits. If they cannot, [Obtain] says why.
//
// Libcontainer takes a relative path on v2 to mean a sibling of the caller's
// group, which afterwards is a child of the one that it came from.
func Vacate() (limits bool, err error) {
	if !cgroups.IsCgroup2UnifiedMode() {
		return true, nil
	}
	_ = Obtain() // without it there are no limits
	home, err := home()
	if err != nil {
		return false, err
	}
	if !isRoot(home) {
		if err := (Group{unified: filepath.Join(home, leafName)}).Add(os.Getpid()); err != nil {
			return false, err
		}
	}
	limits = passControllers(home) == nil
	return limits, PassAffinity(os.Getpid())
}

// Child returns the group called name directly beneath g.
func (g Group) Child(name string) Group {
	child := Group{}
	for controller, dir := range g {
		child[controller] = filepath.Join(dir, name)
	}
	return child
}

// MakeKillable creates a child of g in only one hierarchy, which is enough to find and kill its processes
// while they stay under g's limits. It also returns the child's paths as libcontainer takes them for a process.
func (g Group) MakeKillable(name string) (child Group, paths map[string]string, err error) {
	controller := "freezer"
	if cgroups.IsCgroup2UnifiedMode() {
		controller = unified
	}
	if g[controller] == "" {
		return nil, nil, errors.New("the freezer controller is not mounted")
	}
	dir := filepath.Join(g[controller], name)
	return Group{controller: dir}, map[string]string{controller: name}, os.Mkdir(dir, 0o755)
}

// Dir returns the directory of a controller's files.
func (g Group) Dir(controller string) string { return cmp.Or(g[controller], g[unified]) }

// HaveIDs reports whether the machine has the v2 hierarchy, in which groups have an [Group.ID].
func HaveIDs() bool { return cgroups.IsCgroup2UnifiedMode() || cgroups.IsCgroup2HybridMode() }

// ID returns the kernel's number for g in the v2 hierarchy, if it is there.
func (g Group) ID() (id uint64, ok bool) {
	var stat unix.Stat_t
	err := unix.Stat(g[unified], &stat)
	return stat.Ino, err == nil
}

// OwnID returns the [Group.ID] of the caller's group. It works after [Anchor] too.
func OwnID() (uint64, error) {
	if !HaveIDs() {
		return 0, errors.New("the cgroup v2 hierarchy is not mounted")
	}
	own, err := cgroups.ParseCgroupFile("/proc/self/cgroup")
	if err != nil {
		return 0, err
	}
	dir := filepath.Join(fs2.UnifiedMountpoint, own[unified])
	if anchored.Load() {
		dir = hybridMount
	} else if cgroups.IsCgroup2HybridMode() {
		dir = filepath.Join(hybridMount, own[unified])
	}
	id, ok := Group{unified: dir}.ID()
	if !ok {
		return 0, fmt.Errorf("the control group %s is not there", dir)
	}
	return id, nil
}

// Add moves a process into g, which it creates if need be. The process keeps to the caller's [Affinity].
func (g Group) Add(pid int) error {
	Affinity() // before the move, which may be the caller's own
	if err := g.move(pid); err != nil {
		return err
	}
	return PassAffinity(pid)
}

func (g Group) move(pid int) error {
	if cgroups.IsCgroup2UnifiedMode() {
		if err := os.MkdirAll(g[unified], 0o755); err != nil {
			return err
		}
		// Where this is refused, Vacate reports that there can be no limits.
		_ = passControllers(filepath.Dir(g[unified]))
		return cgroups.WriteCgroupProc(g[unified], pid)
	}
	m, err := manager.NewWithPaths(&cgroups.Cgroup{Resources: &cgroups.Resources{SkipDevices: g["devices"] == ""}}, g)
	if err != nil {
		return err
	}
	return m.Apply(pid)
}

// Limit applies limits on CPU, memory and processes to all that is beneath g together.
func (g Group) Limit(limits cgroups.Resources) error {
	limits.Devices, limits.SkipDevices = nil, true
	m, err := manager.NewWithPaths(&cgroups.Cgroup{Resources: &limits}, g)
	if err != nil {
		return err
	}
	return m.Set(&limits)
}

// LimitSockets bounds the buffers of the TCP sockets that are made in g from now on. On v2 they count as memory already.
// On v1 they are counted only in a group that has such a limit itself, so each one beneath g is given it too.
func (g Group) LimitSockets(bytes int64) error {
	dirs, err := tree(g["memory"])
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		if err := (Group{"memory": dir}).LimitOwnSockets(bytes); err != nil {
			return err
		}
	}
	return nil
}

// LimitOwnSockets bounds the sum of what [Group.LimitSockets] counts beneath g. It does nothing on v2.
func (g Group) LimitOwnSockets(bytes int64) error {
	if g["memory"] == "" {
		return nil
	}
	if err := write(g["memory"], "memory.kmem.tcp.limit_in_bytes", strconv.FormatInt(bytes, 10)); !gone(err) {
		return err
	}
	return nil
}

// Weigh gives g as much of a busy machine as that many threads outside it get.
// A new group, however many processes it holds, gets as much as one.
func (g Group) Weigh(threads int) error {
	dir, file, weight := g["cpu"], "cpu.shares", min(1024*threads, 1<<18)
	if cgroups.IsCgroup2UnifiedMode() {
		dir, file, weight = g[unified], "cpu.weight", min(100*threads, 10_000)
	}
	if _, err := os.Stat(filepath.Join(dir, file)); err != nil {
		return nil // without the controller, threads count singly anyway
	}
	return write(dir, file, strconv.Itoa(weight))
}

// MatchCaller gives g about as much of a busy machine as the calling process gets. On v2 it has
// that already, as the caller's sibling. On v1 it competes with each of the caller's threads.
func (g Group) MatchCaller() error {
	const busyThreads = 4
	if g["cpu"] == "" {
		return nil
	}
	if err := os.MkdirAll(g["cpu"], 0o755); err != nil {
		return err
	}
	return g.Weigh(busyThreads)
}

// freezer returns the directory through which g is frozen. That of v2 is
// preferred, because a process frozen by v1 cannot even be killed.
func (g Group) freezer() (dir string, v2 bool) {
	if dir, ok := g[unified]; ok {
		return dir, true
	}
	return g["freezer"], false
}

// Pids lists the processes in g and beneath it.
func (g Group) Pids() ([]int, error) {
	top, _ := g.freezer()
	dirs, err := tree(top)
	if err != nil {
		return nil, err
	}
	var all []int
	for _, dir := range dirs {
		pids, err := cgroups.GetPids(dir)
		if err != nil && !gone(err) {
			return nil, err
		}
		all = append(all, pids...)
	}
	// Processes of other pid namespaces are listed as zero, which kill(2) takes to mean our own group.
	return slices.DeleteFunc(all, func(pid int) bool { return pid <= 0 }), nil
}

// Threads lists the threads in g and beneath it.
func (g Group) Threads() (all []int, err error) {
	top, v2 := g.freezer()
	dirs, err := tree(top)
	if err != nil {
		return nil, err
	}
	file := "tasks"
	if v2 {
		file = "cgroup.threads"
	}
	for _, dir := range dirs {
		list, err := os.ReadFile(filepath.Join(dir, file))
		if err != nil && !gone(err) {
			return nil, err
		}
		for field := range strings.FieldsSeq(string(list)) {
			thread, err := strconv.Atoi(field)
			if err != nil {
				return nil, err
			}
			all = append(all, thread)
		}
	}
	return all, nil
}

// Freeze stops every process. One that is waiting for a disk or a FUSE server
// stops only when that wait is over; after timeout, Freeze returns
// [ErrNotSettled] and leaves the request in force.
func (g Group) Freeze(timeout time.Duration) error {
	return g.FreezeUntil(timeout, func() bool { return false })
}

// FreezeUntil is like Freeze, but also succeeds once the caller finds the processes still enough.
func (g Group) FreezeUntil(timeout time.Duration, stillEnough func() bool) error {
	dir, v2 := g.freezer()
	if v2 {
		if err := write(dir, "cgroup.freeze", "1"); err != nil {
			return err
		}
		return poll(timeout, func() (bool, error) {
			frozen, err := allFrozen(dir)
			return frozen || stillEnough(), err
		})
	}
	// On v1, a thread in exec waits for the others to die, which they cannot while
	// frozen. Only a thaw ends that.
	deadline := time.Now().Add(timeout)
	for patience := firstFreezePatience; ; patience *= 2 {
		err := poll(min(patience, time.Until(deadline)), func() (bool, error) {
			frozen, err := request(dir, "freezer.state", "FROZEN", "freezer.state", "FROZEN")
			return frozen || stillEnough(), err
		})
		if !errors.Is(err, ErrNotSettled) || time.Now().After(deadline) {
			return err
		}
		if err := g.Thaw(); err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}

// BeginFreeze is like Freeze, but does not wait for the processes to stop.
func (g Group) BeginFreeze() error {
	dir, v2 := g.freezer()
	if v2 {
		return write(dir, "cgroup.freeze", "1")
	}
	return write(dir, "freezer.state", "FROZEN")
}

// allFrozen asks each group, since one counts as frozen once its own processes are, whatever those beneath it do.
// It also does once all beneath it are. So beside a child, a group's own processes may stop a moment later.
func allFrozen(top string) (bool, error) {
	dirs, err := tree(top)
	if err != nil {
		return false, err
	}
	for _, dir := range dirs {
		events, err := os.ReadFile(filepath.Join(dir, "cgroup.events"))
		if !gone(err) && !strings.Contains(string(events), "frozen 1") {
			return false, err
		}
	}
	return true, nil
}

const firstFreezePatience = 10 * time.Millisecond

// request asks anew on every try, because v1 can miss a process that is forking.
func request(dir, control, value, status, want string) (bool, error) {
	if err := write(dir, control, value); err != nil {
		return false, err
	}
	state, err := os.ReadFile(filepath.Join(dir, status))
	return strings.Contains(string(state), want), err
}

// Thaw undoes [Group.Freeze]. Groups beneath g that were frozen in their own right stay so.
func (g Group) Thaw() error {
	dir, v2 := g.freezer()
	if v2 {
		return write(dir, "cgroup.freeze", "0")
	}
	return write(dir, "freezer.state", "THAWED")
}

// Kill sends SIGKILL to every process, frozen or not, and waits until none is
// left. After timeout it returns [ErrNotSettled].
func (g Group) Kill(timeout time.Duration) error {
	top, v2 := g.freezer()
	var unlisted error
	err := poll(timeout, func() (bool, error) {
		var pids []int
		if pids, unlisted = g.Pids(); errors.Is(unlisted, unix.EMFILE) || errors.Is(unlisted, unix.ENFILE) {
			return false, nil // a descriptor may soon be free
		} else if unlisted != nil {
			return true, nil
		}
		// Only cgroup.kill (Linux 5.14) reaches processes of other pid namespaces.
		if !v2 || write(top, "cgroup.kill", "1") != nil {
			for _, pid := range pids {
				_ = unix.Kill(pid, unix.SIGKILL) // it may have just died
			}
		}
		if !v2 {
			dirs, _ := tree(top) // the next try thaws the rest
			for _, dir := range dirs {
				_ = write(dir, "freezer.state", "THAWED") // likewise
			}
		}
		return len(pids) == 0, nil
	})
	return errors.Join(err, unlisted)
}

// Destroy kills every process and removes g with all that is beneath it.
func (g Group) Destroy(timeout time.Duration) error {
	if err := g.Kill(timeout); err != nil {
		return err
	}
	// A process is unlisted a moment before it lets go of its groups.
	return poll(timeout, func() (bool, error) {
		for _, top := range g {
			dirs, err := tree(top)
			if err != nil {
				return false, err
			}
			for _, dir := range slices.Backward(dirs) {
				if err := unix.Rmdir(dir); errors.Is(err, unix.EBUSY) {
					return false, nil
				} else if err != nil && !gone(err) {
					return false, &fs.PathError{Op: "rmdir", Path: dir, Err: err}
				}
			}
		}
		return true, nil
	})
}

// tree lists top and the directories beneath it, parents first. Groups come and
// go while it looks, so one that has gone is left out.
func tree(top string) ([]string, error) {
	entries, err := os.ReadDir(top)
	if gone(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	dirs := []string{top}
	for _, entry := range entries {
		if entry.IsDir() {
			beneath, err := tree(filepath.Join(top, entry.Name()))
			if err != nil {
				return nil, err
			}
			dirs = append(dirs, beneath...)
		}
	}
	return dirs, nil
}

func gone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENODEV) }

func write(dir, name, value string) error { return cgroups.WriteFile(dir, name, value) }

// poll calls done until it is true: at once for a few tries, since most freezes
// take less than the shortest sleep, and then at growing intervals.
func poll(timeout time.Duration, done func() (bool, error)) error {
	const spins = 8
	start := time.Now()
	for try := 0; ; try++ {
		if ok, err := done(); ok || err != nil {
			return err
		}
		waited := time.Since(start)
		if waited > timeout {
			return ErrNotSettled
		}
		if try >= spins {
			pause := unix.NsecToTimespec(int64(min(waited/4, 10*time.Millisecond)))
			_ = unix.Nanosleep(&pause, nil) // time.Sleep would round up to a millisecond
		}
	}
}

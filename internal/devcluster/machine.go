package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/devcluster/loopdisk"
	"github.com/driftwell/driftwell/internal/devcluster/relay"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	startTimeout = time.Minute
	// stopTimeout is what the packaged unit allows, for long writes and the longest stop_grace.
	stopTimeout = 8 * time.Minute
	// An app that is waiting for its frozen node never counts as frozen, but is as good as.
	pauseTimeout = 50 * time.Millisecond
)

var errDown = errors.New("it is not running")

// machine is a node or a member of the catalog, across all runs of its process.
type machine struct {
	name, site  string
	sourceIP    netip.Addr
	listen      string // a node's gateway, or where a member of the catalog listens for the others
	admin, peer string
	dir         string
	runtimeDir  string        // stands for the machine's /run, which a power cut empties
	disk        loopdisk.Disk // nodes only
	diskBytes   int64
	cpus        []int // empty if it may use all
	binary      string
	args        []string
	extra       Extra
	layout      layout
	cgroup      cgroup.Group
	network     *relay.Network
	logger      *slog.Logger

	mu           sync.Mutex // one request at a time
	diskFailed   bool
	noisePercent float64
	endNoise     func()              // nil unless the machine is being stalled
	run          atomic.Pointer[run] // the latest; status reads it without the lock
}

// run is one life of a machine's process.
type run struct {
	process *os.Process
	paused  atomic.Bool
	ended   chan struct{}
	err     error // set before ended closes
}

func (m *machine) isNode() bool        { return m.disk != "" }
func (m *machine) credentials() string { return filepath.Join(m.layout.machine(m.name), "credentials") }

// running returns the current run, or nil.
func (m *machine) running() *run {
	if r := m.run.Load(); r != nil && !notify.Closed(r.ended) {
		return r
	}
	return nil
}

func (m *machine) status() Machine {
	status := Machine{Name: m.name, Site: m.site, Admin: m.admin, Peer: m.peer, Dir: m.dir, Log: m.layout.log(m.name), Credentials: m.credentials()}
	if m.isNode() {
		status.Gateway = "http://" + m.listen
	}
	if r := m.running(); r != nil {
		status.Up, status.Paused, status.Pid = true, r.paused.Load(), r.process.Pid
		status.ContainerPids = m.containerPids(status.Pid)
	}
	return status
}

// containerPids tells containers from the node's own helpers by their pid namespace.
func (m *machine) containerPids(nodePid int) []int {
	namespace := func(pid int) string {
		name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", pid)) // empty if it has ended
		return name
	}
	own := namespace(nodePid)
	pids, _ := m.cgroup.Pids() // the group may be going away
	return slices.DeleteFunc(pids, func(pid int) bool { return slices.Contains([]string{"", own}, namespace(pid)) })
}

func (m *machine) perform(ctx context.Context, req request) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch req.Verb {
	case verbStart:
		return m.start(ctx, req.Extra)
	case verbKill:
		return m.kill()
	case verbStop:
		return m.stop(ctx)
	case verbPowerOff:
		m.finishShutdown(ctx)
		return errors.Join(m.powerOff(), os.RemoveAll(m.runtimeDir))
	case verbPause:
		return m.pause()
	case verbResume:
		return m.resume()
	case verbNoise:
		return m.setNoise(req.Percent)
	}
	if !m.isNode() {
		return errors.New("only nodes have a disk of their own")
	}
	return m.performOnDisk(req)
}

func (m *machine) performOnDisk(req request) error {
	m.thawDisk()
	switch req.Verb {
	case verbHangDisk:
		return m.disk.Freeze()
	case verbThawDisk:
		return nil
	case verbFillDisk:
		return m.disk.Fill(req.LeaveBytes)
	case verbFreeDisk:
		return m.disk.Free()
	case verbFailDisk:
		m.diskFailed = true
		return m.disk.Fail()
	case verbSaveDisk:
		return m.disk.Save()
	case verbWipe:
		return m.replaceDisk(func() error { return errors.Join(m.disk.Format(m.diskBytes), os.RemoveAll(m.runtimeDir)) })
	case verbRestoreDisk:
		if !m.disk.Saved() {
			return errors.New("its disk has not been saved")
		}
		return m.replaceDisk(m.disk.Restore)
	}
	return errors.New("the supervisor does not know this request")
}

// thawDisk comes before any wait for the node to end, since a process that waits for a hung disk cannot.
func (m *machine) thawDisk() {
	if m.isNode() {
		m.disk.Thaw()
	}
}

func (m *machine) replaceDisk(replace func() error) error {
	if err := m.halt(); err != nil {
		return err
	}
	_ = m.disk.CutPower() // only saves flushing what is about to be replaced
	err := replace()
	m.diskFailed = err != nil
	return err
}

func (m *machine) start(ctx context.Context, extra Extra) error {
	if m.running() != nil {
		return nil
	}
	if err := m.kill(); err != nil { // clears up after a run that ended by itself
		return err
	}
	m.network.Plug(m.name)
	if err := m.spawn(extra); err != nil {
		return fmt.Errorf("start %s: %w", m.name, err)
	}
	m.makeNoise()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return m.await(ctx, func() error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", m.listen)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

func (m *machine) command(extra Extra) *exec.Cmd {
	// The shell holds the program back until it has been put in its control group.
	gate := []string{"-c", `read -r _ && exec "$@"`, "sh", m.binary}
	own := []string{"--name", m.name, "--dir", m.dir, "--credentials", m.credentials()}
	cmd := exec.Command("/bin/sh", slices.Concat(gate, m.args, own, m.extra.Flags, extra.Flags)...)
	// A snapshot of the host would take all of the machines back together. They also share one clock.
	defaults := []string{"DRIFTWELL_TRUST_MEMORY=true", "DRIFTWELL_TRUST_CLOCK=true"}
	cmd.Env = slices.Concat(defaults, os.Environ(), []string{"RUNTIME_DIRECTORY=" + m.runtimeDir}, m.extra.Env, extra.Env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
	if m.isNode() {
		container.SetIsolated(cmd)
	}
	return cmd
}

func (m *machine) spawn(extra Extra) error {
	log, err := m.layout.openLog(m.name)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := m.command(extra)
	cmd.Stdout, cmd.Stderr = log, log
	gate, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	defer func() { _ = gate.Close() }()

	r := &run{ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the parent-death signal follows the thread, not the process
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		r.process = cmd.Process
		started <- err
		if err == nil {
			r.err = cmd.Wait()
			m.logger.Info("ended", "machine", m.name, "how", cmd.ProcessState.String())
			close(r.ended)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	m.run.Store(r)
	_ = unix.Setpriority(unix.PRIO_PROCESS, r.process.Pid, usualNice()) // It fails only if the process has ended.
	if err := m.cgroup.Add(r.process.Pid); err != nil {
		return err
	}
	if len(m.cpus) > 0 {
		if err := m.cgroup.Confine(m.cpus); err != nil {
			return fmt.Errorf("confine %s to its cores: %w", m.name, err)
		}
	}
	_, err = gate.Write([]byte("\n"))
	return err
}

// await polls ready until it succeeds, the process ends or ctx does.
func (m *machine) await(ctx context.Context, ready func() error) error {
	const slowing = 16 // Dozens of nodes that are slow to start must not be slowed by the questions too.
	for began := time.Now(); ; {
		err := errors.New("its process ended")
		if m.running() != nil {
			if err = ready(); err == nil {
				return nil
			} else if notify.Sleep(ctx, max(pollInterval, time.Since(began)/slowing)) {
				continue
			}
		}
		return fmt.Errorf("%s did not become ready: %w%s", m.name, err, lastLines(m.layout.log(m.name)))
	}
}

// halt ends every process and removes the machine's control groups, frozen or not.
func (m *machine) halt() error {
	r := m.run.Load()
	if r == nil {
		return nil
	}
	m.quieten()
	_ = r.process.Kill() // first, so that it never sees a container die; it may have ended already
	m.thawDisk()
	// Its flusher must outlive it, to free any thread that was waiting for one of its own mounts.
	_ = m.cgroup.Thaw() // the groups may be gone
	select {
	case <-r.ended:
	case <-time.After(time.Second):
	}
	if err := m.cgroup.Destroy(killTimeout); err != nil {
		return err
	}
	select {
	case <-r.ended:
		return nil
	case <-time.After(killTimeout):
		return errors.New("its process is stuck in the kernel")
	}
}

func (m *machine) kill() error {
	if err := m.halt(); err != nil || !m.diskFailed {
		return err
	}
	err := m.disk.Remount()
	m.diskFailed = err != nil
	return err
}

// finishShutdown does for a node that has stopped cleanly what the packaged units do before their machine goes off.
func (m *machine) finishShutdown(ctx context.Context) {
	last := m.run.Load()
	stoppedCleanly := last != nil && notify.Closed(last.ended) && last.err == nil
	if !m.isNode() || !stoppedCleanly {
		return
	}
	m.thawDisk()
	prepare := exec.CommandContext(ctx, m.binary, "node", "prepare-reboot", "--runtime-dir", m.runtimeDir)
	out, err := prepare.CombinedOutput()
	if err != nil { // Its disk may be full or broken, or its program an earlier release.
		m.logger.Warn("the clean stop was not stored", "machine", m.name, "error", err, "output", string(out))
	}
}

// powerOff silences the node before its disk stops, so that it can tell nobody,
// client or peer, of anything that it sees afterwards.
func (m *machine) powerOff() error {
	m.network.Unplug(m.name)
	if err := m.pause(); err != nil && !errors.Is(err, errDown) {
		return err
	}
	m.thawDisk()
	if m.isNode() {
		m.diskFailed = true
		if err := m.disk.CutPower(); err != nil {
			return errors.Join(err, m.kill())
		}
	}
	return m.kill()
}

func (m *machine) stop(ctx context.Context) error {
	r := m.running()
	if r == nil {
		return nil
	}
	m.thawDisk()
	if err := errors.Join(m.resume(), r.process.Signal(unix.SIGTERM)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	var unclean error
	select {
	case <-r.ended:
		unclean = r.err
	case <-ctx.Done():
		unclean = errors.New("it had to be killed")
	}
	if unclean != nil {
		unclean = fmt.Errorf("it did not stop cleanly: %w%s", unclean, lastLines(m.layout.log(m.name)))
	}
	return errors.Join(unclean, m.kill())
}

func (m *machine) pause() error {
	r := m.running()
	if r == nil {
		return errDown
	}
	m.quieten()
	if err := m.cgroup.Freeze(pauseTimeout); err != nil && !errors.Is(err, cgroup.ErrNotSettled) {
		return err
	}
	r.paused.Store(true)
	return nil
}

func (m *machine) resume() error {
	r := m.running()
	if r == nil {
		return errDown
	}
	if r.paused.Swap(false) {
		defer m.makeNoise()
	}
	return m.cgroup.Thaw()
}

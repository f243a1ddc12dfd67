package container

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/opencontainers/runc/libcontainer/seccomp"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/testkit"
)

// rootEnv passes the probe's image to copies of the test program.
const rootEnv = "PROBE_ROOT"

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && roles[os.Args[1]] != nil {
		log.Fatal(roles[os.Args[1]]())
	}
	if os.Getenv(rootEnv) != "" {
		os.Exit(m.Run())
	}
	root, err := os.MkdirTemp("", "probe,:") // overlay options cannot hold these
	if err != nil {
		log.Fatal(err)
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", filepath.Join(root, "probe"), "./testdata/probe")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	if err := errors.Join(build.Run(), os.Setenv(rootEnv, root)); err != nil {
		log.Fatal(err)
	}
	status := m.Run()
	_ = os.RemoveAll(root)
	os.Exit(status)
}

var check = testkit.Check

var eventually = testkit.Polling{Every: time.Millisecond, For: 30 * time.Second}.Await

var quiet = slog.New(slog.DiscardHandler)

var wholeAtData = []Directory{{Source: ".", Target: "/data"}}

func probe(args ...string) Config {
	return Config{Name: "shop@1", Image: &image.Image{Root: os.Getenv(rootEnv), Entrypoint: []string{"/probe"}, Cmd: args}}
}

// newRuntime also checks, when the test ends, that nothing was left behind.
func newRuntime(t testing.TB, dir string) *Runtime {
	rt, err := NewRuntime(dir, quiet)
	check(t, err)
	beginTracing()         // whose descriptors stay
	rt.TrustTenants = true // so that tenants' shares are tested on a kernel without user namespaces too
	t.Cleanup(func() {
		check(t, rt.Close())
		for _, path := range rt.cgroup {
			if _, err := os.Stat(path); err == nil {
				t.Errorf("%s is left", path)
			}
		}
		mounts, err := os.ReadFile("/proc/self/mounts")
		check(t, err)
		bundles, _ := filepath.Glob(string(rt.bundle("*")))
		if left, _ := os.ReadDir(dir); len(left)+len(bundles) > 0 || bytes.Contains(mounts, []byte(dir)) || bytes.Contains(mounts, []byte(rt.bundle(""))) {
			t.Errorf("files or mounts are left in %s: %v %v", dir, left, bundles)
		}
	})
	return rt
}

func start(t testing.TB, config Config) *Container {
	t.Helper()
	c, err := newRuntime(t, t.TempDir()).Start(config)
	check(t, err)
	return c
}

// run returns a container's output, with single spaces between words, and its end.
func run(t *testing.T, config Config) (string, ExitError) {
	t.Helper()
	var output bytes.Buffer
	config.Output = &output
	c := start(t, config)
	<-c.Done()
	exit, ok := errors.AsType[*ExitError](c.Err())
	if !ok {
		t.Fatalf("the container ended with %v", c.Err())
	}
	return strings.Join(strings.Fields(output.String()), " "), *exit
}

func wantOutput(t *testing.T, config Config, want string) {
	t.Helper()
	if got, exit := run(t, config); got != want || exit.Code != 0 {
		t.Errorf("got %q and %v, want %q", got, &exit, want)
	}
}

func TestTheImagesSettingsApply(t *testing.T) {
	config := probe("self", "", "env", "A", "env", "B", "write", "/tmp/a", "write", "/dev/shm/a", "write", "/dev/stdout")
	config.Image.Env, config.Env = []string{"A=image", "B=image"}, map[string]string{"B": "spec"}
	config.Image.User, config.Image.WorkingDir = image.User{UID: 7, GID: 8}, "/srv"
	wantOutput(t, config, "1 7 8 /srv shop-1 3 image spec written")

	config.Command = []string{"/probe", "say", "replaced", "exit", "3"}
	if got, exit := run(t, config); got != "replaced" || exit != (ExitError{Code: 3}) {
		t.Errorf("got %q and %v", got, &exit)
	}
}

func TestAServerThatGaveUpRootCanOpenItsOutput(t *testing.T) {
	wantOutput(t, probe("become", "33", "write", "/dev/stdout", "write", "/dev/stderr"), "written written")
}

// In one pipe, a line of either could land inside a secret of the other, which would then not be masked.
func TestStdoutAndStderrAreKeptApart(t *testing.T) {
	var stderr bytes.Buffer
	config := probe("become", "33", "say", "said", "write", "/dev/stderr")
	config.Stderr = &stderr
	wantOutput(t, config, "said")
	if strings.TrimSpace(stderr.String()) != "written" {
		t.Errorf("stderr has %q", &stderr)
	}
}

func TestOnlyStateOutlivesAContainer(t *testing.T) {
	state := t.TempDir()
	for verb, want := range [][2]string{{"write", ""}, {"read", "false written true false"}} {
		config := probe(want[0], "/root-file", want[0], "/data/kept", want[0], "/data/logs/old/lost")
		config.StateSource, config.State, config.Scratch = state, wholeAtData, []string{"/data/logs/old", "/data/logs"}
		t.Run(strconv.Itoa(verb), func(t *testing.T) { wantOutput(t, config, want[1]) })
	}
}

func TestPrivilegesAreFew(t *testing.T) {
	status, _ := run(t, probe("read", "/proc/self/status", "read", "/etc/hosts"))
	const dockersDefault = 0xa80425fb
	granted := dockersDefault
	if !newRuntime(t, t.TempDir()).namespaced {
		granted &^= 1 << unix.CAP_MKNOD
	}
	tenants, _ := run(t, of("acme", "read", "/proc/self/status"))
	if !strings.Contains(tenants, fmt.Sprintf("CapBnd: %016x", granted&^(1<<unix.CAP_NET_RAW))) {
		t.Errorf("a tenant has %s", tenants)
	}
	for _, want := range []string{"NoNewPrivs: 1", fmt.Sprintf("CapEff: %016x", granted), "127.0.0.1 shop-1"} {
		if !strings.Contains(status, want) {
			t.Errorf("%q is not in %s", want, status)
		}
	}
}

func TestSystemCallsAreFiltered(t *testing.T) {
	want := map[int]unix.Errno{unix.SYS_FSYNC: unix.EBADF, unix.SYS_MOUNT: unix.EFAULT}
	if seccomp.Enabled {
		want = map[int]unix.Errno{
			unix.SYS_FSYNC: 0, unix.SYS_FDATASYNC: 0, unix.SYS_SYNCFS: 0, unix.SYS_SYNC_FILE_RANGE: 0, unix.SYS_MSYNC: 0,
			unix.SYS_MOUNT: unix.EPERM, unix.SYS_UNSHARE: unix.EPERM, unix.SYS_CLONE: unix.EPERM, unix.SYS_BPF: unix.EPERM,
			unix.SYS_IO_URING_SETUP: unix.ENOSYS,
		}
	}
	for call, errno := range want {
		wantOutput(t, probe("call", strconv.Itoa(call)), strconv.Itoa(int(errno)))
	}
	config := probe("call", strconv.Itoa(unix.SYS_FSYNC))
	config.RealSync = true
	wantOutput(t, config, strconv.Itoa(int(unix.EBADF)))
}

func TestLimitsAreEnforced(t *testing.T) {
	config := probe("hog", strconv.Itoa(512<<20))
	config.Resources = Resources{MemoryBytes: 64 << 20, CPUs: 1}
	if _, exit := run(t, config); !exit.OutOfMemory || exit.Signal != unix.SIGKILL {
		t.Errorf("a memory hog ended with %v", &exit)
	}
	config = probe("spawn", "100")
	config.Resources.Processes = 50
	if _, exit := run(t, config); exit.Code == 0 || !exit.OutOfProcesses {
		t.Error("100 processes were started under a limit of 50")
	}
}

func TestAFailedStartSaysWhyAndLeavesNothing(t *testing.T) {
	rt := newRuntime(t, t.TempDir())
	config := probe()
	config.Command = []string{"/missing"}
	if _, err := rt.Start(config); err == nil || !strings.Contains(err.Error(), "/missing") {
		t.Errorf("a missing command gave %v", err)
	}
	config = probe()
	config.Scratch = []string{"../etc"}
	if _, err := rt.Start(config); err == nil {
		t.Error("scratch outside the state was accepted")
	}
	check(t, rt.Close())
	if _, err := rt.Start(probe()); !errors.Is(err, ErrClosed) {
		t.Errorf("a closed runtime gave %v", err)
	}
}

func echoes(ctx context.Context, c *Container) bool {
	conn, err := c.Dial(ctx, 80)
	if err != nil {
		return false
	}
	defer func() { _ = conn.Close() }()
	_, err = conn.Write([]byte("x"))
	n, _ := io.ReadFull(conn, make([]byte, 1))
	return err == nil && n == 1
}

func TestContainersShareAPort(t *testing.T) {
	rt := newRuntime(t, t.TempDir())
	containers := make([]*Container, 8)
	var starting sync.WaitGroup
	for i := range containers {
		starting.Go(func() {
			config := probe("echo", []string{"127.0.0.1:80", ":80"}[i%2])
			config.Image.User.UID = i
			var err error
			containers[i], err = rt.Start(config)
			if err != nil {
				t.Error(err)
			}
		})
	}
	starting.Wait()
	if t.Failed() {
		return
	}
	for _, c := range containers {
		eventually(t, "the app answers", func() bool { return echoes(t.Context(), c) })
		check(t, c.Close())
		if echoes(t.Context(), c) {
			t.Error("a closed container answered")
		}
	}
}

// startCounter runs several processes, of which one keeps growing a file.
func startCounter(t *testing.T) (c *Container, count func() int64) {
	config := probe("spawn", "2", "count", "/data/count")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	c = start(t, config)
	count = func() int64 {
		info, err := os.Stat(filepath.Join(config.StateSource, "count"))
		if err != nil {
			return 0
		}
		return info.Size()
	}
	eventually(t, "the app counts", func() bool { return count() > 0 })
	return c, count
}

func TestACreatedContainerRunsNothingUntilItIsRun(t *testing.T) {
	config := probe("count", "/data/count")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	rt := newRuntime(t, t.TempDir())
	counts := func() bool { _, err := os.Stat(filepath.Join(config.StateSource, "count")); return err == nil }
	killed, err := rt.Create(config)
	check(t, err)
	stopped, err := rt.Create(config)
	check(t, err)
	check(t, killed.Kill())
	if killed.Run() == nil || counts() {
		t.Fatal("the command has run")
	}
	pids, err := stopped.cgroup.Pids()
	check(t, errors.Join(err, syscall.Kill(pids[0], syscall.SIGSTOP), stopped.Run()))
	eventually(t, "the app counts", counts)
}

func TestFreezeStopsEverythingAndKillStillWorks(t *testing.T) {
	c, count := startCounter(t)
	for range 50 {
		check(t, c.Freeze())
		frozen := count()
		pids, err := c.cgroup.Pids()
		if err != nil || len(pids) != 3 || count() != frozen {
			t.Fatalf("frozen at %d, now at %d, with processes %v, %v", frozen, count(), pids, err)
		}
		check(t, c.Thaw())
		eventually(t, "the app goes on", func() bool { return count() > frozen })
	}
	check(t, c.Freeze())
	check(t, c.Kill())
	if pids, _ := c.cgroup.Pids(); len(pids) > 0 || c.Err() == nil {
		t.Errorf("after Kill: processes %v, error %v", pids, c.Err())
	}
}

func TestFreezeCatchesAProcessThatIsReplacingItself(t *testing.T) {
	c := start(t, probe("exec", ""))
	for range 300 {
		check(t, c.Freeze())
		check(t, c.Thaw())
		_, err := c.cgroup.Pids() // long enough for it to get somewhere else
		check(t, err)
	}
}

func TestTheWatchdogThaws(t *testing.T) {
	t.Parallel()
	c, count := startCounter(t)
	check(t, c.Freeze())
	frozen := count()
	eventually(t, "the app goes on", func() bool { return count() > frozen })
	check(t, c.Thaw())
	check(t, c.Freeze())
}

// stuckRoot takes a request and does not answer it, even when interrupted.
type stuckRoot struct {
	fs.Inode
	asked   func()
	release <-chan struct{}
}

func (r *stuckRoot) Lookup(context.Context, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	r.asked()
	<-r.release
	return nil, syscall.EIO
}

func TestKillWorksWhenTheStateMountIsStuck(t *testing.T) {
	t.Parallel()
	asked := make(chan struct{})
	config := probe("write", "/data/file")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	_, err := fs.Mount(config.StateSource, &stuckRoot{asked: sync.OnceFunc(func() { close(asked) }), release: t.Context().Done()},
		&fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true, IDMappedMount: true, Logger: log.New(io.Discard, "", 0)}})
	check(t, err)
	t.Cleanup(func() { check(t, unix.Unmount(config.StateSource, unix.MNT_FORCE|unix.MNT_DETACH)) })
	c := start(t, config)
	<-asked
	if err := c.Freeze(); err == nil {
		t.Error("a process in the middle of a call on a file counted as frozen")
	}
	check(t, c.Kill())
}

func BenchmarkStart(b *testing.B) {
	rt := newRuntime(b, b.TempDir())
	for b.Loop() {
		c, err := rt.Start(probe("wait", ""))
		check(b, err)
		b.StopTimer()
		check(b, c.Close())
		b.StartTimer()
	}
}

func BenchmarkFreezeAndThaw(b *testing.B) {
	c := start(b, probe("count", "/tmp/count"))
	for b.Loop() {
		check(b, errors.Join(c.Freeze(), c.Thaw()))
	}
}

func TestAStartGivesWayOnlyUntilItEnds(t *testing.T) {
	var isHeeded bool
	check(t, givingWay(func() error {
		isHeeded = !setSlice(0, startSlice, func(now time.Duration) bool { return !isStarting(now) })
		return nil
	}))
	config := probe("wait", "")
	config.GivesWay = true
	c := start(t, config)
	countStarting := func(threads []int) (starting int) {
		for _, thread := range threads {
			if attr, err := unix.SchedGetAttr(thread, 0); err == nil && isStarting(time.Duration(attr.Runtime)) {
				starting++
			}
		}
		return starting
	}
	own, _ := unix.SchedGetAttr(0, 0)
	if isHeeded && own.Policy == unix.SCHED_NORMAL && countStarting(testkit.Must(c.cgroup.Threads())) == 0 {
		t.Error("no thread of a starting app has a long slice")
	}
	c.EndStart()
	if left := countStarting(testkit.Must(c.cgroup.Threads())); left > 0 {
		t.Errorf("%d threads of an app that is ready still have a long slice", left)
	}
}

package locks

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// lockerEnv makes the test program lock the first file that it is given, and exit.
const lockerEnv = "LOCK_AND_EXIT"

func TestMain(m *testing.M) {
	if os.Getenv(lockerEnv) == "" {
		os.Exit(m.Run())
	}
	if unix.FcntlFlock(3, unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) != nil {
		os.Exit(1)
	}
}

// mountNowhere returns a path to a new mount that nobody else can reach, and that ends with the test.
func mountNowhere(t testing.TB, kind string) string {
	config := testkit.Must(unix.Fsopen(kind, unix.FSOPEN_CLOEXEC))
	defer unix.Close(config)
	testkit.Check(t, unix.FsconfigCreate(config))
	root := testkit.Must(unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0))
	t.Cleanup(func() { _ = unix.Close(root) })
	return fmt.Sprint("/proc/self/fd/", root)
}

// watchedFile is the only file of its filesystem.
type watchedFile struct {
	*Watch
	t    testing.TB
	file *os.File
	stat unix.Stat_t
}

func newWatchedFile(t testing.TB, by *tracer) *watchedFile {
	f := &watchedFile{t: t, file: testkit.Must(os.Create(filepath.Join(mountNowhere(t, "tmpfs"), "f")))}
	testkit.Check(t, unix.Fstat(int(f.file.Fd()), &f.stat))
	f.Watch = testkit.Must(by.watch(unix.Major(f.stat.Dev), unix.Minor(f.stat.Dev)))
	t.Cleanup(func() { f.Close(); _ = f.file.Close() })
	return f
}

func (f *watchedFile) lock(kind int16, offset uint64) {
	lock := unix.Flock_t{Type: kind, Start: int64(offset), Len: 1}
	if err := unix.FcntlFlock(f.file.Fd(), unix.F_SETLK, &lock); err != nil {
		f.t.Error(err)
	}
}

// expectExactly compares the locks since the last call with some single bytes.
func (f *watchedFile) expectExactly(offsets ...uint64) {
	f.t.Helper()
	var want []Lock
	for _, offset := range offsets {
		want = append(want, Lock{Inode: f.stat.Ino, Start: offset, End: offset, Write: true})
	}
	if taken, by := f.Taken(); taken.all || by.unknown || !slices.Equal(Merge(taken.ranges), Merge(want)) {
		f.t.Fatalf("it reports %+v by %+v, and should report %+v", taken, by, want)
	}
}

func TestAWatchHasTheWriteLocksOfEveryCPUAndNoOthers(t *testing.T) {
	f, other := newWatchedFile(t, testkit.Must(machineTracer())), newWatchedFile(t, testkit.Must(machineTracer()))
	var lockers sync.WaitGroup
	var offsets []uint64
	for i := range uint64(min(2*runtime.NumCPU(), 64)) {
		offsets = append(offsets, 2*i)
		lockers.Go(func() {
			for range maxWaiting / 128 {
				f.lock(unix.F_WRLCK, 2*i)
				f.lock(unix.F_RDLCK, 1000)
				f.lock(unix.F_UNLCK, 2000)
				other.lock(unix.F_WRLCK, 3000)
			}
		})
	}
	lockers.Wait()
	f.expectExactly(offsets...)
	f.expectExactly()
	other.expectExactly(3000)
}

func TestAFloodOfLocksHidesNoneAndSparesOtherMounts(t *testing.T) {
	flooded, other := newWatchedFile(t, testkit.Must(machineTracer())), newWatchedFile(t, testkit.Must(machineTracer()))
	for range ringBytes / 16 {
		flooded.lock(unix.F_WRLCK, 1)
	}
	flooded.lock(unix.F_WRLCK, 5)
	other.lock(unix.F_WRLCK, 7)
	other.expectExactly(7)
	if taken, by := flooded.Taken(); !taken.all || !by.unknown {
		t.Errorf("after a flood it reports %+v by %+v", taken, by)
	}
	flooded.lock(unix.F_WRLCK, 9)
	flooded.expectExactly(9)
}

func TestAWatchThatIsClosedOrReplacedVouchesForNothing(t *testing.T) {
	f := newWatchedFile(t, testkit.Must(machineTracer()))
	old := f.Watch
	f.Watch = testkit.Must(NewWatch(0, f.device))
	replaced, _ := old.Taken()
	old.Close()
	f.lock(unix.F_WRLCK, 1)
	f.expectExactly(1)
	f.Close()
	if closed, _ := f.Taken(); !replaced.all || !closed.all {
		t.Errorf("it reports %+v when replaced, and %+v when closed", replaced, closed)
	}
}

func TestAnOwnerInAContainerHasItsNumberOutside(t *testing.T) {
	f := newWatchedFile(t, testkit.Must(machineTracer()))
	locker := exec.Command(os.Args[0])
	locker.Env, locker.ExtraFiles = []string{lockerEnv + "=1"}, []*os.File{f.file}
	locker.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
	testkit.Check(t, locker.Run())
	if _, by := f.Taken(); by.unknown || by.shared || !slices.Equal(by.pids, []int{locker.Process.Pid}) {
		t.Errorf("process %d took a lock, and it reports %+v", locker.Process.Pid, by)
	}
}

// dropEvents attaches a program that keeps all of the tracepoint's events from every user of perf.
func dropEvents(t *testing.T, tracepoint string) (stop func()) {
	text := testkit.Must(os.ReadFile(filepath.Join(mountNowhere(t, "tracefs"), "events/filelock", tracepoint, "id")))
	id := testkit.Must(strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64))
	program := testkit.Must(ebpf.NewProgram(&ebpf.ProgramSpec{
		Type: ebpf.TracePoint, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.Return()},
	}))
	const allProcesses, noGroup = -1, -1
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: id}
	event := testkit.Must(unix.PerfEventOpen(&attr, allProcesses, 0, noGroup, unix.PERF_FLAG_FD_CLOEXEC))
	testkit.Check(t, unix.IoctlSetInt(event, unix.PERF_EVENT_IOC_SET_BPF, program.FD()))
	return func() { _, _ = unix.Close(event), program.Close() }
}

// It uses a twin of the tracepoint, since a program on the usual one would disturb any node of 0.4.0 on the machine.
func TestAWatchNoticesAProgramThatCameAndWent(t *testing.T) {
	const twin = "fcntl_setlk"
	tracer := testkit.Must(newTracer(twin))
	for _, attached := range tracer.attached {
		defer attached.Close()
	}
	f := newWatchedFile(t, tracer)
	stop := dropEvents(t, twin)
	f.lock(unix.F_WRLCK, 1)
	f.expectLock(1)
	f.lock(unix.F_WRLCK, 3)
	stop()
	f.expectLock(3)
}

// expectLock allows for a skipped run of the program, which the twin's callers can cause by preempting each other.
func (f *watchedFile) expectLock(offset uint64) {
	f.t.Helper()
	if taken, _ := f.Taken(); !taken.Overlaps(Lock{Inode: f.stat.Ino, Start: offset, End: offset}) {
		f.t.Fatal("it says that no lock was taken")
	}
}

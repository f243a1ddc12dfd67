package locks

import (
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// filteredWatch watches one file's locks, which a BPF program can hide. A program on the usual tracepoint would disturb
// every node on the machine, so it uses a twin of that. Tests that have one cannot run in parallel.
type filteredWatch struct {
	*Watch
	t     *testing.T
	file  int
	inode uint64
}

func newFilteredWatch(t *testing.T) filteredWatch {
	twin, usual := testkit.Must(readTracepoint("fcntl_setlk")), findTracepoint
	findTracepoint = func() (tracepoint, error) { return twin, nil }
	idle := openIdleEvent(twin)
	usualIdle := idleEvent.Swap(&idle)
	file := testkit.Must(unix.MemfdCreate("lock", unix.MFD_CLOEXEC))
	var stat unix.Stat_t
	testkit.Check(t, unix.Fstat(file, &stat))
	w := testkit.Must(newWatch(unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	t.Cleanup(func() {
		findTracepoint = usual
		idleEvent.Store(usualIdle)
		_, _, _ = w.Close(), unix.Close(file), unix.Close(idle)
	})
	return filteredWatch{w, t, file, stat.Ino}
}

func openIdleEvent(of tracepoint) int {
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: of.id, Bits: unix.PerfBitDisabled}
	return testkit.Must(unix.PerfEventOpen(&attr, allProcesses, 0, noGroup, unix.PERF_FLAG_FD_CLOEXEC))
}

// lockUnseen takes a lock beside a program that drops the events of that file only, and then calls during.
func (w filteredWatch) lockUnseen(during func()) {
	program := testkit.Must(ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.TracePoint, Instructions: asm.Instructions{
		asm.LoadMem(asm.R0, asm.R1, int16(w.tracepoint.inode), asm.DWord),
		asm.LoadImm(asm.R2, int64(w.inode), asm.DWord),
		asm.JEq.Reg(asm.R0, asm.R2, "drop"),
		asm.Mov.Imm(asm.R0, 1),
		asm.Return(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("drop"),
		asm.Return(),
	}}))
	defer func() { _ = program.Close() }()
	event := openIdleEvent(w.tracepoint)
	defer func() { _ = unix.Close(event) }()
	testkit.Check(w.t, unix.IoctlSetInt(event, unix.PERF_EVENT_IOC_SET_BPF, program.FD()))
	w.Taken()
	testkit.Check(w.t, unix.FcntlFlock(uintptr(w.file), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	during()
}

func (w filteredWatch) expectLock() {
	if taken, _ := w.Taken(); taken.Empty() {
		w.t.Fatal("it says that no lock was taken")
	}
}

func TestAWatchVouchesForNothingWhileAProgramFiltersItsEvents(t *testing.T) {
	w := newFilteredWatch(t)
	w.lockUnseen(w.expectLock)
}

func TestAWatchNoticesAProgramThatCameAndWent(t *testing.T) {
	if testkit.KnownBug(t, "it says that no lock was taken") {
		return
	}
	w := newFilteredWatch(t)
	for range 100 { // Another test's program or lock may raise the alarm for a moment.
		w.lockUnseen(func() {})
		w.expectLock()
		time.Sleep(100 * time.Millisecond)
	}
}

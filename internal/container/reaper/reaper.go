// Package reaper keeps a command's descendants away from its container's first process.
//
// The kernel gives an orphan to the nearest ancestor in its pid namespace that asks for orphans, or else to process 1.
// An app need not expect that: PostgreSQL takes any killed child for one of its own, and drops all its clients.
//
// The reaper is the copy of this program that libcontainer sends into the container, so it needs nothing of the image.
// Libcontainer confines that copy as it would the command. Then, in place of becoming the command, the copy starts the
// command as its child and waits for every descendant. It exits when it has none left, and kills them only if a
// lease runs out. See lease.go.
//
// A reaper can also be a container's first process, as the one of `docker run --init` is. See init.go.
//
// In the node, the package starts no goroutines.
package reaper

import (
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"github.com/opencontainers/runc/libcontainer"
	"github.com/opencontainers/runc/libcontainer/utils"
	"github.com/sirupsen/logrus"
	"golang.org/x/sys/unix"
)

const (
	// confinedMessage is what libcontainer logs, on the confined thread, when all that is left for it to do is to
	// execute the command. It offers no other way to run code at that point. If a later release changes the words,
	// commands run as confined as before but without a reaper, and TestNothingOfACommandPassesToTheFirstProcess fails.
	confinedMessage = "setns_init: about to exec"
	// reportFD is where the reaper keeps its report once it has closed its other files.
	reportFD = 3
	// failedStatus is the one with which libcontainer exits if it cannot execute a program.
	failedStatus = 255
	// A report is the command's wait status, which has 16 bits, or else one of these. The first has an errno added.
	reportUnstarted, reportLapsed = 1 << 30, 1 << 31
)

// ErrUnstarted is wrapped by the end of a command whose program could not be executed.
var ErrUnstarted = errors.New("the program, or the interpreter that it names, cannot be executed")

// order says what a reaper is to run.
type order struct {
	Args, Env []string
	Terminal  bool
	Lease     time.Duration
}

// Prepare makes process, which must be complete, run under a reaper. It gives it two extra files, which the caller
// closes after the start, and returns the report for [ReadStatus]. Unless lease is zero, it is as for [Renew].
func Prepare(process *libcontainer.Process, lease time.Duration) (report *os.File, err error) {
	fd, err := unix.MemfdCreate("command", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	orders := os.NewFile(uintptr(fd), "command")
	env := (&exec.Cmd{Env: process.Env}).Environ() // keeps the last of a repeated name
	if err := gob.NewEncoder(orders).Encode(order{process.Args, env, process.ConsoleSocket != nil, lease}); err != nil {
		return nil, errors.Join(err, orders.Close())
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, errors.Join(err, orders.Close())
	}
	process.ExtraFiles = []*os.File{orders, os.NewFile(uintptr(sockets[1]), "report")}
	return os.NewFile(uintptr(sockets[0]), "report"), nil
}

// ReadStatus waits for the command's own end. It fails with [ErrUnstarted] or [ErrLapsed], or otherwise if the
// reaper dies first.
func ReadStatus(report io.Reader) (status syscall.WaitStatus, err error) {
	switch err = binary.Read(report, binary.NativeEndian, &status); {
	case status&reportLapsed != 0:
		return 0, ErrLapsed
	case status&reportUnstarted != 0:
		return 0, fmt.Errorf("%w: %w", ErrUnstarted, syscall.Errno(status&^reportUnstarted))
	}
	return status, err
}

// Install is the other side of [Prepare], whose files begin at firstFD. It must be called just before
// [libcontainer.Init], and does nothing in a first process that was not prepared.
func Install(firstFD int) error {
	if os.Getenv("_LIBCONTAINER_INITPIPE") == strconv.Itoa(firstFD) { // Libcontainer's files follow any others.
		return nil
	}
	const queuedSignals = 64
	r := &reaper{report: firstFD + 1, signals: make(chan os.Signal, queuedSignals)}
	r.startPipe, _ = strconv.Atoi(os.Getenv("_LIBCONTAINER_FIFOFD")) // only a first process has one
	orders := os.NewFile(uintptr(firstFD), "command")
	_, err := orders.Seek(0, io.SeekStart)
	if err := errors.Join(err, gob.NewDecoder(orders).Decode(&r.order), orders.Close()); err != nil {
		return fmt.Errorf("read the command: %w", err)
	}
	// Signals are caught, since the command would inherit ones that are ignored. This takes a thread, so
	// it is done before libcontainer reports the start.
	signal.Notify(r.signals)
	// A collection could start threads that the container has no room for, or close a file's number a second time.
	debug.SetGCPercent(-1)
	logrus.AddHook(r)
	logrus.SetLevel(logrus.DebugLevel)
	return os.Unsetenv("_LIBCONTAINER_LOGLEVEL")
}

// reaper is a hook of libcontainer's log.
type reaper struct {
	order
	report, startPipe int
	signals           chan os.Signal
}

func (r *reaper) Levels() []logrus.Level { return []logrus.Level{logrus.DebugLevel} }

// Fire does not return from confinedMessage or waitingMessage.
func (r *reaper) Fire(entry *logrus.Entry) (err error) {
	switch entry.Message {
	case confinedMessage:
		err = r.runCommand()
	case waitingMessage:
		err = r.runAsInit()
	default:
		return nil
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "exec %s: %v\n", r.Args[0], err)
		os.Exit(failedStatus)
	}
	os.Exit(0)
	return nil
}

// runCommand waits for every descendant, and reports how the command ended.
func (r *reaper) runCommand() error {
	err := r.confine("driftwell-exec", r.report)
	if r.Terminal { // The command takes it over, as the leader of a session of its own.
		err = errors.Join(err, unix.IoctlSetInt(0, unix.TIOCNOTTY, 0))
	}
	if err != nil {
		return err
	}
	var handle int
	command, err := r.fork(&syscall.SysProcAttr{Setsid: true, Setctty: r.Terminal, PidFD: &handle})
	if err != nil {
		errno, _ := errors.AsType[syscall.Errno](err)
		sendReport(reportUnstarted | unix.WaitStatus(cmp.Or(errno, unix.ENOENT)))
		return nil
	}
	for fd := range reportFD {
		_ = unix.Close(fd) // Those who read the command's output wait for its end.
	}
	if r.Lease != 0 && r.outlastsLease(command, handle, sendReport) {
		sendReport(reportLapsed)
		killDescendants(command)
	}
	reap(command, 0, sendReport)
	return nil
}

func sendReport(status unix.WaitStatus) {
	// If nobody is listening, the others must still be waited for.
	_, _ = unix.Write(reportFD, binary.NativeEndian.AppendUint32(nil, uint32(status)))
}

// confine names the process for ps, and closes its files. Those that are kept, in rising order, are numbered from
// reportFD.
func (r *reaper) confine(title string, kept ...int) (err error) {
	name := []byte(title + "\x00")
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(&name[0])), 0)
	for i, fd := range kept {
		err = errors.Join(err, unix.Dup3(fd, reportFD+i, unix.O_CLOEXEC))
	}
	// The runtime's other threads have no filter, and may have capabilities, so the container must not reach into them.
	return errors.Join(err,
		unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0),
		unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0),
		// Or the command's path could lead through /proc/self/fd to the node's files.
		utils.UnsafeCloseFrom(reportFD+len(kept)),
	)
}

// fork forks the calling thread, whose user, capabilities and filter the command inherits.
func (r *reaper) fork(attributes *syscall.SysProcAttr) (pid int, err error) {
	path, err := exec.LookPath(r.Args[0]) // libcontainer has set PATH
	if err != nil {
		return 0, err
	}
	return syscall.ForkExec(path, r.Args, &syscall.ProcAttr{Env: r.Env, Files: []uintptr{0, 1, 2}, Sys: attributes})
}

// reap waits for every descendant, and tells onEnd how the command ended. With WNOHANG it takes only the dead.
func reap(command, options int, onEnd func(unix.WaitStatus)) {
	var status unix.WaitStatus
	for {
		switch ended, err := unix.Wait4(-1, &status, unix.WALL|options, nil); {
		case ended == 0 || errors.Is(err, unix.ECHILD):
			return
		case ended == command:
			onEnd(status)
		}
	}
}

// Package reaper keeps a command's descendants away from its container's first process.
//
// The kernel gives an orphan to the nearest ancestor in its pid namespace that asks for orphans, or else to process 1.
// An app need not expect that: PostgreSQL takes any killed child for one of its own, and drops all its clients.
//
// The reaper is the copy of this program that libcontainer sends into the container, so it needs nothing of the image.
// Libcontainer confines that copy as it would the command. Then, in place of becoming the command, the copy starts the
// command as its child and waits for every descendant. It exits when it has none left, and kills none itself.
//
// In the node, the package starts no goroutines.
package reaper

import (
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"syscall"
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
)

// order says what a reaper is to run.
type order struct {
	Args, Env []string
	Terminal  bool
}

// Prepare makes process, which must be complete, run under a reaper. It gives it two extra files, which the caller
// closes after the start, and returns the report for [ReadStatus].
func Prepare(process *libcontainer.Process) (report *os.File, err error) {
	fd, err := unix.MemfdCreate("command", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	orders := os.NewFile(uintptr(fd), "command")
	env := (&exec.Cmd{Env: process.Env}).Environ() // keeps the last of a repeated name
	if err := gob.NewEncoder(orders).Encode(order{process.Args, env, process.ConsoleSocket != nil}); err != nil {
		return nil, errors.Join(err, orders.Close())
	}
	report, theirs, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, orders.Close())
	}
	process.ExtraFiles = []*os.File{orders, theirs}
	return report, nil
}

// ReadStatus waits for the command's own end. It fails if the reaper dies first.
func ReadStatus(report io.Reader) (status syscall.WaitStatus, err error) {
	err = binary.Read(report, binary.NativeEndian, &status)
	return status, err
}

// Install is the other side of [Prepare], whose files begin at firstFD. It must be called just before
// [libcontainer.Init], and does nothing in a container's first process.
func Install(firstFD int) error {
	if os.Getenv("_LIBCONTAINER_INITTYPE") != "setns" {
		return nil
	}
	r := &reaper{report: firstFD + 1}
	orders := os.NewFile(uintptr(firstFD), "command")
	_, err := orders.Seek(0, io.SeekStart)
	if err := errors.Join(err, gob.NewDecoder(orders).Decode(&r.order), orders.Close()); err != nil {
		return fmt.Errorf("read the command: %w", err)
	}
	// Signals are caught and dropped, since the command would inherit ones that are ignored. This takes a thread, so
	// it is done before libcontainer reports the start.
	signal.Notify(make(chan os.Signal, 1))
	// A collection could start threads that the container has no room for, or close a file's number a second time.
	debug.SetGCPercent(-1)
	logrus.AddHook(r)
	logrus.SetLevel(logrus.DebugLevel)
	return os.Unsetenv("_LIBCONTAINER_LOGLEVEL")
}

// reaper is a hook of libcontainer's log.
type reaper struct {
	order
	report int
}

func (r *reaper) Levels() []logrus.Level { return []logrus.Level{logrus.DebugLevel} }

// Fire does not return from confinedMessage.
func (r *reaper) Fire(entry *logrus.Entry) error {
	if entry.Message != confinedMessage {
		return nil
	}
	command, err := r.start()
	if err != nil {
		fmt.Fprintf(os.Stderr, "exec %s: %v\n", r.Args[0], err)
		os.Exit(failedStatus)
	}
	for fd := range reportFD {
		_ = unix.Close(fd) // Those who read the command's output wait for its end.
	}
	reap(command)
	os.Exit(0)
	return nil
}

// start forks the calling thread, whose user, capabilities and filter the command inherits.
func (r *reaper) start() (pid int, err error) {
	name := []byte("driftwell-exec\x00") // for ps
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(&name[0])), 0)
	// The runtime's other threads have no filter, and may have capabilities, so the container must not reach into them.
	err = errors.Join(
		unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0),
		unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0),
		unix.Dup3(r.report, reportFD, unix.O_CLOEXEC),
		utils.UnsafeCloseFrom(reportFD+1), // or the command's path could lead through /proc/self/fd to the node's files
	)
	if r.Terminal { // The command takes it over, as the leader of a session of its own.
		err = errors.Join(err, unix.IoctlSetInt(0, unix.TIOCNOTTY, 0))
	}
	if err != nil {
		return 0, err
	}
	path, err := exec.LookPath(r.Args[0]) // libcontainer has set PATH
	if err != nil {
		return 0, err
	}
	return syscall.ForkExec(path, r.Args, &syscall.ProcAttr{
		Env: r.Env, Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Setsid: true, Setctty: r.Terminal},
	})
}

// reap waits for every descendant, and reports how the command ended.
func reap(command int) {
	for {
		var status unix.WaitStatus
		switch ended, err := unix.Wait4(-1, &status, unix.WALL, nil); {
		case errors.Is(err, unix.ECHILD):
			return
		case ended == command:
			// If nobody is listening, the others must still be waited for.
			_, _ = unix.Write(reportFD, binary.NativeEndian.AppendUint32(nil, uint32(status)))
		}
	}
}

package reaper

import (
	"errors"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// waitingMessage is like confinedMessage, for a container's first process. After it libcontainer would wait for
	// the node to open a named pipe, and execute the command.
	waitingMessage = "init: about to wait on exec fifo"
	// signalStatus is added to the number of the signal that ended the command, as shells do.
	signalStatus = 128
)

// runAsInit passes signals on to the command, waits for orphans, and exits as the command does. Its report is a
// descriptor of the command's process.
func (r *reaper) runAsInit() error {
	if err := errors.Join(r.confine("driftwell-init", r.report, r.startPipe), awaitStart()); err != nil {
		return err
	}
	var handle int
	command, err := r.fork(&syscall.SysProcAttr{Setsid: true, PidFD: &handle})
	if err != nil {
		return err
	}
	err = unix.Sendmsg(reportFD, []byte{0}, unix.UnixRights(handle), nil, 0)
	if err := errors.Join(err, unix.Close(handle), unix.Close(reportFD)); err != nil {
		return err
	}
	go func() {
		for received := range r.signals {
			if received != unix.SIGCHLD && received != unix.SIGURG { // the second is the Go runtime's own
				_ = unix.Kill(command, received.(unix.Signal)) // it may have just exited
			}
		}
	}()
	reap(command, 0, func(status unix.WaitStatus) {
		if status.Signaled() {
			os.Exit(signalStatus + int(status.Signal()))
		}
		os.Exit(status.ExitStatus())
	})
	return nil
}

// awaitStart does libcontainer's part with the named pipe, which confine has put after the report.
func awaitStart() error {
	const held = reportFD + 1
	for {
		pipe, err := unix.Open("/proc/self/fd/"+strconv.Itoa(held), unix.O_WRONLY|unix.O_CLOEXEC, 0)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return os.NewSyscallError("open", err)
		}
		_, err = unix.Write(pipe, []byte("0"))
		return errors.Join(err, unix.Close(pipe), unix.Close(held))
	}
}

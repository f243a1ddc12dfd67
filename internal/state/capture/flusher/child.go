package flusher

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// child is a flusher, as the node knows it.
type child struct {
	control *os.File
	process *os.Process
	pulse   pulse
	// abandoned is set once it has been found held. It may outlast the kill for as long as it is.
	abandoned atomic.Bool
}

// shared is the flusher that new links get, or nil.
var shared struct {
	sync.Mutex
	flusher *child
}

// sendLink sends one end of a new link to the flusher, starting one if need be.
func sendLink(dir string, link *os.File) (_ *child, err error) {
	shared.Lock()
	defer shared.Unlock()
	if old := shared.flusher; old != nil {
		if !old.abandoned.Load() && old.send(dir, link) == nil {
			return old, nil
		}
		_ = old.control.Close() // its flusher has died
	}
	shared.flusher, err = start()
	if err != nil {
		return nil, fmt.Errorf("start the flusher: %w", err)
	}
	return shared.flusher, shared.flusher.send(dir, link)
}

func (c *child) send(dir string, link *os.File) error {
	return unix.Sendmsg(int(c.control.Fd()), []byte(dir), unix.UnixRights(int(link.Fd())), nil, unix.MSG_NOSIGNAL)
}

func start() (*child, error) {
	if os.Args[0] == processName {
		return nil, errors.New("this program does not call capture.Init")
	}
	ours, theirs, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	cmd := &exec.Cmd{
		Path:       "/proc/self/exe",
		Args:       []string{processName},
		Dir:        "/",
		Stderr:     os.Stderr,
		ExtraFiles: []*os.File{theirs},
		// Its own process group keeps it clear of signals meant for the node's.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: deathSignal},
	}
	started := make(chan error)
	go func() {
		// The death signal follows the thread that forked, so that thread must
		// live as long as the node and never touch a mount.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			resumeUntilExit(cmd.Process)
			_ = cmd.Wait() // each link finds out for itself
		}
	}()
	if err := errors.Join(<-started, theirs.Close()); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	return &child{control: ours, process: cmd.Process}, nil
}

// resumeUntilExit undoes each signal that stops the flusher. It leaves the process to be reaped.
func resumeUntilExit(flusher *os.Process) {
	const childStopped = 5 // CLD_STOPPED
	for {
		var info unix.Siginfo
		switch err := unix.Waitid(unix.P_PID, flusher.Pid, &info, unix.WEXITED|unix.WSTOPPED|unix.WNOWAIT, nil); {
		case errors.Is(err, unix.EINTR):
		case err != nil || info.Code != childStopped || flusher.Signal(unix.SIGCONT) != nil:
			return
		}
	}
}

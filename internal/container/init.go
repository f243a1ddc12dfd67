package container

// Under [Config.Init] the command is not the container's first process. Its connections break before that one
// exits, so whoever asks whether the container is ending must look at the command itself.

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/opencontainers/runc/libcontainer"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/reaper"
)

// startUnderReaper is startProcess for a process that is to run its command as a child. It returns the reaper's
// report, which the caller must close even after an error.
func (c *Container) startUnderReaper(process *libcontainer.Process, lease time.Duration) (report *os.File, err error) {
	if report, err = reaper.Prepare(process, lease); err != nil {
		return nil, err
	}
	for _, theirs := range process.ExtraFiles {
		defer func() { _ = theirs.Close() }() // the reaper has its own copy
	}
	return report, c.startProcess(process)
}

// startFirst starts the container's first process.
func (c *Container) startFirst(process *libcontainer.Process) (err error) {
	if !c.config.Init {
		return c.startProcess(process)
	}
	_ = c.initReport.Close() // an earlier process may have left one
	c.initReport, err = c.startUnderReaper(process, 0)
	return err
}

// findCommand waits for an init process to start the command, and takes note of its ID.
func (c *Container) findCommand() error {
	socket := int(c.initReport.Fd())
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLIN}}, -1)
	}
	handle, err := receiveFile(socket, "command")
	if errors.Is(err, unix.ENOMSG) {
		return nil // The init process is exiting, and has said why.
	} else if err != nil {
		return err
	}
	info, err := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", handle.Fd()))
	if err := errors.Join(err, handle.Close()); err != nil {
		return err
	}
	var pid int64 // -1 once the command is gone
	_, rest, _ := strings.Cut(string(info), "\nPid:")
	_, err = fmt.Sscan(rest, &pid)
	c.commandPid.Store(pid)
	return err
}

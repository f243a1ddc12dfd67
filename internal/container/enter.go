package container

// A tenant's process does two things for itself as it enters its container, before libcontainer's own steps. It lowers its
// limits, since the node does not own its user namespace and may lack the right to. And it hands its calls of sendfile to the node.
// Any process whose syncs are held hands those over in the same way.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/opencontainers/runc/libcontainer"
	"github.com/opencontainers/runc/libcontainer/configs"
	"github.com/opencontainers/runc/libcontainer/seccomp"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/intercept"
	"github.com/driftwell/driftwell/internal/container/reaper"
	"github.com/driftwell/driftwell/internal/container/sendfile"
)

// distrusted reports whether c is a tenant's, on a machine that is fit for tenants.
func (c *Container) distrusted() bool { return c.tenant != nil && c.users != 0 && seccomp.Enabled }

// entry is what a process is to do to itself.
type entry struct {
	Limits      []configs.Rlimit
	Intercepted []intercept.Rule
}

func (c *Container) entry() (e entry, err error) {
	if c.config.HoldSyncs {
		e.Intercepted = append(slices.Clone(heldSyncs), syncedWrite)
	}
	if c.distrusted() {
		e.Intercepted = append(e.Intercepted, sendfile.Rule)
		e.Limits, err = c.config.processLimits()
	}
	return e, err
}

// startProcess starts a container's first process or a command. If it fails, there is nothing to wait for.
func (c *Container) startProcess(process *libcontainer.Process) error {
	steps, err := c.entry()
	if err != nil {
		return err
	} else if len(steps.Intercepted) == 0 {
		return c.inner.Start(process)
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(sockets[1]), "socket to the node")
	defer func() { _ = errors.Join(unix.Close(sockets[0]), theirs.Close()) }()
	text, _ := json.Marshal(steps) // they are only numbers
	if _, err := unix.Write(sockets[0], text); err != nil {
		return os.NewSyscallError("write", err)
	}
	process.ExtraFiles = append([]*os.File{theirs}, process.ExtraFiles...)
	if err := c.inner.Start(process); err != nil {
		return err
	}
	listener, err := receiveFile(sockets[0], "listener for system calls")
	if err != nil {
		_ = process.Signal(os.Kill) // a signal fails only for a process that is dead
		_, _ = process.Wait()
		return fmt.Errorf("intercept system calls: %w", err)
	}
	if app, limits := cmp.Or(c.app, c), *c.inner.Config().Cgroups.Resources; c.config.HoldSyncs {
		go app.answerCalls(listener, limits)
	} else {
		app.answerSendfile(listener, nil, limits)
	}
	return nil
}

// enter prepares this process for libcontainer's steps. None of libcontainer's own sockets is for datagrams.
func enter() error {
	if kind, _ := unix.GetsockoptInt(firstExtraFile, unix.SOL_SOCKET, unix.SO_TYPE); kind != unix.SOCK_DGRAM {
		return reaper.Install(firstExtraFile)
	}
	return errors.Join(reaper.Install(firstExtraFile+1), confineSelf())
}

// confineSelf is the other side of [Container.startProcess].
func confineSelf() error {
	unix.CloseOnExec(firstExtraFile)
	text := make([]byte, 4096)
	n, _, err := unix.Recvfrom(firstExtraFile, text, unix.MSG_DONTWAIT)
	if err != nil {
		return os.NewSyscallError("recvfrom", err)
	}
	var steps entry
	if err := json.Unmarshal(text[:n], &steps); err != nil {
		return err
	}
	listener, err := intercept.Install(steps.Intercepted)
	if err != nil {
		return err
	}
	// This comes first, because the kernel compares the limit on files with all that this user has on the way.
	err = unix.Sendmsg(firstExtraFile, []byte{0}, unix.UnixRights(int(listener)), nil, 0)
	err = errors.Join(err, unix.Close(int(listener)))
	for _, limit := range steps.Limits {
		err = errors.Join(err, syscall.Setrlimit(limit.Type, &syscall.Rlimit{Cur: limit.Soft, Max: limit.Hard}))
	}
	return err
}

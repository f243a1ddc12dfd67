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

	"github.com/opencontainers/runc/libcontainer"
	"github.com/opencontainers/runc/libcontainer/seccomp"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/entrance"
	"github.com/driftwell/driftwell/internal/container/sendfile"
)

// distrusted reports whether c is a tenant's, on a machine that is fit for tenants.
func (c *Container) distrusted() bool { return c.tenant != nil && c.users != 0 && seccomp.Enabled }

func (c *Container) entry() (e entrance.Steps, err error) {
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
		return c.startOnNodesCPUs(process)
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
	if err := c.startOnNodesCPUs(process); err != nil {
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

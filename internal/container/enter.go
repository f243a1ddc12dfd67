package container

// A tenant's process does two things for itself as it enters its container, before libcontainer's own steps. It lowers its
// limits, since the node does not own its user namespace and may lack the right to. And it hands its calls of sendfile to the node.
// Any command lowers its own limits too, since the process that libcontainer knows is only its reaper.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/opencontainers/runc/libcontainer"
	"github.com/opencontainers/runc/libcontainer/configs"
	"github.com/opencontainers/runc/libcontainer/seccomp"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/sendfile"
)

// distrusted reports whether c is a tenant's, on a machine that is fit for tenants.
func (c *Container) distrusted() bool { return c.tenant != nil && c.users != 0 && seccomp.Enabled }

// confinement is what a process does for itself.
type confinement struct {
	Limits            []configs.Rlimit
	InterceptSendfile bool
}

// startProcess starts a container's first process or a command. If it fails, there is nothing to wait for.
func (c *Container) startProcess(process *libcontainer.Process) error {
	if process.Init && !c.distrusted() {
		return c.inner.Start(process)
	}
	limits, err := c.config.processLimits()
	if err != nil {
		return err
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(sockets[1]), "socket to the node")
	defer func() { _ = errors.Join(unix.Close(sockets[0]), theirs.Close()) }()
	text, _ := json.Marshal(confinement{limits, c.distrusted()}) // plain data
	if _, err := unix.Write(sockets[0], text); err != nil {
		return os.NewSyscallError("write", err)
	}
	process.ExtraFiles = append([]*os.File{theirs}, process.ExtraFiles...)
	if err := c.inner.Start(process); err != nil || !c.distrusted() {
		return err
	}
	listener, err := receiveFile(sockets[0], "sendfile listener")
	if err != nil {
		_ = process.Signal(os.Kill) // a signal fails only for a process that is dead
		_, _ = process.Wait()
		return fmt.Errorf("intercept sendfile: %w", err)
	}
	cmp.Or(c.app, c).answerSendfile(listener, *c.inner.Config().Cgroups.Resources)
	return nil
}

// confineSelf is the other side of [Container.startProcess]. None of libcontainer's own sockets is for datagrams.
func confineSelf() error {
	if kind, _ := unix.GetsockoptInt(firstExtraFile, unix.SOL_SOCKET, unix.SO_TYPE); kind != unix.SOCK_DGRAM {
		return nil
	}
	unix.CloseOnExec(firstExtraFile)
	text := make([]byte, 4096)
	n, _, err := unix.Recvfrom(firstExtraFile, text, unix.MSG_DONTWAIT)
	if err != nil {
		return os.NewSyscallError("recvfrom", err)
	}
	var wanted confinement
	if err := json.Unmarshal(text[:n], &wanted); err != nil {
		return err
	}
	// This comes first, because the kernel compares the limit on files with all that this user has on the way.
	if wanted.InterceptSendfile {
		err = handOverSendfile()
	}
	for _, limit := range wanted.Limits {
		err = errors.Join(err, syscall.Setrlimit(limit.Type, &syscall.Rlimit{Cur: limit.Soft, Max: limit.Hard}))
	}
	return err
}

func handOverSendfile() error {
	listener, err := sendfile.Intercept()
	if err != nil {
		return err
	}
	return errors.Join(unix.Sendmsg(firstExtraFile, []byte{0}, unix.UnixRights(listener), nil, 0), unix.Close(listener))
}

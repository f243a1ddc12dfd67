// Package entrance takes over a copy of this program that was started to become a container's process, or to answer
// a container's sendfile. In such a copy its initialization never returns.
//
// Go initializes a package as soon as its imports allow. So this one imports little, and every start of a container
// is spared the initialization of most of the program. It starts no goroutine.
package entrance

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"github.com/opencontainers/runc/libcontainer"
	"github.com/opencontainers/runc/libcontainer/configs"
	_ "github.com/opencontainers/runc/libcontainer/nsenter" // enters the namespaces before Go starts its threads
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/intercept"
	"github.com/driftwell/driftwell/internal/container/reaper"
	"github.com/driftwell/driftwell/internal/container/sendfile"
)

// CopierEnv is set in a copy of this program that is to answer sendfile.
const CopierEnv = "_DRIFTWELL_COPIER"

// RelayedCalls is its value for a copier that gets its calls from the node, in the file after the listener.
const RelayedCalls = "relayed"

// firstExtraFile is where a copier finds its listener, and where a container's process may find a socket to the node.
const firstExtraFile = 3

// A container's bundle has its root at RootDir, but libcontainer is told of PorchDir, which is empty.
//
// Libcontainer changes to that directory between vfork and exec. Were it the root, that could wait for the node to
// serve the root's layer, while the node's collector waits for the vfork to end, and the node would stop for good.
const (
	RootDir  = "root"
	PorchDir = "porch"
)

// Steps is what a process is to do to itself.
type Steps struct {
	Limits      []configs.Rlimit
	Intercepted []intercept.Rule
}

func init() {
	// Only now can main be kept on the first thread. A container's start needs it there.
	// And in a node, libcontainer sends a thread into each container's mounts and leaves
	// it to die, which the first thread cannot: it would hold those mounts for good.
	runtime.LockOSThread()
	switch {
	case os.Getenv("_LIBCONTAINER_INITPIPE") != "":
		exitIf(enter())
		libcontainer.Init()
	case os.Getenv(CopierEnv) == RelayedCalls:
		exitIf(sendfile.ServeRelayed(firstExtraFile, os.NewFile(firstExtraFile+1, "calls")))
		os.Exit(0)
	case os.Getenv(CopierEnv) != "":
		exitIf(sendfile.Serve(firstExtraFile))
		os.Exit(0)
	}
}

func exitIf(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "driftwell:", err)
		os.Exit(1)
	}
}

// enter prepares this process for libcontainer's steps. None of libcontainer's own sockets is for datagrams.
func enter() error {
	// The thread that started it may just have inherited late timers: see package threads. This is the kernel's default.
	const timerSlackNanos = 50_000
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, timerSlackNanos, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	if os.Getenv("_LIBCONTAINER_INITTYPE") == "standard" {
		if err := bringRoot(); err != nil {
			return err
		}
	}
	if kind, _ := unix.GetsockoptInt(firstExtraFile, unix.SOL_SOCKET, unix.SO_TYPE); kind != unix.SOCK_DGRAM {
		return reaper.Install(firstExtraFile)
	}
	return errors.Join(reaper.Install(firstExtraFile+1), confineSelf())
}

// bringRoot mounts the root on [PorchDir], where a container's first process begins, in its own namespace alone.
func bringRoot() error {
	if err := unix.Mount("", "..", "", unix.MS_SLAVE|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("detach the bundle from the node's mounts: %w", err)
	}
	if err := unix.Mount("../"+RootDir, ".", "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("mount the container's root: %w", err)
	}
	return nil
}

// confineSelf is the other side of startProcess in package container.
func confineSelf() error {
	unix.CloseOnExec(firstExtraFile)
	text := make([]byte, 4096)
	n, _, err := unix.Recvfrom(firstExtraFile, text, unix.MSG_DONTWAIT)
	if err != nil {
		return os.NewSyscallError("recvfrom", err)
	}
	var steps Steps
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

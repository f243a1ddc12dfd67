package container

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// doomedEnv marks the child of runKilledChild.
const doomedEnv = "_DRIFTWELL_DOOMED"

// The child is a copy of this program, and must not reach main if its parent is slow to kill it.
func init() {
	if os.Getenv(doomedEnv) != "" {
		_ = unix.Kill(os.Getpid(), unix.SIGKILL) // a process may always kill itself
	}
}

// runKilledChild starts a child of the calling thread that dies of SIGKILL, and waits for it.
// It shows whether the kernel counts such deaths.
func runKilledChild() error {
	pid, err := syscall.ForkExec("/proc/self/exe", os.Args[:1], &syscall.ProcAttr{Env: []string{doomedEnv + "=1"}})
	if err != nil {
		return fmt.Errorf("start a child: %w", err)
	}
	child, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	killed := child.Kill()
	_, err = child.Wait()
	return errors.Join(killed, err)
}

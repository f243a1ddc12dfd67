package container

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// isolatedEnv marks the child of Isolate, which has yet to set up its mounts.
// Its value is forwardedValue if the first process of Isolate is there to forward its exit status.
const isolatedEnv, forwardedValue = "_DRIFTWELL_ISOLATED", "forwarded"

// Go exits with crashStatus at a crash, even with GOTRACEBACK=crash if it is pid 1, which its own signals cannot kill.
// So the child of Isolate exits with intendedStatus when it means that number.
const crashStatus, intendedStatus = 2, 102

// forwarded is set in the child of Isolate.
var forwarded bool

// Exit is [os.Exit] for a program that may have called [Isolate]. Any other exit with status 2 then counts as a crash.
func Exit(status int) {
	if forwarded && status == crashStatus {
		status = intendedStatus
	}
	os.Exit(status)
}

// Isolate makes sure that no container or mount outlives this program, however
// it dies. It runs the program again as pid 1 of new pid and mount namespaces,
// and returns only there. The first process stays to forward signals and the
// exit status, and takes the second with it if killed. A program that is pid 1
// already is left as it is. A crash gives the status of SIGABRT. See [Exit].
func Isolate() error {
	if os.Getpid() == 1 {
		if os.Getenv(isolatedEnv) == "" {
			return nil
		}
		forwarded = os.Getenv(isolatedEnv) == forwardedValue
		return errors.Join(os.Unsetenv(isolatedEnv), detachMounts())
	}
	if os.Geteuid() != 0 {
		return errors.New("running containers needs root")
	}
	if _, err := cgroup.Vacate(); err != nil { // the child could not move us out of its way
		return fmt.Errorf("prepare control groups: %w", err)
	}
	status, err := runIsolated()
	if err != nil {
		return fmt.Errorf("start in new namespaces: %w", err)
	}
	os.Exit(status)
	return nil
}

// SetIsolated makes cmd begin where the second process of [Isolate] does, so that
// its own call of Isolate starts no other. It is killed when the thread that
// started it ends.
func SetIsolated(cmd *exec.Cmd) {
	cmd.Env = append(cmd.Environ(), isolatedEnv+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS,
		Pdeathsig:  unix.SIGKILL,
		Setsid:     true, // or Ctrl-C would arrive twice, once from the terminal and once forwarded
	}
}

// detachMounts completes new pid and mount namespaces, from their first process:
// its mounts stay its own, /proc shows its pids, and its containers stay in its control group.
func detachMounts() error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("detach mounts from the host's: %w", err)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	return cgroup.Anchor()
}

func runIsolated() (status int, err error) {
	runtime.LockOSThread() // the parent-death signal follows the thread, not the process
	defer runtime.UnlockOSThread()
	// Under nohup a hangup is caught and dropped. If it stayed ignored, the apps would inherit that.
	nohup := signal.Ignored(unix.SIGHUP)
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT, unix.SIGUSR1, unix.SIGUSR2)
	defer signal.Stop(signals)
	child := &exec.Cmd{Path: "/proc/self/exe", Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	SetIsolated(child)
	child.Env = append(child.Env, isolatedEnv+"="+forwardedValue) // the last value counts
	if err := child.Start(); err != nil {
		return 0, err
	}
	exited := make(chan error)
	go func() { exited <- child.Wait() }()
	for {
		select {
		case received := <-signals:
			if received != unix.SIGHUP || !nohup {
				_ = child.Process.Signal(received) // it may have just exited
			}
		case err := <-exited:
			if child.ProcessState == nil {
				return 0, err
			}
			switch status := child.ProcessState.Sys().(syscall.WaitStatus); {
			case status.Signaled():
				return 128 + int(status.Signal()), nil
			case status.ExitStatus() == crashStatus:
				return 128 + int(unix.SIGABRT), nil
			case status.ExitStatus() == intendedStatus:
				return crashStatus, nil
			}
			return child.ProcessState.ExitCode(), nil
		}
	}
}

// catchIgnoredSignals drops the signals that nohup or a shell has had this program ignore. Apps would inherit an
// ignored signal, and a shell among them could not even trap it.
func catchIgnoredSignals() {
	for _, sig := range []os.Signal{unix.SIGHUP, unix.SIGINT} { // Go catches the others in any case.
		if signal.Ignored(sig) {
			signal.Notify(make(chan os.Signal, 1), sig)
		}
	}
}

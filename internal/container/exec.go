package container

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/opencontainers/runc/libcontainer"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/container/reaper"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// enterTimeout bounds a command's start, for which a freeze has to wait.
	enterTimeout = 5 * time.Second
	// endNotice is how long the death of a command may precede that of the container which caused it.
	endNotice = time.Second
	// killPoll is how often what is left of a command is killed again, since it may have forked meanwhile.
	killPoll = 10 * time.Millisecond
	// SignalStatus is added to the number of the signal that ended a command, as shells do.
	SignalStatus = 128
)

var errEnded = errors.New("its container has ended")

// Command is a further program for a running container.
type Command struct {
	// Sidecar names the container, and is empty for the app's.
	Sidecar string
	Args    []string
	// Env adds to the container's environment.
	Env []string
	// Terminal gives it a terminal with so many Rows and Columns, whose output all goes to Stdout.
	Terminal      bool
	Rows, Columns uint16
	// Lease, unless it is zero, is when it is killed even if the node is paused, by [reaper.Now]. See [Process.Renew].
	Lease time.Duration
	// While Stdout or Stderr blocks, so may the command. They may be written to at the same time.
	Stdout, Stderr io.Writer
}

// Process is a [Command] that has started, with all its descendants. Its methods may be called at the same time.
type Process struct {
	in *Container
	// inner is the command's [reaper], which tells of the command's own end in report.
	inner    *libcontainer.Process
	report   *os.File
	group    cgroup.Group
	endNotes func()
	terminal bool
	// input is the command's stdin, and outputs are read into the Command's writers. With a terminal, all is one file.
	input   *os.File
	outputs map[*os.File]io.Writer
	// held is the command's end of its terminal. Ours reads as ended whenever nobody has that open, though the command may open it again.
	held *os.File
}

// Exec starts a command in a container that is ready, with its user, environment, limits and filter.
// It is frozen and killed with the container. The caller must call [Process.Wait] at once, since the container cannot end before that.
func (c *Container) Exec(command Command) (_ *Process, err error) {
	in := c
	if command.Sidecar != "" {
		i := slices.IndexFunc(c.sidecars, func(s *Container) bool { return s.config.Name == command.Sidecar })
		if i < 0 {
			return nil, fmt.Errorf("there is no sidecar named %q", command.Sidecar)
		}
		in = c.sidecars[i]
	}
	p := &Process{in: in, inner: in.config.process(), terminal: command.Terminal, outputs: map[*os.File]io.Writer{}}
	p.inner.Init, p.inner.Args, p.inner.Env = false, command.Args, append(p.inner.Env, command.Env...)
	name := fmt.Sprint("command-", c.commands.Add(1))
	p.group, p.inner.SubCgroupPaths, err = c.runtime.cgroup.Child(in.ownGroup).MakeKillable(name)
	if err != nil {
		return nil, fmt.Errorf("make a control group: %w", err)
	}
	p.endNotes = c.noteCallsOf(p.group)
	start := func() error {
		defer c.keepThawed()()
		return p.start(command.Lease)
	}
	if command.Terminal {
		err = p.startOnTerminal(command, start)
	} else {
		err = p.startOnPipes(command, start)
	}
	if err != nil {
		p.release()
		return nil, err
	}
	return p, nil
}

func (p *Process) start(lease time.Duration) (err error) {
	if p.in.fate.ending() {
		return errEnded
	}
	if p.in.succeeded.Load() {
		return fmt.Errorf("%s has finished its job", p.in.title())
	}
	watchdog := time.AfterFunc(enterTimeout, p.killAll)
	p.report, err = p.in.startUnderReaper(p.inner, lease)
	if err == nil {
		pid, _ := p.inner.Pid() // it fails only for a process that was never started
		p.in.reapers.Store(pid, true)
	} else {
		p.in.reapStrays()
	}
	if fired := !watchdog.Stop(); fired && err != nil {
		return fmt.Errorf("it did not start within %v, so the container may be short of CPU: %w", enterTimeout, err)
	}
	return err
}

func (p *Process) startOnPipes(command Command, start func() error) error {
	var theirs [3]*os.File
	defer func() {
		for _, end := range theirs {
			_ = end.Close() // the command has its own copy
		}
	}()
	for i, sink := range []io.Writer{nil, command.Stdout, command.Stderr} {
		r, w, err := os.Pipe()
		if err != nil {
			return err
		}
		if i == 0 {
			theirs[i], p.input = r, w
		} else {
			theirs[i], p.outputs[r] = w, sink
		}
		if err := theirs[i].Chmod(0o666); err != nil { // a script may open /dev/stdin and its kin by name
			return err
		}
	}
	p.inner.Stdin, p.inner.Stdout, p.inner.Stderr = theirs[0], theirs[1], theirs[2]
	return start()
}

// startOnTerminal has the terminal made inside the container, which sends it back over a socket.
func (p *Process) startOnTerminal(command Command, start func() error) error {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(sockets[1]), "console socket")
	defer func() { _ = errors.Join(unix.Close(sockets[0]), theirs.Close()) }()
	p.inner.ConsoleSocket, p.inner.ConsoleHeight, p.inner.ConsoleWidth = theirs, command.Rows, command.Columns
	if err := start(); err != nil {
		return err
	}
	p.input, err = receiveFile(sockets[0], "terminal")
	if err != nil {
		_, _ = p.end() // it was killed
		return fmt.Errorf("receive the terminal: %w", err)
	}
	p.outputs[p.input], p.held = command.Stdout, openOtherEnd(p.input)
	return nil
}

// openOtherEnd returns nil if it fails. The command is running by then, and most have no need of it.
func openOtherEnd(terminal *os.File) (other *os.File) {
	if raw, err := terminal.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if opened, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, unix.TIOCGPTPEER, unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC); errno == 0 {
				other = os.NewFile(opened, "terminal")
			}
		})
	}
	return other
}

// receiveFile takes a descriptor that has been sent already.
func receiveFile(socket int, name string) (*os.File, error) {
	text, control := make([]byte, unix.PathMax), make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(socket, text, control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if err != nil || len(messages) == 0 {
		return nil, errors.Join(unix.ENOMSG, err)
	}
	files, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(files) == 0 {
		return nil, errors.Join(unix.ENOMSG, err)
	}
	err = unix.SetNonblock(files[0], true) // so that Close interrupts a read
	return os.NewFile(uintptr(files[0]), name), err
}

// Write writes to the command's stdin.
func (p *Process) Write(data []byte) (int, error) { return p.input.Write(data) }

// Renew extends the command's lease.
func (p *Process) Renew(until time.Duration) {
	_ = reaper.Renew(p.report, until) // it fails only once the command has ended
}

// CloseInput ends the command's stdin, unless that is a terminal.
func (p *Process) CloseInput() {
	if !p.terminal {
		_ = p.input.Close() // it may be closed already
	}
}

// Resize changes the size of the command's terminal, if it still has one.
func (p *Process) Resize(rows, columns uint16) {
	if raw, err := p.input.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.IoctlSetWinsize(int(fd), unix.TIOCSWINSZ, &unix.Winsize{Row: rows, Col: columns})
		})
	}
}

// Wait returns the command's exit status, once all that it left running is killed and all its
// output has been written. It returns an error if the end of ctx, or of any of the containers, may have cut the command short.
func (p *Process) Wait(ctx context.Context) (status int, err error) {
	// Its files stay open until it is dead, so that it cannot take the end of a part of its input for that of the whole.
	defer context.AfterFunc(ctx, func() { _ = p.report.Close() })()
	var copying sync.WaitGroup
	for output, sink := range p.outputs {
		copying.Go(func() { _, _ = io.Copy(sink, output) }) // a terminal ends with an error, and a sink knows of its own
	}
	end, unreported := reaper.ReadStatus(p.report)
	// A server that is ending hangs up on a command, which may take that for the end of its work.
	interrupted := cmp.Or(p.in.app, p.in).Ending()
	reapersEnd, err := p.end()
	_ = p.held.Close() // there may be none
	defer context.AfterFunc(ctx, p.closeFiles)()
	copying.Wait()
	p.release()
	if reapersEnd == nil {
		return 0, fmt.Errorf("wait for the command: %w", err)
	}
	if unreported != nil {
		end = reapersEnd.Sys().(syscall.WaitStatus)
	}
	switch {
	case errors.Is(unreported, reaper.ErrUnstarted), errors.Is(unreported, reaper.ErrLapsed):
		return 0, unreported
	case ctx.Err() != nil:
		return 0, context.Cause(ctx)
	case interrupted:
		return 0, errEnded
	case !end.Signaled():
		return end.ExitStatus(), nil
	case end.Signal() == unix.SIGKILL && (p.in.fate.ending() || p.in.exitsWithin(ctx, endNotice)):
		return 0, errEnded
	default:
		return SignalStatus + int(end.Signal()), nil
	}
}

// end kills the command and its descendants, and returns how the reaper ended. That is spared
// until it has waited for them all, or else they would pass to the container's first process.
func (p *Process) end() (*os.ProcessState, error) {
	reaping, done := context.WithTimeout(context.Background(), killTimeout)
	spared, _ := p.inner.Pid() // it fails only for a process that was never started
	var killing sync.WaitGroup
	killing.Go(func() {
		for more := true; more; more = notify.Sleep(reaping, killPoll) {
			pids, _ := p.group.Pids() // the next round tries again
			for _, pid := range pids {
				signal := unix.SIGKILL
				if pid == spared {
					signal = unix.SIGCONT // in case the command has stopped it
				}
				_ = unix.Kill(pid, signal) // it may have just died
			}
		}
		p.killAll()
	})
	defer p.in.reapers.Delete(spared)
	defer killing.Wait()
	defer done()
	return p.inner.Wait()
}

// killAll and release leave what they cannot end to the container's own Close, which reports it.
func (p *Process) killAll() { _ = p.group.Kill(killTimeout) }

func (p *Process) release() {
	p.closeFiles()
	_ = p.group.Destroy(abortAfter)
	p.endNotes()
}

func (p *Process) closeFiles() {
	_ = p.input.Close() // any may be closed already
	_ = p.report.Close()
	for output := range p.outputs {
		_ = output.Close()
	}
}

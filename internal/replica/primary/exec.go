package primary

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/reaper"
	"github.com/driftwell/driftwell/internal/execution"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// MaxCommands is how many commands may run in one service at once.
	MaxCommands = 8
	// CommandWait is how long a command waits for a healthy app and a confirmed primary.
	CommandWait = 30 * time.Second
)

// Exec serves one command of package execution. It calls ready once it can take one, and until then nothing
// has run. To the pipeline the command is the app's background work, so no cut or drain waits for it.
// To readers it is a write, and they are shown nothing new until it ends.
func (p *Primary) Exec(ctx context.Context, caller string, transport io.ReadWriteCloser, ready func() error) error {
	defer p.commands.Add(-1)
	if p.commands.Add(1) > MaxCommands {
		return fmt.Errorf("%d commands are running in the service already, which is the most that it may have", MaxCommands)
	}
	current, giveBack, err := p.containerForCommand(ctx)
	defer giveBack()
	if err != nil {
		return err
	}
	p.jobs.Add(1)
	defer p.jobs.Add(-1)
	if err := ready(); err != nil {
		return err
	}
	defer p.viewer.beginCommand()()
	return execution.Serve(ctx, transport, execution.Runner{
		Gate: func(source io.ReadCloser) io.ReadCloser { return p.streams.Hold(source) },
		Start: func(request execution.Request, stdout, stderr io.Writer) (execution.Process, error) {
			command := container.Command{Sidecar: request.Sidecar, Args: request.Command, Stdout: stdout, Stderr: stderr}
			if size := request.Terminal; size != nil {
				command.Terminal, command.Rows, command.Columns = true, size.Rows, size.Columns
				command.Env = []string{"TERM=" + request.TerminalType}
			}
			process, err := current.Exec(command)
			if err != nil {
				return nil, err
			}
			p.cfg.Report("exec", describeCommand(caller, request))
			return watchedCommand{process, current, p.viewer}, nil
		},
	})
}

// watchedCommand puts a hold on live reads if it is killed. Its locks then go in the middle of its
// work, and whatever it had asked of the app goes on unseen, as after a write with no response.
type watchedCommand struct {
	execution.Process
	in     *run
	viewer *viewer
}

func (c watchedCommand) Wait(ctx context.Context) (status int, err error) {
	status, err = c.Process.Wait(ctx)
	if errors.Is(err, reaper.ErrUnstarted) {
		return 0, &execution.Failure{Reason: err.Error()}
	} else if err != nil || status > container.SignalStatus {
		c.viewer.tell(c.in.doubts.CommandKilled)
	}
	return status, err
}

// containerForCommand is confirmedApp, but also serves a stopped service. The caller must call giveBack in any case.
func (p *Primary) containerForCommand(ctx context.Context) (current *run, giveBack func(), err error) {
	if p.cfg.CreateIdle == nil {
		current, err = p.confirmedApp(ctx)
		if _, failures, _ := p.app.health(); current == nil && failures > 0 {
			err = fmt.Errorf("%w; to reach its files, run `driftwell stop` first", err)
		}
		return current, func() {}, err
	}
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, CommandWait)
	defer cancel()
	current, giveBack, err = p.app.borrowIdle(ctx)
	if err == nil {
		err = p.Hold().Wait(ctx)
	}
	return current, giveBack, err
}

// confirmedApp passes the gate once, so that no command starts on a primary that is deposed or is handing over.
func (p *Primary) confirmedApp(ctx context.Context) (current *run, err error) {
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, CommandWait)
	defer cancel()
	if err := p.app.changed.Until(ctx, func() bool { current = p.app.current(); return current != nil }); err != nil {
		return nil, fmt.Errorf("the app is not running: %w", err)
	}
	return current, p.Hold().Wait(ctx)
}

// describeCommand leaves out the arguments, which may hold a password.
func describeCommand(caller string, request execution.Request) string {
	where := "the app's container"
	if request.Sidecar != "" {
		where = "the sidecar " + request.Sidecar
	}
	return fmt.Sprintf("%s ran %.100q in %s", caller, request.Command[0], where)
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/execution"
)

// exitStatus is that of a command which exec ran. It becomes the program's own, and is not explained.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("the command exited with status %d", int(s)) }

func newExecCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exec NAME -- COMMAND [ARGUMENT...]",
		Short: "Run a command, such as a migration or a shell, in a service's primary",
		Long: `Run a command in the container of a service's primary, as the app's user and with its environment.

Its output and its exit status arrive only once all that it has written is saved. It is never run twice:
if the primary changes meanwhile, exec exits with 125, and the command's effects may be partial.
The command, and all that it has started, is killed when exec ends.`,
		Example: "  driftwell exec shop -- ./manage.py migrate\n  driftwell exec shop --sidecar db -- psql -U postgres",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
				return errors.New("exec needs NAME, then --, and then COMMAND")
			}
			return nil
		},
	}
	sidecar := cmd.Flags().String("sidecar", "", "run it in the sidecar with this `name`, and not in the app's container")
	tty := cmd.Flags().BoolP("tty", "t", false, "give it a terminal (default: if stdin and stdout are both terminals)")
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		request := execution.Request{Command: args[1:], Sidecar: *sidecar}
		stdio := execution.Stdio{In: cmd.InOrStdin(), Out: cmd.OutOrStdout(), Err: cmd.ErrOrStderr()}
		if !cmd.Flags().Changed("tty") {
			*tty = isTerminal(stdio.In) && isTerminal(stdio.Out) // a terminal would alter the bytes of a dump to a file
		}
		if *tty {
			if !isTerminal(stdio.In) {
				return usagef("--tty needs stdin to be a terminal")
			}
			terminal := &rawTerminal{file: stdio.In.(*os.File)}
			defer terminal.restore()
			request.Terminal, request.TerminalType = new(terminal.size()), cmp.Or(os.Getenv("TERM"), "xterm")
			stdio.Connected, stdio.Resized = terminal.makeRaw, terminal.watchSize(cmd)
		}
		status, err := client.Exec(cmd.Context(), args[0], request, stdio)
		if err == nil && status != exitOK {
			return exitStatus(status)
		}
		return err
	})
	return cmd
}

// rawTerminal is the user's terminal, while its keys are the command's to interpret.
type rawTerminal struct {
	file   *os.File
	before *term.State
}

func (t *rawTerminal) makeRaw() (err error) {
	t.before, err = term.MakeRaw(int(t.file.Fd()))
	return err
}

func (t *rawTerminal) restore() {
	if t.before != nil {
		_ = term.Restore(int(t.file.Fd()), t.before) // it fails only if the terminal has gone
	}
}

// size is zero if it is not known, as programs expect.
func (t *rawTerminal) size() execution.Size {
	columns, rows, _ := term.GetSize(int(t.file.Fd()))
	return execution.Size{Rows: uint16(rows), Columns: uint16(columns)}
}

// watchSize returns the terminal's new sizes, for as long as cmd runs.
func (t *rawTerminal) watchSize(cmd *cobra.Command) <-chan execution.Size {
	signals, sizes := make(chan os.Signal, 1), make(chan execution.Size)
	signal.Notify(signals, syscall.SIGWINCH)
	go func() {
		defer signal.Stop(signals)
		for pending := (chan execution.Size)(nil); ; {
			select {
			case <-signals:
				pending = sizes
			case pending <- t.size():
				pending = nil
			case <-cmd.Context().Done():
				return
			}
		}
	}()
	return sizes
}

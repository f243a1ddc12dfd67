package execution

import (
	"context"
	"errors"
	"io"

	"github.com/driftwell/driftwell/internal/stream"
)

// Process is a running command. See [container.Process].
type Process interface {
	// Write goes to its stdin.
	io.Writer
	CloseInput()
	Resize(rows, columns uint16)
	// Wait returns the exit status once all output has been written. The command is killed if ctx ends first.
	// An error that is a *[Failure] is passed on as it is.
	Wait(ctx context.Context) (status int, err error)
}

// Runner is the primary's side of the protocol.
type Runner struct {
	// Start starts the command. It has not run if there is an error.
	Start func(request Request, stdout, stderr io.Writer) (Process, error)
	// Gate returns the bytes of source as they become free to leave (I2).
	Gate func(source io.ReadCloser) io.ReadCloser
}

// Serve runs the one command that the other end of transport asks for, and returns when it is
// dead. All that could show the service's state goes through the gate, the outcome included.
func Serve(ctx context.Context, transport io.ReadWriteCloser, runner Runner) error {
	link := stream.NewLink(transport)
	defer func() { _ = link.Close() }()
	request, err := receiveRequest(link)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	source, records := io.Pipe()
	gated, dead := runner.Gate(source), make(chan struct{})
	context.AfterFunc(ctx, func() { _ = gated.Close() }) // what it holds is dropped
	go func() {
		defer close(dead)
		outcome := runner.run(ctx, request, records, func(p Process) { feed(p, link); cancel() })
		_ = outcome.send(records) // it fails only if nobody is left to tell
	}()
	defer func() { cancel(); <-dead }()

	// Records are passed on whole, so that a failure can follow any of them.
	for {
		r, err := receive(gated)
		if err != nil {
			cancel()
			r = jsonRecord(kindFailure, Failure{Reason: "the primary changed or stopped (" + err.Error() + ")", MayHaveRun: true})
		}
		if err := r.send(link); err != nil || r.kind == kindExit || r.kind == kindFailure {
			return err
		}
	}
}

func receiveRequest(from io.Reader) (request Request, err error) {
	r, err := receive(from)
	if err != nil {
		return request, err
	}
	if err := r.decode(&request); err != nil {
		return request, err
	}
	if r.kind != kindRequest || len(request.Command) == 0 {
		return request, errors.New("no command was given")
	}
	return request, nil
}

// run returns the last record of a command. Once the command is running, it calls started on a goroutine of its own.
func (runner Runner) run(ctx context.Context, request Request, records io.Writer, started func(Process)) record {
	process, err := runner.Start(request, recordWriter{records, kindStdout}, recordWriter{records, kindStderr})
	if err != nil {
		return jsonRecord(kindFailure, Failure{Reason: err.Error()})
	}
	go started(process)
	status, err := process.Wait(ctx)
	if failure, ok := errors.AsType[*Failure](err); ok {
		return jsonRecord(kindFailure, failure)
	} else if err != nil {
		return jsonRecord(kindFailure, Failure{Reason: err.Error(), MayHaveRun: true})
	}
	return jsonRecord(kindExit, status)
}

// feed passes the client's records on, until it has gone or has broken the protocol.
func feed(process Process, client io.Reader) {
	for {
		var size Size
		switch r, err := receive(client); {
		case err != nil:
			return
		case r.kind == kindInput:
			_, _ = process.Write(r.data) // a command need not read its input
		case r.kind == kindInputEnd:
			process.CloseInput()
		case r.kind == kindResize && r.decode(&size) == nil:
			process.Resize(size.Rows, size.Columns)
		default:
			return
		}
	}
}

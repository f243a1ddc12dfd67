package execution

import (
	"context"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/driftwell/driftwell/internal/stream"
)

// Stdio is what the client connects a command to.
type Stdio struct {
	In       io.Reader
	Out, Err io.Writer
	// Connected, if set, is called just before the request is sent.
	Connected func() error
	// Resized, if set, gives the terminal's new sizes.
	Resized <-chan Size
}

// Run has a command run by the other end of transport, which it closes. It returns the exit
// status, or else a [*Failure]. The command is killed if Run returns first.
func Run(ctx context.Context, transport io.ReadWriteCloser, request Request, stdio Stdio) (status int, err error) {
	link := stream.NewLink(transport)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = link.Close() }) // nothing more is wanted of it

	for _, argument := range request.Command {
		if !utf8.ValidString(argument) { // JSON would replace those bytes.
			return 0, &Failure{Reason: fmt.Sprintf("the argument %.100q is not UTF-8; "+
				"have a shell in the container make it, with printf", argument)}
		}
	}
	first := jsonRecord(kindRequest, request)
	if len(first.data) > maxRecordBytes {
		return 0, &Failure{Reason: fmt.Sprintf("its arguments are longer than %d bytes", maxRecordBytes)}
	}
	if stdio.Connected != nil {
		if err := stdio.Connected(); err != nil {
			return 0, &Failure{Reason: err.Error()}
		}
	}
	go sendInput(ctx, link, first, stdio)
	for {
		r, err := receive(link)
		switch {
		case err != nil:
			err = fmt.Errorf("the connection to the primary ended (%w)", err)
		case r.kind == kindStdout:
			_, err = stdio.Out.Write(r.data)
		case r.kind == kindStderr:
			_, err = stdio.Err.Write(r.data)
		case r.kind == kindExit:
			if err = r.decode(&status); err == nil {
				return status, nil
			}
		case r.kind == kindFailure:
			failure := new(Failure)
			if err = r.decode(failure); err == nil {
				return 0, failure
			}
		default:
			err = errMalformed
		}
		if err != nil {
			return 0, &Failure{Reason: err.Error(), MayHaveRun: true}
		}
	}
}

// sendInput leaves it to Run to notice that the link has failed.
func sendInput(ctx context.Context, link *stream.Link, first record, stdio Stdio) {
	// The link may split a write, and the pipe keeps one record from getting inside another.
	merged, records := io.Pipe()
	defer func() { _ = merged.Close() }()
	context.AfterFunc(ctx, func() { _ = records.Close() })
	if first.send(link) != nil {
		return
	}
	go func() {
		if err := stream.Copy(recordWriter{records, kindInput}, stdio.In); err != nil {
			_ = records.CloseWithError(err)
			return
		}
		_ = record{kind: kindInputEnd}.send(records)
	}()
	go func() {
		for {
			select {
			case size := <-stdio.Resized:
				_ = jsonRecord(kindResize, size).send(records)
			case <-ctx.Done():
				return
			}
		}
	}()
	// This kills the command, which must not take a part of its input for the whole.
	_ = stream.Copy(link, merged)
	_ = link.CloseWrite()
}

package admin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/driftwell/driftwell/internal/execution"
	"github.com/driftwell/driftwell/internal/stream"
)

// exec joins a call's two bodies to the primary, as a transport for package execution.
func (s *Server) exec(w http.ResponseWriter, r *http.Request) {
	primary, err := s.reachPrimary(r)
	if err != nil {
		writeError(w, err)
		return
	}
	defer func() { _ = primary.Close() }() // which kills a command that is still running
	w.Header().Set("Content-Type", "application/octet-stream")
	// The two ends notice for themselves when either direction fails.
	if http.NewResponseController(w).Flush() != nil {
		return
	}
	go func() { _ = errors.Join(stream.Copy(primary, untimed(r.Body)), primary.Close()) }()
	_ = stream.Copy(flushingWriter{w}, primary)
}

func (s *Server) reachPrimary(r *http.Request) (io.ReadWriteCloser, error) {
	service, err := s.ready(r)
	if err = cmp.Or(err, checkHasData(service)); err != nil {
		return nil, err
	}
	if r.ProtoMajor < 2 {
		return nil, errorf(Invalid, "running a command needs HTTP/2, whose pings show that a silent client is still there")
	}
	// Each command adds an event, and a node keeps only so many for all its tenants.
	if err := s.chargeCatalog(r.Context(), service.Spec); err != nil {
		return nil, err
	}
	primary, err := s.Host.Exec(r.Context(), service.ID.Name, callerOf(r.Context()).String())
	if err != nil {
		return nil, errorf(Unavailable, "the command was not started: %v", err)
	}
	return primary, nil
}

type flushingWriter struct{ http.ResponseWriter }

func (w flushingWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p)
	if err == nil {
		err = http.NewResponseController(w.ResponseWriter).Flush()
	}
	return n, err
}

// Exec runs a command in the service's primary, at most once, and returns its exit status.
// Once a node has taken the call, any error is an [*execution.Failure].
func (c *Client) Exec(ctx context.Context, name string, request execution.Request, stdio execution.Stdio) (status int, err error) {
	if err := c.checkVouchedForSecrets(ctx); err != nil {
		return 0, err
	}
	address, err := c.pick(ctx, nil)
	if err != nil {
		return 0, err
	}
	body, input := io.Pipe()
	response, err := c.send(ctx, address, "POST", servicePath(name)+"/executions", nil, body)
	if err != nil {
		return 0, err
	}
	return execution.Run(ctx, duplex{response.Body, input}, request, stdio)
}

// duplex is the two bodies of a call.
type duplex struct {
	io.ReadCloser
	request *io.PipeWriter
}

func (d duplex) Write(p []byte) (int, error) { return d.request.Write(p) }

func (d duplex) Close() error { return errors.Join(d.request.Close(), d.ReadCloser.Close()) }

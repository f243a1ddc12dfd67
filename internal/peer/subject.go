package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
)

// StreamAbout is [Mesh.Stream] for a method that was set with [Mesh.HandleStreamAbout].
// The stream begins with its subject, which must be one short line.
func (m *Mesh) StreamAbout(ctx context.Context, to id.Node, method, subject string) (io.ReadWriteCloser, error) {
	return m.streamAbout(ctx, to, method, subject, (*session).bulkLane)
}

// PromptStreamAbout is [Mesh.StreamAbout] on a connection that only such streams use, so that it waits behind no bulk.
func (m *Mesh) PromptStreamAbout(ctx context.Context, to id.Node, method, subject string) (io.ReadWriteCloser, error) {
	return m.streamAbout(ctx, to, method, subject, (*session).promptLane)
}

func (m *Mesh) streamAbout(
	ctx context.Context, to id.Node, method, subject string, choose laneChoice,
) (io.ReadWriteCloser, error) {
	stream, err := m.stream(ctx, to, method, choose)
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(stream, subject+"\n"); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

// HandleStreamAbout is [Mesh.HandleStream] for streams that begin with a subject.
// A stream ends when fn returns, and closing it does nothing.
func (m *Mesh) HandleStreamAbout(method string, fn func(ctx context.Context, subject string, stream io.ReadWriteCloser) error) {
	m.HandleStream(method, func(ctx context.Context, _ id.Node, stream io.ReadWriter) error {
		r := bufio.NewReader(stream)
		line, err := r.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("read a stream's subject: %w", err)
		}
		return fn(ctx, strings.TrimSuffix(string(line), "\n"), answeringEnd{r, stream})
	})
}

type answeringEnd struct {
	io.Reader
	io.Writer
}

func (answeringEnd) Close() error { return nil }

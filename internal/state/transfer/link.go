package transfer

import (
	"context"
	"fmt"
	"io"

	"github.com/driftwell/driftwell/internal/wire"
)

// link is the receiver's end of one stream. One goroutine may ask while another
// reads the answers.
type link struct {
	stream io.ReadWriteCloser
	stop   func() bool

	out, in, plain []byte
}

// openLink dials a stream that is closed when the context ends.
func openLink(ctx context.Context, dial Dial) (*link, error) {
	stream, err := dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("reach the source: %w", err)
	}
	l := &link{stream: stream}
	l.stop = context.AfterFunc(ctx, l.hangUp)
	return l, nil
}

// hangUp ignores the error, because nothing more is wanted of the source.
func (l *link) hangUp() { _ = l.stream.Close() }

func (l *link) close() {
	if l.stop() {
		l.hangUp()
	}
}

func (l *link) ask(kind byte, body []byte) error { return writeMessage(l.stream, &l.out, kind, body) }

// answer returns the next answer, which is valid until the one after, and how
// many bytes it took on the wire.
func (l *link) answer() (body []byte, wireBytes int, err error) {
	kind, body, err := readMessage(l.stream, &l.in)
	if err != nil {
		return nil, 0, fmt.Errorf("read from the source: %w", unexpected(err))
	}
	wireBytes = headerBytes + len(body)
	switch kind {
	case sayPlain:
		return body, wireBytes, nil
	case sayCompressed:
		l.plain, err = decompress(l.plain[:0], body)
		return l.plain, wireBytes, err
	case sayError:
		// Only the text, so that the source's damage is never taken for our own.
		return nil, 0, fmt.Errorf("the source says: %.500s", body)
	}
	return nil, 0, fmt.Errorf("an answer of kind %d: %w", kind, wire.ErrMalformed)
}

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
	close  func()

	out, in, plain []byte
}

// openLink dials a stream that is closed when the context ends.
func openLink(ctx context.Context, dial Dial) (*link, error) {
	stream, err := dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("reach the source: %w", err)
	}
	return &link{stream: stream, close: closeWith(ctx, stream)}, nil
}

// closeWith closes a stream when ctx ends or the result is called, whichever comes first.
// That only unblocks and tidies, so errors are ignored: the receiver alone knows whether it has all.
func closeWith(ctx context.Context, stream io.Closer) (closeNow func()) {
	stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
	return func() {
		if stop() {
			_ = stream.Close()
		}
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

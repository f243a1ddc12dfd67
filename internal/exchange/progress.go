package exchange

// The sender of a large body cannot see it move through buffers or beyond a relay, and would give up on a slow link.
// So the receiver says that it does, with a byte of kindProgress now and then before its reply.

import (
	"bufio"
	"context"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const progressInterval = time.Second

// reportProgress returns a context whose [notify.Progress] is passed on to the sender, until stop has returned.
func reportProgress(ctx context.Context, sender io.Writer) (_ context.Context, stop func()) {
	reporting, cancel := context.WithCancel(ctx)
	moved, stopped := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(stopped)
		for notify.Sleep(reporting, progressInterval) && notify.Await(reporting, moved) {
			_, _ = sender.Write([]byte{kindProgress}) // If that fails, so does the reply.
		}
	}()
	return notify.WithProgress(ctx, func() { notify.Wake(moved) }), func() { cancel(); <-stopped }
}

// skipProgress takes each report as the progress of ctx, and returns the reply that follows them.
func skipProgress(ctx context.Context, stream io.Reader) (reply io.Reader, err error) {
	buffered, progress := bufio.NewReader(stream), notify.Progress(ctx)
	for {
		if kind, err := buffered.ReadByte(); err != nil {
			return nil, err
		} else if kind != kindProgress {
			return buffered, buffered.UnreadByte()
		}
		if progress != nil {
			progress()
		}
	}
}

package transfer

// This is the source's side of a partial copy. The receiver's is in partial.go.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

// A feed begins with the manifest of its base. Each answer after that begins with one of these.
const (
	// feedBlocks has a request, and then those blocks of the base.
	feedBlocks byte = iota + 1
	// feedPiece has some of a step's data, and feedStep the rest of it.
	feedPiece
	feedStep
	// feedHints lists blocks of the base that are worth fetching early, and feedHintsEnd follows the last list.
	feedHints
	feedHintsEnd
)

const (
	pieceBytes   = maxBodyBytes / 2
	maxStepBytes = 8 * maxBodyBytes
)

// Step takes a volume some way towards its next version.
type Step struct {
	Data []byte
	// Reads lists the blocks that taking the step reads, and Replaces those whose older bytes no later step reads.
	// A mistake in either costs only time.
	Reads, Replaces []volume.Extent
}

// Feed is what a source gives a partial copy.
type Feed struct {
	// Base is the version that the copy begins with. It must be of the volume that [Send] serves to the same receiver.
	Base *volume.View
	// Recent lists the blocks that the app has lately used.
	Recent []volume.Extent
	// Next waits for each step from Base on.
	Next func(ctx context.Context) (Step, error)
}

// Send serves the stream of one [OpenPartial] until the receiver closes it, the context ends or Next fails.
// It closes the stream.
func (f Feed) Send(ctx context.Context, stream io.ReadWriteCloser) error {
	group, ctx := errgroup.WithContext(ctx)
	defer closeWith(ctx, stream)()
	s := &feeder{Feed: f, stream: stream, writer: make(chan *sender, 1)}
	group.Go(func() error { return s.sendHints(ctx) })
	group.Go(func() error { return s.sendSteps(ctx) })
	group.Go(func() error { return s.answerRequests(ctx) })
	if err := group.Wait(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("feed a partial copy: %w", err)
	}
	return nil
}

type feeder struct {
	Feed
	stream io.ReadWriter
	// writer holds the right to write to the stream, once the manifest has been sent.
	writer chan *sender

	mu sync.Mutex
	// spared has the blocks of the base that the receiver has, or will never need.
	spared blockset.Set
	hinted []volume.Extent
}

func (f *feeder) write(ctx context.Context, write func(*sender) error) error {
	select {
	case s := <-f.writer:
		defer func() { f.writer <- s }()
		return write(s)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (f *feeder) say(ctx context.Context, tag byte, body []byte) error {
	return f.write(ctx, func(s *sender) error {
		return writeMessage(s.stream, &s.out, sayPlain, append([]byte{tag}, body...))
	})
}

func (f *feeder) sendSteps(ctx context.Context) error {
	s := &sender{stream: f.stream}
	if err := f.Base.Describe(s.answer); err != nil {
		return err
	}
	for f.writer <- s; ; {
		step, err := f.Next(ctx)
		if err == nil {
			err = f.sendBlocks(ctx, f.lackedFor(step))
		}
		for ; err == nil && len(step.Data) > pieceBytes; step.Data = step.Data[pieceBytes:] {
			err = f.say(ctx, feedPiece, step.Data[:pieceBytes])
		}
		if err == nil {
			err = f.say(ctx, feedStep, step.Data)
		}
		if err != nil {
			return err
		}
	}
}

// lackedFor returns the blocks that must go ahead of a step, or the receiver would wait a round trip for each.
func (f *feeder) lackedFor(step Step) (lacked []volume.Extent) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ino, n := range blockset.Blocks(step.Reads...) {
		if f.spare(ino, n) {
			lacked = append(lacked, volume.Extent{Inode: ino, Range: volume.Range{First: n, Count: 1}})
		}
	}
	for ino, n := range blockset.Blocks(step.Replaces...) {
		f.spare(ino, n)
	}
	return lacked
}

// spare adds a block to spared, and reports whether it is of the base and was not there. The caller holds mu.
func (f *feeder) spare(ino volume.Inode, n int64) bool {
	if f.spared.Has(ino, n) || !f.Base.Stores(ino, n) {
		return false
	}
	f.spared.Add(ino, n)
	return true
}

func (f *feeder) sendBlocks(ctx context.Context, extents []volume.Extent) error {
	for _, q := range (request{kind: askBlocks}).split(extents) {
		head := wire.Writer{feedBlocks}
		head.Bytes(q.encode())
		body := slices.Grow(head, q.bytes())[:len(head)+q.bytes()]
		if err := q.each(body[len(head):], f.Base.ReadExtent); err != nil {
			return err
		}
		if err := f.write(ctx, func(s *sender) error { return s.answer(body) }); err != nil {
			return err
		}
	}
	return nil
}

// answerRequests returns io.EOF when the receiver has closed the stream.
func (f *feeder) answerRequests(ctx context.Context) error {
	var buffer []byte
	for {
		kind, body, err := readMessage(f.stream, &buffer)
		switch {
		case err != nil:
		case kind == askBlocks:
			var q request
			if q, err = decodeRequest(kind, body); err == nil {
				err = f.sendBlocks(ctx, q.extents)
			}
		case kind == tellHintsFetched:
			f.spareHinted()
		default:
			err = fmt.Errorf("a request of kind %d: %w", kind, wire.ErrMalformed)
		}
		if err != nil {
			return err
		}
	}
}

func (f *feeder) spareHinted() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ino, n := range blockset.Blocks(f.hinted...) {
		f.spared.Add(ino, n)
	}
	f.hinted = nil
}

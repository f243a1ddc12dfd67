package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

// After an answer that would not compress, this many are sent without trying.
const plainAnswers = 7

// Send serves one of a receiver's streams until the receiver closes it or the
// context ends. It closes the stream. One copy opens several.
func Send(ctx context.Context, v *volume.Volume, stream io.ReadWriteCloser) error {
	defer closeWith(ctx, stream)()
	s := sender{volume: v, stream: stream, describer: v.NewDescriber()}
	defer s.describer.Close()
	err := s.serve()
	s.unpin()
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	// The stream may be what failed, and then the receiver knows already.
	_ = writeMessage(stream, &s.out, sayError, []byte(err.Error()))
	return fmt.Errorf("send a copy: %w", err)
}

type sender struct {
	volume    *volume.Volume
	stream    io.ReadWriter
	pin       *volume.View
	describer *volume.Describer

	plainLeft                   int
	in, out, blocks, compressed []byte
}

func (s *sender) serve() error {
	for {
		kind, body, err := readMessage(s.stream, &s.in)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case s.volume.Err() != nil:
			err = s.volume.Err()
		case kind == askManifest:
			s.unpin()
			s.pin, err = s.describer.Next(s.answer)
		case kind == askUnpin:
			s.unpin()
		case kind == askBlocks:
			err = s.sendBlocks(body)
		case kind == askDigests:
			err = s.sendDigests(body)
		default:
			err = fmt.Errorf("a request of kind %d: %w", kind, wire.ErrMalformed)
		}
		if err != nil {
			return err
		}
	}
}

func (s *sender) unpin() {
	if s.pin != nil {
		s.pin.Close()
		s.pin = nil
	}
}

func (s *sender) sendBlocks(body []byte) error {
	q, err := decodeRequest(askBlocks, body)
	if err != nil {
		return err
	}
	if err := s.readBlocks(q); err != nil {
		return err
	}
	return s.answer(s.blocks)
}

func (s *sender) sendDigests(body []byte) error {
	q, err := decodeRequest(askDigests, body)
	if err != nil {
		return err
	}
	var digests []byte
	for _, e := range q.extents {
		if err := s.readBlocks(request{pinned: q.pinned, version: q.version, extents: []volume.Extent{e}}); err != nil {
			return err
		}
		digest := digestOf(s.blocks)
		digests = append(digests, digest[:]...)
	}
	return writeMessage(s.stream, &s.out, sayPlain, digests)
}

// readBlocks holds its view only for the reading, not while a slow link drains.
func (s *sender) readBlocks(q request) (err error) {
	var view *volume.View
	if !q.pinned {
		view = s.volume.View()
	} else if view, err = s.volume.ViewAt(q.version); err != nil {
		return err
	}
	defer view.Close()
	s.blocks = slices.Grow(s.blocks[:0], q.bytes())[:q.bytes()]
	return q.each(s.blocks, view.ReadExtent)
}

// answer sends a body, compressed if that saves a thirty-second part or more.
func (s *sender) answer(body []byte) error {
	if s.plainLeft > 0 {
		s.plainLeft--
		return writeMessage(s.stream, &s.out, sayPlain, body)
	}
	s.compressed = compress(s.compressed[:0], body)
	if len(s.compressed) < len(body)-len(body)/32 {
		return writeMessage(s.stream, &s.out, sayCompressed, s.compressed)
	}
	if len(body) > plainAnswers*volume.BlockSize { // A short body says little about the next.
		s.plainLeft = plainAnswers
	}
	return writeMessage(s.stream, &s.out, sayPlain, body)
}

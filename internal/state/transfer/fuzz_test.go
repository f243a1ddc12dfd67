package transfer

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// script is a stream whose other end says fixed bytes.
type script struct {
	io.Reader
	io.Writer
}

func (script) Close() error { return nil }

// record returns both halves of a whole copy over one stream.
func record(s *source) (asked, answered []byte) {
	var asks, answers bytes.Buffer
	stream := must(s.dial(s.tb.Context()))
	dial := func(context.Context) (io.ReadWriteCloser, error) {
		return script{io.TeeReader(stream, &answers), io.MultiWriter(&asks, stream)}, nil
	}
	must(Receive(s.tb.Context(), crashdisk.New(1), dir, Options{Streams: 1}, dial, nil))
	check(stream.Close())
	return asks.Bytes(), answers.Bytes()
}

func compressibleSource(f *testing.F) *source {
	s := newSource(f, crashdisk.New(1), 0)
	must(s.head.WriteAt(s.file, bytes.Repeat([]byte("stall"), 2000), 0, 1))
	s.commit()
	return s
}

func FuzzSend(f *testing.F) {
	s := compressibleSource(f)
	asked, _ := record(s)
	f.Add(asked)
	f.Fuzz(func(t *testing.T, input []byte) {
		_ = Send(t.Context(), s.Volume, script{bytes.NewReader(input), io.Discard})
		if err := s.Err(); err != nil {
			t.Fatalf("a peer made the volume fail: %v", err)
		}
	})
}

func FuzzReceive(f *testing.F) {
	_, answered := record(compressibleSource(f))
	f.Add(answered)
	f.Fuzz(func(t *testing.T, input []byte) {
		dial := func(context.Context) (io.ReadWriteCloser, error) {
			return script{bytes.NewReader(input), io.Discard}, nil
		}
		target := crashdisk.New(1)
		if _, err := Receive(t.Context(), target, dir, Options{Streams: 1}, dial, nil); err == nil {
			target.Crash()
			must(must(volume.Open(target, dir, volume.Options{})).View().Digest(t.Context()))
		}
	})
}

package archive

// An object is compressed with zstd, and then encrypted with age.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/reuse"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

const windowBytes = 1 << 20

var errMissing = errors.New("it is missing")

var encoders = reuse.Stack[*zstd.Encoder]{Max: 2, New: func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderConcurrency(1)) // the options are valid
	return encoder
}}

// Compress compresses what write writes.
func Compress(out io.Writer, write func(io.Writer) error) error {
	encoder := encoders.Take()
	defer encoders.Put(encoder)
	encoder.Reset(out)
	defer encoder.Reset(nil)
	if err := write(encoder); err != nil {
		return err
	}
	return encoder.Close()
}

// Decompress reverses [Compress]. It reads in to its end, even if read does not.
func Decompress(in io.Reader, read func(io.Reader) error) error {
	decoder, err := zstd.NewReader(in, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	if err := read(decoder); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, decoder)
	return err
}

func (a Archive) seal(out io.Writer, name string, write func(io.Writer) error) error {
	sealed, err := age.Encrypt(out, lock{a.Key, name})
	if err != nil {
		return err
	}
	if err := Compress(sealed, write); err != nil {
		return err
	}
	return sealed.Close()
}

// put stores a small object.
func (a Archive) put(ctx context.Context, name string, content []byte) (storedBytes int64, _ error) {
	var sealed bytes.Buffer
	if err := a.seal(&sealed, name, func(w io.Writer) error { _, err := w.Write(content); return err }); err != nil {
		return 0, err
	}
	// The kernel's buffers may take all of it at once, and so hide its progress.
	const slowestBytesPerSecond = 16 << 10
	ctx, cancel := context.WithTimeout(ctx, stallTimeout+time.Duration(sealed.Len()/slowestBytesPerSecond)*time.Second)
	defer cancel()
	return int64(sealed.Len()), a.Store.Put(ctx, a.path(name), sealed.Bytes())
}

// save stores an object of any size. The context that write is given has a [notify.Progress].
func (a Archive) save(ctx context.Context, name string, write func(context.Context, io.Writer) error) (int64, error) {
	ctx, cancel := notify.WithStallTimeout(ctx, stallTimeout)
	defer cancel()
	out := &upload{ctx: ctx}
	err := a.Store.Save(ctx, a.path(name), func(w io.Writer) error {
		out.to = w
		return a.seal(out, name, func(w io.Writer) error { return write(ctx, w) })
	})
	return out.bytes, err
}

// upload counts what is written, and stops when its context ends.
type upload struct {
	ctx   context.Context
	to    io.Writer
	bytes int64
}

func (u *upload) Write(p []byte) (int, error) {
	n, err := u.to.Write(p)
	u.bytes += int64(n)
	notify.Progress(u.ctx)()
	return n, cmp.Or(err, context.Cause(u.ctx))
}

// watched remembers why a reader failed, which tells the store's faults from the object's and from the caller's.
type watched struct {
	ctx  context.Context
	from io.Reader
	// onRead may be nil.
	onRead func(bytes int)
	err    error
}

func (w *watched) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
	notify.Progress(w.ctx)()
	if w.onRead != nil {
		w.onRead(n)
	}
	if err = cmp.Or(err, context.Cause(w.ctx)); err != nil && err != io.EOF { //nolint:errorlint // Readers return it bare.
		w.err = err
	}
	return n, err
}

// read gives an object's content to use, which gets no byte that has not been checked. onRead may be nil.
func (a Archive) read(ctx context.Context, name string, onRead func(bytes int), use func(io.Reader) error) error {
	// use may have to wait for a disk.
	ctx, cancel := notify.WithStallTimeout(ctx, 4*stallTimeout)
	defer cancel()
	content, _, err := a.Store.Open(ctx, a.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return a.damaged(name, errMissing)
	} else if err != nil {
		return err
	}
	defer func() { _ = content.Close() }() // it was only read
	stored, plain := &watched{ctx: ctx, from: content, onRead: onRead}, &watched{ctx: ctx}
	opened, err := age.Decrypt(stored, lock{a.Key, name})
	plain.err = err
	if err == nil {
		err = Decompress(opened, func(r io.Reader) error {
			plain.from = r
			if err := use(plain); err != nil {
				return err
			}
			_, err := io.Copy(io.Discard, plain)
			return err
		})
	}
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil || stored.err != nil:
		return fmt.Errorf("read %s: %w", name, cmp.Or(context.Cause(ctx), stored.err))
	case plain.err != nil:
		return a.damaged(name, plain.err)
	}
	return err
}

func (a Archive) damaged(name string, why error) error {
	return fmt.Errorf("%w: %s/%s: %w", ErrDamaged, a.Store, a.path(name), why)
}

// WriteLeap writes each frame of a leap behind its length.
func WriteLeap(w io.Writer, leap *volume.Leap) error {
	return leap.Encode(func(frame []byte) error {
		if err := binary.Write(w, binary.LittleEndian, uint32(len(frame))); err != nil {
			return err
		}
		_, err := w.Write(frame)
		return err
	})
}

// ApplyLeap reverses [WriteLeap].
func ApplyLeap(in io.Reader, v *volume.Volume) error {
	var frame []byte
	r := bufio.NewReader(in)
	return v.ApplyLeap(func() ([]byte, error) {
		var length uint32
		if err := binary.Read(r, binary.LittleEndian, &length); err != nil {
			return nil, err
		} else if length > volume.MaxFrameBytes {
			return nil, wire.ErrMalformed
		}
		frame = slices.Grow(frame[:0], int(length))[:length]
		_, err := io.ReadFull(r, frame)
		return frame, err
	})
}

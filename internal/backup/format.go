// Package backup keeps a service's snapshot outside the cluster, in a file or an
// S3-compatible store. Its [Store] keeps many objects in either, for package archive.
//
// A backup is one stream of compressed frames. Each ends with a SHA-256 of itself
// and of the sum before it, and an empty frame ends the stream. So a [Reader] hands
// out no byte that has not been checked, and finds a frame that was changed, moved
// or lost, and a stream that was cut short. The sums find accidents, not forgery.
//
// A backup appears at its [Place] whole or not at all. Memory is bounded by one
// frame, and for S3 by one part. No goroutine outlives the call that started it.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	magic       = "driftwell backup 1\n"
	frameBytes  = 1 << 20
	lengthBytes = 4
	// maxPackedBytes allows for a frame that does not compress.
	maxPackedBytes = frameBytes + frameBytes/64
)

// ErrDamaged reports a stream that is not what a [Writer] wrote.
var ErrDamaged = errors.New("the backup is damaged")

// chain is the sum of all the frames so far.
type chain [sha256.Size]byte

func (c *chain) add(frame []byte) {
	hash := sha256.New()
	hash.Write(c[:])
	hash.Write(frame)
	hash.Sum(c[:0])
}

// Writer turns a stream into a backup, which is whole only after [Writer.Finish].
type Writer struct {
	out          io.Writer
	encoder      *zstd.Encoder
	sum          chain
	plain, frame []byte
}

// NewWriter returns a Writer to out.
func NewWriter(out io.Writer) *Writer {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false)) // the options are valid
	return &Writer{out: out, encoder: encoder}
}

func (w *Writer) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := min(len(p)-written, frameBytes-len(w.plain))
		w.plain, written = append(w.plain, p[written:written+n]...), written+n
		if len(w.plain) == frameBytes {
			err = w.flush()
		}
	}
	return written, err
}

// Finish writes what is buffered, and the end.
func (w *Writer) Finish() error {
	if len(w.plain) > 0 {
		if err := w.flush(); err != nil {
			return err
		}
	}
	return w.flush()
}

func (w *Writer) flush() error {
	if w.frame == nil { // this is the first
		if _, err := io.WriteString(w.out, magic); err != nil {
			return err
		}
	}
	w.frame = append(w.frame[:0], make([]byte, lengthBytes)...)
	if len(w.plain) > 0 {
		w.frame = w.encoder.EncodeAll(w.plain, w.frame)
	}
	binary.LittleEndian.PutUint32(w.frame, uint32(len(w.frame)-lengthBytes))
	w.sum.add(w.frame)
	w.frame, w.plain = append(w.frame, w.sum[:]...), w.plain[:0]
	_, err := w.out.Write(w.frame)
	return err
}

// Reader reverses [Writer]. It returns [io.EOF] only for a backup that was whole.
type Reader struct {
	in            io.Reader
	decoder       *zstd.Decoder
	offset        int64 // of the next frame
	sum           chain
	frame, buffer []byte
	unread        []byte
	err           error
}

// NewReader fails at once if in is no backup.
func NewReader(in io.Reader) (*Reader, error) {
	head := make([]byte, len(magic))
	if _, err := io.ReadFull(in, head); err != nil && !isEnd(err) {
		return nil, err
	}
	if string(head) != magic {
		return nil, fmt.Errorf("%w, or is not one that this version of Driftwell can read", ErrDamaged)
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(4*frameBytes))
	return &Reader{in: in, decoder: decoder, offset: int64(len(magic)), frame: make([]byte, lengthBytes+maxPackedBytes+sha256.Size)}, err
}

func isEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

func (r *Reader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.unread, r.err = r.next()
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *Reader) next() (plain []byte, err error) {
	if err := r.fill(r.frame[:lengthBytes]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(r.frame)
	if length > maxPackedBytes {
		return nil, r.damaged("has an impossible length")
	}
	end := lengthBytes + int(length)
	if err := r.fill(r.frame[lengthBytes : end+sha256.Size]); err != nil {
		return nil, err
	}
	r.sum.add(r.frame[:end])
	if !bytes.Equal(r.sum[:], r.frame[end:end+sha256.Size]) {
		return nil, r.damaged("does not match its checksum")
	}
	if length == 0 {
		if n, _ := io.ReadFull(r.in, r.frame[:1]); n > 0 {
			return nil, r.damaged("should be the last")
		}
		return nil, io.EOF
	}
	r.buffer, err = r.decoder.DecodeAll(r.frame[lengthBytes:end], r.buffer[:0])
	if err != nil {
		return nil, r.damaged("cannot be decompressed")
	}
	r.offset += int64(end + sha256.Size)
	return r.buffer, nil
}

func (r *Reader) fill(p []byte) error {
	_, err := io.ReadFull(r.in, p)
	if isEnd(err) {
		return r.damaged("is cut short")
	}
	return err
}

func (r *Reader) damaged(how string) error {
	return fmt.Errorf("%w: the frame at byte %d %s", ErrDamaged, r.offset, how)
}

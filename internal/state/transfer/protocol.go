package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/reuse"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

// A message is a kind, a 32-bit length and a body. The source answers each
// stream's requests in order.
const (
	// askManifest pins the committed version, and is answered by its manifest's frames.
	askManifest byte = iota + 1
	// askUnpin releases that pin. It has no answer.
	askUnpin
	// askBlocks carries a request, and is answered by the blocks.
	askBlocks

	sayPlain
	sayCompressed
	// sayError gives the reason why the source is ending the stream.
	sayError

	// askDigests carries a request, and is answered by the SHA-256 of each of its extents.
	askDigests
	// tellHintsFetched says, on a feed, that all the hinted blocks have arrived. It has no answer.
	tellHintsFetched
)

const (
	headerBytes      = 5
	maxBodyBytes     = volume.MaxFrameBytes
	maxRequestBlocks = 64
	maxDigestBlocks  = 1024
)

func writeMessage(w io.Writer, buffer *[]byte, kind byte, body []byte) error {
	header := binary.LittleEndian.AppendUint32(append((*buffer)[:0], kind), uint32(len(body)))
	*buffer = append(header, body...)
	_, err := w.Write(*buffer)
	return err
}

// readMessage returns a body that is valid until buffer is used again. It
// returns io.EOF only between messages.
func readMessage(r io.Reader, buffer *[]byte) (kind byte, body []byte, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	length := int(binary.LittleEndian.Uint32(header[1:]))
	if length > maxBodyBytes {
		return 0, nil, fmt.Errorf("a message of %d bytes: %w", length, wire.ErrMalformed)
	}
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	_, err = io.ReadFull(r, *buffer)
	return header[0], *buffer, unexpected(err)
}

// unexpected turns the end of a stream into an error, where more was due.
func unexpected(err error) error {
	if err == io.EOF { //nolint:errorlint // Readers return it bare.
		return io.ErrUnexpectedEOF
	}
	return err
}

// request asks for blocks: of a version that another stream pins, or else the newest.
type request struct {
	kind    byte // askBlocks or askDigests
	pinned  bool
	version id.Version
	extents []volume.Extent
}

func (q request) bytes() (n int) {
	for _, e := range q.extents {
		n += int(e.Count) * volume.BlockSize
	}
	return n
}

// each calls visit with each extent and its part of data, which has room for all the request's blocks.
func (q request) each(data []byte, visit func(volume.Extent, []byte) error) error {
	if len(data) != q.bytes() {
		return fmt.Errorf("%d bytes in answer to a request for %d: %w", len(data), q.bytes(), wire.ErrMalformed)
	}
	for _, e := range q.extents {
		if err := visit(e, data[:e.Count*volume.BlockSize]); err != nil {
			return err
		}
		data = data[e.Count*volume.BlockSize:]
	}
	return nil
}

func (q request) encode() []byte {
	var w wire.Writer
	w.Bool(q.pinned)
	w.Uint(uint64(q.version))
	for _, e := range q.extents {
		w.Uint(uint64(e.Inode))
		w.Uint(uint64(e.First))
		w.Uint(uint64(e.Count))
	}
	return w
}

func (q request) maxBlocks() int64 {
	if q.kind == askDigests {
		return maxDigestBlocks
	}
	return maxRequestBlocks
}

// split returns requests like q that between them have all the extents.
func (q request) split(extents []volume.Extent) (requests []request) {
	for len(extents) > 0 {
		n := 0
		for blocks := int64(0); n < len(extents) && blocks+extents[n].Count <= q.maxBlocks(); n++ {
			blocks += extents[n].Count
		}
		q.extents, extents = extents[:n], extents[n:]
		requests = append(requests, q)
	}
	return requests
}

func decodeRequest(kind byte, body []byte) (request, error) {
	r := wire.NewReader(body)
	q := request{kind: kind, pinned: r.Bool(), version: id.Version(r.Uint())}
	for room := uint64(q.maxBlocks()); r.Len() > 0; {
		ino, first, count := r.Uint(), r.Uint(), r.Uint()
		if first > volume.MaxFileBytes/volume.BlockSize || count == 0 || count > min(room, maxRequestBlocks) {
			r.Fail()
		}
		room -= count
		q.extents = append(q.extents, volume.Extent{Inode: volume.Inode(ino), Range: volume.Range{First: int64(first), Count: int64(count)}})
	}
	return q, r.Finish()
}

// codecConcurrency bounds the cores and memory that all copies on a node take.
const codecConcurrency = 4

// The options are constant and valid, so neither constructor can fail.
var (
	codecTurns = make(chan struct{}, codecConcurrency)
	encoders   = reuse.Stack[*zstd.Encoder]{Max: codecConcurrency, New: func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(maxBodyBytes), zstd.WithEncoderConcurrency(1))
		return encoder
	}}
	decoders = reuse.Stack[*zstd.Decoder]{Max: codecConcurrency, New: func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBodyBytes), zstd.WithDecoderConcurrency(1))
		return decoder
	}}
)

func compress(dst, body []byte) []byte {
	codecTurns <- struct{}{}
	defer func() { <-codecTurns }()
	encoder := encoders.Take()
	defer encoders.Put(encoder)
	return encoder.EncodeAll(body, dst)
}

func digestOf(data []byte) [sha256.Size]byte {
	codecTurns <- struct{}{}
	defer func() { <-codecTurns }()
	return sha256.Sum256(data)
}

func decompress(dst, body []byte) ([]byte, error) {
	codecTurns <- struct{}{}
	defer func() { <-codecTurns }()
	decoder := decoders.Take()
	defer decoders.Put(decoder)
	return decoder.DecodeAll(body, dst)
}

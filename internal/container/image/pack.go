package image

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/zstd"
)

// A pack is one zstd stream of sections: the configuration, then each layer as
// a plain tar. A section is a run of chunks, each after its length as four
// bytes, and ends with an empty one; so no size need be known in advance.
const (
	chunkBytes     = 256 << 10
	maxConfigBytes = 8 << 20
	maxWindowBytes = 64 << 20
)

// Pack writes the image that ref names to w, in the form that [Store.Put]
// takes, and returns its digest. Ref is the path of a `docker save` archive or
// an OCI archive (either may be gzipped), the path of an OCI layout, or a
// registry reference, for which Docker's saved credentials are used.
func Pack(ctx context.Context, ref string, w io.Writer) (digest string, err error) {
	err = withImage(ctx, ref, func(img v1.Image) (err error) {
		digest, err = writePack(ctx, img, w)
		return err
	})
	return digest, err
}

func writePack(ctx context.Context, img v1.Image, w io.Writer) (_ string, err error) {
	raw, err := img.RawConfigFile()
	if err != nil {
		return "", err
	}
	config, err := v1.ParseConfigFile(bytes.NewReader(raw))
	if err != nil {
		return "", invalid("configuration: %w", err)
	}
	layers, err := img.Layers()
	if err != nil {
		return "", err
	}
	if len(layers) != len(config.RootFS.DiffIDs) {
		return "", invalid("it has %d layers and its configuration lists %d", len(layers), len(config.RootFS.DiffIDs))
	}
	out, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	digest, err := writeSection(ctx, out, bytes.NewReader(raw))
	if err != nil {
		return "", err
	}
	for i, layer := range layers {
		if err := writeLayer(ctx, out, layer, config.RootFS.DiffIDs[i]); err != nil {
			return "", fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return digest.String(), nil
}

func writeLayer(ctx context.Context, w io.Writer, layer v1.Layer, want v1.Hash) error {
	content, err := layer.Uncompressed()
	if err != nil {
		return err
	}
	defer func() { _ = content.Close() }()
	got, err := writeSection(ctx, w, &budget{left: defaultMaxBytes, r: content})
	if err == nil && got != want {
		return invalid("its hash is %s, not %s", got, want)
	}
	return err
}

// writeSection copies r to w as one section and returns the hash of its content.
func writeSection(ctx context.Context, w io.Writer, r io.Reader) (v1.Hash, error) {
	chunks := chunkWriter{ctx, w}
	hash, _, err := v1.SHA256(io.TeeReader(r, chunks))
	if err != nil {
		return hash, err
	}
	return hash, binary.Write(w, binary.BigEndian, uint32(0))
}

type chunkWriter struct {
	ctx context.Context
	w   io.Writer
}

func (c chunkWriter) Write(p []byte) (int, error) {
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	for done := 0; done < len(p); done += chunkBytes {
		chunk := p[done:min(len(p), done+chunkBytes)]
		if err := binary.Write(c.w, binary.BigEndian, uint32(len(chunk))); err != nil {
			return done, err
		}
		if _, err := c.w.Write(chunk); err != nil {
			return done, err
		}
	}
	return len(p), nil
}

// section reads one section of a pack.
type section struct {
	r     io.Reader
	left  uint32 // bytes of the current chunk
	ended bool
}

func (s *section) Read(p []byte) (int, error) {
	if s.left == 0 && !s.ended {
		if err := binary.Read(s.r, binary.BigEndian, &s.left); err != nil {
			return 0, unexpected(err)
		}
		s.ended = s.left == 0
	}
	if s.ended {
		return 0, io.EOF
	}
	n, err := s.r.Read(p[:min(len(p), int(s.left))])
	s.left -= uint32(n)
	return n, unexpected(err)
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// budget is a reader that fails, rather than ends, when too much has been read.
type budget struct {
	left int64
	r    io.Reader
}

func (b *budget) Read(p []byte) (int, error) {
	n, err := b.r.Read(p)
	if b.left -= int64(n); b.left < 0 {
		return 0, invalid("it is larger than the limit")
	}
	return n, err
}

// sparing is a reader of what is to be written in dir. It fails before that disk is full.
type sparing struct {
	r      io.Reader
	dir    string
	limits Limits
}

func (s sparing) Read(p []byte) (int, error) {
	if err := s.limits.checkRoom(s.dir); err != nil {
		return 0, err
	}
	return s.r.Read(p)
}

// checkLayer reads a layer only to compare its hash.
func checkLayer(r io.Reader, want v1.Hash) error {
	got, _, err := v1.SHA256(r)
	if err == nil && got != want {
		return invalid("its hash is %s, not %s", got, want)
	}
	return err
}

// readPack checks the pack in r against digest, gives each layer to takeLayer
// with the hash that it must have, and returns the configuration.
func readPack(r io.Reader, digest string, limits Limits, takeLayer func(io.Reader, v1.Hash) error) ([]byte, error) {
	configBytes, windowBytes := int64(maxConfigBytes), uint64(maxWindowBytes)
	if limits.strict {
		configBytes, windowBytes = strictConfigBytes, strictWindowBytes
	}
	plain, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	stream := &budget{left: limits.MaxBytes, r: plain}
	var raw bytes.Buffer
	got, _, err := v1.SHA256(io.TeeReader(&budget{left: configBytes, r: &section{r: stream}}, &raw))
	if err != nil {
		return nil, fmt.Errorf("configuration: %w", err)
	}
	if got.String() != digest {
		return nil, invalid("its digest is %s", got)
	}
	config, err := v1.ParseConfigFile(bytes.NewReader(raw.Bytes()))
	if err != nil {
		return nil, invalid("configuration: %w", err)
	}
	if err := checkPlatform(config); err != nil {
		return nil, err
	}
	for i, want := range config.RootFS.DiffIDs {
		if err := takeLayer(&section{r: stream}, want); err != nil {
			return nil, fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	// Reading to the end also makes the decoder check the stream's own checksum.
	if _, err := io.Copy(io.Discard, &budget{r: plain}); err != nil {
		return nil, fmt.Errorf("after the last layer: %w", err)
	}
	return raw.Bytes(), nil
}

package image

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/zstd"
)

// A pack is one zstd stream of sections: the configuration, then each layer as
// a plain tar. A section is a run of chunks, each after its length as four
// bytes, and ends with an empty one; so no size need be known in advance.
// With sidecars, it begins with an [index], and then has those sections for each image in turn.
const (
	chunkBytes     = 256 << 10
	maxConfigBytes = 8 << 20
	maxWindowBytes = 64 << 20
)

// Pack writes the image that ref names to w, in the form that [Store.Put]
// takes, and returns its digest. Ref is the path of a `docker save` archive or
// an OCI archive (either may be gzipped), the path of an OCI layout, or a
// registry reference, for which Docker's saved credentials are used.
// Sidecars has more such references, by the sidecars' names, and may be nil.
func Pack(ctx context.Context, ref string, sidecars map[string]string, w io.Writer) (digest string, err error) {
	refs := map[string]string{appName: ref}
	maps.Copy(refs, sidecars)
	return packAll(ctx, refs, runtime.GOARCH, map[string]v1.Image{}, w)
}

// packAll packs the images that refs names, with those that are open already.
func packAll(
	ctx context.Context, refs map[string]string, arch string, images map[string]v1.Image, w io.Writer,
) (digest string, err error) {
	err = withImages(ctx, refs, arch, images, func() (err error) {
		digest, err = writePack(ctx, images, w)
		return err
	})
	return digest, err
}

// writePack takes images by their containers' names.
func writePack(ctx context.Context, images map[string]v1.Image, w io.Writer) (digest string, err error) {
	out, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	if len(images) == 1 {
		return writeImage(ctx, images[appName], out)
	}
	if digest, err = writeIndex(ctx, images, out); err != nil {
		return "", err
	}
	for _, name := range slices.Sorted(maps.Keys(images)) {
		if _, err := writeImage(ctx, images[name], out); err != nil {
			return "", ofContainer(name, err)
		}
	}
	return digest, nil
}

func writeImage(ctx context.Context, img v1.Image, out io.Writer) (string, error) {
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
	plain, err := plainLayer(content)
	if err != nil {
		return err
	}
	got, err := writeSection(ctx, w, &budget{left: defaultMaxBytes, r: plain})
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
	b.left -= int64(n)
	if b.left < 0 {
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
func checkLayer(_ string, r io.Reader, want v1.Hash) error {
	got, _, err := v1.SHA256(r)
	if err == nil && got != want {
		return invalid("its hash is %s, not %s", got, want)
	}
	return err
}

// layerTaker is given each layer of an image, with the name of its container and the hash that it must have.
type layerTaker func(container string, layer io.Reader, want v1.Hash) error

// CheckPack reads a pack as a store would, and keeps nothing.
func CheckPack(r io.Reader, digest string) error {
	_, err := readPack(r, digest, Limits{MaxBytes: math.MaxInt64 / 2}, checkLayer)
	return err
}

// CheckForeignPack is [CheckPack] at a machine that will not run the image, whose platform may so be any.
func CheckForeignPack(r io.Reader, digest string) error {
	_, err := readPack(r, digest, Limits{MaxBytes: math.MaxInt64 / 2, anyPlatform: true}, checkLayer)
	return err
}

// readPack checks the pack in r against digest, and returns each container's configuration.
func readPack(r io.Reader, digest string, limits Limits, takeLayer layerTaker) (map[string][]byte, error) {
	configBytes, windowBytes := int64(maxConfigBytes), uint64(maxWindowBytes)
	if limits.strict {
		configBytes, windowBytes = strictConfigBytes, strictWindowBytes
	}
	packed := &budget{left: math.MaxInt64, r: r}
	plain, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	content := &budget{left: limits.MaxBytes, r: plain}
	pack := packReader{
		stream: content, configs: budget{left: configBytes}, takeLayer: takeLayer, anyPlatform: limits.anyPlatform,
	}
	configs, err := pack.readImages(digest)
	if err != nil {
		return nil, err
	}
	// Reading to the end also makes the decoder check the stream's own checksum.
	if _, err := io.Copy(io.Discard, &budget{r: plain}); err != nil {
		return nil, fmt.Errorf("after the last layer: %w", err)
	}
	// The digest does not cover the compression, and whoever sends the image next is given this pack.
	if packedBytes, plainBytes := math.MaxInt64-packed.left, limits.MaxBytes-content.left; limits.strict && packedBytes > plainBytes+plainBytes/256+4096 {
		return nil, invalid("its pack is larger than its content")
	}
	return configs, nil
}

type packReader struct {
	stream io.Reader
	// configs is for all of the pack's configurations together.
	configs     budget
	takeLayer   layerTaker
	anyPlatform bool
}

func (p *packReader) readImages(digest string) (map[string][]byte, error) {
	first, err := p.readConfig(digest)
	if err != nil {
		return nil, err
	}
	digests, err := parseIndex(first)
	if err != nil {
		return nil, err
	} else if digests == nil {
		return map[string][]byte{appName: first}, p.readLayers(appName, first)
	}
	configs := map[string][]byte{}
	for _, name := range slices.Sorted(maps.Keys(digests)) {
		configs[name], err = p.readConfig(digests[name])
		if err == nil {
			err = p.readLayers(name, configs[name])
		}
		if err != nil {
			return nil, ofContainer(name, err)
		}
	}
	return configs, nil
}

func (p *packReader) readConfig(digest string) ([]byte, error) {
	var raw bytes.Buffer
	p.configs.r = &section{r: p.stream}
	got, _, err := v1.SHA256(io.TeeReader(&p.configs, &raw))
	if err != nil {
		return nil, fmt.Errorf("configuration: %w", err)
	}
	if got.String() != digest {
		return nil, invalid("its digest is %s", got)
	}
	return raw.Bytes(), nil
}

func (p *packReader) readLayers(container string, rawConfig []byte) error {
	config, err := v1.ParseConfigFile(bytes.NewReader(rawConfig))
	if err != nil {
		return invalid("configuration: %w", err)
	}
	if err := checkPlatform(config); err != nil && !p.anyPlatform {
		return err
	}
	for i, want := range config.RootFS.DiffIDs {
		if err := p.takeLayer(container, &section{r: p.stream}, want); err != nil {
			return fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return nil
}

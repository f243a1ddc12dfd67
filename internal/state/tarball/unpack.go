package tarball

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
)

var (
	errDevice       = errors.New("only files, directories, links and named pipes can be replicated")
	errEscapes      = errors.New("the path leads outside the archive")
	errNotInArchive = errors.New("that is left out or not in the archive")
	// Package tar shows a hole only as zeros, so a few bytes could stand for hours of reading.
	errGNUSparse = errors.New("GNU tar's sparse files are not supported")
)

// tree is where a stream is unpacked. Every place is in a directory that makeDir has accepted.
type tree interface {
	// makeDir accepts a directory that is there, and nothing else that is.
	makeDir(d *directory) error
	// create makes any other file of e's type and size, which is the current file until the next call.
	create(e entry) error
	// writeAt writes to the current file, where it is still all zeros.
	writeAt(p []byte, offset int64) error
	// reserve keeps room for bytes of the current file.
	reserve(offset, length int64) error
	link(from, to place) error
	// setAttrs applies e's mode, owner and time.
	setAttrs(e entry) error
	setXattrs(at place, all map[string]string) error
	// ended comes after the whole stream, and before the directories get their attributes.
	ended(ctx context.Context) error
}

// unpackedDir keeps a directory's attributes, which are set last, because filling it would change
// its time, and its mode may forbid that. One that the stream does not list has a zero mode here.
type unpackedDir struct {
	*directory
	mode, uid, gid uint32
	// skips says that its contents are left out.
	skips bool
	mtime int64
}

type unpacker struct {
	tree   tree
	skip   []string
	buffer []byte

	source *countingReader

	dirs    []unpackedDir // by number
	numbers map[place]int
	skipped int   // of those directories
	current entry // a regular file that may get more data
	// reservedEnd is the block after the last that it has had reserved.
	reservedEnd int64
}

// maxSkippedDirs bounds the directories that are left out, which take memory and no quota.
const maxSkippedDirs = 1 << 18

// unpack fills a tree from a stream, leaving out the contents of the skipped directories.
func unpack(ctx context.Context, r io.Reader, t tree, skip []string) error {
	u := newUnpacker(t, skip)
	return u.run(ctx, r, u.add)
}

func newUnpacker(t tree, skip []string) *unpacker {
	return &unpacker{
		tree: t, skip: skip, buffer: make([]byte, bufferBytes),
		dirs: []unpackedDir{{directory: rootPlace.asDirectory(0)}}, numbers: map[place]int{rootPlace: 0},
	}
}

// run gives add each entry of a stream.
func (u *unpacker) run(
	ctx context.Context, r io.Reader, add func(context.Context, *tar.Header, io.Reader) error,
) error {
	u.source = &countingReader{r: r}
	err := eachEntry(u.source, func(h *tar.Header, data io.Reader) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := add(ctx, h, data); err != nil {
			return fmt.Errorf("%.4096s: %w", h.Name, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return u.finish(ctx)
}

// eachEntry reads one tar up to its end marker. use must read all of each entry's bytes, or those would pass for that.
func eachEntry(source *countingReader, use func(h *tar.Header, data io.Reader) error) error {
	for in := tar.NewReader(source); ; {
		before := source.bytes
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			// Package tar takes a missing end marker for a proper end.
			if source.bytes-before < endMarkerBytes {
				return fmt.Errorf("the archive has no end marker: %w", io.ErrUnexpectedEOF)
			}
			return nil
		}
		if err == nil {
			err = use(h, in)
		}
		if err != nil {
			return err
		}
	}
}

func discardEntry(data io.Reader) error {
	_, err := io.Copy(io.Discard, data)
	return err
}

const endMarkerBytes = 1024

type countingReader struct {
	r     io.Reader
	bytes int64
}

func (c *countingReader) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	c.bytes += int64(n)
	return n, err
}

// locate returns the place that a stream's name stands for. If makes is set, it makes
// the directories on the way, which a stream need not list.
func (u *unpacker) locate(name string, makes bool) (place, error) {
	dir := u.dirs[0].directory
	if rest, ok := strings.CutPrefix(name, numberedPrefix); ok {
		text, rest, _ := strings.Cut(rest, "/")
		number, err := strconv.Atoi(text)
		if err != nil || number < 0 || number >= len(u.dirs) || rest == "" {
			return place{}, errEscapes
		}
		dir, name = u.dirs[number].directory, rest
	}
	switch {
	case len(strings.TrimSuffix(name, "/")) > maxPathBytes:
		return place{}, syscall.ENAMETOOLONG
	case path.IsAbs(name) || slices.Contains(strings.Split(name, "/"), ".."):
		return place{}, errEscapes
	}
	if name = path.Clean(name); name == rootPath {
		return dir.place, nil
	}
	for {
		first, rest, more := strings.Cut(name, "/")
		if len(first) > volume.MaxNameBytes {
			return place{}, syscall.ENAMETOOLONG
		}
		at := place{dir, first}
		if !more {
			at.name = strings.Clone(first) // or it would keep its whole header in memory
			return at, nil
		}
		if _, known := u.numbers[at]; !known && !makes {
			return place{}, errNotInArchive
		}
		number, err := u.makeDir(at)
		if err != nil {
			return place{}, err
		}
		dir, name = u.dirs[number].directory, rest
	}
}

// skips reports whether a place is left out.
func (u *unpacker) skips(at place) bool { return at.dir != nil && u.dirs[at.dir.number].skips }

func (u *unpacker) add(ctx context.Context, h *tar.Header, data io.Reader) error {
	if h.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	at, err := u.locate(h.Name, true)
	if err != nil {
		return err
	}
	if u.skips(at) && h.Typeflag != tar.TypeDir { // a directory still takes its number
		// Left for the next header to skip, these bytes would pass for an end marker.
		return u.read(ctx, h.Size, data, func([]byte, int64) error { return nil })
	}
	if offset, ok := h.PAXRecords[offsetRecord]; ok {
		return u.addRun(ctx, at, offset, h, data)
	}
	if err := u.finishFile(); err != nil {
		return err
	}
	if at == rootPlace && h.Typeflag != tar.TypeDir {
		return syscall.EISDIR
	}
	if h.Typeflag == tar.TypeLink {
		return u.addLink(h.Linkname, at)
	}
	e, err := describe(at, h)
	if err != nil {
		return err
	}
	if e.is(syscall.S_IFDIR) {
		number, err := u.makeDir(at)
		if err == nil {
			dir := &u.dirs[number]
			dir.mode, dir.uid, dir.gid, dir.mtime = e.mode, e.uid, e.gid, e.mtime
			err = u.setXattrs(e, h)
		}
		return err
	}
	if err := u.tree.create(e); err != nil {
		return err
	}
	if err := u.setXattrs(e, h); err != nil {
		return err
	}
	if !e.is(syscall.S_IFREG) {
		return u.tree.setAttrs(e)
	}
	u.current, u.reservedEnd = e, 0
	return u.fill(ctx, 0, h, data)
}

// unixNanos stops at the times that a volume can hold.
func unixNanos(t time.Time) int64 {
	return int64(t.Sub(time.Unix(0, 0))) // which saturates
}

func describe(at place, h *tar.Header) (e entry, err error) {
	if h.Uid < 0 || h.Gid < 0 || max(h.Uid, h.Gid) >= math.MaxUint32 {
		return e, fmt.Errorf("owner %d:%d is out of range", h.Uid, h.Gid)
	}
	e = entry{place: at, mode: uint32(h.Mode & 0o7777), uid: uint32(h.Uid), gid: uint32(h.Gid), mtime: unixNanos(h.ModTime)}
	switch h.Typeflag {
	case tar.TypeDir:
		e.mode |= syscall.S_IFDIR
	case tar.TypeSymlink:
		e.mode, e.target = e.mode|syscall.S_IFLNK, h.Linkname
	case tar.TypeFifo:
		e.mode |= syscall.S_IFIFO
	case tar.TypeChar:
		e.mode, e.whiteout = e.mode|volume.WhiteoutMode, true
		if h.Devmajor != 0 || h.Devminor != 0 {
			err = errDevice
		}
	case tar.TypeReg, tar.TypeGNUSparse:
		e.mode, e.size = e.mode|syscall.S_IFREG, h.Size
		if size, ok := h.PAXRecords[sizeRecord]; ok {
			e.size, err = strconv.ParseInt(size, 10, 64)
		}
	default:
		err = errDevice
	}
	return e, err
}

// makeDir returns the number of a directory, which it makes if it is new.
func (u *unpacker) makeDir(at place) (int, error) {
	if number, known := u.numbers[at]; known {
		return number, nil
	}
	at.name = strings.Clone(at.name)
	dir := unpackedDir{directory: at.asDirectory(len(u.dirs)), skips: u.skips(at)}
	if dir.skips {
		u.skipped++
		if u.skipped > maxSkippedDirs {
			return 0, errors.New("the scratch directories hold too many others; empty them first")
		}
	} else {
		if err := u.tree.makeDir(dir.directory); err != nil {
			return 0, fmt.Errorf("make directory %s: %w", at, err)
		}
		dir.skips = dir.isAmong(u.skip)
	}
	u.numbers[at], u.dirs = dir.number, append(u.dirs, dir)
	return dir.number, nil
}

func (d *directory) isAmong(paths []string) bool {
	return d.place != rootPlace && slices.ContainsFunc(paths, func(other string) bool {
		other = path.Clean(other)
		return len(other) == d.pathBytes && other == d.String()
	})
}

func (u *unpacker) addLink(target string, at place) error {
	from, err := u.locate(target, false)
	if err == nil && (from == rootPlace || u.skips(from)) {
		err = errNotInArchive
	}
	if err != nil {
		return fmt.Errorf("it is a hard link to %.4096s: %w", target, err)
	}
	return u.tree.link(from, at)
}

func (u *unpacker) addRun(ctx context.Context, at place, offsetText string, h *tar.Header, data io.Reader) error {
	offset, err := strconv.ParseInt(offsetText, 10, 64)
	if err != nil {
		return err
	}
	if at != u.current.place {
		return errors.New("data comes apart from its file")
	}
	return u.fill(ctx, offset, h, data)
}

func (u *unpacker) fill(ctx context.Context, offset int64, h *tar.Header, data io.Reader) error {
	if offset < 0 || h.Size > u.current.size || offset > u.current.size-h.Size {
		return errors.New("data lies outside its file")
	}
	if err := u.reserve(h.PAXRecords[reservedRecord]); err != nil {
		return err
	}
	return u.read(ctx, h.Size, data, func(p []byte, done int64) error { return u.writeData(p, offset+done) })
}

// reserve takes runs only in order, so that a short stream cannot ask for the same work again and again.
func (u *unpacker) reserve(list string) error {
	blocks := u.current.size/volume.BlockSize + min(u.current.size%volume.BlockSize, 1)
	for run := range slices.Chunk(strings.Fields(list), 2) {
		first, firstErr := strconv.ParseInt(run[0], 10, 64)
		count, countErr := strconv.ParseInt(run[len(run)-1], 10, 64)
		if firstErr != nil || countErr != nil || len(run) != 2 || first < u.reservedEnd || count <= 0 || count > blocks-first {
			return errors.New("reserved room is out of order, or lies outside its file")
		}
		if err := u.tree.reserve(first*volume.BlockSize, count*volume.BlockSize); err != nil {
			return err
		}
		u.reservedEnd = first + count
	}
	return nil
}

var zeroBlock [volume.BlockSize]byte

// writeData leaves out the blocks that are all zeros, so that they stay holes, which take quota only if they are reserved.
func (u *unpacker) writeData(p []byte, offset int64) error {
	for start := 0; start < len(p); {
		end := start
		for end < len(p) && !bytes.HasPrefix(zeroBlock[:], p[end:min(end+len(zeroBlock), len(p))]) {
			end = min(end+len(zeroBlock), len(p))
		}
		if end > start {
			if err := u.tree.writeAt(p[start:end], offset+int64(start)); err != nil {
				return err
			}
		}
		start = end + len(zeroBlock)
	}
	return nil
}

func (u *unpacker) read(ctx context.Context, length int64, data io.Reader, use func(p []byte, done int64) error) error {
	for done := int64(0); done < length; done += bufferBytes {
		if err := ctx.Err(); err != nil {
			return err
		}
		part := u.buffer[:min(length-done, bufferBytes)]
		before := u.source.bytes
		if _, err := io.ReadFull(data, part); err != nil {
			return err
		}
		if u.source.bytes-before < int64(len(part)) {
			return errGNUSparse
		}
		if err := use(part, done); err != nil {
			return err
		}
	}
	return nil
}

func (u *unpacker) finishFile() error {
	e := u.current
	if e.mode == 0 {
		return nil
	}
	u.current = entry{}
	return u.setAttrs(e)
}

func (u *unpacker) setAttrs(e entry) error {
	if err := u.tree.setAttrs(e); err != nil {
		return fmt.Errorf("set the attributes of %s: %w", e.place, err)
	}
	return nil
}

func (u *unpacker) finish(ctx context.Context) error {
	if err := u.finishFile(); err != nil {
		return err
	}
	if err := u.tree.ended(ctx); err != nil {
		return err
	}
	for _, dir := range slices.Backward(u.dirs) {
		if dir.mode == 0 || u.skips(dir.place) {
			continue
		}
		if err := u.setAttrs(entry{place: dir.place, mode: dir.mode, uid: dir.uid, gid: dir.gid, mtime: dir.mtime}); err != nil {
			return err
		}
	}
	return nil
}

package archive

import (
	"archive/tar"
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
)

var (
	errDevice  = errors.New("only files, directories, links and named pipes can be replicated")
	errEscapes = errors.New("the path leads outside the archive")
	// Package tar shows a hole only as zeros, so a few bytes could stand for hours of reading.
	errGNUSparse = errors.New("GNU tar's sparse files are not supported")
)

// tree is where a stream is unpacked. Every path is clean and local, and leads
// through nothing but directories that create has accepted.
type tree interface {
	// create makes a file of e's type and size, which is the current file until the
	// next call. It accepts a directory that is there, and nothing else that is.
	create(e entry) error
	// writeAt writes to the current file, where it is still all zeros.
	writeAt(p []byte, offset int64) error
	link(oldPath, newPath string) error
	// setAttrs applies e's mode, owner and time.
	setAttrs(e entry) error
}

type unpacker struct {
	tree   tree
	skip   []string
	buffer []byte

	source *countingReader

	// Attributes are set last, because filling a file or a directory would change
	// its time, and its mode may forbid that. A directory that the stream does not
	// list has a zero mode here.
	dirs     []entry
	dirIndex map[string]int // by path
	paths    pathBudget
	current  entry // a regular file that may get more data
}

// unpack fills a tree from a stream, leaving out the skipped directories.
func unpack(ctx context.Context, r io.Reader, t tree, skip []string) error {
	source := &countingReader{r: r}
	u := unpacker{
		tree: t, skip: skip, buffer: make([]byte, bufferBytes), source: source,
		dirs: []entry{{path: rootPath}}, dirIndex: map[string]int{rootPath: 0},
	}
	in := tar.NewReader(source)
	for ctx.Err() == nil {
		before := source.bytes
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			// Package tar takes a missing end marker for a proper end.
			if source.bytes-before < endMarkerBytes {
				return fmt.Errorf("the archive has no end marker: %w", io.ErrUnexpectedEOF)
			}
			return u.finish()
		}
		if err != nil {
			return err
		}
		if err := u.add(ctx, h, in); err != nil {
			return fmt.Errorf("%.4096s: %w", h.Name, err)
		}
	}
	return ctx.Err()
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

// maxPathBytes is PATH_MAX. It also bounds how deep a stream can make us recurse.
const maxPathBytes = 4096

func localPath(name string) (string, error) {
	switch {
	case len(name) > maxPathBytes:
		return "", syscall.ENAMETOOLONG
	case path.IsAbs(name) || slices.Contains(strings.Split(name, "/"), ".."):
		return "", errEscapes
	}
	return path.Clean(name), nil
}

func (u *unpacker) skips(name string) bool {
	return slices.ContainsFunc(u.skip, func(dir string) bool { return strings.HasPrefix(name, path.Clean(dir)+"/") })
}

func (u *unpacker) add(ctx context.Context, h *tar.Header, data io.Reader) error {
	if h.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	name, err := localPath(h.Name)
	if err != nil {
		return err
	}
	if u.skips(name) {
		// Left for the next header to skip, these bytes would pass for an end marker.
		return u.read(ctx, h.Size, data, func([]byte, int64) error { return nil })
	}
	if offset, ok := h.PAXRecords[offsetRecord]; ok {
		return u.addRun(ctx, name, offset, h.Size, data)
	}
	if err := u.finishFile(); err != nil {
		return err
	}
	if err := u.makeDir(path.Dir(name)); err != nil {
		return err
	}
	if h.Typeflag == tar.TypeLink {
		return u.addLink(h.Linkname, name)
	}
	e, err := describe(name, h)
	if err != nil {
		return err
	}
	if e.is(syscall.S_IFDIR) {
		if err := u.makeDir(name); err != nil {
			return err
		}
		dir := &u.dirs[u.dirIndex[name]]
		e.path = dir.path
		*dir = e
		return nil
	}
	if err := u.tree.create(e); err != nil {
		return err
	}
	if !e.is(syscall.S_IFREG) {
		return u.tree.setAttrs(e)
	}
	u.current = e
	return u.fill(ctx, 0, h.Size, data)
}

func describe(name string, h *tar.Header) (e entry, err error) {
	if h.Uid < 0 || h.Gid < 0 || max(h.Uid, h.Gid) >= math.MaxUint32 {
		return e, fmt.Errorf("owner %d:%d is out of range", h.Uid, h.Gid)
	}
	e = entry{path: name, mode: uint32(h.Mode & 0o7777), uid: uint32(h.Uid), gid: uint32(h.Gid), mtime: h.ModTime.UnixNano()}
	switch h.Typeflag {
	case tar.TypeDir:
		e.mode |= syscall.S_IFDIR
	case tar.TypeSymlink:
		e.mode, e.target = e.mode|syscall.S_IFLNK, h.Linkname
	case tar.TypeFifo:
		e.mode |= syscall.S_IFIFO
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

// makeDir makes a directory and its parents, which a stream need not list.
func (u *unpacker) makeDir(name string) error {
	if u.isDir(name) {
		return nil
	}
	if err := u.makeDir(path.Dir(name)); err != nil {
		return err
	}
	if err := u.tree.create(entry{path: name, mode: syscall.S_IFDIR | 0o755}); err != nil {
		return fmt.Errorf("make directory %s: %w", name, err)
	}
	name = strings.Clone(name) // or it would keep its whole header in memory
	u.dirIndex[name], u.dirs = len(u.dirs), append(u.dirs, entry{path: name})
	return u.paths.charge(name)
}

func (u *unpacker) isDir(name string) bool {
	_, ok := u.dirIndex[name]
	return ok
}

func (u *unpacker) addLink(target, name string) error {
	target, err := localPath(target)
	if err != nil {
		return err
	}
	if !u.isDir(path.Dir(target)) || u.skips(target) {
		return fmt.Errorf("it is a hard link to %s, which is left out or not in the archive", target)
	}
	return u.tree.link(target, name)
}

func (u *unpacker) addRun(ctx context.Context, name, offsetText string, length int64, data io.Reader) error {
	offset, err := strconv.ParseInt(offsetText, 10, 64)
	if err != nil {
		return err
	}
	if name != u.current.path {
		return errors.New("data comes apart from its file")
	}
	return u.fill(ctx, offset, length, data)
}

func (u *unpacker) fill(ctx context.Context, offset, length int64, data io.Reader) error {
	if offset < 0 || length > u.current.size || offset > u.current.size-length {
		return errors.New("data lies outside its file")
	}
	return u.read(ctx, length, data, func(p []byte, done int64) error { return u.tree.writeAt(p, offset+done) })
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
	if e.path == "" {
		return nil
	}
	u.current = entry{}
	return u.setAttrs(e)
}

func (u *unpacker) setAttrs(e entry) error {
	if err := u.tree.setAttrs(e); err != nil {
		return fmt.Errorf("set the attributes of %s: %w", e.path, err)
	}
	return nil
}

func (u *unpacker) finish() error {
	if err := u.finishFile(); err != nil {
		return err
	}
	for _, e := range slices.Backward(u.dirs) {
		if e.mode == 0 {
			continue
		}
		if err := u.setAttrs(e); err != nil {
			return err
		}
	}
	return nil
}

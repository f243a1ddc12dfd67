package tarball

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/xattr"
)

// Smaller holes travel as zeros, which keeps most streams plain tar.
const minHoleBytes = 1 << 20

// maxListedRuns bounds one record of reserved blocks. A file with more has so many holes that it has further entries anyway.
const maxListedRuns = 4096

// entry describes one name in a tree.
type entry struct {
	place
	mode, uid, gid uint32
	mtime          int64
	size           int64
	storedBytes    int64  // less than size if there are holes
	target         string // of a symbolic link
	whiteout       bool   // it is the character device 0:0
	literal        bool   // see literalRecord
	xattrs         map[string]string
	// identity is the same for all names of a file, and zero if it has only one.
	identity [2]uint64
}

func (e entry) is(kind uint32) bool { return e.mode&syscall.S_IFMT == kind }

// contents is an open regular file.
type contents interface {
	io.ReaderAt
	// nextData returns the first run of data at or after offset, or an empty one.
	nextData(offset int64) (start, end int64, err error)
	reserved() []volume.Range
}

// source is a tree that can be packed.
type source interface {
	describe(place) (entry, error)
	// list returns the names in a directory, in order.
	list(*directory) ([]string, error)
}

// walk visits each directory before its contents. It does not recurse, since an app chooses the depth.
func walk(s source, visit func(entry) error) error {
	type level struct {
		dir  *directory
		rest []string
	}
	levels, dirs := []level{{rest: []string{rootPath}}}, 0
	for len(levels) > 0 {
		top := &levels[len(levels)-1]
		if len(top.rest) == 0 {
			levels = levels[:len(levels)-1]
			continue
		}
		at := place{top.dir, top.rest[0]}
		top.rest = top.rest[1:]
		e, err := s.describe(at)
		if err == nil {
			err = visit(e)
		}
		if err == nil && e.is(syscall.S_IFDIR) {
			next := level{dir: at.asDirectory(dirs)}
			next.rest, err = s.list(next.dir)
			levels, dirs = append(levels, next), dirs+1
		}
		if err != nil {
			return fmt.Errorf("%s: %w", at, err)
		}
	}
	return nil
}

// packer writes entries as a stream, in the order of [walk].
type packer struct {
	out       *tar.Writer
	firstName map[[2]uint64]place
	buffer    []byte
	// dirs counts the directories so far.
	dirs         int
	minHoleBytes int64
}

func newPacker(w io.Writer) *packer {
	return &packer{
		out: tar.NewWriter(w), firstName: map[[2]uint64]place{}, buffer: make([]byte, bufferBytes),
		minHoleBytes: minHoleBytes,
	}
}

func (e entry) header() *tar.Header {
	return &tar.Header{
		Format: tar.FormatPAX, Name: e.String(), Mode: int64(e.mode & 0o7777),
		Uid: int(e.uid), Gid: int(e.gid), ModTime: time.Unix(0, e.mtime), PAXRecords: xattr.Records(e.xattrs),
	}
}

// add writes an entry. It reads data only for a regular file's first name.
func (p *packer) add(ctx context.Context, e entry, data contents) error {
	if err := ctx.Err(); err != nil || e.is(syscall.S_IFSOCK) {
		return err
	}
	h := e.header()
	first, seen := p.firstName[e.identity]
	if !seen && e.identity != [2]uint64{} {
		p.firstName[e.identity] = e.place
	}
	if seen {
		clear(h.PAXRecords)
	}
	if e.literal {
		h.PAXRecords[literalRecord] = "1"
	}
	switch {
	case seen:
		h.Typeflag, h.Linkname = tar.TypeLink, first.String()
	case e.is(syscall.S_IFDIR):
		h.Typeflag, h.Name = tar.TypeDir, h.Name+"/"
		p.dirs++
	case e.is(syscall.S_IFLNK):
		h.Typeflag, h.Linkname = tar.TypeSymlink, e.target
	case e.is(syscall.S_IFIFO):
		h.Typeflag = tar.TypeFifo
	case e.whiteout:
		h.Typeflag = tar.TypeChar
	case !e.is(syscall.S_IFREG):
		return errDevice
	case e.size-e.storedBytes >= p.minHoleBytes:
		return p.addSparse(ctx, h, e.size, data)
	default:
		if runs := data.reserved(); len(runs) > 0 {
			h.PAXRecords[reservedRecord] = listRuns(runs[:min(len(runs), maxListedRuns)]) // Only a layer's file can have more.
		}
		return p.addRun(ctx, h, data, 0, e.size)
	}
	return p.out.WriteHeader(h)
}

func (p *packer) addSparse(ctx context.Context, h *tar.Header, size int64, data contents) error {
	h.PAXRecords[sizeRecord] = strconv.FormatInt(size, 10)
	if err := p.addRun(ctx, h, data, 0, 0); err != nil {
		return err
	}
	for runs := range slices.Chunk(data.reserved(), maxListedRuns) {
		h.PAXRecords = map[string]string{offsetRecord: "0", reservedRecord: listRuns(runs)}
		if err := p.addRun(ctx, h, data, 0, 0); err != nil {
			return err
		}
	}
	for offset := int64(0); ; {
		start, end, err := data.nextData(offset)
		if end = min(end, size); err != nil || start >= end {
			return err
		}
		h.PAXRecords = map[string]string{offsetRecord: strconv.FormatInt(start, 10)}
		if err := p.addRun(ctx, h, data, start, end); err != nil {
			return err
		}
		offset = end
	}
}

func listRuns(runs []volume.Range) string {
	var text []byte
	for _, run := range runs {
		text = fmt.Appendf(text, " %d %d", run.First, run.Count)
	}
	return string(text[1:])
}

func (p *packer) addRun(ctx context.Context, h *tar.Header, data contents, start, end int64) error {
	h.Typeflag, h.Size = tar.TypeReg, end-start
	if err := p.out.WriteHeader(h); err != nil {
		return err
	}
	for start < end {
		if err := ctx.Err(); err != nil {
			return err
		}
		part := p.buffer[:min(end-start, bufferBytes)]
		if n, err := data.ReadAt(part, start); n < len(part) {
			return fmt.Errorf("read at byte %d of %d: %w", start+int64(n), end, err)
		}
		if _, err := p.out.Write(part); err != nil {
			return err
		}
		start += int64(len(part))
	}
	return nil
}

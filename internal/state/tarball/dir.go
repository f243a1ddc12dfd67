package tarball

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/portable"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/xattr"
)

// PackDir writes a directory as a stream. It follows no symbolic link inside it.
// Nothing may write to the directory meanwhile. skip is the [Options.Skip] with which it will be imported.
func PackDir(ctx context.Context, dir string, w io.Writer, skip ...string) error {
	return packDir(ctx, dir, w, packing{skip: skip})
}

// packing says how a directory is packed.
type packing struct {
	skip []string
	// direct keeps the files out of the page cache, and isExport has any layers packed too.
	direct, isExport bool
	check            Check
}

func packDir(ctx context.Context, dir string, w io.Writer, how packing) error {
	p := newPacker(w)
	var uncached disk.DirectReader
	xattrs := new(xattr.Reader)
	err := walkDir(dir, how, func(c *cursor, e entry) error {
		if !e.mayHaveXattrs() {
			return p.add(ctx, e, nil)
		}
		file, err := c.open(e.place, unix.O_RDONLY)
		if err != nil {
			return err
		}
		e.xattrs, err = xattrs.Of(file)
		if err != nil {
			return errors.Join(err, file.Close())
		} else if e.is(syscall.S_IFDIR) {
			return errors.Join(p.add(ctx, e, nil), file.Close())
		}
		content := diskFile{ReaderAt: file, file: file}
		content.room, err = roomOf(file, e)
		if err != nil {
			return errors.Join(err, file.Close())
		}
		if how.direct {
			content.ReaderAt = uncached.Of(file)
		}
		if how.check != nil {
			content.ReaderAt = how.check(e.String(), content.ReaderAt)
		}
		return errors.Join(p.add(ctx, e, content), file.Close())
	})
	if err == nil && how.isExport {
		err = p.addLayersOf(dir)
	}
	if err == nil {
		err = p.out.Close()
	}
	if err != nil {
		return fmt.Errorf("pack %s: %w", dir, err)
	}
	return nil
}

// Packed returns the stream that [PackDir] would write, which is made as it is read. The caller must call stop.
// direct keeps the files out of the page cache.
func Packed(ctx context.Context, dir string, direct bool, skip ...string) (stream io.Reader, stop func()) {
	return piped(func(w io.Writer) error { return packDir(ctx, dir, w, packing{skip: skip, direct: direct}) })
}

// Check returns the reader through which a file is to be read, given its path in the directory.
type Check func(name string, content io.ReaderAt) io.ReaderAt

// PackedChecking is [Packed] for files whose content can be checked.
func PackedChecking(ctx context.Context, dir string, direct bool, check Check, skip ...string) (io.Reader, func()) {
	how := packing{skip: skip, direct: direct, check: check}
	return piped(func(w io.Writer) error { return packDir(ctx, dir, w, how) })
}

func piped(write func(io.Writer) error) (stream io.Reader, stop func()) {
	r, w := io.Pipe()
	var writing sync.WaitGroup
	writing.Go(func() {
		buffered := bufio.NewWriterSize(w, pipeBytes)
		w.CloseWithError(cmp.Or(write(buffered), buffered.Flush()))
	})
	return r, func() {
		r.CloseWithError(context.Canceled)
		writing.Wait()
	}
}

// DirBytes estimates the length of the stream that [PackDir] would write.
func DirBytes(dir string, skip ...string) (int64, error) { return dirBytes(dir, packing{skip: skip}) }

func dirBytes(dir string, how packing) (total int64, err error) {
	const entryBytes = 3 * 512 // a header, and the PAX header with the exact time
	seen := map[[2]uint64]bool{}
	err = walkDir(dir, how, func(_ *cursor, e entry) error {
		total += entryBytes
		switch {
		case !e.is(syscall.S_IFREG) || seen[e.identity]:
		case e.size-e.storedBytes >= minHoleBytes:
			total += e.storedBytes
		default:
			total += (e.size + 511) / 512 * 512
		}
		seen[e.identity] = e.identity != [2]uint64{}
		return nil
	})
	return total + endMarkerBytes, err
}

// skipping shows some directories as empty. A file in one would take the bytes of its other names with it.
type skipping struct {
	source
	skip []string
}

func (s skipping) list(d *directory) ([]string, error) {
	if d.isAmong(s.skip) {
		return nil, nil
	}
	return s.source.list(d)
}

func walkDir(dir string, how packing, visit func(*cursor, entry) error) error {
	c, err := newCursor(dir)
	if err != nil {
		return err
	}
	var shown source = skipping{c, how.skip}
	if how.isExport {
		shown = withoutLayers{shown}
	}
	return errors.Join(walk(shown, func(e entry) error { return visit(c, e) }), c.close())
}

func (c *cursor) list(d *directory) ([]string, error) {
	dir, err := c.open(d.place, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	names, err := dir.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, dir.Close())
}

func (c *cursor) describe(at place) (e entry, err error) {
	var stat unix.Stat_t
	if err := c.at(at, func(dir int) error { return unix.Fstatat(dir, at.name, &stat, unix.AT_SYMLINK_NOFOLLOW) }); err != nil {
		return e, err
	}
	mode, device := portable.ModeAndDevice(&stat)
	e = entry{
		place: at, mode: mode, uid: stat.Uid, gid: stat.Gid, mtime: unixNanos(time.Unix(stat.Mtim.Unix())),
		size: stat.Size, storedBytes: stat.Blocks * 512,
	}
	if stat.Nlink > 1 && !e.is(syscall.S_IFDIR) {
		e.identity = [2]uint64{device, stat.Ino}
	}
	if e.is(syscall.S_IFLNK) {
		err = c.at(at, func(dir int) error {
			target := make([]byte, maxPathBytes)
			n, err := unix.Readlinkat(dir, at.name, target)
			e.target = string(target[:max(n, 0)])
			return err
		})
	}
	return e, err
}

type diskFile struct {
	io.ReaderAt
	file *os.File
	room []volume.Range
}

// roomOf returns the blocks that a file has on its disk, zeros included, which its app takes for granted.
func roomOf(file *os.File, e entry) (runs []volume.Range, err error) {
	add := func(start, end int64) {
		first, after := start/volume.BlockSize, (end+volume.BlockSize-1)/volume.BlockSize
		if last := len(runs) - 1; last >= 0 && first <= runs[last].First+runs[last].Count {
			runs[last].Count = after - runs[last].First
		} else if after > first {
			runs = append(runs, volume.Range{First: first, Count: after - first})
		}
	}
	if e.storedBytes >= e.size { // SEEK_DATA would pass over what was allocated and never written
		add(0, e.size)
		return runs, nil
	}
	// A file that travels whole has one record for them all.
	for offset := int64(0); e.size-e.storedBytes >= minHoleBytes || len(runs) < maxListedRuns; {
		start, end, err := disk.NextData(file, offset)
		if end = min(end, e.size); err != nil || start >= end {
			return runs, err
		}
		add(start, end)
		offset = end
	}
	return runs, nil
}

func (f diskFile) nextData(offset int64) (start, end int64, err error) {
	return disk.NextData(f.file, offset)
}

func (f diskFile) reserved() []volume.Range { return f.room }

// UnpackDir writes a stream's files into a directory, which it makes if need be.
// A user who may not give files away keeps them. No file gets a set-ID bit: those
// do nothing in a container, but here they would let a tenant run a program as root.
func UnpackDir(ctx context.Context, r io.Reader, dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	here, err := newCursor(dir)
	if err != nil {
		return err
	}
	linked, err := newCursor(dir)
	if err != nil {
		return errors.Join(err, here.close())
	}
	t := &diskTree{cursor: here, linked: linked}
	if err := errors.Join(unpack(ctx, r, t, nil), t.closeCurrent(), here.close(), linked.close()); err != nil {
		return fmt.Errorf("unpack into %s: %w", dir, err)
	}
	return nil
}

type diskTree struct {
	*cursor
	// linked finds the first names of hard links.
	linked   *cursor
	current  *os.File
	room     [][2]int64 // of the current file
	unfilled []unfilled
}

func (t *diskTree) closeCurrent() error {
	file := t.current
	t.current = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

func (t *diskTree) create(e entry) (err error) {
	if err := t.closeCurrent(); err != nil {
		return err
	}
	switch {
	case e.whiteout:
		return errDevice
	case e.is(syscall.S_IFLNK):
		return t.at(e.place, func(dir int) error { return unix.Symlinkat(e.target, dir, e.name) })
	case e.is(syscall.S_IFIFO):
		return t.at(e.place, func(dir int) error { return portable.MakePipe(dir, e.name, 0o600) })
	}
	t.current, err = t.open(e.place, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	if err = t.current.Truncate(e.size); errors.Is(err, syscall.EFBIG) {
		return fmt.Errorf("with its holes it has %d bytes, which is more than a file may have there; choose a directory on a filesystem such as XFS or tmpfs: %w", e.size, err)
	}
	return err
}

func (t *diskTree) makeDir(d *directory) error {
	err := t.at(d.place, func(dir int) error { return unix.Mkdirat(dir, d.name, 0o755) })
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	e, err := t.describe(d.place)
	if err == nil && !e.is(syscall.S_IFDIR) {
		return syscall.ENOTDIR
	}
	return err
}

func (t *diskTree) writeAt(p []byte, offset int64) error {
	_, err := t.current.WriteAt(p, offset)
	return err
}

func (t *diskTree) reserve(offset, length int64) error {
	t.room = append(t.room, [2]int64{offset, offset + length})
	return nil
}

// ended writes zeros where room was reserved, since [roomOf] can take what was only allocated for a hole.
// That can take longer than the stream's sender would have waited.
func (t *diskTree) ended(ctx context.Context) error {
	zeros := make([]byte, bufferBytes)
	for _, f := range t.unfilled {
		file, err := t.open(f.place, unix.O_WRONLY)
		if err == nil {
			err = errors.Join(f.fill(ctx, file, zeros), file.Close())
		}
		if err == nil {
			err = t.setAttrs(f.entry)
		}
		if err != nil {
			return fmt.Errorf("%.4096s: %w", f.place, err)
		}
	}
	return nil
}

// unfilled is a file that has yet to get its attributes, and zeros from the start to the end of each of its stretches of room.
type unfilled struct {
	entry
	room [][2]int64
}

// fill passes over any data in that room.
func (f unfilled) fill(ctx context.Context, file *os.File, zeros []byte) error {
	for _, stretch := range f.room {
		for offset, end := stretch[0], min(stretch[1], f.size); offset < end; {
			start, after, err := disk.NextData(file, offset)
			if start == after {
				start, after = end, end
			}
			for start = min(start, end); offset < start && err == nil; offset += bufferBytes {
				_, err = file.WriteAt(zeros[:min(start-offset, bufferBytes)], offset)
				err = cmp.Or(err, ctx.Err())
			}
			if offset = after; err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *diskTree) link(from, to place) error {
	return t.linked.at(from, func(fromDir int) error {
		return t.at(to, func(toDir int) error { return unix.Linkat(fromDir, from.name, toDir, to.name, 0) })
	})
}

func (t *diskTree) setAttrs(e entry) error {
	if len(t.room) > 0 {
		t.unfilled, t.room = append(t.unfilled, unfilled{e, t.room}), nil
		return nil
	}
	if !e.is(syscall.S_IFDIR) {
		e.mode &^= syscall.S_ISUID | syscall.S_ISGID
	}
	err := t.at(e.place, func(dir int) error {
		return unix.Fchownat(dir, e.name, int(e.uid), int(e.gid), unix.AT_SYMLINK_NOFOLLOW)
	})
	if errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EINVAL) {
		e.mode &^= syscall.S_ISUID | syscall.S_ISGID
	} else if err != nil {
		return err
	}
	when := unix.NsecToTimespec(e.mtime)
	err = t.at(e.place, func(dir int) error {
		return unix.UtimesNanoAt(dir, e.name, []unix.Timespec{when, when}, unix.AT_SYMLINK_NOFOLLOW)
	})
	if err != nil || e.is(syscall.S_IFLNK) {
		return err
	}
	file, err := t.open(e.place, unix.O_RDONLY) // chmod by name would follow a link
	if err != nil {
		return err
	}
	return errors.Join(unix.Fchmod(int(file.Fd()), e.mode&0o7777), file.Close())
}

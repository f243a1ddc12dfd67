package wal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/driftwell/driftwell/internal/disk"
)

// Open reads the logs in dir, which it creates if need be, and makes all that it
// finds durable. Damage does not make it fail: see [Log.Damaged] and [SetAside].
func Open(fs disk.FS, dir string, options Options) (*WAL, error) {
	return open(fs, dir, options, (*WAL).recover)
}

func open(fs disk.FS, dir string, options Options, load func(*WAL) error) (*WAL, error) {
	if options.SegmentBytes <= 0 {
		options.SegmentBytes = defaultSegmentBytes
	}
	w := &WAL{fs: fs, dir: dir, options: options, logs: map[string]*Log{}, unreadable: map[position]int64{}}
	w.flushed.L = &w.mu
	if err := load(w); err != nil {
		return nil, fmt.Errorf("open write-ahead log: %w", errors.Join(err, w.closeSegments(), w.memos.close()))
	}
	return w, nil
}

func (w *WAL) recover() error {
	if err := w.finishSettingAside(); err != nil {
		return err
	}
	if err := w.prepareDir(); err != nil {
		return err
	}
	if err := w.openSegments(); err != nil {
		return err
	}
	found, err := w.scan(func(s *segment) error {
		if err := w.probe(); err != nil {
			return fmt.Errorf("%s cannot be read, and nor can a new file: %w", s.name(), err)
		} else if w.options.patient {
			return fmt.Errorf("%w: %s: %w", ErrUnreadable, s.name(), syscall.EIO)
		}
		return nil
	})
	if err != nil {
		return err
	} else if w.unreadPages > 0 {
		return w.setAside(found)
	}
	return w.resume(found)
}

// resume makes the stream ready to go on, and what was found in it durable.
func (w *WAL) resume(found *findings) error {
	if len(w.segments) == 0 {
		w.segments = []*segment{w.newSegment(0)}
		w.sealed = true
	} else if err := w.repairTail(w.segments[len(w.segments)-1], found.tail, found.last); err != nil {
		return err
	}
	var err error
	w.memos, err = openMemos(w.options.Memos, found.lastFrames)
	if err != nil {
		return err
	}
	if err := w.holdBallast(); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	found.restore(w)
	return w.sync()
}

// findings are the replayed stream, with the content of its last segment and the last frame that counts.
type findings struct {
	replay
	tail []byte
	last span
}

// scan replays the segments, and changes none. It goes on past one that has unreadable pages if tolerate returns nil.
func (w *WAL) scan(tolerate func(*segment) error) (*findings, error) {
	f := &findings{replay: replay{logs: map[position]*history{}, keepsAll: w.remnants != nil}}
	for i, s := range w.segments {
		content, holes, err := readFile(s.file, f.tail)
		w.unreadPages += len(holes)
		if err == nil && holes != nil {
			err = tolerate(s)
		}
		if err != nil {
			return nil, err
		}
		f.tail = content
		if i+1 < len(w.segments) {
			f.fullSegment(s, content, w.segments[i+1].start)
			continue
		}
		if holes != nil && hidesEnd(holes, findFrames(s, content)) {
			f.lastLoss = s.start + position(len(content)) // That must not pass for a tear.
		}
		f.last = f.lastSegment(s, content)
	}
	return f, nil
}

func (w *WAL) prepareDir() error {
	if err := w.fs.MkdirAll(w.dir); err != nil {
		return err
	}
	if err := errors.Join(w.fs.RemoveAll(w.path(spareName)), w.fs.RemoveAll(w.path(ballastName))); err != nil {
		return err
	}
	return syncPath(w.fs, w.dir)
}

func (w *WAL) openSegments() error {
	names, err := w.fs.List(w.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if s, ok := parseSegmentName(name); ok {
			s.file, err = w.fs.Open(w.path(name))
			if err != nil {
				return err
			}
			w.segments = append(w.segments, s)
		}
	}
	return nil
}

// syncPath syncs dir and the directories that lead to it, any of which may be
// new. Those that it may not read were not made by this process.
func syncPath(fs disk.FS, dir string) error {
	for {
		err, parent := fs.SyncDir(dir), filepath.Dir(dir)
		if errors.Is(err, os.ErrPermission) {
			return nil
		}
		if err != nil || parent == dir {
			return err
		}
		dir = parent
	}
}

// readFile returns zeros for the pages that cannot be read, and lists those.
func readFile(f disk.File, buffer []byte) (content []byte, holes []span, err error) {
	const pageBytes = 4 << 10
	size, err := f.Size()
	if err != nil {
		return nil, nil, err
	}
	content = slices.Grow(buffer[:0], int(size))[:size]
	read := func(part span) error {
		if n, err := f.ReadAt(content[part.start:part.end], int64(part.start)); n < part.end-part.start {
			return err
		}
		return nil
	}
	if err := read(span{0, len(content)}); !errors.Is(err, syscall.EIO) {
		return content, nil, err
	}
	for at := 0; at < len(content); at += pageBytes {
		page := span{at, min(at+pageBytes, len(content))}
		if err := read(page); errors.Is(err, syscall.EIO) {
			clear(content[page.start:page.end])
			holes = append(holes, page)
		} else if err != nil {
			return nil, nil, err
		}
	}
	return content, holes, nil
}

// hidesEnd reports whether a hole lies in the last frame, or where another would begin.
func hidesEnd(holes, frames []span) bool {
	var last span
	if len(frames) > 0 {
		last = frames[len(frames)-1]
	}
	return slices.ContainsFunc(holes, func(h span) bool { return h.end > last.start && h.start < last.end+frameHeaderBytes })
}

// repairTail erases what follows the last frame, and writes that frame again. If
// its sync failed, it may be only in the cache, where no new sync would find it.
func (w *WAL) repairTail(s *segment, content []byte, last span) error {
	w.durable, w.sealed = s.start+position(last.end), last.end-last.start == frameHeaderBytes
	if err := s.file.Truncate(int64(last.end)); err != nil {
		return err
	}
	if err := w.reserve(s); err != nil {
		return err
	}
	return w.writeFrame(s, content[last.start:last.end], s.start+position(last.start))
}

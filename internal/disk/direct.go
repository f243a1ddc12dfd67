package disk

import (
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/portable"
)

// windowBytes is a multiple of any disk's block. Go gives so large an allocation pages of its own, and so aligns it.
const windowBytes = 256 << 10

// pageBytes is the alignment that any disk takes.
const pageBytes = 4 << 10

// DirectReader reads one file after another without putting them in the page cache.
type DirectReader struct {
	file   *os.File
	window []byte // the file's bytes from start on
	start  int64
}

// Of returns a reader of file, which serves until the next call.
func (d *DirectReader) Of(file *os.File) io.ReaderAt {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, portable.OpenDirect) // if that fails, it is read as usual
	if d.window == nil {
		d.window = make([]byte, windowBytes)
	}
	d.file, d.window = file, d.window[:0]
	return d
}

// ReadAt implements [io.ReaderAt], but not for concurrent use.
func (d *DirectReader) ReadAt(p []byte, offset int64) (done int, err error) {
	for done < len(p) {
		at := offset + int64(done)
		if at < d.start || at >= d.start+int64(len(d.window)) {
			d.start = at - at%windowBytes
			// The file's own method would go on from the unaligned end of a short read.
			n, err := unix.Pread(int(d.file.Fd()), d.window[:windowBytes], d.start)
			d.window = d.window[:max(n, 0)]
			if err != nil {
				return done, &os.PathError{Op: "read", Path: d.file.Name(), Err: err}
			} else if at >= d.start+int64(n) {
				return done, io.EOF
			}
		}
		done += copy(p[done:], d.window[at-d.start:])
	}
	return done, nil
}

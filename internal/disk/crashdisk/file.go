package crashdisk

import (
	"bytes"
	"io"
	"io/fs"
	"syscall"
)

// file is an open handle.
type file struct {
	disk   *Disk
	node   *node
	path   string
	boot   int
	closed bool
}

// do runs one operation under the disk's lock, if the handle is still good.
func (f *file) do(op string, run func() error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.closed || f.boot != f.disk.boot {
		return pathError(op, f.path, fs.ErrClosed)
	}
	return pathError(op, f.path, run())
}

func (f *file) ReadOnceAt(b []byte, offset int64) (int, error) { return f.ReadAt(b, offset) }

func (f *file) ReadDiskAt(b []byte, offset int64) (int, error) { return f.ReadAt(b, offset) }

func (f *file) Uncache(_, _ int64) {}

func (f *file) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.do("read", func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		if err := f.disk.inject(Read, f.path); err != nil {
			return err
		}
		n = f.node.cached.read(b, offset)
		return nil
	})
	if err == nil && n < len(b) {
		err = io.EOF
	}
	return n, err
}

func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.do("write", func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		n = len(b)
		err := f.disk.inject(Write, f.path)
		if err != nil && n > 0 {
			n = f.disk.random.IntN(n)
		}
		for n > 0 && !f.fits(offset, int64(n)) {
			n, err = n/2, syscall.ENOSPC
		}
		if n > 0 {
			f.apply(tearable(bytes.Clone(b[:n]), offset))
		}
		return err
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.reshape("truncate", size, 0, func(c *content) { c.truncate(size) })
}

func (f *file) Allocate(offset, length int64) error {
	return f.reshape("allocate", offset, length, func(c *content) { c.allocate(offset, length) })
}

func (f *file) Punch(offset, length int64) error {
	return f.reshape("punch", offset, 0, func(c *content) { c.punch(offset, length) })
}

// reshape makes an atomic change that needs room for fillBytes at offset.
func (f *file) reshape(op string, offset, fillBytes int64, edit func(*content)) error {
	return f.do(op, func() error {
		if offset < 0 || fillBytes < 0 {
			return syscall.EINVAL
		}
		if err := f.disk.inject(Write, f.path); err != nil {
			return err
		}
		if fillBytes > 0 && !f.fits(offset, fillBytes) {
			return syscall.ENOSPC
		}
		f.apply(atomic(edit))
		return nil
	})
}

func (f *file) fits(offset, length int64) bool {
	missing := f.node.cached.missing(offset, length)
	return missing == 0 || (f.disk.usedPages+missing)*pageBytes <= f.disk.capacityBytes
}

func (f *file) apply(c change) {
	f.disk.usedPages -= f.node.pages()
	c(&f.node.cached, nil)
	f.disk.usedPages += f.node.pages()
	f.node.pending = append(f.node.pending, c)
}

func (f *file) Sync() error {
	return f.do("sync", func() error {
		var survives func() bool
		err := f.disk.inject(Sync, f.path)
		if err != nil {
			survives = func() bool { return f.disk.random.IntN(2) == 0 }
		}
		f.node.flush(survives)
		return err
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.do("stat", func() error {
		size = f.node.cached.size
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	return f.do("close", func() error {
		f.closed = true
		return nil
	})
}

package volume

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"unique"

	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// XattrPrefix begins the name of every extended attribute. The other namespaces grant privileges.
	XattrPrefix = "user."
	// MaxXattrBytes bounds the names and values of one file together. It is four times what ext4 allows.
	MaxXattrBytes = 16 << 10
)

// xattrs is a file's extended attributes, encoded in order of name. The zero value has none.
// As a handle it takes one word of each file, and compares by value.
type xattrs struct{ handle unique.Handle[string] }

func xattrsOf(encoded string) xattrs {
	if encoded == "" {
		return xattrs{}
	}
	return xattrs{unique.Make(encoded)}
}

func (x xattrs) encoded() string {
	if x == (xattrs{}) {
		return ""
	}
	return x.handle.Value()
}

func (x xattrs) decode() (all map[string]string, _ error) {
	if x == (xattrs{}) {
		return nil, nil
	}
	all = map[string]string{}
	in := wire.NewReader([]byte(x.encoded()))
	for in.Len() > 0 {
		name := in.Text()
		all[name] = in.Text()
	}
	return all, in.Err()
}

// Xattrs returns a file's extended attributes, in a map of the caller's own.
func (w *View) Xattrs(ino Inode) (map[string]string, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f, err := w.existing(ino)
	if err != nil {
		return nil, err
	}
	return f.xattrs.decode()
}

// EditXattrs changes a file's extended attributes, unless edit fails. It sets the ctime unless now is zero.
func (w *View) EditXattrs(ino Inode, now int64, edit func(all map[string]string) error) error {
	w.lock()
	defer w.unlock()
	f, err := w.existing(ino)
	if err != nil {
		return err
	}
	all := map[string]string{}
	old, _ := f.xattrs.decode() // No file is given any that do not decode.
	maps.Copy(all, old)
	if err := edit(all); err != nil {
		return err
	}
	var out wire.Writer
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if err := checkXattrName(name); err != nil {
			return err
		}
		out.Text(name)
		out.Text(all[name])
	}
	if len(out) > MaxXattrBytes {
		return syscall.ENOSPC
	}
	if grown := int64(len(out) - len(f.xattrs.encoded())); grown > 0 {
		if err := w.checkMetaQuota(ino, grown); err != nil {
			return err
		}
	}
	w.amend(ino, now, func(m *meta) { m.xattrs = xattrsOf(string(out)) })
	return nil
}

func checkXattrName(name string) error {
	switch {
	case !strings.HasPrefix(name, XattrPrefix):
		return syscall.EOPNOTSUPP
	case len(name) > MaxNameBytes:
		return syscall.ERANGE
	case name == XattrPrefix || strings.Contains(name, "\x00"):
		return syscall.EINVAL
	}
	return nil
}

package tarball

import (
	"archive/tar"
	"errors"
	"fmt"
	"maps"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/xattr"
)

// setXattrs gives a file that has just been made those of a header's attributes that a volume can hold.
func (u *unpacker) setXattrs(e entry, h *tar.Header) error {
	all := xattr.FromRecords(h.PAXRecords)
	if len(all) == 0 || !e.mayHaveXattrs() || u.skips(e.place) {
		return nil
	}
	if err := u.tree.setXattrs(e.place, all); err != nil {
		return fmt.Errorf("set its extended attributes: %w", err)
	}
	return nil
}

func (e entry) mayHaveXattrs() bool { return e.is(syscall.S_IFREG) || e.is(syscall.S_IFDIR) }

func (t *volumeTree) setXattrs(at place, given map[string]string) error {
	attr, err := t.lookup(at)
	if err == nil {
		err = t.view.EditXattrs(attr.Inode, 0, func(all map[string]string) error { maps.Copy(all, given); return nil })
	}
	return err
}

func (t *systemTree) setXattrs(place, map[string]string) error { return errNotSystem }

func (t *diskTree) setXattrs(at place, all map[string]string) error {
	file, err := t.open(at, unix.O_RDONLY)
	if err != nil {
		return err
	}
	for name, value := range all {
		if err := unix.Fsetxattr(int(file.Fd()), name, []byte(value), 0); err != nil {
			return errors.Join(fmt.Errorf("%w; choose a directory on a filesystem such as XFS", err), file.Close())
		}
	}
	return file.Close()
}

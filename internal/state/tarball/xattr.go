package tarball

import (
	"archive/tar"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// An extended attribute is a record under GNU tar's name for it, in which two characters are escaped.
const xattrRecord = "SCHILY.xattr."

var (
	escapeXattr   = strings.NewReplacer("%", "%25", "=", "%3D")
	unescapeXattr = strings.NewReplacer("%25", "%", "%3D", "=")
)

func xattrRecords(all map[string]string) map[string]string {
	records := map[string]string{}
	for name, value := range all {
		records[xattrRecord+escapeXattr.Replace(name)] = value
	}
	return records
}

// setXattrs gives a file that has just been made those of a header's attributes that a volume can hold.
func (u *unpacker) setXattrs(e entry, h *tar.Header) error {
	all := map[string]string{}
	for key, value := range h.PAXRecords {
		if strings.HasPrefix(key, xattrRecord+volume.XattrPrefix) {
			all[unescapeXattr.Replace(key[len(xattrRecord):])] = value
		}
	}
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

// xattrReader reads the attributes of files on disk. Its size is the kernel's limit on a list, and on a value.
type xattrReader [64 << 10]byte

func (buffer *xattrReader) of(file *os.File) (map[string]string, error) {
	n, err := unix.Flistxattr(int(file.Fd()), buffer[:])
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("list its extended attributes: %w", err)
	}
	all := map[string]string{}
	for name := range strings.SplitSeq(string(buffer[:n]), "\x00") {
		if !strings.HasPrefix(name, volume.XattrPrefix) {
			continue
		}
		if n, err = unix.Fgetxattr(int(file.Fd()), name, buffer[:]); err != nil {
			return nil, fmt.Errorf("read its attribute %q: %w", name, err)
		}
		all[name] = string(buffer[:n])
	}
	return all, nil
}

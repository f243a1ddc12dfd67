package image

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/xattr"
)

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// unpacker flattens layers into root, which nothing else may write to meanwhile.
//
// Links among an entry's parents are resolved as they would be from inside the
// container, and a link in last place is never followed. So nothing outside
// root is touched. Devices are dropped, and so are all extended attributes but an app's own:
// either could give orders to the overlay that is mounted on top.
type unpacker struct {
	root        string
	left        Limits
	nameBytes   int
	linkedBytes int64
	// written has the current layer's paths and their parents, which its whiteouts
	// spare. swept has the directories in which it has left nothing of earlier layers.
	written, swept pathSet
}

// pathSet keeps hashes, so that a long path takes no more memory than a short one.
type pathSet map[[sha256.Size]byte]struct{}

func (s pathSet) add(path string) { s[sha256.Sum256([]byte(path))] = struct{}{} }

func (s pathSet) has(path string) bool {
	_, ok := s[sha256.Sum256([]byte(path))]
	return ok
}

func (u *unpacker) beginLayer() {
	u.written, u.swept = pathSet{}, pathSet{}
	u.written.add(u.root)
}

func (u *unpacker) addLayer(r io.Reader, want v1.Hash) error {
	u.beginLayer()
	hash := sha256.New()
	archive := tar.NewReader(io.TeeReader(r, hash))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := u.add(header, archive); err != nil {
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
	}
	if _, err := io.Copy(hash, r); err != nil { // the padding after the last entry
		return err
	}
	if got := hex.EncodeToString(hash.Sum(nil)); got != want.Hex {
		return invalid("its hash is sha256:%s, not %s", got, want)
	}
	return nil
}

// resolve returns where an entry's name leads, and its last element.
func (u *unpacker) resolve(name string) (path, base string, err error) {
	if len(name) > unix.PathMax {
		return "", "", invalid("the name has over %d bytes", unix.PathMax)
	}
	if slices.Contains(strings.Split(name, "/"), "..") {
		return "", "", invalid("the name %q has a \"..\" element", name)
	}
	dir, base := filepath.Split(filepath.Clean("/" + name))
	var files securejoin.VFS // nil is the system's own
	if u.left.strict {
		files = &meteredFS{root: u.root}
	}
	parent, err := securejoin.SecureJoinVFS(u.root, dir, files)
	return filepath.Join(parent, base), base, err
}

// charge counts one entry, by its declared size, since a sparse one is small in the stream.
func (u *unpacker) charge(name string, bytes int64) error {
	if u.left.strict {
		bytes = max(bytes, strictEntryBytes)
		u.nameBytes += len(filepath.Base(name))
	}
	if u.left.MaxFiles < 1 || bytes > u.left.MaxBytes || u.nameBytes > strictNameBytes {
		return invalid("it unpacks to more files or bytes than the limit")
	}
	u.left.MaxFiles--
	u.left.MaxBytes -= max(bytes, 0)
	return u.left.checkRoom(u.root)
}

func (u *unpacker) add(header *tar.Header, content io.Reader) error {
	if err := u.charge(header.Name, max(header.Size, header.Size+attributeBytes(header))); err != nil {
		return err
	}
	if header.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	path, base, err := u.resolve(header.Name)
	if err != nil {
		return err
	}
	if path == u.root {
		if header.Typeflag != tar.TypeDir {
			return invalid("the root must be a directory")
		}
		return nil // it stays open to every user, however the image was built
	}
	parent := filepath.Dir(path)
	if err := u.makeParent(parent); err != nil {
		return err
	}
	if base == opaqueWhiteout {
		return u.hideChildren(parent)
	}
	if hidden, ok := strings.CutPrefix(base, whiteoutPrefix); ok {
		if hidden == "" || hidden == "." || hidden == ".." {
			return invalid("the whiteout names no file")
		}
		return u.hide(filepath.Join(parent, hidden))
	}
	u.written.add(path)
	return u.create(path, header, content)
}

// makeParent makes the directories that an archive may leave unlisted.
func (u *unpacker) makeParent(dir string) error {
	if info, err := os.Lstat(dir); err == nil && info.IsDir() {
		for ; !u.written.has(dir); dir = filepath.Dir(dir) {
			u.written.add(dir)
		}
		return nil
	}
	if err := u.makeParent(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := u.charge(dir, 0); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	u.written.add(dir)
	return os.Chmod(dir, 0o755) // whatever the umask
}

// hide removes what earlier layers left at path and beneath it.
func (u *unpacker) hide(path string) error {
	if !u.written.has(path) {
		return os.RemoveAll(path)
	}
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return nil
	}
	return u.hideChildren(path)
}

func (u *unpacker) hideChildren(dir string) error {
	if u.swept.has(dir) {
		return nil
	}
	u.swept.add(dir)
	children, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, child := range children {
		if err := u.hide(filepath.Join(dir, child.Name())); err != nil {
			return err
		}
	}
	return nil
}

func (u *unpacker) create(path string, header *tar.Header, content io.Reader) error {
	old, err := os.Lstat(path)
	if err == nil && old.IsDir() && header.Typeflag == tar.TypeDir {
		return setAttributes(path, header)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	switch header.Typeflag {
	case tar.TypeDir:
		err = os.Mkdir(path, 0o700)
	case tar.TypeReg, tar.TypeGNUSparse:
		err = createFile(path, sparing{content, u.root, u.left})
	case tar.TypeSymlink:
		err = os.Symlink(header.Linkname, path)
	case tar.TypeFifo:
		err = unix.Mkfifo(path, 0o600)
	case tar.TypeLink:
		target, _, err := u.resolve(header.Linkname)
		if err != nil {
			return err
		}
		return u.link(target, path)
	case tar.TypeChar, tar.TypeBlock:
		return nil
	default:
		return invalid("unknown type of entry %q", header.Typeflag)
	}
	if err != nil {
		return err
	}
	return setAttributes(path, header)
}

func (u *unpacker) link(target, path string) error {
	info, err := os.Lstat(target)
	if err != nil {
		return err
	}
	u.linkedBytes += info.Size()
	if u.left.strict && u.linkedBytes > strictLinkedBytes {
		return invalid("its hard links lead to over %d GiB in all; make them symbolic links", strictLinkedBytes>>30)
	}
	return os.Link(target, path)
}

// attributeBytes allows a block of the disk for a file's extended attributes, if it has any.
func attributeBytes(header *tar.Header) (total int64) {
	const blockBytes = 4096
	for name, value := range xattr.FromRecords(header.PAXRecords) {
		total = max(total, blockBytes) + int64(len(name)+len(value))
	}
	return total
}

func setAttributes(path string, header *tar.Header) error {
	for name, value := range xattr.FromRecords(header.PAXRecords) {
		if header.Typeflag == tar.TypeSymlink || header.Typeflag == tar.TypeFifo || strings.HasPrefix(name, "user.overlay.") {
			continue
		}
		if err := unix.Lsetxattr(path, name, []byte(value), 0); err != nil {
			return invalid("this node's disk cannot keep the extended attribute %.100q: %v", name, err)
		}
	}
	if err := os.Lchown(path, header.Uid, header.Gid); err != nil {
		return err
	}
	if header.Typeflag != tar.TypeSymlink { // after chown, which clears set-user-ID
		if err := unix.Chmod(path, uint32(header.Mode&0o7777)); err != nil {
			return err
		}
	}
	mtime := unix.Timespec{Sec: header.ModTime.Unix(), Nsec: int64(header.ModTime.Nanosecond())}
	return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{mtime, mtime}, unix.AT_SYMLINK_NOFOLLOW)
}

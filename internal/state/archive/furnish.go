package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Furnish gives a new state's root to the app's user, and makes the mount
// points of the scratch directories.
func Furnish(head *volume.View, scratch []string, uid, gid uint32, now int64) error {
	root, err := head.GetAttr(volume.RootInode)
	if err != nil {
		return err
	}
	if root.UID == 0 {
		update := volume.Update{Fields: volume.SetUID | volume.SetGID | volume.SetMtime | volume.SetCtime, UID: uid, GID: gid, Mtime: now, Ctime: now}
		if _, err := head.SetAttr(volume.RootInode, update); err != nil {
			return err
		}
	}
	for _, path := range scratch {
		dir := root
		for name := range strings.SplitSeq(path, "/") {
			parent := dir.Inode
			if dir, err = head.Lookup(parent, name); errors.Is(err, fs.ErrNotExist) {
				dir, err = head.Create(parent, name, volume.NewFile{Mode: syscall.S_IFDIR | 0o755, UID: uid, GID: gid}, now)
			}
			if err == nil && !dir.IsDir() {
				err = syscall.ENOTDIR
			}
			if err != nil {
				return fmt.Errorf("scratch directory %s: %w", path, err)
			}
		}
	}
	return nil
}

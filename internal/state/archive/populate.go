package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	securejoin "github.com/cyphar/filepath-securejoin"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Contents says what a new state begins with.
type Contents struct {
	// Stream, if set, holds the files. Otherwise they are those that the image has
	// at its state directory, as with a new Docker volume: packages install there
	// what their programs cannot start without.
	Stream           io.Reader
	ImageRoot, State string
	Scratch          []string
	// UID and GID are the app's.
	UID, GID uint32
	Now      int64 // in Unix nanoseconds
}

// Populate fills a new state, gives its root to the app's user unless it has
// another owner, and makes the mount points of the scratch directories.
func Populate(ctx context.Context, head *volume.View, f Contents) error {
	options := Options{Skip: f.Scratch, Now: f.Now}
	if f.Stream != nil {
		if err := Import(ctx, head, f.Stream, options); err != nil {
			return err
		}
	} else if err := importImage(ctx, head, f, options); err != nil {
		return fmt.Errorf("copy the image's %s: %w", f.State, err)
	}
	return assignOwner(head, f.Scratch, f.UID, f.GID, f.Now)
}

func importImage(ctx context.Context, head *volume.View, f Contents, options Options) error {
	dir, err := securejoin.SecureJoin(f.ImageRoot, f.State)
	if err != nil {
		return err
	}
	switch info, err := os.Lstat(dir); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		return syscall.ENOTDIR
	}
	stream, stop := Packed(ctx, dir)
	defer stop()
	return Import(ctx, head, stream, options)
}

func assignOwner(head *volume.View, scratch []string, uid, gid uint32, now int64) error {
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

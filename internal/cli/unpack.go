package cli

// Part of an export could pass for the whole. So it is written beside its directory, and renamed once it is whole.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/portable"
	"github.com/driftwell/driftwell/internal/state/tarball"
)

// partialPrefix begins the name of an export that is not whole yet. It is not hidden, since a kill leaves it behind.
const partialPrefix = "driftwell-partial-export-"

// unpackState puts the tree of the tar stream that export gives it in the place of a new or empty directory.
func unpackState(cmd *cobra.Command, source, dir string, export func(unpack func(io.Reader) error) error) error {
	target, err := exportTarget(dir)
	if err != nil {
		return err
	}
	defer outliveBrokenPipes()()
	progress, unquiet := newDisplay(cmd), false
	var partial string
	err = export(func(tar io.Reader) (err error) {
		if partial, err = makePartial(target); err != nil {
			return fmt.Errorf("an export is first written beside %s; if you cannot write there, name a new directory "+
				"inside it: %w", dir, err)
		}
		stream := bufio.NewReaderSize(io.TeeReader(tar, progress.meter("receiving the state", 0)), streamBufferBytes)
		unquiet = tarball.IsUnquiet(stream)
		return unpackDurably(cmd.Context(), stream, partial)
	})
	progress.close()
	if err == nil {
		if err = syscall.Rename(partial, target); err != nil { // os.Rename would refuse to replace an empty directory
			err = fmt.Errorf("move the export to %s, which another command may have filled: %w", dir, err)
		}
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(partial))
	}
	if err := (disk.OS{}).SyncDir(filepath.Dir(target)); err != nil {
		return err
	}
	note(cmd, "Exported %s to %s.", source, dir)
	if unquiet {
		note(cmd, unquietNote)
	}
	return nil
}

// exportTarget returns the path, without a link at its end, that a whole export is to be given.
func exportTarget(dir string) (string, error) {
	dir = filepath.Clean(dir)
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return dir, nil
	}
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		return "", usagef("%s must be a new or empty directory", dir)
	}
	found, errFound := os.Stat(dir)
	isMountPoint, err := portable.IsMountPoint(dir)
	if err = errors.Join(err, errFound); err != nil {
		return "", err
	}
	here, _ := os.Stat(".") // If that cannot be read, it is not dir.
	if isMountPoint || os.SameFile(found, here) {
		return "", usagef("an export takes the place of its directory, which therefore cannot be a mount point or the "+
			"current directory; name a new one inside it, such as %s", filepath.Join(dir, "state"))
	}
	return filepath.EvalSymlinks(dir)
}

func makePartial(target string) (string, error) {
	parent := filepath.Dir(target)
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, partialPrefix)
}

// unpackDurably syncs what it has written, since the source may be deleted next.
func unpackDurably(ctx context.Context, tar io.Reader, dir string) error {
	root, err := os.Open(dir) // first, since a sync reports only the failures that come after the opening
	if err != nil {
		return err
	}
	if err = tarball.UnpackDir(ctx, tar, dir); err == nil {
		err = os.NewSyscallError("syncfs", portable.SyncFilesystem(int(root.Fd())))
	}
	return errors.Join(err, root.Close())
}

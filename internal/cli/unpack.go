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
	"github.com/driftwell/driftwell/internal/state/layers"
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
	beside, err := layersTarget(target)
	if err != nil {
		return err
	}
	defer outliveBrokenPipes()()
	progress, unquiet := newDisplay(cmd), false
	var partial, partialLayers, layersAt string
	err = export(func(tar io.Reader) (err error) {
		if partial, err = makePartial(target); err != nil {
			return fmt.Errorf("an export is first written beside %s; if you cannot write there, name a new directory "+
				"inside it: %w", dir, err)
		}
		stream := bufio.NewReaderSize(io.TeeReader(tar, progress.meter("receiving the state", 0)), streamBufferBytes)
		unquiet = tarball.IsUnquiet(stream)
		partialLayers = partial + layers.Dir
		return unpackDurably(cmd.Context(), stream, partial, partialLayers)
	})
	progress.close()
	if err == nil { // first, so that the state is never there without them
		layersAt, err = placeLayers(partialLayers, partial, beside)
	}
	if err == nil {
		if err = syscall.Rename(partial, target); err != nil { // os.Rename would refuse to replace an empty directory
			err = fmt.Errorf("move the export to %s, which another command may have filled: %w", dir, err)
		}
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(partial), os.RemoveAll(partialLayers), os.RemoveAll(layersAt))
	}
	if err := (disk.OS{}).SyncDir(filepath.Dir(target)); err != nil {
		return err
	}
	note(cmd, "Exported %s to %s.", source, dir)
	if layersAt != "" {
		if layersAt != beside {
			layersAt = filepath.Join(dir, layers.Dir)
		}
		note(cmd, "What its containers wrote outside `state` is in %s, as layers of their images.", layersAt)
	}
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

// layersTarget returns the path beside an export that its layers are to be given.
// An import would take whatever is there.
func layersTarget(dir string) (string, error) {
	beside, err := tarball.LayersBeside(dir)
	if _, absent := os.Lstat(beside); err == nil && absent == nil {
		return "", usagef("%s has the layers of an earlier export; remove it, or name another directory", beside)
	}
	return beside, err
}

// placeLayers moves any layers beside the state, or into its directory if that is empty. It returns where they are.
func placeLayers(from, state, beside string) (to string, err error) {
	if _, err := os.Lstat(from); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	to = beside
	if entries, err := os.ReadDir(state); err == nil && len(entries) == 0 {
		to = filepath.Join(state, layers.Dir)
	}
	if err := syscall.Rename(from, to); err != nil {
		return "", fmt.Errorf("move the layers to %s: %w", to, err)
	}
	return to, disk.OS{}.SyncDir(filepath.Dir(to))
}

func makePartial(target string) (string, error) {
	parent := filepath.Dir(target)
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, partialPrefix)
}

// unpackDurably syncs what it has written, since the source may be deleted next.
func unpackDurably(ctx context.Context, tar *bufio.Reader, dir, layersDir string) error {
	root, err := os.Open(dir) // first, since a sync reports only the failures that come after the opening
	if err != nil {
		return err
	}
	err = tarball.UnpackDir(ctx, tar, dir)
	if err == nil {
		err = tarball.UnpackLayers(tar, layersDir)
	}
	if err == nil {
		err = os.NewSyscallError("syncfs", portable.SyncFilesystem(int(root.Fd())))
	}
	return errors.Join(err, root.Close())
}

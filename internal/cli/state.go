package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/state/archive"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func newExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export NAME DIR",
		Short: "Copy a service's state, at one version, into a new or empty directory",
		Args:  exactArgs("NAME", "DIR"),
		RunE: withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			return unpackState(cmd, args[0], args[1], func(unpack func(io.Reader) error) error { return client.Export(cmd.Context(), args[0], unpack) })
		}),
	}
}

func newSalvageCommand() *cobra.Command {
	var logs []string
	cmd := &cobra.Command{
		Use:   "salvage COPY DIR",
		Short: "Copy the state out of a copy that this machine's node has set aside",
		Args:  exactArgs("COPY", "DIR"),
		RunE: func(cmd *cobra.Command, args []string) error {
			v, unused, err := tail.Open(disk.OS{}, args[0], logs...)
			if err != nil {
				return fmt.Errorf("open %s, which must be a path that `driftwell status` names: %w", args[0], err)
			}
			for _, why := range unused {
				note(cmd, "Some writes may be missing: %s.", why)
			}
			view := v.View()
			err = unpackState(cmd, args[0], args[1], func(unpack func(io.Reader) error) error {
				tar, w := io.Pipe()
				var exporting sync.WaitGroup
				exporting.Go(func() { w.CloseWithError(archive.Export(cmd.Context(), view, volume.RootInode, w)) })
				defer exporting.Wait()
				defer tar.Close()
				return unpack(tar)
			})
			view.Close()
			return errors.Join(err, v.Close())
		},
	}
	cmd.Flags().StringArrayVar(&logs, "log", nil, "a `FILE` in which another member of the copy's group has set its log aside; may be repeated")
	return cmd
}

// unpackState fills a new or empty directory from the tar stream that export gives it.
func unpackState(cmd *cobra.Command, source, dir string, export func(unpack func(io.Reader) error) error) error {
	if _, err := checkEmpty(dir); err != nil {
		return err
	}
	defer outliveBrokenPipes()()
	progress, unquiet := newDisplay(cmd), false
	var root *os.File // set once the directory is this command's
	var absent bool
	err := export(func(tar io.Reader) (err error) {
		if root == nil {
			if root, absent, err = claimDir(dir); err != nil { // now, since a sync reports only the failures that come after
				return err
			}
		}
		stream := bufio.NewReaderSize(io.TeeReader(tar, progress.meter("receiving the state", 0)), streamBufferBytes)
		unquiet = archive.IsUnquiet(stream)
		if err := archive.UnpackDir(cmd.Context(), stream, dir); err != nil {
			return err
		}
		return os.NewSyscallError("syncfs", unix.Syncfs(int(root.Fd()))) // the source may be deleted next
	})
	progress.close()
	switch {
	case root == nil:
		return err
	case err == nil:
		note(cmd, "Exported %s to %s.", source, dir)
		if unquiet {
			note(cmd, unquietNote)
		}
	case absent: // part of an export could be taken for a whole one
		err = errors.Join(err, os.RemoveAll(dir))
	default:
		err = errors.Join(err, emptyDir(dir))
	}
	return errors.Join(err, root.Close())
}

func checkEmpty(dir string) (absent bool, _ error) {
	_, err := os.Lstat(filepath.Clean(dir)) // A link that leads nowhere is not this command's to remove.
	absent = errors.Is(err, fs.ErrNotExist)
	if entries, err := os.ReadDir(dir); err != nil && !absent || len(entries) > 0 {
		return false, usagef("%s must be a new or empty directory", dir)
	}
	return absent, nil
}

// claimDir returns dir, empty and locked against other exports.
func claimDir(dir string) (root *os.File, wasAbsent bool, err error) {
	if wasAbsent, err = checkEmpty(dir); err != nil {
		return nil, false, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, false, err
	}
	if root, err = os.Open(dir); err != nil {
		return nil, false, err
	}
	// Any other error says that the filesystem cannot lock a directory.
	taken := errors.Is(unix.Flock(int(root.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	// This reads the open directory, and fails if its last holder has removed it.
	if _, err := root.Readdirnames(1); taken || !errors.Is(err, io.EOF) {
		return nil, false, errors.Join(usagef("%s is being filled by another command", dir), root.Close())
	}
	return root, wasAbsent, nil
}

func emptyDir(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

func newVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify NAME",
		Short: "Compare all copies of a service at one version; exit 1 if they differ",
		Args:  exactArgs("NAME"),
	}
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		found, err := client.Verify(cmd.Context(), args[0])
		if failure, ok := errors.AsType[*admin.Error](err); ok && failure.Code == admin.Failed {
			failure.Code = admin.Unavailable // here, exit code 1 is a verdict
		}
		if err != nil {
			return err
		}
		if err := printResult(cmd, found, printCopies); err != nil {
			return err
		}
		if found.Differ {
			return fmt.Errorf("the copies of %s are not identical at version %d; see `driftwell events %[1]s`", args[0], found.Version)
		}
		if !found.Identical {
			return &admin.Error{Code: admin.Unavailable, Message: fmt.Sprintf(
				"not every copy of %s could be read, and no difference was found among the others; see `driftwell status %[1]s`", args[0])}
		}
		note(cmd, "The copies are identical at version %d.", found.Version)
		return nil
	})
	return cmd
}

func printCopies(cmd *cobra.Command, found operator.Verification) error {
	return tableOf([]string{"NODE", "SITE", "DIGEST"}, func(c operator.CopyDigest) []string {
		return []string{string(c.Node), string(c.Site), cmp.Or(c.Error, c.Digest)}
	})(cmd, found.Copies)
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/state/tarball"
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
				exporting.Go(func() { w.CloseWithError(tarball.ExportApart(cmd.Context(), view, w)) })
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

func newVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify NAME",
		Short: "Compare all copies of a service at one version; exit 1 if they differ",
		Args:  exactArgs("NAME"),
	}
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		found, err := client.Verify(cmd.Context(), args[0])
		if err != nil {
			return withoutVerdict(err)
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

// withoutVerdict keeps a failure from exit code 1, for a command whose verdict that is.
func withoutVerdict(err error) error {
	if refusal, ok := errors.AsType[*admin.Error](err); ok && exitCodeOf(refusal) != exitFailed {
		return err
	}
	return &admin.Error{Code: admin.Unavailable, Message: err.Error()}
}

func printCopies(cmd *cobra.Command, found operator.Verification) error {
	return tableOf([]string{"NODE", "SITE", "DIGEST"}, func(c operator.CopyDigest) []string {
		return []string{string(c.Node), string(c.Site), cmp.Or(c.Error, c.Digest)}
	})(cmd, found.Copies)
}

package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/packaging"
)

func newFilesCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "files systemd|prometheus DIR",
		Short:   "Write the systemd units, or an example for Prometheus with alerts",
		Example: "  driftwell files systemd /etc/systemd/system",
		Args:    exactArgs("systemd or prometheus", "DIR"),
		RunE: func(cmd *cobra.Command, args []string) error {
			names, _ := fs.Glob(packaging.Files, args[0]+"/*") // none for a malformed pattern
			if len(names) == 0 {
				return usagef("there are files for systemd and for prometheus, but none for %q", args[0])
			}
			if err := os.MkdirAll(args[1], 0o755); err != nil {
				return err
			}
			for _, name := range names {
				path := filepath.Join(args[1], filepath.Base(name))
				content, err := packaging.Files.ReadFile(name)
				if err == nil {
					err = disk.WriteNew(path, 0o644, content)
				}
				if errors.Is(err, fs.ErrExist) {
					note(cmd, "Kept %s, which exists.", path)
					continue
				} else if err != nil {
					return err
				}
				note(cmd, "Wrote %s.", path)
			}
			return nil
		},
	}
}

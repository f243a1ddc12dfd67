//go:build linux

package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/node"
	"github.com/driftwell/driftwell/internal/spec"
)

// archiveFlags let an operator name the cluster's store.
type archiveFlags struct{ location string }

func (f *archiveFlags) register(cmd *cobra.Command, config *node.Config) {
	// None by default, since only the operator knows a store. With one, every service can be restored to any moment.
	// Name one for any cluster whose data matters. See journal/archive.md.
	cmd.Flags().StringVar(&f.location, "archive", os.Getenv("DRIFTWELL_ARCHIVE"),
		"the `store` for every service's history, the same at all nodes: s3://BUCKET/PATH, or a shared directory")
	cmd.Flags().Func("archive-keep", "the `duration` for which that history is kept, unless a spec says (default 30d)",
		func(text string) (err error) { config.ArchiveKeep, err = spec.ParseDuration(text); return err })
}

func (f *archiveFlags) complete(config *node.Config) (err error) {
	if f.location == "" {
		return nil
	}
	config.ArchiveAtEverySite = f.location == os.Getenv(devcluster.EnvArchive)
	config.Archive, err = archive.Locate(f.location, backup.Server{})
	if err != nil {
		return usagef("--archive: %v", err)
	}
	return nil
}

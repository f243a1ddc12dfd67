package node

import (
	"fmt"
	"path/filepath"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/version"
)

const catalogCacheDir = "catalog-cache"

// migrate brings a node's directory to a format at which this program works, and returns that.
func migrate(dir string) (version.Cluster, error) {
	format, err := datadir.Format(dir)
	if err != nil {
		return 0, err
	}
	if format == 1 {
		if err := catalog.MigrateCache(filepath.Join(dir, catalogCacheDir)); err != nil {
			return 0, fmt.Errorf("migrate the catalog's cache from format 1: %w", err)
		}
	}
	format = max(format, version.Oldest)
	return format, datadir.StampFormat(dir, format)
}

package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// Catalog is the node's mirror of the catalog.
type Catalog interface {
	Service(name string) (catalog.Service, bool)
	FetchStored(ctx context.Context, name string) (catalog.Service, error)
}

// Sweep lets the archives expire that no leader looks after: those of services that were deleted, or whose spec
// no longer uses the cluster's store. It returns the names whose archives it has erased. Only an open catalog's own
// record counts, and a name that it does not know is left alone.
func Sweep(ctx context.Context, stores *archive.Stores, records Catalog, now time.Time) (erased []string, _ error) {
	in := archive.Archive{Store: stores.Cluster, Key: stores.Key}
	names, failures := in.Services(ctx)
	for _, name := range names {
		mirrored, _ := records.Service(name)
		if id.IsInstance(name) || !hasLeft(stores, mirrored) && !hasNamesake(mirrored) {
			continue
		}
		record, err := records.FetchStored(ctx, name)
		if err != nil {
			return erased, err
		}
		expired := false
		if hasLeft(stores, record) {
			expired, err = in.Expire(ctx, stores.OwnerOf(record), now)
		} else if hasNamesake(record) { // Its leader prunes only while it is written to.
			err = in.ExpireNamesakes(ctx, stores.OwnerOf(record), now)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("the archive of %s: %w", name, err))
		} else if expired {
			erased = append(erased, name)
		}
	}
	return erased, failures
}

// hasNamesake reports whether a service that was deleted has had the name before.
func hasNamesake(record catalog.Service) bool {
	o := archive.OwnerOf(record)
	isAnother := func(earlier id.Incarnation) bool { return !o.Continues(record.ID.Incarnation, earlier) }
	return !record.Contested() && slices.ContainsFunc(o.Served(), isAnother)
}

// hasLeft reports whether a record's service is no longer archived in the cluster's store.
func hasLeft(stores *archive.Stores, record catalog.Service) bool {
	isArchived := stores.ArchivesIn(record.Spec, archive.Archive{Store: stores.Cluster})
	return record.ID.Incarnation != 0 && !record.Contested() && (record.State == catalog.Deleted || !isArchived)
}

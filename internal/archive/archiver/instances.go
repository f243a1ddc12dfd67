package archiver

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// SweepInstances is [Sweep] for the archives of instances. list returns the names of those that a service has, so
// that its directory is asked only about the rest.
func SweepInstances(
	ctx context.Context, stores *archive.Stores, records Catalog,
	list func(ctx context.Context, service string) (map[string]bool, error), now time.Time,
) (erased []string, _ error) {
	in := archive.Archive{Store: stores.Cluster, Key: stores.Key}
	byService, failures := in.Instances(ctx)
	for service, names := range byService {
		parent, err := records.FetchStored(ctx, service)
		var live map[string]bool
		if err == nil && parent.Spec.HasInstances() && !hasLeft(stores, parent) {
			live, err = list(ctx, service)
		}
		isKnown := parent.ID.Incarnation != 0 && !parent.Contested()
		for i := 0; err == nil && isKnown && i < len(names); i++ {
			expired := false
			if !live[names[i]] {
				expired, err = expireInstance(ctx, stores, records, names[i], now)
			} else if isTurnOf(names[i], stores.Keep, now) {
				err = expireNamesakes(ctx, stores, records, parent, names[i], now)
			}
			if expired && err == nil {
				erased = append(erased, names[i])
			}
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("the archives of the instances of %s: %w", service, err))
		}
	}
	return erased, failures
}

// isTurnOf spreads the live instances over the hourly sweeps, so that each is looked at four times in a keep.
func isTurnOf(name string, keep time.Duration, now time.Time) bool {
	turns, hour := max(1, int64(keep/4/time.Hour)), now.Unix()/int64(time.Hour.Seconds())
	return (int64(crc32.ChecksumIEEE([]byte(name)))+hour)%turns == 0
}

// expireNamesakes is for a key that is in use, and may have had another instance before.
func expireNamesakes(
	ctx context.Context, stores *archive.Stores, records Catalog, parent catalog.Service, name string, now time.Time,
) error {
	in := archive.Archive{Store: stores.Cluster, Key: stores.Key}
	timelines, err := in.Timelines(ctx, name)
	if err != nil || len(timelines) == 0 || timelines[0].Service == timelines[len(timelines)-1].Service {
		return err
	}
	own, err := records.FetchStored(ctx, name)
	if err != nil || own.Contested() {
		return err
	}
	return in.ExpireNamesakes(ctx, stores.OwnerOf(parent).Instance(own), now)
}

// expireInstance reads the archive before the records, so that it leaves alone an instance which is made meanwhile.
func expireInstance(
	ctx context.Context, stores *archive.Stores, records Catalog, name string, now time.Time,
) (bool, error) {
	in := archive.Archive{Store: stores.Cluster, Key: stores.Key}
	timelines, err := in.Timelines(ctx, name)
	if err != nil || len(timelines) == 0 {
		return false, err
	}
	last := timelines[0].Service
	parent, err := records.FetchStored(ctx, id.ParentOf(name))
	var own catalog.Service
	if err == nil && parent.Spec.HasInstances() {
		own, err = records.FetchStored(ctx, name)
	}
	// A key that has no record may be of an earlier service, but only a deletion on record shows that it was given up.
	followsDeletion := len(parent.Ancestors) > 0 && parent.Ancestors[0] < parent.DeployedAs
	wentWithService := own.ID.Incarnation == 0 && (parent.State == catalog.Deleted && !parent.Abandoned || followsDeletion)
	if err != nil || !wentWithService && !hasLeft(stores, own) {
		return false, err
	}
	own.ID = last
	return in.Expire(ctx, stores.OwnerOf(parent).Instance(own), now)
}

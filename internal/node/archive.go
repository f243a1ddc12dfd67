package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/archiver"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

func (n *node) archiveStores(policy *outbound.Policy) *archive.Stores {
	return &archive.Stores{
		Key: archive.DeriveKey(n.Credentials.SecretsKey), Cluster: n.Archive, AtEverySite: n.ArchiveAtEverySite,
		Keep: cmp.Or(n.ArchiveKeep, archive.DefaultKeep), Confined: archive.Confine(policy.Check),
		AccountOf: func(name id.Tenant) string { record, _ := n.catalog.Tenant(name); return record.Account },
	}
}

// sweepArchives lets the archives of deleted services expire. The first live node does that, and two would do no harm.
func (n *node) sweepArchives(ctx context.Context) {
	stores := n.host.Archives
	if stores.Cluster == nil {
		n.watchForStore(ctx, stores)
		return
	}
	comesFirst := func(other catalog.Node) bool { return other.Name < n.name && n.peers.Alive(other.Name) }
	for notify.Sleep(ctx, min(time.Hour, max(time.Second, stores.Keep/4))) {
		if slices.ContainsFunc(n.catalog.Nodes(), comesFirst) {
			continue
		}
		erased, err := archiver.Sweep(ctx, stores, n.catalog, time.Now())
		instances, failure := archiver.SweepInstances(ctx, stores, n.catalog, n.instances.Names, time.Now())
		if erased, err = append(erased, instances...), errors.Join(err, failure); err != nil && ctx.Err() == nil {
			n.Logger.Warn("looking for archives that have expired", "error", err)
		}
		for _, name := range erased {
			n.events.Record(name, "archive-erased", "the archive was no longer in use, and its time was up")
		}
	}
}

// watchForStore lets the leaders on a node without the cluster's store know whether there is one.
func (n *node) watchForStore(ctx context.Context, stores *archive.Stores) {
	hasArchive := func(other catalog.Node) bool { return other.HasArchive && other.Name != n.name }
	for {
		changed := n.catalog.Changed()
		stores.IsExpected.Store(slices.ContainsFunc(n.catalog.Nodes(), hasArchive))
		notify.Await(ctx, changed)
		if !notify.Sleep(ctx, time.Second) {
			return
		}
	}
}

func collectArchive(service scope, member status.MemberStats) {
	a := member.Archive
	if a == nil {
		return
	}
	if upToDate := a.LagSeconds == 0 && !a.Incomplete; member.Asleep && upToDate {
		return // Thousands of sleepers would swamp a scrape.
	}
	service.report("archive_lag_seconds", a.LagSeconds, "The age of the oldest commit that the archive lacks.")
	service.report("archive_incomplete", oneIf(a.Incomplete), "1 while the archive lacks a base or an image.")
	service.report("archive_uploaded_bytes_total", float64(a.UploadedBytes), "What this node has sent to the archive.")
	service.report("archive_gap_timestamp_seconds", float64(max(0, a.GapUntil.Unix())),
		"When the archive's last gap ended, or 0.")
}

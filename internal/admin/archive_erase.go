package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

func (a archives) erase(r *http.Request, source ArchiveSource) (struct{}, error) {
	origin, err := a.archived(r, source)
	if err != nil {
		return struct{}{}, err
	}
	record, stores := origin.Record, a.Restorer.Stores
	if source.From.To == "" && record.State != catalog.Deleted {
		origin.Archive = a.leftBehind(r.Context(), origin)
	}
	isForgottenKey := id.IsInstance(origin.Name) && record.ID.Incarnation == 0 && origin.Owner.Since != 0
	if isForgottenKey { // Its record went with its service's directory.
		origin.Owner, err = a.ownerOfForgotten(r, origin)
		if err != nil {
			return struct{}{}, err
		}
	}
	if origin.Archive.Key != stores.Key || origin.Owner.Record.ID.Incarnation == 0 {
		return struct{}{}, errorf(NotFound, "this cluster has never had a service named %q with that archive", origin.Name)
	}
	if record.State != catalog.Deleted && stores.ArchivesIn(record.Spec, origin.Archive) {
		return struct{}{}, errorf(Conflict, "%s is still archived; delete it first, or deploy it with `archive: none`",
			origin.Name)
	}
	stillUnused := func(ctx context.Context) error {
		now, err := a.Catalog.FetchStored(ctx, origin.Name)
		if err == nil && (now.ID != record.ID || now.Release != record.Release) {
			return errReplaced(origin.Name)
		}
		return err
	}
	if !id.IsInstance(origin.Name) {
		err = origin.Archive.EraseInstances(r.Context(), origin.Owner, stillUnused)
	}
	if err == nil {
		err = origin.Archive.Erase(r.Context(), origin.Owner)
	}
	if err != nil {
		return struct{}{}, fmt.Errorf("a part of the archive may be left, so erase it again: %w", err)
	}
	a.Events.Record(origin.Name, "archive-erased", callerOf(r.Context()).String()+" erased the archive")
	return struct{}{}, nil
}

// leftBehind returns the cluster's archive if that has anything of the name, though the spec may now name another.
func (a archives) leftBehind(ctx context.Context, origin *restore.Origin) archive.Archive {
	if in, err := a.Restorer.Stores.Open("", spec.Archive{}, nil); err == nil {
		if timelines, _ := in.Timelines(ctx, origin.Name); len(timelines) > 0 {
			return in
		}
	}
	return origin.Archive
}

// ownerOfForgotten takes a key's last incarnation from the archive. It then looks for a record once more, so that
// it leaves out an instance which is made meanwhile.
func (a archives) ownerOfForgotten(r *http.Request, origin *restore.Origin) (archive.Owner, error) {
	owner := origin.Owner
	timelines, err := origin.Archive.Timelines(r.Context(), origin.Name)
	if err != nil || len(timelines) == 0 {
		return owner, err
	}
	owner.Record.ID = timelines[0].Service
	now, err := a.origin(r, ArchiveSource{})
	if err == nil && now.Record.ID.Incarnation != 0 {
		err = errReplaced(origin.Name)
	}
	return owner, err
}

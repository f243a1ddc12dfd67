package replica

// A directory that goes back may list an instance that has since been deleted. Nothing would tell that from one whose
// disks are all lost, so its key would be refused for good. Each member therefore keeps the tombstone for the census.

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// maxTombstones bounds what one service can make a node keep. A key without one needs only to be deleted again.
const maxTombstones = 10_000

func (h *Host) tombstonesDir() string { return filepath.Join(h.Dir, "deleted-instances") }

// tombstonesOf takes a service by its first incarnation.
func (h *Host) tombstonesOf(parent id.Service) string {
	return filepath.Join(h.tombstonesDir(), parent.String())
}

// keepTombstone comes before the files of an incarnation are removed.
func (h *Host) keepTombstone(ended id.Service) {
	record, _ := h.Catalog.Service(ended.Name)
	// One that went with its service has no ending of its own.
	ending := record.EndingOf(ended)
	wasDeletedAlone := record.State == catalog.Deleted && ending.Incarnation != 0 && !ending.Unready
	if !id.IsInstance(ended.Name) || !wasDeletedAlone {
		return
	}
	dir := h.tombstonesOf(id.Service{Name: id.ParentOf(ended.Name), Incarnation: record.Parent})
	if keys, _ := h.Disk.List(dir); len(keys) >= maxTombstones && !slices.Contains(keys, id.KeyOf(ended.Name)) {
		return
	}
	err := errors.Join(h.Disk.MkdirAll(dir), h.Disk.SyncDir(h.tombstonesDir()), h.Disk.SyncDir(h.Dir),
		disk.WriteJSON(h.Disk, filepath.Join(dir, id.KeyOf(ended.Name)), record))
	if err != nil { // A full disk must not keep the files from being erased.
		h.Logger.Warn("keeping an instance's tombstone", "service", ended, "error", err)
	}
}

// tombstoned returns the instances of a service whose tombstones the node may have, without their incarnations.
func (h *Host) tombstoned(parent id.Service) (instances []id.Service) {
	keys, _ := h.Disk.List(h.tombstonesOf(parent))
	for _, key := range keys {
		instances = append(instances, id.Service{Name: id.InstanceOf(parent.Name, key)})
	}
	return instances
}

// recallTombstone gives the mirror any that the node has kept under an instance's name, and can read.
func (h *Host) recallTombstone(parent id.Service, name string) {
	var record catalog.Service
	_, err := disk.ReadJSON(h.Disk, filepath.Join(h.tombstonesOf(parent), id.KeyOf(name)), &record)
	if err == nil && record.ID.Name == name {
		_ = h.Catalog.Learn(record)
	}
}

// dropTombstones removes those of services that have been deleted.
func (h *Host) dropTombstones() (err error) {
	names, _ := h.Disk.List(h.tombstonesDir())
	for _, name := range names {
		parent, _ := id.ParseService(name)
		if record, known := h.Catalog.Service(parent.Name); known && record.ShowsDeleted(parent) {
			err = errors.Join(err, h.Disk.RemoveAll(h.tombstonesOf(parent)))
		}
	}
	return err
}

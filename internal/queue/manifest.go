package queue

// An unreadable sector may hold any record, so the log itself cannot say whose writes it has lost. Its directory
// therefore has a manifest: an empty file for each service, which is on disk before any record of that service is. The
// manifest goes with a log that is set aside. Such a log casts doubt only on the services that it lists, and is erased
// once all of those have been purged.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	heldPrefix, purgedPrefix = "holds-", "purged-"
	// wholeManifestFile is missing where release 0.4.0 may have written to the log, since that keeps no manifest.
	wholeManifestFile = "manifest-is-whole"
)

// manifest lists the services of which a log may have records. Unless it is whole, the log may have any other's too.
type manifest struct {
	services []id.Service
	// purged are those of them whose records are no longer wanted.
	purged  []id.Service
	isWhole bool
}

func (r manifest) mayHold(service id.Service) bool {
	return !r.isWhole || slices.Contains(r.services, service) && !slices.Contains(r.purged, service)
}

// readManifest takes a directory that cannot be listed for one without a manifest.
func readManifest(fs disk.FS, dir string) (r manifest) {
	names, err := fs.List(dir)
	r.services, r.purged = servicesAfter(heldPrefix, names), servicesAfter(purgedPrefix, names)
	r.isWhole = err == nil && slices.Contains(names, wholeManifestFile)
	return r
}

func servicesAfter(prefix string, names []string) (services []id.Service) {
	for _, name := range names {
		text, isListed := strings.CutPrefix(name, prefix)
		service, notOne := id.ParseService(text)
		if isListed && notOne == nil {
			services = append(services, service)
		}
	}
	return services
}

func manifestFile(service id.Service) string { return heldPrefix + service.String() }

// createEmpty makes some files durably.
func createEmpty(fs disk.FS, dir string, names ...string) error {
	for _, name := range names {
		file, err := fs.Create(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		err = file.Close()
		if err != nil {
			return err
		}
	}
	return fs.SyncDir(dir)
}

// renewManifest has the manifest of a log that has just been opened list its services, and no others. It needs q.mu.
func (q *Queue) renewManifest() error {
	fs, dir := q.cfg.FS, q.cfg.Dir
	old := readManifest(fs, dir)
	for _, service := range old.services {
		if q.backlogs[service] == nil && q.cfg.Service(service.Name).isGone(service) {
			_ = fs.Remove(filepath.Join(dir, manifestFile(service))) // One that stays costs only doubt.
		}
	}
	var missing []string
	for service := range q.backlogs {
		if !slices.Contains(old.services, service) {
			missing = append(missing, manifestFile(service))
		}
	}
	var err error
	if len(missing) > 0 {
		err = createEmpty(fs, dir, missing...)
	}
	q.manifestLacksSome.Store(err != nil)
	if err != nil && old.isWhole {
		return err
	}
	q.manifestIsWhole.Store(old.isWhole)
	q.completeManifest()
	return nil
}

func (s Service) isGone(service id.Service) bool {
	return s.ShowsDeleted != nil && s.ShowsDeleted(service)
}

// completeManifest marks the manifest of the open log as whole, if it lacks no service.
func (q *Queue) completeManifest() {
	if !q.manifestIsWhole.Load() && !q.manifestLacksSome.Load() {
		q.manifestIsWhole.Store(createEmpty(q.cfg.FS, q.cfg.Dir, wholeManifestFile) == nil)
	}
}

// asideLogs has the manifest of each log that was set aside, by its directory.
type asideLogs map[string]manifest

// noteAside reads the manifests anew. If the logs cannot be listed, one with no manifest stands for them.
func (q *Queue) noteAside() (dirs []string, err error) {
	dirs, err = wal.SetAside(q.cfg.FS, q.cfg.Dir)
	logs := asideLogs{}
	for _, dir := range dirs {
		logs[dir] = readManifest(q.cfg.FS, dir)
	}
	if err != nil {
		logs[""] = manifest{}
	}
	q.aside.Store(&logs)
	return dirs, err
}

func (q *Queue) asideLogs() asideLogs {
	logs := q.aside.Load()
	if logs == nil {
		return nil
	}
	return *logs
}

func (logs asideLogs) mayHold(service id.Service) bool {
	for _, r := range logs {
		if r.mayHold(service) {
			return true
		}
	}
	return false
}

// purgeAside erases each log that was set aside, if it has only a deleted service's writes and others' that were
// purged. It fails for one that another service may still need, since nothing can be taken out of a damaged log.
func (q *Queue) purgeAside(service id.Service) (err error) {
	if len(q.asideLogs()) == 0 {
		return nil
	}
	q.asideMu.Lock()
	defer q.asideMu.Unlock()
	for dir, r := range q.asideLogs() {
		isNeeded := func(other id.Service) bool { return other != service && r.mayHold(other) }
		switch {
		case !r.isWhole || !slices.Contains(r.services, service):
		case slices.ContainsFunc(r.services, isNeeded):
			stays := fmt.Errorf("some stay in %s, which is damaged and has other services' too; remove it by hand", dir)
			err = errors.Join(err, stays, createEmpty(q.cfg.FS, dir, purgedPrefix+service.String()))
		default:
			err = errors.Join(err, wal.Discard(q.cfg.FS, dir))
		}
	}
	_, unlisted := q.noteAside()
	return errors.Join(err, unlisted)
}

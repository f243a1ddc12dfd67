package diskspace

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// retainFor covers demand that follows the daylight.
const retainFor = 24 * time.Hour

// RetainedCopies holds the volumes of copies that were dropped, one for a service at most.
// Nothing ever opens one: it is only a source of blocks for a copy that returns, each
// checked against the sender's checksum. So its space counts as free, and losing
// one costs only time. It is safe for concurrent use.
type RetainedCopies struct {
	Disk disk.FS
	Dir  string

	mu sync.Mutex
	// keptAt is when Sweep first saw each copy, by its name.
	keptAt map[string]time.Time
}

func (s *RetainedCopies) path(service id.Service) string {
	return filepath.Join(s.Dir, service.String())
}

// Keep moves a volume, if there is one, out of its service's directory.
func (s *RetainedCopies) Keep(service id.Service, volumeDir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !disk.HasDir(s.Disk, volumeDir) {
		return nil
	}
	delete(s.keptAt, service.String())
	return errors.Join(s.Disk.MkdirAll(s.Dir), s.Disk.RemoveAll(s.path(service)), s.Disk.Rename(volumeDir, s.path(service)))
}

// Take undoes Keep, unless there is a newer volume. It first calls distrust,
// which must see to it that the volume is not opened.
func (s *RetainedCopies) Take(service id.Service, volumeDir string, distrust func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !disk.HasDir(s.Disk, s.path(service)) || disk.HasDir(s.Disk, volumeDir) {
		return nil
	}
	if err := distrust(); err != nil {
		return err
	}
	return s.Disk.Rename(s.path(service), volumeDir)
}

// Sweep erases each copy that is too old or unwanted. It asks about the oldest first.
func (s *RetainedCopies) Sweep(unwanted func(id.Service) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	names, err := s.Disk.List(s.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	keptAt := map[string]time.Time{}
	for _, name := range names {
		keptAt[name] = cmp.Or(s.keptAt[name], time.Now())
	}
	s.keptAt = keptAt
	slices.SortFunc(names, func(a, b string) int { return keptAt[a].Compare(keptAt[b]) })
	for _, name := range names {
		service, malformed := id.ParseService(name)
		if malformed != nil || time.Since(keptAt[name]) >= retainFor || unwanted(service) {
			err = errors.Join(err, s.Disk.RemoveAll(filepath.Join(s.Dir, name)))
		}
	}
	return err
}

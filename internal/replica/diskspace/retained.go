package diskspace

import (
	"errors"
	"io/fs"
	"os"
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
	Dir string
	mu  sync.Mutex
}

func (s *RetainedCopies) path(service id.Service) string {
	return filepath.Join(s.Dir, service.String())
}

// Keep moves a volume, if there is one, out of its service's directory.
func (s *RetainedCopies) Keep(service id.Service, volumeDir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !disk.Exists(volumeDir) {
		return nil
	}
	path, now := s.path(service), time.Now()
	return errors.Join(os.MkdirAll(s.Dir, 0o700), os.RemoveAll(path), os.Rename(volumeDir, path), os.Chtimes(path, now, now))
}

// Take undoes Keep, unless there is a newer volume. It first calls distrust,
// which must see to it that the volume is not opened.
func (s *RetainedCopies) Take(service id.Service, volumeDir string, distrust func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !disk.Exists(s.path(service)) || disk.Exists(volumeDir) {
		return nil
	}
	if err := distrust(); err != nil {
		return err
	}
	return os.Rename(s.path(service), volumeDir)
}

// Sweep erases each copy that is too old or unwanted. It asks about the oldest first.
func (s *RetainedCopies) Sweep(unwanted func(id.Service) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, err := os.ReadDir(s.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return keptSince(a).Compare(keptSince(b)) })
	for _, entry := range entries {
		service, malformed := id.ParseService(entry.Name())
		if malformed != nil || time.Since(keptSince(entry)) >= retainFor || unwanted(service) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.Dir, entry.Name())))
		}
	}
	return err
}

func keptSince(entry fs.DirEntry) time.Time {
	info, err := entry.Info()
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

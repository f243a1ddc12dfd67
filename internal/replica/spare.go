package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// keepSpareFor covers demand that follows the daylight.
	keepSpareFor = 24 * time.Hour
	// spareReserveBytes is more than a node writes between two looks at its disk.
	spareReserveBytes = 1 << 30
)

// spares holds the volumes of copies that were dropped. Nothing ever opens one:
// it is only a source of blocks for a copy that returns, each checked against the
// sender's checksum. So its space counts as free, and losing one costs only time.
type spares struct {
	dir string
	mu  sync.Mutex
}

func (s *spares) path(service id.Service) string { return filepath.Join(s.dir, service.String()) }

// keep moves a volume, if there is one, out of its service's directory.
func (s *spares) keep(service id.Service, volumeDir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !exists(volumeDir) {
		return nil
	}
	path, now := s.path(service), time.Now()
	return errors.Join(os.MkdirAll(s.dir, 0o700), os.RemoveAll(path), os.Rename(volumeDir, path), os.Chtimes(path, now, now))
}

// take undoes keep, unless there is a newer volume. It first calls distrust,
// which must see to it that the volume is not opened.
func (s *spares) take(service id.Service, volumeDir string, distrust func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !exists(s.path(service)) || exists(volumeDir) {
		return nil
	}
	if err := distrust(); err != nil {
		return err
	}
	return os.Rename(s.path(service), volumeDir)
}

// sweep erases each spare that is too old or unwanted. It asks about the oldest first.
func (s *spares) sweep(unwanted func(id.Service) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return keptSince(a).Compare(keptSince(b)) })
	for _, entry := range entries {
		service, malformed := id.ParseService(entry.Name())
		if malformed != nil || time.Since(keptSince(entry)) >= keepSpareFor || unwanted(service) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, entry.Name())))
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

// sweepSpares erases the spares that cannot be of use, and as many others as it
// takes to have wantedBytes free.
func (h *Host) sweepSpares(wantedBytes int64) {
	err := h.spares.sweep(func(service id.Service) bool {
		record, known := h.Catalog.Service(service.Name)
		return known && (isOver(service, record) || !record.Spec.AllowsSite(h.Site)) || h.freeBytes() < wantedBytes ||
			slices.ContainsFunc(h.Catalog.Nodes(), func(n catalog.Node) bool { return n.Name == h.Self && n.Draining })
	})
	if err != nil {
		h.Logger.Warn("erasing copies that were dropped", "error", err)
	}
}

// roomFor returns the disk that a copy of a service could have on this node.
func (h *Host) roomFor(service id.Service) int64 {
	return h.freeBytes() + usedBytes(h.spares.dir) + usedBytes(h.volumeDir(service))
}

// usedBytes leaves out whatever cannot be read, or is erased meanwhile.
func usedBytes(dir string) (bytes int64) {
	const statBlockBytes = 512
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return nil
	})
	return bytes
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

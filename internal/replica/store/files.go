package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Files is a service's directory on one node. It is safe for concurrent use.
//
// A damaged volume is kept, because its sound blocks shorten the rebuild and may be
// all that is left. A marker beside it says that it must not be opened (I5).
type Files struct {
	Disk disk.FS
	Dir  string
	// distrusted stands in for the marker if the disk is too broken to record that.
	distrusted atomic.Bool
}

// IsDamage reports whether an error means that a copy must be rebuilt.
func IsDamage(err error) bool {
	return errors.Is(err, volume.ErrDamaged) || errors.Is(err, volume.ErrDiverged) || errors.Is(err, follow.ErrDiverged)
}

// VolumeDir returns where the volume is.
func (f *Files) VolumeDir() string { return filepath.Join(f.Dir, "volume") }

func (f *Files) marker() string { return filepath.Join(f.Dir, "damaged") }

// Make makes the directory, durably.
func (f *Files) Make() error {
	if err := f.Disk.MkdirAll(f.Dir); err != nil {
		return err
	}
	// An earlier run may have removed the marker, and failed before that was durable.
	return errors.Join(f.Disk.SyncDir(filepath.Dir(f.Dir)), f.Disk.SyncDir(f.Dir))
}

// Open opens the volume. It treats one that is distrusted as if it did not exist.
func (f *Files) Open(options volume.Options) (*volume.Volume, error) {
	marker, err := f.Disk.Open(f.marker())
	if err == nil {
		_ = marker.Close() // nothing was written
	}
	if err == nil || f.distrusted.Load() {
		return nil, fs.ErrNotExist
	}
	return volume.Open(f.Disk, f.VolumeDir(), options)
}

// Distrust keeps the volume from being opened until Trust is called.
func (f *Files) Distrust() error {
	f.distrusted.Store(true)
	marker, err := f.Disk.Create(f.marker())
	if err != nil {
		return err
	}
	return marker.Close()
}

// Trust records that the volume has been rebuilt.
func (f *Files) Trust() error {
	f.distrusted.Store(false)
	if err := f.Disk.Remove(f.marker()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.Disk.SyncDir(f.Dir)
}

func (f *Files) deploying() string { return filepath.Join(f.Dir, "deploying") }

// MarkNeverServed is for the founder of a first deploy.
func (f *Files) MarkNeverServed() error {
	if err := f.Disk.MkdirAll(f.deploying()); err != nil {
		return err
	}
	return f.Disk.SyncDir(f.Dir)
}

// MayServe takes that mark away, durably.
func (f *Files) MayServe() error {
	if err := f.Disk.RemoveAll(f.deploying()); err != nil {
		return err
	}
	return f.Disk.SyncDir(f.Dir)
}

// NeverServed reports whether the copy is sure to hold no acknowledged write.
func (f *Files) NeverServed() bool { return disk.HasDir(f.Disk, f.deploying()) }

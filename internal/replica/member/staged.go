package member

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"sync"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Staged is a volume that a restore or a fork fills before any group has it. All that it holds can be had again,
// so a node that restarts erases it.
type Staged struct {
	Volume *volume.Volume
	// Head is for whoever fills the volume to open, once it is at the version that it should have.
	Head *volume.View
	// Discard must be called in the end. It erases the volume, unless a member has adopted it.
	Discard func()

	dir string
}

func (n *Node) stagingDir() string { return filepath.Join(n.Dir, "staging") }

// Stage makes an empty volume. It stops growing where a tenant's images do, so the node's members keep their room.
func (n *Node) Stage(owner id.Tenant) (*Staged, error) {
	othersBytes, end := n.BeginUpload(owner)
	dir := filepath.Join(n.stagingDir(), rand.Text())
	hasRoom := func() bool { return n.FileRoomOf(owner) > othersBytes }
	var v *volume.Volume
	err := diskspace.ErrDiskFull
	if hasRoom() {
		v, err = volume.Create(n.Disk, dir, volume.Options{MaySpill: hasRoom})
	}
	if err != nil {
		end()
		return nil, errors.Join(err, n.Disk.RemoveAll(dir))
	}
	return &Staged{Volume: v, dir: dir, Discard: sync.OnceFunc(func() {
		defer end()
		_ = v.Close() // It may have been closed already, and nothing in it matters now.
		if err := n.Disk.RemoveAll(dir); err != nil {
			n.Logger.Warn("erasing the volume of a restore", "error", err)
		}
	})}, nil
}

// Finish gives the volume its release history, and makes it the start of a new log, durably.
func (s *Staged) Finish(history release.History) error {
	if err := history.Store(s.Head); err != nil {
		return err
	}
	cut, err := s.Head.Seal()
	if err != nil {
		return err
	}
	cut.Release()
	if err := follow.Found(s.Volume, driver.FoundingMark()); err != nil {
		return err
	}
	return s.Volume.Close()
}

// Adopt makes a finished volume the member's own.
func (m *Member) Adopt(s *Staged) error {
	if err := m.files.Make(); err != nil {
		return err
	}
	if err := m.node.Disk.Rename(s.dir, m.files.VolumeDir()); err != nil {
		return err
	}
	return errors.Join(m.node.Disk.SyncDir(m.files.Dir), m.node.Disk.SyncDir(m.node.stagingDir()))
}

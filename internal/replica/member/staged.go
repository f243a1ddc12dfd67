package member

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func (n *Node) stagingDir() string { return filepath.Join(n.Dir, "staging") }

// Stage makes an empty volume. It stops growing where a tenant's images do, so the node's members keep their room.
func (n *Node) Stage(owner id.Tenant) (*founding.Staged, error) {
	othersBytes, end := n.BeginUpload(owner)
	dir := filepath.Join(n.stagingDir(), rand.Text())
	hasRoom := func() bool { return n.FileRoomOf(owner) > othersBytes }
	load := n.names.BeginImport()
	closed := func() { load.End(0) }
	var v *volume.Volume
	err := diskspace.ErrDiskFull
	if hasRoom() {
		v, err = volume.Create(n.Disk, dir, volume.Options{MaySpill: hasRoom, AdmitNames: load.Admit})
	}
	if err != nil {
		end()
		return nil, errors.Join(err, n.Disk.RemoveAll(dir))
	}
	return &founding.Staged{Volume: v, Dir: dir, Closed: closed, Discard: sync.OnceFunc(func() {
		defer closed()
		defer end()
		_ = v.Close() // It may have been closed already, and nothing in it matters now.
		if err := n.Disk.RemoveAll(dir); err != nil {
			n.Logger.Warn("erasing the volume of a restore", "error", err)
		}
	})}, nil
}

// Adopt makes a finished volume the member's own.
func (m *Member) Adopt(s *founding.Staged) error {
	if err := m.files.Make(); err != nil {
		return err
	}
	if err := m.node.Disk.Rename(s.Dir, m.files.VolumeDir()); err != nil {
		return err
	}
	return errors.Join(m.node.Disk.SyncDir(m.files.Dir), m.node.Disk.SyncDir(m.node.stagingDir()))
}

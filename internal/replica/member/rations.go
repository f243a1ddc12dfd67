package member

// A restart would otherwise give each tenant its grace again, on a disk that is still short.

import (
	"encoding/json"
	"maps"
	"path/filepath"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// rations has [growth.rationed] for tenants' writes and for their other files.
type rations struct {
	Writes map[id.Tenant]int64 `json:"writes,omitempty"`
	Files  map[id.Tenant]int64 `json:"files,omitempty"`
}

func (n *Node) rationsPath() string { return filepath.Join(n.Dir, "rations.json") }

// loadRations must come before [Node.ShareDisk]. If they are lost, tenants only get their grace again.
func (n *Node) loadRations() {
	if text, err := disk.ReadWhole(n.Disk, n.rationsPath()); err == nil && json.Unmarshal(text, &n.savedRations) == nil {
		n.writeLimits.rationed, n.filesGrowth.rationed = n.savedRations.Writes, n.savedRations.Files
	}
}

// SaveRations stores what [Node.ShareDisk] has counted, if that has changed. One goroutine may call it, and it should
// be another than ShareDisk's, since a disk that is filling is slow to sync.
func (n *Node) SaveRations() error {
	now := n.headrooms.Load()
	if now == nil || maps.Equal(now.Writes, n.savedRations.Writes) && maps.Equal(now.Files, n.savedRations.Files) {
		return nil
	}
	text, err := json.Marshal(now.rations)
	if err == nil {
		err = disk.WriteWhole(n.Disk, n.rationsPath(), text)
	}
	if err == nil {
		n.savedRations = now.rations
	}
	return err
}

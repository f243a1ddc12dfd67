package directory

// A node that has been wiped or revoked no longer tells of the instances that it held. So a directory that has every
// row also stores which disk each node has. If it goes back, that list goes back too, and shows what was lost since.

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const disksName = "disks"

// Disks has an entry for each node that has ever joined.
type Disks map[id.Node]nodeDisk

type nodeDisk struct {
	// Site may be unknown for a node that is revoked.
	Site    id.Site `json:"site,omitempty"`
	ID      string  `json:"id,omitempty"`
	Revoked bool    `json:"revoked,omitempty"`
}

// DisksOf returns what a mirror shows now.
func DisksOf(mirror Nodes) Disks {
	disks := Disks{}
	for _, n := range mirror.Nodes() {
		disks[n.Name] = nodeDisk{Site: n.Site, ID: n.Disk}
	}
	for _, n := range mirror.RevokedNodes() {
		disks[n.Name] = nodeDisk{Site: n.Site, Revoked: true}
	}
	return disks
}

// lostSince returns the sites at which a disk may have been lost. A node that has joined may have had two.
func (now Disks) lostSince(then Disks) []id.Site {
	lost := map[id.Site]bool{}
	for name, disk := range now {
		if before, known := then[name]; !known || !before.Revoked && (disk.Revoked || disk.ID != before.ID) {
			lost[cmp.Or(before.Site, disk.Site, id.Site(name))] = true
		}
	}
	for name, before := range then {
		if _, listed := now[name]; !listed && !before.Revoked { // A catalog that was rebuilt has lost it.
			lost[before.Site] = true
		}
	}
	return slices.Sorted(maps.Keys(lost))
}

// disks returns nil for a directory that was last changed before the cluster's version 4.
func (t table) disks() (stored Disks, _ error) {
	data, err := t.read(disksName)
	if err != nil || data == nil {
		return nil, err
	}
	return stored, json.Unmarshal(data, &stored)
}

// lostSites returns those at which a disk may have been lost since the directory last had every row.
func (d *Directory) lostSites(t table, h header) ([]id.Site, error) {
	stored, err := t.disks()
	// A directory that 0.3.0 has stored lacks the list. A mere restart must not then need an operator.
	if err != nil || stored == nil && d.hasOnlyRestarted(h) {
		return nil, err
	}
	return DisksOf(d.cfg.Catalog).lostSince(stored), nil
}

// keepDisks stores the list whenever it has changed. The directory must have every row.
func (d *Directory) keepDisks() {
	for pause := new(notify.Backoff); ; {
		if err := d.storeDisks(); err != nil {
			notify.Sleep(d.ctx, pause.Next(retryDelay/20, maxSweepPause))
		} else {
			pause.Reset()
			notify.Await(d.ctx, d.disksMayDiffer)
		}
		if d.ctx.Err() != nil || d.cfg.Store.Retired() {
			return
		}
	}
}

func (d *Directory) storeDisks() error {
	var stored Disks
	now := DisksOf(d.cfg.Catalog)
	err := d.peek(func(t table) (err error) { stored, err = t.disks(); return err })
	if err != nil || len(now.lostSince(stored)) == 0 {
		return err
	}
	if !d.cfg.Catalog.ListsNodesFor(d.parent.ID) {
		return errNoList
	}
	data, err := json.Marshal(now)
	if err != nil {
		return err
	}
	return d.amend(d.ctx, func(t table) error { return t.write(disksName, data) })
}

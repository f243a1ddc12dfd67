package directory

// A service that was gone comes back with an empty directory, and its instances follow one by one. That state is
// archived like any other. So the volume says which keys are to come, for a later restore to a time in between,
// and so that no client's request makes an empty instance for one of them.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// owedName is in the folder of no incarnation, which version 3 takes for an empty directory.
const owedName = "owed"

// Restore reads the directory in a volume that has been rebuilt for a time. It then removes the directory, unless it is
// that of the name's present service: one that is deployed anew has none of those instances.
func Restore(head *volume.View, present catalog.Service, at time.Time) (founding.Listing, error) {
	owed, err := readOwed(head)
	debts, l := table{view: head}, founding.Listing{Owed: owed}
	if err != nil {
		return l, err
	}
	var folders []volume.Entry
	entries, err := head.ReadDir(volume.SystemInode, "", 0)
	for _, entry := range entries {
		t := table{view: head}
		if _, other := fmt.Sscanf(entry.Name, folderPrefix+"%d", &t.parent.DeployedAs); other != nil || err != nil {
			continue
		}
		if folders = append(folders, entry); entry.Name != debts.folder() {
			err = t.addTo(&l)
		}
	}
	isPresent := l.Since == 0 || l.Since == present.DeployedAs
	for _, folder := range folders {
		if isPresent {
			l.Files = append(l.Files, folder.Name)
		} else if err == nil {
			err = removeFolder(head, folder)
		}
	}
	if err != nil || present.State == catalog.Ready && isPresent || len(l.Keys)+len(l.Owed) == 0 {
		return l, err
	}
	all := maps.Clone(l.Owed)
	for _, key := range l.Keys {
		all[key] = at
	}
	stored, err := json.Marshal(all)
	if err != nil {
		return l, err
	}
	l.Files = append(l.Files, debts.folder())
	return l, debts.write(owedName, stored)
}

// readOwed returns the keys that a restore set out to bring back, and the time of each.
func readOwed(view *volume.View) (map[string]time.Time, error) {
	owed := map[string]time.Time{}
	stored, err := table{view: view}.read(owedName)
	if err == nil && stored != nil {
		err = json.Unmarshal(stored, &owed)
	}
	return owed, err
}

// debts keeps the result of [readOwed], which does not change while a group lasts.
type debts struct {
	keys atomic.Pointer[map[string]time.Time]
}

// in returns the keys that may not begin empty, unless they have had an instance here.
func (d *debts) in(t table, h header) (map[string]time.Time, error) {
	if h.ForgoesOwed {
		return nil, nil
	} else if known := d.keys.Load(); known != nil {
		return *known, nil
	}
	keys, err := readOwed(t.view)
	if err == nil {
		d.keys.Store(&keys)
	}
	return keys, err
}

// includes reports whether a restore has yet to bring back the instance of a record's key.
func (d *debts) includes(t table, h header, record catalog.Service) (bool, error) {
	keys, err := d.in(t, h)
	_, isListed := keys[id.KeyOf(record.ID.Name)]
	return isListed && !hasServed(record), err
}

// count returns how many keys that holds for.
func (d *debts) count(t table, h header) (int, error) {
	keys, err := d.in(t, h)
	if err != nil || len(keys) == 0 {
		return 0, err
	}
	l := founding.Listing{Owed: maps.Clone(keys)}
	err = t.addTo(&l)
	return len(l.Owed), err
}

func hasServed(record catalog.Service) bool { return len(archive.OwnerOf(record).Served()) > 0 }

// addTo also takes the keys that have had an instance here off those that are owed.
func (t table) addTo(l *founding.Listing) error {
	h, err := t.header()
	if err != nil {
		return err
	}
	l.Since = t.parent.DeployedAs
	if !h.Unproven {
		l.WholeIn = cmp.Or(h.OpenIn.Incarnation, l.Since)
	}
	return t.scan(func(found row) error {
		if found.state == catalog.Ready {
			l.Keys = append(l.Keys, found.key)
			delete(l.Owed, found.key)
		}
		if _, isOwed := l.Owed[found.key]; !isOwed {
			return nil
		}
		record, err := t.decode(found)
		if hasServed(record) {
			delete(l.Owed, found.key)
		}
		return err
	})
}

func removeFolder(head *volume.View, folder volume.Entry) error {
	files, err := head.ReadDir(folder.Inode, "", 0)
	for i := 0; err == nil && i < len(files); i++ {
		err = head.Unlink(folder.Inode, files[i].Name, 0)
	}
	if err != nil {
		return err
	}
	return head.Rmdir(volume.SystemInode, folder.Name, 0)
}

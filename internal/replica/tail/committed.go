package tail

// A copy's mark never passes its group's tombstone, and may be some way behind it. So a member that applies one
// leaves a note beside the copy, which says how much of its log has committed.

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// The note is an empty directory. It names the incarnation, since a recovery may go on with the copy.
const tombstoneFormat = "tombstone-%d-%d-%d"

// NoteTombstone records in a copy's directory, durably, that the entry at that position has committed.
func NoteTombstone(fsys disk.FS, dir string, of id.Incarnation, at group.Position) error {
	if err := fsys.MkdirAll(filepath.Join(dir, fmt.Sprintf(tombstoneFormat, of, at.Index, at.Term))); err != nil {
		return err
	}
	return fsys.SyncDir(dir)
}

// Committed returns the last entry of a quarantined log that is known to have committed, or zero. It takes the
// position of the copy beside it.
func Committed(fsys disk.FS, dir string, of id.Incarnation, copied group.Position) (last id.Index, _ error) {
	names, err := fsys.List(dir)
	if err != nil {
		return 0, err
	}
	known := map[group.Position]bool{copied: true}
	for _, name := range names {
		var noted id.Incarnation
		var at group.Position
		if _, err := fmt.Sscanf(name, tombstoneFormat, &noted, &at.Index, &at.Term); err == nil && noted == of {
			known[at] = true
		}
	}
	err = Scan(fsys, dir, func(e driver.Entry) error {
		if known[e.Position()] {
			last = e.Index
		}
		return nil
	})
	return last, err
}

// Scan checks a quarantined log, and then shows all its entries.
func Scan(fsys disk.FS, dir string, visit func(driver.Entry) error) error {
	path := filepath.Join(dir, LogName)
	log, err := scan(fsys, path, nil)
	if err = errors.Join(err, check(fsys, path)); err != nil || len(log.Log) == 0 {
		return err
	}
	last := log.Log[len(log.Log)-1].End().Index
	_, err = scan(fsys, path, func(e driver.Entry) (bool, error) { return e.Index < last, visit(e) })
	return err
}

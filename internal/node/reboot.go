package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/replica/member"
)

// PrepareReboot is [group.PrepareReboot] for each node that has memos in a runtime directory. It fails for one that
// still runs, and goes on to the others. generation returns [Config.Generation], given [Config.BookmarkPath].
func PrepareReboot(runtimeDir string, generation func(bookmarkPath string) (uint64, error)) error {
	entries, err := os.ReadDir(runtimeDir)
	if errors.Is(err, os.ErrNotExist) {
		return nil // No node has run since the machine started.
	}
	for _, entry := range entries {
		name, isNote := strings.CutSuffix(entry.Name(), dirNoteSuffix)
		files := runtimeFiles(filepath.Join(runtimeDir, name))
		if isNote && disk.Exists(files.memos()) {
			err = errors.Join(err, files.prepareReboot(generation))
		}
	}
	return err
}

func (f runtimeFiles) prepareReboot(generation func(bookmarkPath string) (uint64, error)) error {
	note, err := os.ReadFile(f.dirNote())
	if err != nil {
		return err
	}
	dir := string(note)
	if !disk.Exists(member.LogDir(dir)) {
		return nil // It has been wiped, or its disk is not mounted. Opening the log would make an empty one.
	}
	if datadir.IsHeld(dir) {
		return fmt.Errorf("the node in %s is still running; stop it first", dir)
	}
	lock, err := datadir.Lock(dir)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // Nothing was written to it.
	if _, err := datadir.Format(dir); err != nil {
		return err
	}
	present, err := generation(f.bookmark())
	if err != nil {
		return fmt.Errorf("find out whether the machine was restored: %w", err)
	}
	// An Opener's first attempt leaves a log with an unreadable sector as it is, for the node to judge.
	logs, err := new(wal.Opener).Open(0, disk.OS{}, member.LogDir(dir), wal.Options{Memos: f.memoFile(present)})
	if err != nil {
		return fmt.Errorf("open the log in %s: %w", dir, err)
	}
	return errors.Join(group.PrepareReboot(logs), logs.Close())
}

package member

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// Logs is the log that all of a node's members share. After a failure it is reopened,
// and each member rejoins its group as if the node had crashed.
type Logs struct {
	disk  disk.FS
	dir   string
	clock func() time.Duration
	memos *wal.MemoFile

	// aside is held for reading while a log that was set aside is open, and for writing while one is changed.
	aside sync.RWMutex

	mu      sync.Mutex
	opener  wal.Opener
	current *wal.WAL
}

// Get returns the log, and opens it if need be.
func (k *Logs) Get() (*wal.WAL, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current != nil && k.current.Err() != nil {
		_ = k.current.Close() // repeats the failure that the members are about to report
		k.current = nil
	}
	if k.current == nil {
		w, err := k.opener.Open(k.clock(), k.disk, k.dir, wal.Options{Memos: k.memos})
		if err != nil {
			return nil, fmt.Errorf("open the log: %w", err)
		}
		k.current = w
	}
	return k.current, nil
}

// isSound reports whether the node has a log of that name that has lost nothing, or that its group has given it anew, in full.
func isSound(w *wal.WAL, name string) bool {
	if !slices.Contains(w.Names(), name) {
		return false
	}
	log := w.Log(name)
	return log.Damaged() == nil && log.Last() > 0 && group.IsRestored(log.State(), log.Last())
}

// isDamaged reports whether the log of that name may have lost entries.
func (k *Logs) isDamaged(name string) bool {
	w, err := k.Get()
	return err != nil || slices.Contains(w.Names(), name) && w.Log(name).Damaged() != nil
}

// furthest returns the log of that name that has most to give to a recovery, or nil if there is none. If the current
// one has lost entries, that may be one that was set aside, and unread names any of those that may have still more.
// The caller must call done, which reports any failure of the node's log.
func (k *Logs) furthest(name string) (best *wal.Log, unread string, done func() error, _ error) {
	current, err := k.Get()
	if err != nil {
		return nil, "", nil, err
	} else if isSound(current, name) {
		return current.Log(name), "", current.Err, nil
	} else if slices.Contains(current.Names(), name) {
		best = current.Log(name)
	}
	var opened []*wal.WAL
	k.aside.RLock()
	done = func() error {
		defer k.aside.RUnlock()
		for _, w := range opened {
			_ = w.Close() // it has only been read
		}
		return current.Err()
	}
	dirs, err := wal.SetAside(k.disk, k.dir)
	if err != nil {
		return nil, "", nil, errors.Join(err, done())
	}
	for _, dir := range dirs {
		w, err := wal.Inspect(k.disk, dir)
		if err != nil {
			return nil, "", nil, errors.Join(fmt.Errorf("read %s: %w", dir, err), done())
		}
		if opened = append(opened, w); slices.Contains(w.Names(), name) && (best == nil || hasMore(w.Log(name), best)) {
			best = w.Log(name)
		}
		if w.UnreadPages() > 0 {
			unread = filepath.Dir(dir)
		}
	}
	return best, unread, done, nil
}

// hasMore reports whether a ends later than b, or else begins earlier.
func hasMore(a, b *wal.Log) bool {
	end := func(log *wal.Log) group.Position {
		last := log.Last()
		term, _ := log.Term(last) // A log that has just been cut back ranks last.
		return group.Position{Index: last, Term: term}
	}
	return cmp.Or(operator.CompareEnds(end(a), end(b)), cmp.Compare(b.First(), a.First())) > 0
}

// Reclaim gives back the space of entries that have been dropped. It erases all those of a service that is unwanted here, once it has no others.
func (k *Logs) Reclaim(unwanted func(id.Service) bool) error {
	logs, err := k.Get()
	if err != nil {
		return err
	}
	logs.PurgeEmptied(func(name string) bool {
		service, err := id.ParseService(name)
		return err == nil && unwanted(service)
	})
	return logs.Reclaim()
}

// Remove erases one service's log.
func (k *Logs) Remove(name string) error {
	logs, err := k.Get()
	if err != nil {
		return err
	}
	return errors.Join(logs.Remove(name), logs.Sync())
}

// LogDir returns where a node with that directory keeps its members' log.
func LogDir(nodeDir string) string { return filepath.Join(nodeDir, "log") }

// PrepareReboot is [group.PrepareReboot]. All members must have stopped.
func (k *Logs) PrepareReboot() error {
	logs, err := k.Get()
	if err != nil {
		return err
	}
	return group.PrepareReboot(logs)
}

// Close closes the log, if it is open.
func (k *Logs) Close() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current == nil {
		return nil
	}
	return k.current.Close()
}

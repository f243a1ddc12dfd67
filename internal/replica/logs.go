package replica

import (
	"errors"
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
)

// logKeeper reopens the node's log after a failure. No member goes on from where
// it was: each rejoins its group as if the node had crashed.
type logKeeper struct {
	dir string

	mu      sync.Mutex
	current *wal.WAL
}

func (k *logKeeper) get() (*wal.WAL, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current != nil && k.current.Err() != nil {
		_ = k.current.Close() // repeats the failure that the members are about to report
		k.current = nil
	}
	if k.current == nil {
		w, err := wal.Open(disk.OS{}, k.dir, wal.Options{})
		if err != nil {
			return nil, fmt.Errorf("open the log: %w", err)
		}
		k.current = w
	}
	return k.current, nil
}

func (k *logKeeper) reclaim() error {
	logs, err := k.get()
	if err != nil {
		return err
	}
	return logs.Reclaim()
}

func (k *logKeeper) remove(name string) error {
	logs, err := k.get()
	if err != nil {
		return err
	}
	return errors.Join(logs.Remove(name), logs.Sync())
}

func (k *logKeeper) close() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current == nil {
		return nil
	}
	return k.current.Close()
}

package member

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
)

// Logs is the log that all of a node's members share. After a failure it is reopened,
// and each member rejoins its group as if the node had crashed.
type Logs struct {
	disk  disk.FS
	dir   string
	clock func() time.Duration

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
		w, err := k.opener.Open(k.clock(), k.disk, k.dir, wal.Options{})
		if err != nil {
			return nil, fmt.Errorf("open the log: %w", err)
		}
		k.current = w
	}
	return k.current, nil
}

// Reclaim gives back the space of entries that have been dropped.
func (k *Logs) Reclaim() error {
	logs, err := k.Get()
	if err != nil {
		return err
	}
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

// Close closes the log, if it is open.
func (k *Logs) Close() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current == nil {
		return nil
	}
	return k.current.Close()
}

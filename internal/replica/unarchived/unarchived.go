// Package unarchived sees the last writes of a replaced service into its archive, from the node's quarantined copies.
// They are owed if the store failed as a restore in place stopped the service, or if that restore was forced.
//
// The caller owns the one goroutine, which is that of [Copies.Run].
package unarchived

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/archiver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/setaside"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	lookInterval, longestRest = 2 * time.Second, time.Minute
	// purgeTimeout is how long a purge or a deletion waits for the store.
	purgeTimeout = 20 * time.Second
)

// Config is what Copies works with.
type Config struct {
	Disk     disk.FS
	SetAside *setaside.Register
	Stores   *archive.Stores
	Vault    *release.Vault
	// Record returns the mirror's record of a name.
	Record func(name string) (catalog.Service, bool)
	// Now is the clock that dates the archive.
	Now func() time.Time
}

// Copies is one node's. It is safe for concurrent use.
type Copies struct {
	cfg Config
	// turn is held while a copy is read, and guards byDir.
	turn  chan struct{}
	byDir map[string]*quarantined
}

// quarantined is what is known of one copy.
type quarantined struct {
	// release and committed have been read from the copy if the release has a number.
	release   release.Release
	committed id.Index
	// isSettled says that nothing is left to try.
	isSettled bool
	retryAt   time.Time
	backoff   notify.Backoff
}

// New returns Copies that does nothing until it is run.
func New(cfg Config) *Copies {
	return &Copies{cfg: cfg, turn: make(chan struct{}, 1), byDir: map[string]*quarantined{}}
}

// Run tries until ctx ends.
func (c *Copies) Run(ctx context.Context) {
	for c.cfg.Stores != nil && notify.Sleep(ctx, lookInterval) {
		var present []string
		for _, service := range c.cfg.SetAside.List() {
			if !c.MayBeOwed(service) {
				continue
			}
			for _, dir := range c.cfg.SetAside.Dirs(service) {
				present = append(present, dir)
				_ = c.with(ctx, dir, func(q *quarantined) error { c.retry(ctx, service, dir, q); return nil })
			}
		}
		c.turn <- struct{}{}
		maps.DeleteFunc(c.byDir, func(dir string, _ *quarantined) bool { return !slices.Contains(present, dir) })
		<-c.turn
	}
}

func (c *Copies) retry(ctx context.Context, service id.Service, dir string, q *quarantined) {
	if q.isSettled || time.Now().Before(q.retryAt) {
		return
	}
	err := c.store(ctx, service, dir, q)
	q.isSettled = err == nil || errors.Is(err, archiver.ErrCannotArchive)
	q.retryAt = time.Now().Add(q.backoff.Next(lookInterval, longestRest))
}

// Secure returns nil if a quarantined directory may be erased, as far as the archive goes.
func (c *Copies) Secure(ctx context.Context, service id.Service, dir string) error {
	if !c.MayBeOwed(service) || !slices.Contains(c.cfg.SetAside.Dirs(service), dir) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	err := c.with(ctx, dir, func(q *quarantined) error {
		err := c.store(ctx, service, dir, q)
		q.isSettled = err == nil
		return err
	})
	if err != nil {
		return fmt.Errorf("%s may have the only copy of the last writes before a restore (%w); "+
			"try again once the store works, or use --force to lose them", dir, err)
	}
	return nil
}

func (c *Copies) with(ctx context.Context, dir string, use func(*quarantined) error) error {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return errors.New("the store is slow")
	}
	if c.byDir[dir] == nil {
		c.byDir[dir] = new(quarantined)
	}
	return use(c.byDir[dir])
}

// MayBeOwed reports whether a restore has replaced the incarnation without its last writes, at a time that the archive
// should still have.
func (c *Copies) MayBeOwed(service id.Service) bool {
	record, _ := c.cfg.Record(service.Name)
	ending, declared := record.EndingOf(service), record.Spec
	if c.cfg.Stores == nil || ending.At.IsZero() || ending.Archived || record.ShowsDeleted(service) {
		return false
	}
	age := c.cfg.Now().Sub(ending.At)
	return !declared.Archive.None && age < c.cfg.Stores.KeepOf(record.Tenant, declared.Archive)
}

func (c *Copies) store(ctx context.Context, service id.Service, dir string, q *quarantined) error {
	if q.release.Number == 0 {
		if err := c.read(service, dir, q); errors.Is(err, fs.ErrNotExist) {
			return nil // It is a witness's log, or a copy that has none.
		} else if err != nil {
			return err
		}
	}
	if c.cfg.Stores.Lacks(q.release.Spec) {
		return archive.ErrNoStore
	} else if !c.cfg.Stores.Archives(q.release.Spec) {
		return nil
	}
	record, _ := c.cfg.Record(service.Name)
	secrets, err := c.cfg.Vault.Open(service.Name, q.release.Secrets)
	if err != nil {
		return err
	}
	in, err := c.cfg.Stores.Open(record.Tenant, q.release.Spec.Archive, secrets)
	if err != nil {
		return err
	}
	return archiver.StoreRemains(ctx, in, archiver.Remains{
		Service: service, Committed: q.committed,
		Scan: func(visit func(group.Entry) error) error { return tail.Scan(c.cfg.Disk, dir, visit) },
	})
}

// read changes nothing in the directory.
func (c *Copies) read(service id.Service, dir string, q *quarantined) error {
	v, err := volume.Open(c.cfg.Disk, dir, volume.Options{})
	if err != nil {
		return err
	}
	defer func() { _ = v.Close() }() // it was only read
	var stands operator.Remains
	if _, err := tail.Locate(&stands, v); err != nil {
		return err
	}
	view := v.View()
	defer view.Close()
	history, err := release.Load(view)
	if err != nil {
		return err
	}
	committed, err := tail.Committed(c.cfg.Disk, dir, service.Incarnation, stands.Copy)
	if err == nil {
		q.release, q.committed = history.Current(), committed
	}
	return err
}

package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// edition is a store's committed book of releases. It never changes.
type edition struct {
	inode   volume.Inode
	book    release.History
	current release.Release
	// rules is the current spec as a gateway is told it.
	rules string
}

// openBook reads a new store's book, and returns the release that the reader is
// then equipped for. Fetching and checking an image takes too long to leave for a
// failover, so a copy does not count until it has one.
func (s *store) openBook(ctx context.Context) (equipped id.Release, err error) {
	if err := s.followBook(); err != nil {
		return 0, err
	}
	current := s.edition.Load().current
	// The image of a release that the copy is about to leave behind may be gone for good.
	if record, _ := s.member.host.Catalog.Service(s.member.id.Name); record.Release > current.Number {
		return 0, nil
	}
	launcher, err := s.member.launcher(ctx, current, sourceReader)
	if err == nil {
		s.equip(launcher)
	}
	return current.Number, err
}

// followBook takes up the committed version's book, if that has changed. Readers
// of another release are gone before they could be shown that version (I12). The
// caller has the follower to itself.
func (s *store) followBook() error {
	view, old := s.volume.View(), s.edition.Load()
	defer view.Close()
	inode, err := release.Revision(view)
	if err != nil || old != nil && old.inode == inode {
		return err
	}
	e := &edition{inode: inode}
	if e.book, err = release.Load(view); err != nil {
		return err
	}
	e.current = e.book.Current()
	rules, err := json.Marshal(e.current.Spec)
	if err != nil {
		return err
	}
	e.rules = string(rules)
	if old == nil || old.current.Number != e.current.Number {
		s.reader.Switch(s.member.bareLauncher(e.current, sourceReader))
		if e.current.Spec.Readers == spec.ReadersLive {
			locks.Prepare()
		}
	}
	s.edition.Store(e)
	if before := s.member.edition.Swap(e); before == nil && e.current.ReadersWithdrawn {
		s.member.record("readers-withdrawn", release.ReadersNotice)
	}
	s.released.Broadcast()
	s.member.changed.Broadcast()
	return nil
}

// equip gives the reader a launcher that has its image and secrets, unless its
// release has been superseded meanwhile. The caller has the follower to itself.
func (s *store) equip(launcher app.Launcher) {
	if s.edition.Load().current.Number == launcher.Release {
		s.reader.Switch(launcher)
		s.show()
	}
}

// equipLoop fetches the image of each release after the one that the reader is
// equipped for, without holding up the log. Until it has, reads go elsewhere.
// follower is the lock under which the store's follower is used.
func (s *store) equipLoop(ctx context.Context, equipped id.Release, follower sync.Locker) error {
	for ctx.Err() == nil {
		released := s.released.Wait()
		if current := s.edition.Load().current; current.Number == equipped {
			select {
			case <-released:
			case <-ctx.Done():
			}
		} else if launcher, err := s.member.launcher(ctx, current, sourceReader); err == nil {
			follower.Lock()
			s.equip(launcher)
			follower.Unlock()
			equipped = current.Number
		} else if ctx.Err() == nil {
			s.member.logger.Warn("this copy cannot run the current release yet", "error", err)
			notify.Sleep(ctx, maxRestartDelay)
		}
	}
	return nil
}

// outdated refuses a request that was routed by an earlier release's spec, and
// tells its gateway the current one. So a gateway needs no catalog to learn it.
func (m *member) outdated(req *exchange.Request) error {
	e := m.edition.Load()
	if e == nil || req.Release >= e.current.Number {
		return nil
	}
	return &exchange.Refused{
		Code: exchange.Outdated, Reason: fmt.Sprintf("the service has gone on to release %d", e.current.Number),
		Release: e.current.Number, Spec: e.rules,
	}
}

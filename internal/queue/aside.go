package queue

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// takenPattern names an empty file in a log that was set aside. It says with how many unreadable pages that has been taken back.
	takenPattern = "taken-%d"
	// maxAsideGap is the most ticks between two tries.
	maxAsideGap = 600
)

// dropDoubtful is for a log that replaces one with unreadable pages, which may have withdrawn a
// request. If they have not, its other holders have it, and so has the log that is set aside.
func (q *Queue) dropDoubtful(logs *wal.WAL) error {
	for _, name := range logs.Names() {
		service, notOne := id.ParseService(name)
		if notOne != nil || logs.Log(name).Damaged() == nil {
			continue
		}
		b := loadBacklog(q, logs, service)
		for e := range b.inOrder {
			if len(e.holders) > 1 {
				b.drop(e)
			}
		}
		b.close()
		if b.unread != nil {
			return b.unread
		}
	}
	q.announceLoss()
	return nil
}

// readSetAside takes back the requests of logs that were set aside, as far as they can be read. It
// tries ever less often, since a sector may be bad for good. Only maintainLog calls it.
func (q *Queue) readSetAside() {
	q.asideMu.Lock()
	defer q.asideMu.Unlock()
	dirs, err := q.noteAside()
	if err != nil {
		return
	}
	if len(dirs) == 0 {
		q.asideTicks, q.asideDue = 0, 0
	}
	q.asideTicks++
	if q.asideTicks < q.asideDue {
		return
	}
	q.asideDue = q.asideTicks + min(q.asideTicks/20, maxAsideGap)
	for _, dir := range dirs {
		if err := q.takeBack(dir); err != nil {
			q.cfg.Logger.Warn("a log that was set aside may have queued writes", "dir", dir, "error", err)
		}
	}
}

// takeBack treats an old log like a holder that has been away. The ledger knows which of its requests have run since.
// While some of its pages fail it is kept, and taken back again whenever they are fewer than ever.
func (q *Queue) takeBack(dir string) error {
	old, err := wal.Inspect(q.cfg.FS, dir)
	if err != nil {
		return err
	}
	defer func() { _ = old.Close() }() // it has only been read
	unread := old.UnreadPages()
	files, err := q.cfg.FS.List(dir)
	if err != nil {
		return err
	}
	stillUnread := fmt.Errorf("%d of its pages cannot be read; remove it if they never will", unread)
	for _, name := range files {
		var before int
		if _, err := fmt.Sscanf(name, takenPattern, &before); err == nil && before <= unread {
			return stillUnread
		}
	}
	for _, name := range old.Names() {
		service, notOne := id.ParseService(name)
		if notOne == nil && q.asideLogs()[dir].mayHold(service) { // Otherwise it has been purged.
			err = errors.Join(err, q.takeBackBacklog(old, service))
		}
	}
	if err != nil {
		return err
	} else if unread == 0 {
		return wal.Discard(q.cfg.FS, dir)
	}
	return errors.Join(stillUnread, createEmpty(q.cfg.FS, dir, fmt.Sprintf(takenPattern, unread)))
}

func (q *Queue) takeBackBacklog(old *wal.WAL, service id.Service) error {
	svc, log := q.cfg.Service(service.Name), old.Log(service.String())
	requests, err := surviving(old, service.String())
	mark := log.State()
	mayBeLate := slices.ContainsFunc(slices.Collect(maps.Values(requests)), State.mayFollowDeletion)
	switch {
	case err != nil || len(requests) == 0:
		return err
	case svc.spares(service), svc.ShowsDeleted(service) && mayBeLate: // They wait for a purge, with the rest.
		if mark == nil {
			mark = []byte(unknownTenantMark)
		}
	case svc.ShowsDeleted(service) && !svc.Deleted && !bytes.Equal(mark, tenantMark(svc)):
		return nil // They are not known to be of the tenant who has the name now.
	case svc.Deleted && svc.ShowsDeleted(service):
		return nil
	case svc.Spec == nil || svc.ID.Incarnation < service.Incarnation && !svc.ShowsDeleted(service):
		return fmt.Errorf("the node does not know of %s yet", service)
	}
	b, err := q.ensure(service)
	if err == nil && mark != nil {
		err = b.log.SetState(mark) // Otherwise they would pass for those of whoever has the name next.
	}
	if err != nil {
		return err
	}
	err = old.Remnants(service.String(), func(stored wal.Entry) error {
		var r record
		state, held := requests[stored.Index]
		if !held || decode(stored.Data, &r) != nil {
			return nil
		}
		// A record that was lost may have withdrawn the request, unless this was its only holder. If not, the others have it.
		if len(r.holders) > 1 && (old.UnreadPages() > 0 || stored.Index < log.First()) {
			return nil
		}
		r.state = state
		if r.boot != q.cfg.Boot || r.since > q.cfg.Clock() {
			r.since = 0
		}
		return b.hold(r, false, svc, 0)
	})
	return errors.Join(err, b.wal.Sync())
}

// surviving returns the states of the requests that an old log is not known to have dropped, by the index of their latest records.
func surviving(old *wal.WAL, name string) (map[id.Index]State, error) {
	latest, states := map[ID]id.Index{}, map[id.Index]State{}
	return states, old.Remnants(name, func(stored wal.Entry) error {
		var r record
		if stored.Type == kindPut && decode(stored.Data, &r) == nil && len(r.holders) > 0 {
			delete(states, latest[r.id])
			latest[r.id], states[stored.Index] = stored.Index, r.state
		} else if stored.Type == kindPut || decode(stored.Data, &r.id) != nil || states[latest[r.id]] == "" {
			return nil
		}
		switch index := latest[r.id]; stored.Type {
		case kindDrop:
			delete(states, index)
		case kindExpire:
			states[index] = Expired
		case kindOrphan:
			states[index] = Orphaned
		}
		return nil
	})
}

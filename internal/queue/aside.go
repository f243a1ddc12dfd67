package queue

import (
	"errors"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
)

// readSetAside takes back the requests of logs that were set aside, once they can be read. It
// tries ever less often, since a sector may be bad for good. Only maintainLog calls it.
func (q *Queue) readSetAside() {
	if q.asideTicks++; q.asideTicks < q.asideDue {
		return
	}
	q.asideDue = q.asideTicks + q.asideTicks/20
	dirs, err := wal.SetAside(q.cfg.FS, q.cfg.Dir)
	if len(dirs) == 0 && err == nil {
		q.asideTicks, q.asideDue = 0, 0
	}
	for _, dir := range dirs {
		if err := q.takeBack(dir); err != nil {
			q.cfg.Logger.Warn("a log that was set aside may have queued writes", "dir", dir, "error", err)
		}
	}
}

// takeBack treats an old log like a holder that has been away. The ledger knows which of its requests have run since.
func (q *Queue) takeBack(dir string) error {
	old, err := wal.Inspect(q.cfg.FS, dir, true)
	if err != nil {
		return err
	}
	defer func() { _ = old.Close() }() // it has only been read
	for _, name := range old.Names() {
		if service, err := id.ParseService(name); err == nil {
			if err := q.takeBackBacklog(loadBacklog(q, old, service)); err != nil {
				return err
			}
		}
	}
	return wal.Discard(q.cfg.FS, dir)
}

func (q *Queue) takeBackBacklog(old *backlog) error {
	q.room.Give(old.owner, old.pooledBytes)
	if old.pooledBytes = 0; old.unread != nil {
		return old.unread
	}
	mark := old.log.State()
	if mark == nil && q.cfg.Service(old.service.Name).ShowsDeleted(old.service) {
		return nil // Nobody can say whose they were.
	}
	b, err := q.ensure(old.service)
	if err == nil && mark != nil {
		err = b.log.SetState(mark) // Otherwise they would pass for those of whoever has the name now.
	}
	if err != nil {
		return err
	}
	for e := range old.inOrder {
		r, err := old.read(e)
		if err == nil {
			err = b.hold(r, false, q.cfg.Service(b.service.Name), 0)
		}
		if err != nil {
			return errors.Join(err, b.wal.Sync())
		}
	}
	return b.wal.Sync()
}

package queue

// A site that misses a forced deletion goes on accepting writes. Those are kept until an operator purges them.

import (
	"errors"

	"github.com/driftwell/driftwell/internal/id"
)

// unknownTenantMark replaces a [tenantMark] that was lost, and is no tenant's.
const unknownTenantMark = "?"

func (s Service) spares(service id.Service) bool {
	return s.Spares != nil && s.ShowsDeleted(service) && s.Spares(service)
}

// isQuarantined reports whether the backlog is only kept: nothing is delivered, copied, shown or erased. It ceases to
// be when its tenant uses the name again, and then sees its writes as [Orphaned].
func (b *backlog) isQuarantined(svc Service) bool {
	if !svc.spares(b.service) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.closed && len(b.entries) > 0 && (svc.Deleted || !b.mayShow(svc))
}

// Leftovers returns what the node holds for incarnations that were deleted.
func (q *Queue) Leftovers() (map[id.Service]Depth, error) {
	depths := map[id.Service]Depth{}
	for _, b := range q.all() {
		if d := b.depth(); d.Bytes > 0 && q.cfg.Service(b.service.Name).ShowsDeleted(b.service) {
			depths[b.service] = d
		}
	}
	return depths, q.known()
}

// Purge erases the writes of an incarnation, durably, if that was deleted.
func (q *Queue) Purge(service id.Service) error {
	b := q.find(service)
	if b == nil || !q.cfg.Service(service.Name).ShowsDeleted(service) {
		return q.known()
	}
	return errors.Join(q.erase(b), b.wal.Sync())
}

func (q *Queue) erase(b *backlog) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.backlogs[b.service] != b {
		return nil
	}
	b.close()
	delete(q.backlogs, b.service)
	return q.wal.Remove(b.service.String())
}

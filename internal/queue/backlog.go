package queue

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/wire"
)

// The kinds of entry in a backlog's log.
const (
	// kindPut is a whole record, which replaces any earlier one with its ID.
	kindPut byte = iota + 1
	// kindDrop is the ID of a request that is no longer held.
	kindDrop
	// kindExpire is the ID of a request that has expired.
	kindExpire
	// kindOrphan is the ID of a request that has been orphaned.
	kindOrphan
	// kindPadding means nothing. It keeps two records out of one sector.
	kindPadding
)

var (
	errFull    = errors.New("the queue is full")
	errCleared = errors.New("the request has just been cleared")
)

// entry is what a holder keeps in memory of one request.
type entry struct {
	status
	index id.Index // of its latest record
	bytes int64    // as it counts against the bounds
	// copiedTo is the [view.sum] of the nodes that were last known to have it as it is now.
	copiedTo uint64
	// private is set while nothing has come of the request but this copy, so that its gateway may still take it back.
	private bool
	// released is set once its gateway has said that it will not.
	released bool
	// scheduled is set while it is in line or being delivered, and sending only for the latter.
	scheduled, sending bool
	// undone counts the deliveries under which the primary has ended. The first time, any write may have been to blame.
	undone int
	// wasRefused is set once the primary has had no room for it.
	wasRefused bool
	// hardToCopy is set once an attempt at that has had no answer. The next ones go on for as long as their bytes move.
	hardToCopy bool
	// gone is set once it is no longer held, and delivered if that is because the ledger has its answer.
	gone, delivered bool
	// cleared is set if it is gone because its owner has said so.
	cleared bool
}

func (e *entry) needsPrimary() bool { return !e.gone && e.state == Waiting }

// backlog is the requests that one node holds for one incarnation of a service.
// It ignores the errors of changes to its log that nobody waits for, because the whole log is then read again.
type backlog struct {
	q       *Queue
	service id.Service
	wal     *wal.WAL
	log     *wal.Log
	// unread is why the log could not be loaded, though it may be whole. The backlog must then not be used.
	unread error

	mu      sync.Mutex
	closed  bool
	owner   fair.Holder
	entries map[ID]*entry
	// records has the entry of each record in the log, in order, and nil for those that no longer count.
	records []*entry
	// first is the index of the first of those. The log begins later if it has dropped a record that rotted.
	first id.Index
	// bytes is the sum of the entries'. Of those, pooledBytes are counted in the node's pool, which may have had no room at a restart.
	bytes, pooledBytes int64
	// clientBytes is that sum for each client.
	clientBytes map[string]int64
	schedule    schedule
	// unreported lists, for other holders, the requests that were delivered from here.
	unreported map[id.Node]*report
	sweepAt    time.Duration
	repairing  bool
	// The scrub goes on from the record scrubNext, once scrubAt has come.
	scrubNext id.Index
	scrubAt   time.Duration
	// rotten is the last record that has been found damaged. The next start would lose all that is before it.
	rotten id.Index
	// deletedAt is when the node learnt that the service was deleted, or zero.
	deletedAt time.Duration
}

// loadBacklog reads a service's log. The other holders make up for any record that is damaged.
func loadBacklog(q *Queue, logs *wal.WAL, service id.Service) *backlog {
	b := &backlog{
		q: q, service: service, wal: logs, log: logs.Log(service.String()),
		owner:   q.cfg.Service(service.Name).owner(service.Name),
		entries: map[ID]*entry{}, clientBytes: map[string]int64{}, schedule: newSchedule(q.self), unreported: map[id.Node]*report{},
	}
	now := q.cfg.Clock()
	b.first, b.scrubAt = b.log.First(), now+scrubInterval
	for index, last := b.first, b.log.Last(); index <= last; index++ {
		b.records = append(b.records, nil)
		stored, err := b.log.Entries(index, index+1, 0)
		var r record
		switch {
		case errors.Is(err, wal.ErrUnreadable):
			b.unread = err
			return b
		case err != nil, stored[0].Type == kindPadding:
		case stored[0].Type == kindDrop:
			if err = decode(stored[0].Data, &r.id); b.entries[r.id] != nil {
				b.forget(b.entries[r.id])
			}
		case stored[0].Type == kindExpire:
			if err = decode(stored[0].Data, &r.id); b.entries[r.id] != nil {
				b.entries[r.id].state = Expired
			}
		case stored[0].Type == kindOrphan:
			if err = decode(stored[0].Data, &r.id); b.entries[r.id] != nil {
				b.entries[r.id].state = Orphaned
			}
		case decode(stored[0].Data, &r) == nil && len(r.holders) > 0:
			if r.boot != q.cfg.Boot || r.since > now {
				r.since = 0
			}
			if old := b.entries[r.id]; old != nil {
				b.forget(old)
			}
			b.remember(r, index)
		}
		if err != nil {
			b.noteDamage(index, err)
		}
	}
	if q.room.Take(b.owner, b.bytes) {
		b.pooledBytes = b.bytes
	}
	for e := range b.inOrder {
		b.schedule.add(e)
	}
	return b
}

func (b *backlog) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.q.room.Give(b.owner, b.pooledBytes)
	b.closed, b.pooledBytes = true, 0
}

// hold adds a request, or what another holder knows of it, without syncing. After any error but errMaybeLogged the backlog is as it was.
// fresh marks one that a client has just sent.
func (b *backlog) hold(r record, fresh bool, svc Service, copiedTo uint64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed || b.wal.Err() != nil {
		return errNoLog
	}
	b.noteTenant(svc)
	if fresh {
		b.q.cleared.forgive(b.service.Name, r.id)
	}
	if e := b.entries[r.id]; e != nil {
		e.private = false
		if merged := merge(e.status, r.status, fresh); !merged.equal(e.status) {
			if e.state.final() {
				e.undone = 0
			}
			return b.update(e, merged, r.content)
		}
		return nil
	}
	isOnItsWay := r.state != Waiting && b.q.cleared.covers(b.service.Name, r, b.q.cfg.Clock())
	if isOnItsWay || b.q.cleared.isOwed(b.service.Name, r.status) {
		return errCleared
	}
	bytes := sizeOf(r)
	if !b.takeRoom(r, fresh, svc) {
		return errFull
	}
	index, err := b.put(r)
	if err != nil {
		b.q.room.Give(b.owner, bytes)
		return err
	}
	b.q.freeBytes.Add(-bytes)
	b.pooledBytes += bytes
	e := b.remember(r, index)
	e.private, e.copiedTo = fresh, copiedTo
	b.schedule.add(e)
	if len(b.entries) == 1 {
		notify.Wake(b.q.wake)
	}
	return nil
}

// takeRoom leaves room for other clients, whichever bound is nearest. A request that has been accepted may use that too.
func (b *backlog) takeRoom(r record, fresh bool, svc Service) bool {
	bytes, spare, limit := sizeOf(r), int64(0), int64(maxServiceBytes)
	if fresh {
		spare = fair.SpareAmong(b.clientBytes[r.client]+bytes, b.bytes+bytes)
	}
	if quota := svc.Spec.Resources.DiskBytes; quota > 0 {
		limit = min(limit, quota)
	}
	if b.bytes+bytes+spare > limit || !b.q.room.TakeFrom(b.owner, bytes+spare, b.q.freeBytes.Load()) {
		return false
	}
	b.q.room.Give(b.owner, spare)
	return true
}

// idle reports whether the backlog has nothing to do until it is given a request.
func (b *backlog) idle() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.records) == 0 && len(b.unreported) == 0
}

// merge returns what a holder knows of a request once it has been sent it again.
func merge(mine, theirs status, fresh bool) status {
	mine.holders = union(mine.holders, theirs.holders)
	renewed := false
	switch {
	case mine.state.final():
		renewed = theirs.state == Waiting && theirs.origin.mayBeNewAfter(mine.origin)
	case theirs.state.final():
		if !mine.origin.mayBeNewAfter(theirs.origin) {
			mine.state = theirs.state
		}
	default: // A client's retry begins a new lifetime, as does one that only another holder was sent.
		renewed = fresh || theirs.state == Waiting && theirs.origin.stamp.Age > mine.origin.stamp.Age
	}
	if renewed {
		mine.state, mine.origin, mine.since = Waiting, theirs.origin, theirs.since
	}
	return mine
}

func (s status) equal(other status) bool {
	return s.state == other.state && s.origin == other.origin && slices.Equal(s.holders, other.holders)
}

// withdraw drops a request if nothing has come of it, and reports whether that is so for good.
func (b *backlog) withdraw(request ID) bool {
	b.mu.Lock()
	e := b.entries[request]
	private := e != nil && e.private && !b.closed
	if private {
		// A request must not come back, and run after its refusal, if a sector with the end of the log is damaged.
		b.drop(e)
		_, _ = b.append(kindPadding, padding{})
		_, _ = b.append(kindDrop, &e.id)
	}
	b.mu.Unlock()
	return private && b.wal.Sync() == nil
}

type padding struct{}

func (padding) code(c wire.Codec) {
	const sectorBytes = 4 << 10
	wire.Text(c, new(strings.Repeat(" ", sectorBytes)))
}

// release lets a request be delivered at once, and says which nodes have it in the end.
func (b *backlog) release(request ID, holders []id.Node) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entries[request]
	if e == nil || b.closed {
		return
	}
	if next := e.status; e.private && !slices.Equal(e.holders, holders) {
		next.holders, e.copiedTo = holders, 0
		_ = b.update(e, next, nil)
	}
	e.private, e.released = false, true
	b.pump()
}

// read returns a request's record, with its status as of now. If that is damaged, the request is left to the other holders.
func (b *backlog) read(e *entry) (record, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.load(e)
}

// The remaining methods need b.mu.

func (b *backlog) load(e *entry) (r record, err error) {
	if e.gone || b.closed {
		return r, errors.New("the request is no longer held")
	}
	stored, err := b.log.Entries(e.index, e.index+1, 0)
	if err == nil {
		err = decode(stored[0].Data, &r)
	}
	if errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrCompacted) {
		b.noteDamage(e.index, err)
		b.drop(e)
	}
	r.status = e.status
	return r, err
}

func (b *backlog) noteDamage(index id.Index, err error) {
	b.rotten = max(b.rotten, index)
	b.q.cfg.Logger.Error("a queued write is damaged at this node", "service", b.service.Name, "error", err)
	b.q.announceLoss()
}

func sizeOf(r record) int64 { return int64(len(r.content)) + entryBytes }

func (b *backlog) append(kind byte, value coder) (id.Index, error) {
	index := b.log.Last() + 1
	if err := b.log.Append([]wal.Entry{{Index: index, Type: kind, Data: encode(value)}}); err != nil {
		return 0, fmt.Errorf("%w: %w", errMaybeLogged, err)
	}
	b.records = append(b.records, nil)
	return index, nil
}

func (b *backlog) put(r record) (id.Index, error) {
	r.boot = b.q.cfg.Boot
	return b.append(kindPut, &r)
}

func (b *backlog) slot(index id.Index) **entry { return &b.records[index-b.first] }

func (b *backlog) remember(r record, index id.Index) *entry {
	e := &entry{status: r.status, index: index, bytes: sizeOf(r)}
	b.entries[r.id], *b.slot(index) = e, e
	b.bytes += e.bytes
	b.clientBytes[e.client] += e.bytes
	return e
}

func (b *backlog) forget(e *entry) {
	delete(b.entries, e.id)
	e.gone, *b.slot(e.index) = true, nil
	b.bytes -= e.bytes
	b.clientBytes[e.client] -= e.bytes
	if b.clientBytes[e.client] == 0 {
		delete(b.clientBytes, e.client)
	}
	if excess := b.pooledBytes - b.bytes; excess > 0 {
		b.q.room.Give(b.owner, excess)
		b.pooledBytes = b.bytes
	}
}

func (b *backlog) drop(e *entry) {
	_, _ = b.append(kindDrop, &e.id)
	b.forget(e)
}

func (b *backlog) expire(e *entry) {
	e.state = Expired
	_, _ = b.append(kindExpire, &e.id)
}

// update writes a request's record again, with a new status. It reads the content unless it is given it.
func (b *backlog) update(e *entry, next status, content []byte) error {
	if content == nil {
		r, err := b.load(e)
		if err != nil {
			return err
		}
		content = r.content
	}
	index, err := b.put(record{status: next, content: content})
	if err != nil {
		return err
	}
	*b.slot(e.index), *b.slot(index) = nil, e
	e.status, e.index = next, index
	if e.needsPrimary() {
		b.schedule.add(e)
	}
	return nil
}

// inOrder yields the entries in the order of their records.
func (b *backlog) inOrder(yield func(*entry) bool) {
	for _, e := range b.records {
		if e != nil && !yield(e) {
			return
		}
	}
}

// compact drops the beginning of the log. A few requests that stay for long would keep
// all that came after them, so they are written again at the end, a bounded amount at a time. So are those before a rotten record.
func (b *backlog) compact() {
	const slackBytes, maxMovedBytes = 1 << 20, 4 << 20
	for i := 0; i < len(b.records) && b.first+id.Index(i) < b.log.First(); i++ {
		if e := b.records[i]; e != nil {
			_, _ = b.load(e) // which finds that it is lost
		}
	}
	for movedBytes := int64(0); len(b.records) > 0; {
		unused := slices.IndexFunc(b.records, func(e *entry) bool { return e != nil })
		if unused < 0 {
			unused = len(b.records)
		}
		if b.log.Compact(b.first+id.Index(unused)-1) != nil {
			return
		}
		b.records, b.first = b.records[unused:], b.first+id.Index(unused)
		if len(b.records) == 0 || movedBytes > maxMovedBytes || b.first > b.rotten && b.log.Bytes(0) <= 2*b.bytes+slackBytes {
			return
		}
		e := b.records[0]
		if movedBytes += e.bytes; b.update(e, e.status, nil) != nil {
			return
		}
	}
}

// depth sums up the backlog.
func (b *backlog) depth() (d Depth) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.entries) == 0 {
		return Depth{Node: b.q.self}
	}
	oldest, v := time.Duration(math.MaxInt64), b.q.view(b.q.cfg.Service(b.service.Name))
	for e := range b.inOrder {
		if !v.isSecured(e) {
			d.Exposed++
		}
		if e.state == Waiting {
			d.Waiting, oldest = d.Waiting+1, min(oldest, e.since)
		}
	}
	d.Node, d.Ended, d.Bytes = b.q.self, len(b.entries)-d.Waiting, b.bytes
	if d.Waiting > 0 {
		d.OldestSeconds = (b.q.cfg.Clock() - oldest).Seconds()
	}
	return d
}

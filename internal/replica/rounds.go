package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	tickInterval = time.Second

	// minVisitGap keeps the rounds cheap however many members there are, and
	// restPerSleepingScrub however large they are.
	minVisitGap          = 2 * time.Second
	restPerSleepingScrub = 9

	// The log's scrub is slower than the volume's, since each entry is a read of its own.
	logScrubStepBytes   = 1 << 20
	logScrubStepEntries = 512
)

// keepTime is the one timer that all of a node's sleeping members share.
func (h *Host) keepTime(ctx context.Context) {
	for notify.Sleep(ctx, tickInterval) {
		h.sweepSpares(spareReserveBytes)
		now, freeBytes := time.Now(), h.freeBytes()
		for _, m := range h.allMembers() {
			m.tick(now, freeBytes)
		}
		if err := h.logs.reclaim(); err != nil {
			h.Logger.Warn("reclaiming the log's space", "error", err)
		}
	}
}

// makeRounds visits one member after another, to look for rot in what nobody
// reads (I5). A visit also lets a sleeping primary's steward look at its group.
func (h *Host) makeRounds(ctx context.Context) {
	for began := time.Now(); notify.Sleep(ctx, max(minVisitGap, scrubRest-time.Since(began))); {
		began = time.Now()
		for _, m := range h.allMembers() {
			if s := m.stay.Load(); s != nil && !notify.Sleep(ctx, max(minVisitGap, s.visit(ctx))) {
				return
			}
		}
	}
}

// visit returns how long to rest afterwards.
func (s *stay) visit(ctx context.Context) time.Duration {
	began := time.Now()
	if err := s.scrubLog(ctx); err != nil {
		s.fail(fmt.Errorf("scrub: %w", err))
	}
	if s.member.wakefulness.Awake() {
		return time.Since(began) // its store has a scrub of its own
	}
	shelf := &s.machine.shelf
	shelf.hold()
	defer shelf.holds.Add(-1) // a visit is no use, so the copy goes back at the next tick
	if store := s.machine.store.Load(); store != nil {
		if err := store.scrub(ctx); err != nil && ctx.Err() == nil && !store.isClosing() {
			s.fail(err)
		}
	}
	return restPerSleepingScrub * time.Since(began)
}

// scrubLog finds rot in entries that the group would otherwise count on until
// the very crash after which they are needed.
func (s *stay) scrubLog(ctx context.Context) error {
	log := s.room.Log
	for next, end := log.First(), log.Last()+1; next < end; {
		next = max(next, log.First())
		entries, err := log.Entries(next, min(next+logScrubStepEntries, end), logScrubStepBytes)
		if errors.Is(err, wal.ErrDamaged) {
			return err
		}
		// Without entries, the log was truncated meanwhile.
		if next += id.Index(len(entries)); len(entries) == 0 || next < end && !notify.Sleep(ctx, scrubStepInterval) {
			break
		}
	}
	return nil
}

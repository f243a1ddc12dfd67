package primary

// An app may drop a write's connection, or let its deadline pass, and go on working on it. It is not restarted for
// that, since any client can make a handler panic. So the write's client is told no-answer for as long as that
// run lives, and in-doubt only when a read can settle it. The ledger needs no word for the difference,
// because nothing that a run writes is committed once its Primary has ended.

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
)

// maxUnanswered bounds the keys that a run remembers. Past it, any write without a response may be one of them.
const maxUnanswered = 1 << 16

var unansweredSeed = maphash.MakeSeed()

// unanswered has the keys of the writes that one run took and never answered. The zero value is empty.
type unanswered struct {
	mu     sync.Mutex
	hashes map[uint64]struct{}
}

func (u *unanswered) add(key string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.hashes == nil {
		u.hashes = map[uint64]struct{}{}
	}
	if len(u.hashes) < maxUnanswered {
		u.hashes[maphash.String(unansweredSeed, key)] = struct{}{}
	}
}

func (u *unanswered) mayHave(key string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, has := u.hashes[maphash.String(unansweredSeed, key)]
	return has || len(u.hashes) == maxUnanswered
}

// mayBeAtWork reports whether the app may still be working on a write that it did not answer.
func (p *Primary) mayBeAtWork(key string) bool {
	last := p.app.recovered.Load() // No earlier run is alive.
	return last != nil && !notify.Closed(last.dead) && last.unanswered.mayHave(key)
}

// fateOfUnanswered tells a retry what became of a write that the ledger has as running, at a committed version.
func (p *Primary) fateOfUnanswered(ctx context.Context, key string, version id.Version) error {
	if p.mayBeAtWork(key) {
		return &exchange.Final{Code: exchange.NoAnswer, Version: version}
	}
	if p.leftUnanswered.Load() { // A copy must show whatever the dead run wrote last, to a read that follows.
		hold := p.commits.nextHold()
		if err := hold.Wait(ctx); err != nil {
			return p.refuse(exchange.NoQuorum, err)
		}
		version = max(version, hold.Version)
	}
	return &exchange.Final{Code: exchange.InDoubt, Version: version}
}

// hideIfAbandoned keeps cuts from readers until the app has let go of a write that ran out of time with err.
// If it never does, only its death can end that.
func (p *Primary) hideIfAbandoned(a *attempt, err error) {
	abandoned, is := errors.AsType[*app.AbandonedError](err)
	if !is || p.cfg.Spec.ReaderKind() == spec.ReadersNone {
		return
	}
	current, isPoll, endWork := a.run, a.isParked(), p.viewer.linger()
	go func() {
		if notify.Await(current.streams, abandoned.Left) && abandoned.IsKept && !isPoll {
			current.kill(fmt.Errorf("the app has long kept a write from its readers: %w", err))
		}
		endWork()
		p.commits.wantCut(0)
	}()
}

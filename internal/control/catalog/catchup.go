package catalog

// A mirror that has just been cut off does not know it yet. So before a node denies a host, it asks etcd how far that has come, and waits
// for its mirror to come as far. Strangers choose how often that is, so all who wait share one question, and questions are spaced out.

import (
	"context"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// maxCatchUpsPerSecond is for all of a cluster's nodes together.
	maxCatchUpsPerSecond = 500
	// maxCatchingUp bounds the callers that wait at one node.
	maxCatchingUp = 4096
)

// catchUps is a session's account of those who wait in [Catalog.CatchUp]. Each takes the next number.
type catchUps struct {
	asked, answered atomic.Uint64
	// revision is how far the mirror has followed etcd, counting the changes that are not for mirrors.
	revision                  atomic.Int64
	newlyAsked, newlyAnswered notify.Signal
	advanced                  notify.Signal
}

func (u *catchUps) advance(revision int64) {
	u.revision.Store(max(revision, u.revision.Load())) // only the watch's goroutine stores
	u.advanced.Broadcast()
}

// CatchUp returns once the mirror has all that etcd had when it was called. It gives up with [ErrUnavailable] within a few seconds.
func (c *Catalog) CatchUp(ctx context.Context) error {
	defer c.catchingUp.Add(-1)
	if c.catchingUp.Add(1) > maxCatchingUp {
		return ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	s, err := c.awaitSession(ctx)
	if err != nil {
		return ErrUnavailable
	}
	ctx, stop := notify.Either(ctx, s.ctx)
	defer stop()
	u := &s.catchUps
	number := u.asked.Add(1)
	u.newlyAsked.Broadcast()
	if u.newlyAnswered.Until(ctx, func() bool { return u.answered.Load() >= number }) != nil {
		return ErrUnavailable
	}
	return nil
}

// keepCatchingUp answers those who wait, until the session ends. It leaves it to the probes to end that.
func (c *Catalog) keepCatchingUp(s *session) {
	u := &s.catchUps
	for s.ctx.Err() == nil && u.newlyAsked.Until(s.ctx, func() bool { return u.asked.Load() > u.answered.Load() }) == nil {
		asked := u.asked.Load() // A question answers only those who came before it.
		pause := time.Duration(len(c.Nodes())) * time.Second / maxCatchUpsPerSecond
		if _, revision, err := s.probe(s.ctx); err != nil {
			pause = max(pause, reconnectPause)
		} else if s.awaitRevision(revision) {
			u.answered.Store(asked)
			u.newlyAnswered.Broadcast()
		}
		notify.Sleep(s.ctx, pause)
	}
}

// awaitRevision reports false if the session ends first. It asks again and again, as [session.askIfCaughtUp] does.
func (s *session) awaitRevision(revision int64) bool {
	reached := func() bool { return s.catchUps.revision.Load() >= revision }
	for pause := reconnectPause / 4; !reached() && s.ctx.Err() == nil; pause = min(2*pause, minProbeInterval) {
		_ = s.client.RequestProgress(clientv3.WithRequireLeader(s.ctx)) // the watch fails too
		waiting, cancel := context.WithTimeout(s.ctx, pause)
		_ = s.catchUps.advanced.Until(waiting, reached)
		cancel()
	}
	return reached()
}

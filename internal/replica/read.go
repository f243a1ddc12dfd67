package replica

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/spec"
)

// minLocalWait is the least that a read on the primary's node waits for the
// reader. The alternative, the primary's own container, costs a cut and a commit.
const minLocalWait = 5 * time.Millisecond

var (
	errNoReader = &exchange.Refused{Code: exchange.NoReader, Reason: "this member has no copy that may answer the read"}
	errStale    = &exchange.Refused{Code: exchange.Behind, Reason: "this copy has not heard from the primary within the staleness bound"}
)

// readCopy answers a read from the reader on this member's committed state, or refuses.
func (s *stay) readCopy(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	store := s.machine.store.Load()
	if store == nil || !s.admitted.Load() || req.Need.Linearizable {
		return nil, errNoReader
	}
	atLeast := req.Need.MinVersion
	if bound := req.Need.MaxStaleness; bound > 0 {
		version, ok := s.freshness.within(ctx, bound, req.MaxWait, s.askCommitted)
		if !ok {
			return nil, errStale
		}
		atLeast = max(atLeast, version)
	}
	return store.reader.Serve(ctx, req, atLeast)
}

// readBeside answers a read on the primary's node from its live reader, so that
// it does not wait for other people's writes to commit.
func (t *tenure) readBeside(ctx context.Context, p *primary.Primary, req *exchange.Request) (*exchange.Answer, error) {
	if t.member.spec.Readers != spec.ReadersLive || t.store.demoted() {
		return nil, errNoReader
	}
	current := req.Need.Linearizable || req.Need.MaxStaleness > 0
	atLeast := req.Need.MinVersion
	if current {
		atLeast = max(atLeast, t.store.version())
	}
	local := *req
	local.MaxWait = max(minLocalWait, p.CommitTime())
	answer, err := t.store.reader.Serve(ctx, &local, atLeast)
	if err != nil || !current {
		return answer, err
	}
	// The lease is checked after the read that it covers (I9).
	began := time.Now()
	if err := t.Confirm(ctx); err != nil {
		answer.Body.Close()
		return nil, err
	}
	answer.Timing.Commit = time.Since(began)
	return answer, nil
}

// committed returns a version that holds every write acknowledged before the call.
func (h *Host) committed(ctx context.Context, service id.Service) (id.Version, error) {
	t, err := h.tenure(service)
	if err != nil {
		return 0, err
	}
	version := t.store.version()
	return version, t.Confirm(ctx)
}

func (s *stay) askCommitted() (id.Version, error) {
	leader := s.driver.Status().Leader
	if leader == "" {
		return 0, errNotPrimary
	}
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	return peer.CallJSON[id.Version](ctx, s.member.host.Peers, leader, methodCommitted, s.member.id)
}

// freshness is a copy's last word from its primary: version held every write
// acknowledged before askedAt. It asks only while bounded-staleness reads arrive.
type freshness struct {
	mu       sync.Mutex
	known    bool
	askedAt  time.Duration
	version  id.Version
	asking   bool
	answered notify.Signal
}

// within returns a version that was current no longer than bound before the call.
func (f *freshness) within(ctx context.Context, bound, maxWait time.Duration, ask func() (id.Version, error)) (id.Version, bool) {
	arrived := bootclock.Now()
	// The primary's clock and the client's may run a little faster than ours.
	bound -= bound / 100
	for waited := false; ; waited = true {
		answered := f.answered.Wait()
		f.mu.Lock()
		age, version, known := arrived-f.askedAt, f.version, f.known
		if !f.asking && !waited && (!known || age > bound/4) {
			f.asking = true
			go f.refresh(ask)
		}
		f.mu.Unlock()
		if fresh := known && age <= bound; fresh || waited {
			return version, fresh
		}
		select {
		case <-answered:
		case <-time.After(maxWait):
		case <-ctx.Done():
		}
	}
}

func (f *freshness) refresh(ask func() (id.Version, error)) {
	askedAt := bootclock.Now()
	version, err := ask()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asking = false; err == nil {
		f.known, f.askedAt, f.version = true, askedAt, version
	}
	f.answered.Broadcast()
}

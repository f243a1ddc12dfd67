package replica

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/primary"
)

// minLocalWait is the least that a read on the primary's node waits for the
// reader. The alternative, the primary's own container, costs a cut and a commit.
const minLocalWait = 5 * time.Millisecond

var errNoReader = &exchange.Refused{Code: exchange.NoReader, Reason: "this member has no copy that may answer the read"}

// readCopy answers a read from the reader on this member's committed state, or refuses.
func (s *stay) readCopy(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	store := s.machine.store.Load()
	if store == nil || !s.admitted.Load() || req.Need.Linearizable {
		return nil, errNoReader
	}
	atLeast := req.Need.MinVersion
	if bound := req.Need.MaxStaleness; bound > 0 {
		version, ok := s.freshness.Within(bootclock.Now(), bound, s.askCommitted)
		if !ok {
			return nil, &exchange.Refused{
				Code: exchange.Behind, Reason: "this copy has not heard from the primary within the staleness bound", Version: store.version(),
			}
		}
		atLeast = max(atLeast, version)
	}
	return store.reader.Serve(ctx, req, atLeast)
}

// readBeside answers a read on the primary's node from its reader, so that it
// does not wait for other people's writes to commit.
func (t *tenure) readBeside(ctx context.Context, p *primary.Primary, req *exchange.Request) (*exchange.Answer, error) {
	commitTime, committing := p.CommitTime()
	live := t.store.reader.Live()
	local := *req
	local.MaxWait = max(minLocalWait, commitTime)
	switch {
	case req.Need.Linearizable && live:
		return t.readLeased(ctx, &local)
	case live || committing || req.Nearby || req.Need.MaxStaleness > 0:
		return t.stay.readCopy(ctx, &local)
	}
	// The primary has no commit to wait for, so a snapshot would only cost memory.
	return nil, errNoReader
}

// readLeased shows all that is committed, and checks the lease after the read that it covers (I9).
func (t *tenure) readLeased(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	answer, err := t.store.reader.Serve(ctx, req, max(req.Need.MinVersion, t.store.version()))
	if err != nil {
		return nil, err
	}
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
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	return peer.CallJSON[id.Version](ctx, s.member.host.Peers, leader, operator.MethodCommitted, s.member.id)
}

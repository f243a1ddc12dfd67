package primary

// What the app sends to the outside is held like its calls to other services (I2). The difference is in a trial start.
// An app may need the network to start, and its spec need not say so. So such a start is cut for its calls to the
// outside, unless it ends first. See journal/outbound-calls.md.

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/stream"
)

// outboundPatience is how long such a call waits for a trial start to succeed or fail. It is below any usual timeout
// of a client or a resolver.
const outboundPatience = time.Second

// HoldOutbound implements [outbound.Gate].
func (p *Primary) HoldOutbound(app stream.Conn) stream.Conn {
	source := &outboundSource{Conn: app, p: p}
	return heldCall{app, p.streams.HoldAt(source, source)}
}

// AwaitOutbound implements [outbound.Gate].
func (p *Primary) AwaitOutbound(ctx context.Context) error { return p.holdOutbound().Wait(ctx) }

func (p *Primary) holdOutbound() stream.Hold {
	if !p.proven.Load() {
		p.trial.calledOutside.Store(true)
	}
	return outboundHold{p.holdCall(true)}
}

// outboundSource is the app's end of a connection, and the gate for what one goroutine reads from it.
type outboundSource struct {
	stream.Conn
	p        *Primary
	hasEnded bool
}

func (s *outboundSource) Read(data []byte) (int, error) {
	n, err := s.Conn.Read(data)
	s.hasEnded = err != nil
	return n, err
}

func (s *outboundSource) Hold() stream.Hold {
	if s.hasEnded && !s.p.proven.Load() {
		return endOnTrial{s.p}
	}
	return s.p.holdOutbound()
}

// endOnTrial always has its outboundPatience. A start that fails closes all its connections, and that must not commit
// the state in which it has failed.
type endOnTrial struct{ p *Primary }

func (h endOnTrial) Wait(ctx context.Context) error {
	patience, cancel := context.WithTimeout(ctx, outboundPatience)
	defer cancel()
	_ = h.p.commits.await(patience, h.p.proven.Load) // If the Primary has ended, so does the next wait.
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return h.p.AwaitOutbound(ctx)
}

// outboundHold outlasts a quorum that is away for a while, as the connection would on a single server.
type outboundHold struct{ callHold }

func (h outboundHold) Wait(ctx context.Context) error {
	if h.callHold.Wait(ctx) == nil {
		return nil
	}
	return h.c.confirmAtLast(ctx)
}

// putsOffTrialCut reports whether a call should wait for outboundPatience before the trial start is cut for it.
// There is no need if the tenant has agreed to such cuts, or if this one would leave nothing new to the old release.
func (p *Primary) putsOffTrialCut() bool {
	if p.cfg.CallsOnTrial || p.trial.hasWaited {
		return false
	}
	changes, err := p.cfg.Mount.ChangesSoFar()
	return p.cfg.TakesOverAtCall || err != nil || changes != p.trial.changesAtStart
}

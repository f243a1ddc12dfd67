package primary

// What the app sends to the outside is held like its calls to other services (I2). The difference is in a trial start.
// An app may need the network to start, and its spec need not say so. So such a start is cut for its calls to the
// outside, unless it ends first. See journal/outbound-calls.md.

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// outboundPatience is how long such a call waits for a trial start to succeed or fail. It is below any usual
	// timeout of a client or a resolver.
	outboundPatience = time.Second
	// A start that writes migrationBytes meanwhile, which a log or a heartbeat does not, makes it wait again. Once some
	// of its writes have been cut, each wait takes only laterPatience, since it may be fetching many files.
	migrationBytes = 64 << 10
	laterPatience  = 200 * time.Millisecond
)

const callsGaveWay = "and those calls had to wait, so that a failure would change nothing. " +
	"If it needs their replies sooner, set `calls_at_start: true`"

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

// trialPatience returns how much longer a call should wait before the trial start is cut for it. It need not wait if
// the tenant has agreed to such cuts, or if this one would leave nothing new to the old release.
func (p *Primary) trialPatience() (time.Duration, error) {
	if !p.app.hasLiveContainer() { // The start has failed, and that is about to show.
		return laterPatience, nil
	}
	if p.cfg.CallsOnTrial && !p.cfg.TakesOverAtCall {
		return 0, nil
	}
	changes, err := p.cfg.Mount.ChangesSoFar()
	hasChanged := p.cfg.TakesOverAtCall || changes != p.trial.changesAtStart
	if err != nil || !hasChanged {
		return 0, err
	}
	isMigrating, err := p.isMigrating()
	switch {
	case err != nil:
		return 0, err
	case !p.trial.hasWaited, isMigrating && !p.trial.hasLeftWrites:
		p.trial.hasWaited = true
		return outboundPatience, nil
	case isMigrating:
		return laterPatience, nil
	}
	p.trial.hasLeftWrites, p.trial.seenBytes = true, 0
	return 0, nil
}

// isMigrating reports whether a trial start has written much since the last look. Such an app is not waiting for its
// call, and a cut now would leave half of its work to the old release. But one that never stops must start too.
func (p *Primary) isMigrating() (bool, error) {
	before := p.trial.seenBytes
	err := p.app.withContainer(func(container capture.Freezer) error {
		return p.cfg.Mount.Cut(p.ctx, container, func() error { // Only a flush shows what is in the kernel's cache.
			p.trial.seenBytes = p.cfg.Head.UnsealedBytes()
			return nil
		})
	})
	hasTimeToSpare := p.now() < p.cfg.Spec.Limits.StartTimeout/2
	return p.trial.seenBytes-before >= migrationBytes && hasTimeToSpare, err
}

package standby

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Method is the call by which a leader asks a copy to stand by. It takes a [Request], and
// returns when the copy is warm.
const Method = "replica.standby"

// Request asks a copy to stand by.
type Request struct {
	Service id.Service
	// Reads is what the primary's app has read lately, as blockset.Encode has it.
	Reads []byte
	Need
	// Release is the leader's. A copy that has yet to reach it would start the wrong app.
	Release id.Release `json:",omitempty"`
}

const (
	// busyPerSecond is the rate of requests from which a service is worth a standby. Below
	// it even a cold primary has no backlog.
	busyPerSecond = 20
	// A request is repeated after renewal. It is repeated after retry if it failed, or if a
	// handover is waiting, whose target should know what the primary reads now.
	renewal, retry = time.Minute, 15 * time.Second
	// Patience is the longest that a handover or a deploy is put off for the sake of a warm cache.
	Patience = 15 * time.Second
)

// Successors has the copies that may follow a leader stand by. It is safe for concurrent use.
type Successors struct {
	ctx        context.Context
	ask        func(context.Context, id.Node) error
	logger     *slog.Logger
	goroutines sync.WaitGroup

	mu     sync.Mutex
	busy   bool
	early  EarlyStart
	copies map[id.Node]*successor
}

// EarlyStart names an app that the successors are to start beforehand. The zero value names none.
type EarlyStart struct {
	Release id.Release
	// Timeout is how long its start may take.
	Timeout time.Duration
}

// successor is what has been asked of one copy.
type successor struct {
	asking, failed bool
	answeredAt     time.Time
	// early is what that answer was about.
	early EarlyStart
	// awaitedAt is when a handover last waited for it.
	awaitedAt time.Time
}

// NewSuccessors returns Successors that ask nothing after ctx has ended. ask sends a node a [Request].
func NewSuccessors(ctx context.Context, ask func(context.Context, id.Node) error, logger *slog.Logger) *Successors {
	return &Successors{ctx: ctx, ask: ask, logger: logger, copies: map[id.Node]*successor{}}
}

// StartEarly says which app the successors are to start beforehand from now on.
func (s *Successors) StartEarly(early EarlyStart) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.early = early
}

// Need returns what the successors are to be asked for.
func (s *Successors) Need() Need {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Need{Quiet: !s.busy, Early: s.early != EarlyStart{}}
}

// Tick must be called about once a second while the service is in use, with its rate of
// requests. likely returns the copies that could be elected now. It is called only if any is to stand by.
func (s *Successors) Tick(requestsPerSecond int64, likely func() []id.Node) {
	var nodes []id.Node
	busy := requestsPerSecond >= busyPerSecond
	needed := busy || s.Need().Early
	if needed {
		nodes = likely()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy = busy
	// A copy that has been away may have lost its standby, so it is asked as soon as it is back.
	maps.DeleteFunc(s.copies, func(node id.Node, c *successor) bool {
		return needed && !slices.Contains(nodes, node) && !c.asking && time.Since(c.awaitedAt) >= retry
	})
	for _, node := range nodes {
		s.askIfDue(node, renewal)
	}
}

// Busy reports whether the service had enough requests at the last tick to be worth a standby.
func (s *Successors) Busy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.busy
}

// Ready has the target of a handover stand by, and reports whether there is no more reason to
// wait for that. A target that has failed to, or has taken too long, is ready as well.
func (s *Successors) Ready(target id.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.busy && s.early == (EarlyStart{}) {
		return true
	}
	c := s.askIfDue(target, retry)
	c.awaitedAt = time.Now()
	// One that is ready stays so while it is asked again.
	return c.early == s.early && time.Since(c.answeredAt) < retry+Patience
}

// askIfDue asks a copy unless it has answered within interval. The caller holds mu.
func (s *Successors) askIfDue(node id.Node, interval time.Duration) *successor {
	c := s.copies[node]
	if c == nil {
		c = new(successor)
		s.copies[node] = c
	}
	if c.failed || s.early != (EarlyStart{}) { // A copy that has restarted must not be without its app for long.
		interval = retry
	}
	early := s.early
	if answered := c.early == early && time.Since(c.answeredAt) < interval; answered || c.asking || s.ctx.Err() != nil {
		return c
	}
	c.asking = true
	s.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, Patience+early.Timeout)
		defer cancel()
		err := s.ask(ctx, node)
		if err != nil && s.ctx.Err() == nil {
			s.logger.Debug("a copy is not standing by", "copy", node, "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		c.asking, c.failed, c.answeredAt, c.early = false, err != nil, time.Now(), early
	})
	return c
}

// Wait returns when the context has ended, and so has every request.
func (s *Successors) Wait() {
	<-s.ctx.Done()
	s.mu.Lock()   // a request that was starting has now been counted, and no other will start
	s.mu.Unlock() //nolint:staticcheck // see above
	s.goroutines.Wait()
}

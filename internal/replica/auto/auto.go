// Package auto serves reads under `readers: auto`, where nobody has vouched for the app.
//
// A copy gives each read to its reader. Package agreement says whether the client may have that answer. If not, the
// copy asks the primary, passes its answer on, and compares the two. If so, it asks the primary all the same,
// in the background. So the primary's app sees about as many reads as it would without readers: they save clients
// time, and save the primary no work.
//
// A [Server] owns a bounded number of goroutines for that, which have ended when [Server.Close] returns.
package auto

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
	"github.com/driftwell/driftwell/internal/replica/reader"
)

const (
	// maxComparisons bounds those that are under way, and maxWatched those that only inform the planner.
	maxComparisons, maxWatched = 128, 8
	// comparisonTimeout bounds the work that no client waits for.
	comparisonTimeout = 30 * time.Second
)

// Reader is what a [Server] needs of a [reader.Reader].
type Reader interface {
	Try(ctx context.Context, req *exchange.Request, atLeast id.Version, admitted func()) (*reader.Trial, error)
	Writes() reader.Writes
	Refresh()
}

// Primary runs a read there.
type Primary func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error)

// Server is one copy's. It is safe for concurrent use.
type Server struct {
	reader     Reader
	born       time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// recording is held while the record of a logout is written.
	recording sync.Mutex

	mu          sync.Mutex
	release     *release // nil until the first read
	comparisons int
}

// release is what has been learned of one release's app. The Server's lock guards its learner, samples and routes.
type release struct {
	number  id.Release
	learner agreement.Learner[unseen]
	// samples has a channel for each that is under way, which is closed as it ends.
	samples map[turnKey]chan struct{}
	routes  routes
	image   imageFiles
}

// New returns a Server that has learned nothing.
func New(r Reader) *Server {
	s := &Server{reader: r, born: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close ends all comparisons. Close the reader first, since they may be waiting for its app.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.goroutines.Wait()
}

func (s *Server) moment() agreement.Moment {
	w := s.reader.Writes()
	return agreement.Moment{Now: time.Since(s.born), Committed: w.Committed, LastWrite: w.Last}
}

// A job is one client's read. It owns req, whose body is in memory.
type job struct {
	*Server
	of      *release
	req     *exchange.Request
	read    agreement.Read
	route   string
	primary Primary
}

// newJob takes one of so many places, or returns nil. The job must be ended once, by [job.end] or [job.goOn].
func (s *Server) newJob(req *exchange.Request, primary Primary, places int) *job {
	own, ok := detach(req)
	if !ok {
		return nil
	}
	j := &job{Server: s, req: own, primary: primary}
	j.read, j.route = describe(own)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.release == nil || s.release.number < req.Release {
		s.release = &release{number: req.Release, samples: map[turnKey]chan struct{}{}}
	}
	if s.comparisons >= places || s.ctx.Err() != nil || s.release.number != req.Release {
		return nil
	}
	j.of = s.release
	s.comparisons++
	s.goroutines.Add(1)
	return j
}

func (j *job) end() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.comparisons--
	j.goroutines.Done()
}

// goOn does the rest of the job in the background.
func (j *job) goOn(rest func(ctx context.Context)) {
	go func() {
		defer j.end()
		ctx, cancel := context.WithTimeout(j.ctx, comparisonTimeout)
		defer cancel()
		rest(ctx)
	}()
}

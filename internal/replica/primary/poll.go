package primary

import (
	"hash/maphash"
	"net/http"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/primary/pipeline"
)

// maxPollPaths bounds the paths that are remembered.
const maxPollPaths = 1024

// pollPaths holds hashes of the paths at which the last request was a long poll. The next ones are set aside
// at once, or a crowd of them would enter the app only a few dozen in each [pipeline.PollAfter]. The Primary's mu guards it.
type pollPaths map[uint64]struct{}

var pathSeed = maphash.MakeSeed()

// watchForPoll sets a request aside if it turns out to be a long poll. The caller must call
// answered when the app has answered. A write is taken for a poll only if its method is GET, since
// one that is set aside is not waited for at a handover, and is then in doubt.
func (p *Primary) watchForPoll(a *attempt, req *exchange.Request) (answered func()) {
	if req.Write && req.Method != http.MethodGet {
		return func() {}
	}
	text, _, _ := strings.Cut(req.URI, "?")
	path, over := maphash.String(pathSeed, text), false
	var timer *time.Timer
	look := func(now time.Duration) {
		switch {
		case over:
		case p.pipeline.SeemsToPoll(now, &a.Attempt) && p.pipeline.SetAside(now, &a.Attempt):
			if len(p.pollPaths) >= maxPollPaths {
				clear(p.pollPaths)
			}
			p.pollPaths[path] = struct{}{}
		case !a.IsAside():
			timer.Reset(pipeline.PollAfter / 4)
		}
	}
	p.mu.Lock()
	_, known := p.pollPaths[path]
	timer = time.AfterFunc(pipeline.PollAfter, func() { p.update(look) })
	p.mu.Unlock()
	if known {
		p.update(func(now time.Duration) { p.pipeline.SetAside(now, &a.Attempt) })
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		timer.Stop()
		if over = true; p.now()-a.began < pipeline.PollAfter {
			delete(p.pollPaths, path)
		}
	}
}

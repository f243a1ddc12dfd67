package primary

// An app may send the head of its response, or news of its progress, long before it has finished
// a write. Such a response is relayed as a stream, but the write lasts until the response ends.

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

var errStoppingSoon = errors.New("the app is about to be stopped, so a write that is likely to take long must wait for the next")

// isUnfinished reports whether the app may still be working on the write that it has begun to
// answer. A WebSocket is not meant to end, so its write is over with its head.
func isUnfinished(response *exchange.Answer) bool {
	return response.Stream != nil && response.Status != http.StatusSwitchingProtocols
}

// releaseHead returns the response of an unfinished write once the write's ID is committed. Until
// the response ends, the write holds up no cut, a drain waits for it, and a fault leaves it in doubt (I3).
func (p *Primary) releaseHead(
	a *attempt, current *run, req *exchange.Request, response *exchange.Answer,
) (*exchange.Answer, error) {
	p.commits.update(func(now time.Duration) {
		p.drains.tell(func() { p.drains.writes.BeginStream(&a.drained) })
		p.commits.pipeline.BeginStream(now, &a.Attempt)
	})
	headAt, hold := p.now(), p.commits.nextHold()
	p.annotate(a, req, response)
	response.Stream = p.followWrite(a, current, req, response)
	p.gateStream(current, req, response)
	if err := hold.Wait(context.Background()); err != nil {
		response.Close()
		return nil, a.fateAfter(err)
	}
	response.Version = hold.Version
	response.Timing = exchange.Timing{Queue: a.began - a.arrived, App: headAt - a.began, Commit: p.now() - headAt}
	return response, nil
}

func (p *Primary) endStream(a *attempt) {
	p.commits.update(func(time.Duration) {
		p.drains.tell(func() { p.drains.writes.EndStream(&a.drained) })
		p.commits.pipeline.EndStream(&a.Attempt)
	})
	p.drains.longEnded.Broadcast()
}

// wouldProlongTheWait is [drain.Writes.WouldProlong].
func (p *Primary) wouldProlongTheWait(req *exchange.Request) bool {
	path, _, _ := strings.Cut(req.URI, "?")
	subscribes, isGet := req.Subscribes(), req.Method == http.MethodGet
	return p.drains.is(func() bool { return p.drains.writes.WouldProlong(path, subscribes, isGet) }) && !req.Upgrades()
}

package gateway

import (
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
)

const (
	maxEndlessPaths = 1024
	// A path is forgotten once the primary has given forgetAfter whole answers to it in a row, each within promptly.
	forgetAfter, promptly = 16, time.Second
)

var pathSeed = maphash.MakeSeed()

// endlessPaths are those at which a service's readers have met a stream or a long poll. Reads
// there go straight to the primary, since a reader takes seconds to find that out.
type endlessPaths struct {
	any atomic.Bool
	// clients has those that keep finding new ones. All their reads go to the primary, where pollers queue apart.
	clients fair.Strikes

	mu sync.Mutex
	// promptAnswers is by the hash of each path.
	promptAnswers map[uint64]int
}

func pathHash(req *exchange.Request) uint64 {
	path, _, _ := strings.Cut(req.URI, "?")
	return maphash.String(pathSeed, path)
}

func (e *endlessPaths) add(req *exchange.Request) {
	if client := req.Client(); !exchange.IsPrivateClient(client) { // which is likely to be a load balancer
		e.clients.Add(client)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.any.Swap(true) || len(e.promptAnswers) >= maxEndlessPaths {
		e.promptAnswers = map[uint64]int{}
	}
	e.promptAnswers[pathHash(req)] = 0
}

func (e *endlessPaths) has(req *exchange.Request) bool {
	if !e.any.Load() {
		return false
	} else if e.clients.Out(req.Client()) {
		return true
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	_, ok := e.promptAnswers[pathHash(req)]
	return ok
}

// answered takes in the primary's answer to a read at one of the paths.
func (e *endlessPaths) answered(req *exchange.Request, a *exchange.Answer) {
	e.mu.Lock()
	defer e.mu.Unlock()
	path := pathHash(req)
	switch count, ok := e.promptAnswers[path]; {
	case !ok:
	case a.Stream != nil || a.Timing.App > promptly:
		e.promptAnswers[path] = 0
	case count+1 < forgetAfter:
		e.promptAnswers[path]++
	default:
		delete(e.promptAnswers, path)
	}
}

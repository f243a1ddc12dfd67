package app

// The app may be healthy before a worker beside it has found that the database is still recovering, and exits. That ends
// them all, so the recovery begins again, and would never finish. Containers are started again singly only until the service
// is ready, so after such runs it counts as ready only once they have all lasted for longer than they did then.

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// earlyExit is how soon after its start the app's exit may have that cause. It is short, since a client may be able to bring one about.
	earlyExit = 10 * time.Second
	// minEarlyExits keeps a single crash from delaying the next start.
	minEarlyExits = 2
	settleMargin  = time.Second
	// rehearsalSettling is how long sidecars must stay up in a rehearsal. A quick app is healthy before any has crashed.
	rehearsalSettling = 2 * time.Second
	// probation takes its place for new code or secrets.
	probation = 10 * time.Second
	// unsettledRuns is how many early exits cause no wait, after a start has waited in vain.
	unsettledRuns = 20
)

// EarlyExits remembers the runs in a row that a container has ended soon after its start. The zero value has none, and nil remembers none.
type EarlyExits struct {
	mu      sync.Mutex
	count   int
	longest time.Duration
}

// note takes how a run ended that had been healthy, and for how long none of its containers had been started.
// A sidecar's exit is early if it comes within most, which is the longest that a start can wait.
func (e *EarlyExits) note(end error, lasted, most time.Duration) {
	if e == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if exit, ok := errors.AsType[*container.ExitError](end); ok && exit.Signal == 0 && (lasted < earlyExit || exit.Sidecar != "" && lasted < most) {
		e.count, e.longest = e.count+1, max(e.longest, lasted)
	} else {
		e.count, e.longest = 0, 0
	}
}

// noteFailedStart stops the waiting for a while. A sidecar that always crashes never outlasts it, and the app can
// at least serve between the crashes.
func (e *EarlyExits) noteFailedStart() {
	if e.settleTime() == 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.count = -unsettledRuns
}

// settleTime returns how long all containers must have run before they count as ready.
func (e *EarlyExits) settleTime() time.Duration {
	if e == nil {
		return 0
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.count < minEarlyExits {
		return 0
	}
	return e.longest + settleMargin
}

// proof returns how long each container must have run, given the longest of its earlier lives, if it has had any.
// A release that could replace a working one waits to see that they stay up, but a failover does not.
func (a *App) proof(longest time.Duration) (needed time.Duration) {
	if a.untried && longest > 0 {
		needed = longest + longest/2 + settleMargin
	}
	if a.rehearses && len(a.spec.Sidecars) > 0 {
		needed = max(needed, rehearsalSettling)
	}
	if a.replaces && slices.ContainsFunc(a.spec.Sidecars, func(s spec.Sidecar) bool { return s.Run != spec.RunOnce }) {
		needed = max(needed, probation)
	}
	return min(needed, a.longestSettling())
}

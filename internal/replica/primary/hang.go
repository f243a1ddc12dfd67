package primary

// A write that runs out of time gets no-answer (see unanswered.go), and the app goes on for everybody else. It is
// restarted only if it hangs as a whole: it fails its health check, or its writes are jammed.

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// healthPatience is how long an app that has left a write hanging may take to show that it is well.
	healthPatience = 2 * time.Second
	// loneJamInterval is how often one client's writes can have the app restarted while others use it. That client may be
	// a load balancer, whose users need the restart, or a stranger at a service to which nobody else is writing.
	loneJamInterval = app.LongestWrite
	// manyHangs in one run are a jam though other writes succeed, since those may not need the lock.
	manyHangs = 8
)

// jams notices an app that passes its health check while its writes wait for a lock that is never released.
// The zero value is ready, and safe for concurrent use.
type jams struct {
	mu sync.Mutex
	// last is the latest write during which the app finished no other.
	last hang
	// loneFrom is when one client's writes may next count as a jam.
	loneFrom time.Duration

	// hangs counts those of first's run. isOneClients says that all are from its client.
	first        hang
	hangs        int
	isOneClients bool
	// manyFrom is when they may next count as a jam.
	manyFrom time.Duration
}

// hang is a write that has run out of time in a run which had served so many.
type hang struct {
	run    *run
	served uint64
	client string
}

// isJammed takes a write that hangs. hasOthers says that another client has used the service since it began.
func (j *jams) isJammed(now time.Duration, h hang, hasOthers bool) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.areMany(now, h, hasOthers) || j.finishesNone(now, h, hasOthers)
}

func (j *jams) areMany(now time.Duration, h hang, hasOthers bool) bool {
	if j.first.run != h.run {
		j.first, j.hangs, j.isOneClients = h, 0, true
	}
	j.hangs, j.isOneClients = j.hangs+1, j.isOneClients && h.client == j.first.client
	if j.hangs < manyHangs || j.isOneClients && hasOthers || now < j.manyFrom {
		return false
	}
	j.manyFrom = now + loneJamInterval
	return true
}

// finishesNone reports whether the app has finished no write since it was given this one, or the last that hung.
func (j *jams) finishesNone(now time.Duration, h hang, hasOthers bool) bool {
	if h.run.served.Load() != h.served {
		return false
	}
	last := j.last
	j.last = h
	if last == h && (!hasOthers || now >= j.loneFrom) {
		j.loneFrom = now + loneJamInterval
		return true
	}
	return last.run == h.run && last.served == h.served && last.client != h.client
}

func (r *run) noteResponse(status int) {
	r.use.note(status)
	if status < http.StatusBadRequest { // A request can be rejected before it needs the lock.
		r.served.Add(1)
	}
}

// restartIfHung takes a write that has run out of time with err, and before which its run had served so many.
func (p *Primary) restartIfHung(a *attempt, served uint64, err error) {
	current := a.run
	if a.isParked() && current.Responsive() { // A long poll may outlast any deadline.
		return
	}
	client := a.Ticket.Client
	isJammed := p.app.jams.isJammed(p.now(), hang{current, served, client}, p.admission.HasOthersSince(a.began, client))
	if isJammed || !current.isWell(p.cfg.Spec.Health != "") {
		p.admission.MissedDeadline(&a.Ticket)
		current.kill(fmt.Errorf("the app did not finish a write: %w", err))
	}
}

func (r *run) isWell(hasHealth bool) bool {
	if hasHealth {
		return r.Healthy(healthPatience)
	}
	responsive := make(chan bool, 1)
	go func() { responsive <- r.Responsive() }()
	select {
	case ok := <-responsive:
		return ok
	case <-time.After(healthPatience):
		return false
	}
}

package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// A window changes by these amounts, so it is steady when a member refuses about one request in twelve.
	// Sending a little too much keeps the app busy, and shows at once when it can take more. The
	// last makes the gateway that is refusing most grow fastest, so that all refuse about the same share.
	perRefusal, perAnswer, perOwnRefusal = -0.5, 0.04, 0.004
	minWindow                            = 4
	// calmAfter is how long after its last refusal a service is taken to have room again.
	calmAfter = 500 * time.Millisecond
	// The gateway sends its own refusals together, at this interval, which slows a client that
	// retries at once. It must be well below any client's patience.
	refusalInterval = 100 * time.Millisecond
	// Retry-After is drawn from one second up to a bound between these, which grows with the share
	// that is refused. That spreads out the retries, and keeps them from adding much to the excess.
	minRetrySeconds, maxRetrySeconds = 3, 10
	// longQueue is a wait at a member that counts against the window, once there is one. A new
	// primary refuses nothing at first, and would otherwise be sent more than it can ever catch up with.
	longQueue = 250 * time.Millisecond
)

// throttle keeps an overloaded service's excess at the gateway, where a refusal costs least.
//
// Once a member has refused a request as overloaded, only a window of requests may be in
// progress. It shrinks with each such refusal and grows with each answer, so it settles at what
// the service takes from this gateway. It is lifted when nothing has been refused for a while.
type throttle struct {
	mu         sync.Mutex
	inProgress int
	window     float64 // zero if there is none
	// refusing is a moving average of the share of requests for which the window had no room.
	refusing float64
	// refusedAt is when a member last refused a request, and fullAt when the window did.
	refusedAt, fullAt time.Time
}

// refuse returns a refusal, after a delay, if the window has no room for a new request.
func (t *throttle) refuse(ctx context.Context) *problem {
	full, share := t.full()
	if !full {
		return nil
	}
	notify.Sleep(ctx, time.Until(time.Now().Truncate(refusalInterval).Add(refusalInterval)))
	p := refusal(exchange.Overloaded, "The service has more requests than it can serve.")
	p.retrySeconds = 1 + rand.N(int(min(minRetrySeconds/(1-share), maxRetrySeconds)))
	return p
}

func (t *throttle) full() (full bool, refusing float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.window > 0 && min(time.Since(t.refusedAt), time.Since(t.fullAt)) > 2*calmAfter {
		t.window, t.refusing = 0, 0
	}
	const weight = 0.01
	if t.refusing *= 1 - weight; t.fits() {
		return false, t.refusing
	}
	t.window, t.refusing, t.fullAt = t.window+perOwnRefusal, t.refusing+weight, time.Now()
	return true, min(t.refusing, 1-weight)
}

func (t *throttle) hasRoom() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.fits()
}

// fits reports whether the window can take another request. The caller holds t.mu.
func (t *throttle) fits() bool { return t.window == 0 || float64(t.inProgress) < t.window }

func (t *throttle) enter() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inProgress++
}

// leave ends a request, with an answer or a problem.
func (t *throttle) leave(answer *exchange.Answer, p *problem) {
	overloaded := p != nil && p.Code == exchange.Overloaded
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.inProgress--; {
	case overloaded && t.window == 0:
		t.window, t.refusedAt = max(float64(t.inProgress), minWindow), time.Now()
	case overloaded:
		t.window, t.refusedAt = max(t.window+perRefusal, minWindow), time.Now()
	case answer == nil || t.window == 0:
	case answer.Timing.Queue > longQueue:
		t.window = max(t.window+perRefusal/4, minWindow)
	case t.window > 2*float64(t.inProgress+1): // A window that is not used earns nothing.
	case time.Since(t.refusedAt) > calmAfter && answer.Timing.Queue < longQueue/4:
		t.window += 0.5
	default:
		t.window += perAnswer
	}
}

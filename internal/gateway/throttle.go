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
	// refusalDelay is about how long the gateway holds a refusal of its own, which slows a client that
	// retries at once. It must be well below any client's patience.
	refusalDelay = 100 * time.Millisecond
	// maxRetryAfterSeconds spreads out the retries of clients that were refused together.
	maxRetryAfterSeconds = 3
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
	// refusedAt is when a member last refused a request, and fullAt when the window did.
	refusedAt, fullAt time.Time
}

// full reports whether a new request must be refused.
func (t *throttle) full() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.window > 0 && min(time.Since(t.refusedAt), time.Since(t.fullAt)) > 2*calmAfter {
		t.window = 0
	}
	if t.window == 0 || float64(t.inProgress) < t.window {
		return false
	}
	t.window, t.fullAt = t.window+perOwnRefusal, time.Now()
	return true
}

func (t *throttle) enter() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inProgress++
}

// leave ends a request, which either was answered or was refused by a member as overloaded, or neither.
func (t *throttle) leave(answered, overloaded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.inProgress--; {
	case overloaded && t.window == 0:
		t.window, t.refusedAt = max(float64(t.inProgress), minWindow), time.Now()
	case overloaded:
		t.window, t.refusedAt = max(t.window+perRefusal, minWindow), time.Now()
	case !answered || t.window == 0 || t.window > 2*float64(t.inProgress+1): // A window that is not used earns nothing.
	case time.Since(t.refusedAt) > calmAfter:
		t.window += 0.5
	default:
		t.window += perAnswer
	}
}

// refuseExcess answers a request for which the window has no room.
func refuseExcess(ctx context.Context) *problem {
	notify.Sleep(ctx, refusalDelay/2+rand.N(refusalDelay))
	return refusal(exchange.Overloaded, "The service has more requests than it can serve.")
}

package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// What callers other than operators may have of one node's API.
const (
	// maxStrangersCalls is for all callers without a valid token, shared fairly by address.
	maxStrangersCalls = 1024
	// A call beyond that share is let in too, but is ended once maxExcessCalls later ones like it are running.
	// Every command begins with a call without a token, so strangers must not be able to shut those out.
	maxExcessCalls = 256
	// Calls are counted by token, so that a stolen one cannot keep its tenant from
	// revoking it. A call with a body can hold a connection's whole receive buffer.
	maxTokenCalls, maxTokenBodies = 64, 16
	// maxTenantUnpacks is how many of a tenant's images are unpacked at once. The others wait.
	maxTenantUnpacks = 2
	// maxTenantScans is the same for its exports, backups and comparisons, each of which reads a whole state.
	maxTenantScans = 4
	// etcd keeps every revision of a record until it next compacts, which is minutes
	// away. So each change is charged the size of the spec, against this allowance.
	catalogBytesPerSecond, catalogBurstBytes = 16 << 10, 1 << 20

	// tokenRecheck is how long a call may outlive its token.
	tokenRecheck = time.Second
)

// serveStranger serves a call that has no valid token.
func (s *Server) serveStranger(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	client := fair.Holder{Tenant: exchange.ClientAt(r.RemoteAddr)}
	if s.strangers.Take(client, 1) {
		defer s.strangers.Give(client, 1)
	} else {
		defer s.excess.Enter(func() {
			// Either fails only if the connection has already.
			control, past := http.NewResponseController(w), time.Unix(1, 0)
			_ = errors.Join(control.SetReadDeadline(past), control.SetWriteDeadline(past))
		})()
	}
	watch(w, r, handler, strangersPatience)
}

// serveTenant bounds a token's calls, and ends them when the token ends.
func (s *Server) serveTenant(w http.ResponseWriter, r *http.Request, handler http.Handler, token string) {
	call := running{calls: 1}
	if r.Method != http.MethodGet && r.ContentLength != 0 {
		call.bodies = 1
	}
	if !s.shares.begin(token, call) {
		refusal := errorf(Unavailable, "this token has too many calls running at this node; "+
			"it may have %d, of which %d may change something", maxTokenCalls, maxTokenBodies)
		refusal.Busy = true
		s.serveStranger(w, r, refuse(refusal))
		return
	}
	defer s.shares.end(token, call)
	unsure := s.compareTenant(r.Context(), callerOf(r.Context()).Tenant)
	if _, err := s.Identify(token); err != nil {
		s.serveStranger(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, Caller{})), handler)
		return
	} else if unsure != nil {
		s.serveStranger(w, r, refuse(unsure))
		return
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	go func() {
		for notify.Sleep(ctx, tokenRecheck) {
			if _, err := s.Identify(token); err != nil {
				cancel(err)
			}
		}
	}()
	serveKnown(w, r.WithContext(ctx), handler)
}

// serveKnown serves a call that has a valid token. No stranger's connection can take its place.
func serveKnown(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	place := fair.PlaceOf(r.Context())
	place.BeginServing()
	defer place.EndServing()
	watch(w, r, handler, usualPatience)
}

// scanning makes a tenant's call wait for its turn to read a whole state.
func (s *Server) scanning(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller := callerOf(r.Context()); !caller.Operator {
			scans := s.shares.of(caller.Tenant).scans
			if scans.Acquire(r.Context(), 1) != nil {
				writeError(w, context.Cause(r.Context()))
				return
			}
			defer scans.Release(1)
		}
		handler.ServeHTTP(w, r)
	})
}

func refuse(err error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeError(w, err) })
}

// chargeCatalog returns an error if the caller is a tenant that has lately had too
// much written to the catalog. It comes before each change to a record.
func (s *Server) chargeCatalog(ctx context.Context, stored any) error {
	caller := callerOf(ctx)
	if caller.Operator {
		return nil
	}
	encoded, err := json.Marshal(stored)
	if err == nil && !s.shares.of(caller.Tenant).catalog.AllowN(time.Now(), min(len(encoded), catalogBurstBytes)) {
		err = errorf(Unavailable, "%s is changing its services too often; try again in a few seconds", caller)
	}
	return err
}

// shares holds what tenants are using now.
type shares struct {
	mu      sync.Mutex
	tokens  map[string]running
	tenants map[id.Tenant]*tenantShare
}

type running struct{ calls, bodies int }

type tenantShare struct {
	unpacks, scans *semaphore.Weighted
	catalog        *rate.Limiter
}

func (s *shares) begin(token string, call running) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := running{s.tokens[token].calls + call.calls, s.tokens[token].bodies + call.bodies}
	if now.calls > maxTokenCalls || now.bodies > maxTokenBodies {
		return false
	}
	s.tokens[token] = now
	return true
}

func (s *shares) end(token string, call running) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tokens[token] = (running{s.tokens[token].calls - call.calls, s.tokens[token].bodies - call.bodies})
	if s.tokens[token].calls == 0 {
		delete(s.tokens, token)
	}
}

func (s *shares) of(name id.Tenant) *tenantShare {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tenants[name] == nil {
		s.tenants[name] = &tenantShare{
			unpacks: semaphore.NewWeighted(maxTenantUnpacks), scans: semaphore.NewWeighted(maxTenantScans),
			catalog: rate.NewLimiter(catalogBytesPerSecond, catalogBurstBytes),
		}
	}
	return s.tenants[name]
}

package admin

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// Caller is who made a request. The zero Caller may do nothing.
type Caller struct {
	Operator bool      `json:"operator"`
	Tenant   id.Tenant `json:"tenant,omitempty"`
}

func (c Caller) is(name id.Tenant) bool { return c.Operator || c.Tenant != "" && c.Tenant == name }

func (c Caller) String() string {
	if c.Operator {
		return "an operator"
	}
	return "the tenant " + string(c.Tenant)
}

type callerKey struct{}

// callerOf returns who made the request that ctx belongs to.
func callerOf(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

// audience is who may call a route.
type audience int

const (
	// operators have the admin token.
	operators audience = iota
	// owners are also the tenant whose service the path's {name} is, or was. To any other tenant that service does not exist.
	owners
	// ownTenant is also the tenant that is the path's {tenant}.
	ownTenant
	// allTenants is every valid token. The handler must keep to what [callerOf] owns.
	allTenants
	// public needs no token. The handler gives nothing away, or checks for itself.
	public
)

// route is a handler and who may call it. Nothing else can be served, so no
// route is open by oversight.
type route struct {
	audience audience
	handler  http.Handler
}

// Identify returns who a token, or its stand-in, speaks for. It needs only the mirror, so
// it works with the catalog down.
func (s *Server) Identify(token string) (Caller, error) {
	if s.Credentials.Admits(token) {
		return Caller{Operator: true}, nil
	}
	name := tenant.Claimant(token)
	if record, ok := s.Catalog.Tenant(name); ok && record.Admits(token, time.Now()) {
		return Caller{Tenant: name}, nil
	}
	refusal := errorf(Unauthorized, "the token is not this cluster's, or has expired or been revoked")
	if name == "" {
		return Caller{}, refusal
	} else if s.Catalog.Sealed() {
		return Caller{}, catalog.ErrSealed // which names no node to a stranger
	} else if !s.Catalog.Loaded() {
		return Caller{}, catalog.ErrNotLoaded
	}
	return Caller{}, refusal
}

// serve is the way in for every call. It finds who the caller is, and holds the
// call to that caller's limits.
func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	token := tokenOf(r)
	caller, err := s.Identify(token)
	r = r.WithContext(context.WithValue(r.Context(), callerKey{}, caller))
	switch {
	case err != nil:
		s.serveStranger(w, r, s.mux)
	case caller.Operator:
		serveKnown(w, r, s.mux)
	default:
		s.serveTenant(w, r, s.mux, token)
	}
}

// headerProof carries the result of [pki.Prove].
const headerProof = "Driftwell-Proof"

// tokenOf returns the [pki.StandIn] of the token that a request has sent or proved.
func tokenOf(r *http.Request) string {
	if proof := r.Header.Get(headerProof); proof != "" {
		return pki.Proven(proof, r.TLS)
	}
	return pki.StandIn(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
}

// guard serves a route to those whom it is for.
func (s *Server) guard(to route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := callerOf(r.Context())
		if to.audience == owners && caller != (Caller{}) {
			s.catchUpUnlessReady(r.Context(), r.PathValue("name"))
		}
		var err error
		switch {
		case caller.Operator || to.audience == public:
		case caller == Caller{}:
			w.Header().Set("WWW-Authenticate", "Bearer")
			_, err = s.Identify(tokenOf(r))
			err = cmp.Or[error](err, catalog.ErrNotLoaded) // the token has only just become known
		default:
			err = s.authorize(caller, to.audience, r)
		}
		if err == nil {
			r, err = withTicket(r)
		}
		if err != nil {
			writeError(w, err)
			return
		}
		if service, _ := s.Catalog.Service(r.PathValue("name")); to.audience == owners && hasInstances(service) {
			w.Header().Set(headerInstances, service.ID.Name)
		}
		to.handler.ServeHTTP(w, r)
	})
}

// authorize decides on a tenant's call.
func (s *Server) authorize(caller Caller, audience audience, r *http.Request) error {
	switch audience {
	case allTenants:
		return nil
	case owners:
		if !s.owns(caller, r.PathValue("name")) {
			return s.unknown(r.PathValue("name"))
		}
		return nil
	case ownTenant:
		if !caller.is(id.Tenant(r.PathValue("tenant"))) {
			return errorf(Forbidden, "this token speaks only for %s", caller)
		}
		return nil
	default:
		return errorf(Forbidden, "only an operator may do that, and this token speaks for %s", caller)
	}
}

// owns reports whether the caller may see and change a service. A name stays
// with its tenant, so the answer holds even if the mirror is out of date.
func (s *Server) owns(caller Caller, name string) bool { return caller.is(s.Catalog.Owner(name)) }

package gateway

// A service with instances takes no request itself. Each goes to the instance of its key, as to any other service.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const codeUnknownInstance exchange.Code = "unknown-instance"

var (
	// ErrUnknownInstance means that a key has no instance, and that the request makes none.
	ErrUnknownInstance = errors.New("no such instance")
	// ErrTooManyKeys refuses a key that may be new.
	ErrTooManyKeys = errors.New("too many new keys")
)

// Instances finds instances by their names.
type Instances interface {
	// Find may wait, and with mayCreate makes the instance if there is none.
	Find(ctx context.Context, name, client string, mayCreate bool) (Service, error)
	// Again never waits. It is for a request that the instance's hints have not led to an answer.
	Again(name string) (Service, error)
}

// instanceFor returns the instance of a request's key.
func (g *Gateway) instanceFor(parent Service, r *http.Request) (Service, *problem) {
	declared := parent.Spec
	key, err := declared.Instances.KeyOf(r, declared.IsAbove(spec.CanonicalHost(r.Host), g.cfg.Domain))
	if err != nil {
		detail := fmt.Sprintf("The service has an instance for each key, and %v.", err)
		return parent, newProblem(http.StatusBadRequest, codeBadRequest, detail)
	}
	if p := unsupported(r); p != nil {
		return parent, p
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Deadline)
	defer cancel()
	name, mayCreate := id.InstanceOf(parent.ID.Name, key), declared.Instances.AreMadeBy(parent.Router.Route(r))
	switch instance, err := g.cfg.Instances.Find(ctx, name, g.cfg.Proxies.clientOf(r), mayCreate && !declared.Stopped); {
	case err == nil:
		instance.findAgain = func() (Service, error) { return g.cfg.Instances.Again(name) }
		instance.forPublic = parent.forPublic
		return instance, nil
	case declared.Stopped: // The key's instance may be waiting to be restored.
		return parent, refusal(exchange.Stopped, "The service's owner has stopped it.")
	case errors.Is(err, ErrUnknownInstance):
		detail := fmt.Sprintf("The key %q has no instance.", key)
		return parent, newProblem(http.StatusNotFound, codeUnknownInstance, detail)
	case errors.Is(err, ErrTooManyKeys):
		return parent, refusal(exchange.Overloaded, "Too many new keys are being tried.")
	default:
		return parent, refusal(codeUnavailable, fmt.Sprintf("The key's instance cannot take requests yet: %v.", err))
	}
}

// observeUnrouted counts a request that has reached no instance as its service's.
func (g *Gateway) observeUnrouted(parent Service, r *http.Request, p *problem, start time.Time) {
	if g.cfg.Observe != nil {
		g.cfg.Observe(Observation{
			Service: parent.ID.Name, Write: parent.Router.Route(r).Write,
			Status: p.Status, Code: p.Code, Duration: time.Since(start),
			Tenant: parent.Tenant, DeployedAs: parent.DeployedAs, facts: facts{cfg: &g.cfg, r: r, spec: parent.Spec},
		})
	}
}

// dropForeignValidators makes a browser's read unconditional, if its key is in a header. Whatever Vary says, a cache
// may offer the ETag that it has for another key. Two instances can give the same one, as by counting revisions.
func (v *clientRequest) dropForeignValidators(req *exchange.Request) {
	revalidates := req.Header["If-None-Match"] != nil && (req.Method == http.MethodGet || req.Method == http.MethodHead)
	if revalidates && v.svc.Spec.Instances.Header != "" && sentByBrowser(v.r) {
		delete(req.Header, "If-None-Match")
		delete(req.Header, "If-Modified-Since")
	}
}

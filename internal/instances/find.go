package instances

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// burstSeconds is how many seconds' worth of new keys a client may try at once.
	burstSeconds = 10
	// maxStrangers bounds the clients whose tries are counted apart. Any more count as one for each service.
	maxStrangers = 1 << 16
)

var (
	// ErrNone means that a key had no instance at some time during the call.
	ErrNone = errors.New("that key has no instance")
	// ErrBusy refuses a new key before it costs anything.
	ErrBusy = errors.New("too many new keys are being tried")

	errOutdated = errors.New("this node's record of the service is out of date")
)

// Known returns the record of an instance, if the mirror has it as ready.
func (s *Service) Known(name string) (catalog.Service, bool) {
	record, _ := s.Catalog.Service(name)
	parent, _ := s.Catalog.Service(id.ParentOf(name))
	return record, record.State == catalog.Ready && record.Runs(record.ID) && record.Parent == parent.DeployedAs
}

// Find returns the ready record of an instance for a client's request, and with mayCreate makes one if there is none.
// It asks the directory only about a key that this node does not know.
func (s *Service) Find(ctx context.Context, name, client string, mayCreate bool) (catalog.Service, error) {
	if record, ready := s.Known(name); ready {
		s.Refresh(name, freshFor)
		return record, nil
	}
	parent, _ := s.Catalog.Service(id.ParentOf(name))
	refund, allowed := s.strangers.try(stranger{parent.ID.Name, client}, parent.Spec.Instances.Rate)
	if !allowed {
		return catalog.Service{}, ErrBusy
	}
	var record catalog.Service
	var made bool
	var err error
	if mayCreate {
		record, made, err = s.createForClient(ctx, parent, name)
	} else {
		record, err = s.lookUp(ctx, name)
	}
	if err == nil && !made {
		refund()
	}
	return record, err
}

// createForClient is [Service.Create] for a request that was let in by this node's record of the service.
func (s *Service) createForClient(
	ctx context.Context, parent catalog.Service, name string,
) (_ catalog.Service, made bool, _ error) {
	if err := s.confirmAccess(ctx, parent); err != nil {
		result, err := s.findWithoutFounder(ctx, name, err)
		return result.Record, false, err
	}
	return s.Create(ctx, name)
}

// confirmAccess asks the directory whether a service has become private, if this node could have missed that.
func (s *Service) confirmAccess(ctx context.Context, parent catalog.Service) error {
	if parent.Spec.Private || s.Catalog.Current() {
		return nil
	}
	current, err := ask[release.Release](ctx, s, parent.ID.Name, methodRelease, struct{}{})
	if err == nil && current.Spec.Private {
		return errOutdated
	}
	return err
}

// lookUp is not shared with a call that began earlier, since that could miss an instance which has answered since.
func (s *Service) lookUp(ctx context.Context, name string) (catalog.Service, error) {
	stored, err := s.Catalog.FetchStored(ctx, name)
	switch record, ready := s.Known(name); {
	case ready: // Even a sealed directory may tell of one.
		return record, nil
	case err != nil:
		return stored, err
	case stored.Contested():
		return stored, catalog.ErrContested
	case stored.State == catalog.Ready: // The mirror has dropped it, or changed, since.
		return stored, nil
	}
	return stored, ErrNone // One that is being made has taken no request yet.
}

type stranger struct{ service, client string }

// strangers limits how fast each client may try keys that have no instance.
type strangers struct {
	mu      sync.Mutex
	clients map[stranger]*rate.Limiter
}

// try takes one of a client's tries, which refund gives back.
func (s *strangers) try(who stranger, perSecond int) (refund func(), allowed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clients[who] == nil && len(s.clients) >= maxStrangers {
		who.client = ""
	}
	limiter := s.clients[who]
	if limiter == nil || limiter.Limit() != rate.Limit(perSecond) {
		if limiter = rate.NewLimiter(rate.Limit(perSecond), burstSeconds*perSecond); s.clients == nil {
			s.clients = map[stranger]*rate.Limiter{}
		}
		s.clients[who] = limiter
	}
	return func() { limiter.AllowN(time.Now(), -1) }, limiter.Allow()
}

// forgetRested drops the clients that have all their tries.
func (s *strangers) forgetRested() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for who, limiter := range s.clients {
		if limiter.Tokens() >= float64(limiter.Burst()) {
			delete(s.clients, who)
		}
	}
}

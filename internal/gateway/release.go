package gateway

import (
	"encoding/json"
	"errors"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// rules is the spec of one release, as a member told it.
type rules struct {
	release id.Release
	spec    *spec.Spec
	router  *spec.Router
	// corrects is the digest of a lost release that had the same number, if the gateway had routed by one.
	corrects string
}

// newestRules holds the latest rules that a member has told. With them a gateway
// serves a new release before the catalog names it, or with the catalog gone.
type newestRules struct{ latest atomic.Pointer[rules] }

// supersedes reports whether the rules are later than a service's own.
func (r *rules) supersedes(svc Service) bool {
	return r != nil && (r.release > svc.Release || r.release == svc.Release && r.corrects == svc.Router.Digest())
}

// update returns svc with the later of its own spec and the one that was learned, and judges it by that spec.
//
// A public request is never routed by a private release that was learned. It goes to the primary under the older
// number, and so the gateway hears whether the service is still private.
func (l *newestRules) update(svc Service) Service {
	svc.privateIn = 0
	switch r := l.latest.Load(); {
	case r.supersedes(svc) && svc.forPublic && r.spec.Private:
		svc.privateIn = r.release
	case r.supersedes(svc):
		svc.Release, svc.Spec, svc.Router, svc.isLearned = r.release, r.spec, r.router, true
	case svc.forPublic && svc.Spec.Private: // An instance's record can be later than its service's.
		svc.privateIn = svc.Release
	}
	svc.mayBeLaxer = svc.Parent != nil && svc.Spec.MayUndercut(*svc.Parent)
	return svc
}

// doubt forgets a release that a leader could not serve, since its group may have been restored to before it.
// If the group still has it, a member tells it again.
func (l *newestRules) doubt(release id.Release) {
	if known := l.latest.Load(); known != nil && known.release == release {
		l.latest.CompareAndSwap(known, nil)
	}
}

// errSameRouting keeps a read from being routed anew for ever.
var errSameRouting = errors.New("it routes just as the one that was refused")

// learn takes the spec from an [exchange.Outdated] refusal of a request that was routed by used.
func (l *newestRules) learn(refused *exchange.Refused, used Service) (err error) {
	var corrects string
	if used.Release == refused.Release {
		corrects = used.Router.Digest()
	}
	for {
		known := l.latest.Load()
		if known != nil && (known.release > refused.Release || known.release == refused.Release && corrects == "") {
			return nil
		}
		r := &rules{release: refused.Release, spec: new(spec.Spec), corrects: corrects}
		if err := json.Unmarshal([]byte(refused.Spec), r.spec); err != nil {
			return err
		}
		r.router, err = r.spec.Router()
		if err != nil {
			return err
		} else if r.router.Digest() == corrects && r.spec.Private == used.Spec.Private {
			return errSameRouting
		}
		if l.latest.CompareAndSwap(known, r) {
			return nil
		}
	}
}

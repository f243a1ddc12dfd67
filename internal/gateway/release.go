package gateway

import (
	"encoding/json"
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
}

// newestRules holds the latest rules that a member has told. With them a gateway
// serves a new release before the catalog names it, or with the catalog gone.
type newestRules struct{ latest atomic.Pointer[rules] }

// update returns svc with the later of its own spec and the one that was learned.
func (l *newestRules) update(svc Service) Service {
	if r := l.latest.Load(); r != nil && r.release > svc.Release {
		svc.Release, svc.Spec, svc.Router = r.release, r.spec, r.router
	}
	return svc
}

// doubt forgets a release that a leader could not serve, since its group may have been restored to before it.
// If the group still has it, a member tells it again.
func (l *newestRules) doubt(release id.Release) {
	if known := l.latest.Load(); known != nil && known.release == release {
		l.latest.CompareAndSwap(known, nil)
	}
}

// learn takes the spec from an [exchange.Outdated] refusal.
func (l *newestRules) learn(refused *exchange.Refused) (err error) {
	for {
		known := l.latest.Load()
		if known != nil && known.release >= refused.Release {
			return nil
		}
		r := &rules{release: refused.Release, spec: new(spec.Spec)}
		if err := json.Unmarshal([]byte(refused.Spec), r.spec); err != nil {
			return err
		}
		if r.router, err = r.spec.Router(); err != nil {
			return err
		}
		l.latest.CompareAndSwap(known, r)
	}
}

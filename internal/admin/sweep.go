package admin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	sweepInterval = 2 * time.Second
	// quietSweepInterval is for a catalog that has not changed.
	quietSweepInterval = time.Minute
	// founderPatience is how long a founder may be silent before its deploy is
	// undone, if nobody wants the name sooner.
	founderPatience = 15 * time.Second
)

// Run clears up after deploys and deletes until ctx ends: it abandons deploys
// that nobody is running, and removes the images that no service uses.
// It also tells peers of the services that have ended.
func (s *Server) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { s.spreadEndings(ctx) })
	background.Go(func() { s.settleDisputes(ctx) })
	background.Go(func() { s.eraseLoneKeyInCompany(ctx) })
	var heard map[id.Service]time.Time
	var changed <-chan struct{}
	var swept time.Time
	for notify.Sleep(ctx, sweepInterval) {
		select {
		case <-changed:
			swept = time.Time{}
		default:
		}
		mayLackRecords := !s.Catalog.Loaded() || s.Catalog.Sealed()
		if mayLackRecords || len(heard) == 0 && time.Since(swept) < quietSweepInterval {
			continue
		}
		changed, swept = s.Catalog.Changed(), time.Now()
		if len(s.imagesHeld()) > 0 { // The end of a hold changes nothing in the catalog.
			swept = time.Time{}
		}
		heard = s.sweepDeploys(ctx, heard)
		if !s.Host.KnowsImagesInUse() {
			swept = time.Time{}
		} else if err := s.pruneImages(); err != nil {
			s.Logger.Warn("unused images cannot be removed", "error", err)
		}
	}
}

// sweepDeploys takes and returns when each running deploy's founder was last
// heard from.
func (s *Server) sweepDeploys(ctx context.Context, before map[id.Service]time.Time) map[id.Service]time.Time {
	heard := make(map[id.Service]time.Time)
	var creating []catalog.Brief
	for service := range s.Catalog.All() {
		if service.State == catalog.Creating {
			creating = append(creating, service)
		}
	}
	for _, service := range creating {
		last, known := before[service.ID]
		if !known || s.Peers.Alive(service.Founder) || !s.inTouch() {
			last = time.Now()
		}
		heard[service.ID] = last
		_, runsHere := s.deploying.Load(service.ID.Name)
		leftHere := service.Founder == s.self && !runsHere
		if s.Catalog.Connected() && (leftHere || time.Since(last) > founderPatience) {
			if _, err := s.clearStale(ctx, service.ID.Name); err != nil && !errors.Is(err, errDeploying) {
				s.Logger.Warn("a stale deploy cannot be cleared up yet", "service", service.ID, "error", err)
			}
		}
	}
	return heard
}

// pruneImages asks again before it lets an image go, in case it is
// being deployed just now: a deploy's record or hold always comes before its image.
func (s *Server) pruneImages() error {
	used := s.usedImages()
	return s.Images.Prune(func(digest string) bool { return used[digest] || s.usedImages()[digest] })
}

func (s *Server) imagesHeld() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.heldImages)
}

func (s *Server) usedImages() map[string]bool {
	digests := append(s.imagesHeld(), s.Host.ImagesInUse()...)
	for service := range s.Catalog.All() {
		digests = append(digests, service.Images...)
	}
	for _, instance := range s.Catalog.Instances() { // One may have kept a release that its service has forgotten.
		digests = append(digests, instance.Images...)
	}
	used := make(map[string]bool)
	for _, digest := range digests {
		used[digest] = true
	}
	return used
}

package instances

// A command that ends an instance tells every node that is up. These keep the records of the others in step, and all
// hints fresh enough. A wrong hint costs only time.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/directory"
)

const (
	// freshFor is how long a gateway uses a record before it asks for it again, without waiting.
	freshFor = time.Minute
	// A node compares its records at this interval, and whenever a peer comes up, but with comparePause in between.
	compareInterval, comparePause = 10 * time.Minute, 3 * time.Second
	beliefsPerCall                = 1000
	// maxUnheld is how many records a node keeps of instances of which it holds nothing.
	maxUnheld = 8192
)

// freshness has the time at which each record was last asked for.
type freshness struct {
	mu      sync.Mutex
	askedAt map[string]time.Time
}

// claim reports whether a record is at least that old, and then counts it as asked for.
func (f *freshness) claim(name string, age time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.askedAt[name]) < age {
		return false
	}
	if f.askedAt == nil {
		f.askedAt = map[string]time.Time{}
	}
	f.askedAt[name] = time.Now()
	return true
}

// dropOldest forgets all but so many of some names, and returns those.
func (f *freshness) dropOldest(names []string, keep int) (dropped []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	slices.SortFunc(names, func(a, b string) int { return f.askedAt[b].Compare(f.askedAt[a]) })
	dropped = names[min(keep, len(names)):]
	for _, name := range dropped {
		delete(f.askedAt, name)
	}
	return dropped
}

// Refresh has the directory asked for a record that is older than age. It does not wait.
func (s *Service) Refresh(name string, age time.Duration) {
	if s.freshness.claim(name, age) {
		go func() { _, _ = s.Catalog.Fetch(s.ctx, name) }() // The old one goes on serving as a hint.
	}
}

// Run keeps the node's records in step until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.cancel()
	var compareAt time.Time
	var unfinished map[id.Service]bool
	var disks directory.Disks
	for ; ctx.Err() == nil; notify.Sleep(ctx, comparePause) {
		select {
		case <-s.peersChanged:
			compareAt = time.Time{}
		default:
		}
		if now := directory.DisksOf(s.Catalog); !maps.Equal(now, disks) {
			disks, compareAt = now, time.Time{} // A directory that is asked stores the new list.
		}
		if time.Now().After(compareAt) && s.compare(ctx) {
			compareAt = time.Now().Add(compareInterval)
		}
		briefs := s.Catalog.Instances()
		unfinished = s.finishFoundings(briefs, unfinished)
		s.forgetUnused(briefs)
		s.strangers.forgetRested()
	}
}

// compare fetches each record of which its directory says otherwise, or that the node has lost. It reports whether it
// has reached them all.
func (s *Service) compare(ctx context.Context) (complete bool) {
	complete = true
	names := map[string]bool{}
	for _, brief := range s.Catalog.Instances() {
		names[brief.ID.Name] = true
	}
	for _, held := range s.Host.HeldInstances() {
		names[held.Name] = true
	}
	byParent := map[string][]directory.Belief{}
	for service := range s.Catalog.All() { // These must be asked even if they have no instance.
		if service.Primary == s.self && service.State == catalog.Ready && service.MaxInstances > 0 {
			byParent[service.ID.Name] = nil
		}
	}
	for name := range names {
		record, _ := s.Catalog.Service(name)
		record.ID.Name = name
		byParent[id.ParentOf(name)] = append(byParent[id.ParentOf(name)], directory.BeliefOf(record))
	}
	for parent, beliefs := range byParent {
		if record, _ := s.Catalog.Service(parent); !record.Spec.HasInstances() {
			complete = complete && s.Catalog.Loaded()
			continue
		}
		for from := 0; from == 0 || from < len(beliefs); from += beliefsPerCall {
			if err := s.fetchDoubted(ctx, parent, beliefs[from:min(from+beliefsPerCall, len(beliefs))]); err != nil {
				s.Logger.Debug("comparing the records of instances", "service", parent, "error", err)
				complete = false
				break
			}
		}
	}
	return complete
}

func (s *Service) fetchDoubted(ctx context.Context, parent string, beliefs []directory.Belief) error {
	const atOnce = 32
	doubted, err := ask[[]string](ctx, s, parent, methodDoubt, beliefs)
	if err != nil {
		return err
	}
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(atOnce)
	for _, name := range doubted {
		fetching.Go(func() error { _, err := s.Catalog.Fetch(ctx, name); return err })
	}
	return fetching.Wait()
}

// finishFoundings sees to those that were unfinished at the last look too, and returns the present ones.
// Otherwise the members of one whose founder has died would stay until somebody used its key.
func (s *Service) finishFoundings(briefs []catalog.Brief, before map[id.Service]bool) map[id.Service]bool {
	now := map[id.Service]bool{}
	for _, brief := range briefs {
		if brief.State != catalog.Creating {
			continue
		}
		record, _ := s.Catalog.Service(brief.ID.Name)
		now[brief.ID] = true
		if before[record.ID] && record.State == catalog.Creating {
			s.flights.DoChan("finish "+brief.ID.Name, func() (any, error) { return nil, s.awaitFounder(s.ctx, record) })
		}
	}
	return now
}

func (s *Service) forgetUnused(briefs []catalog.Brief) {
	if len(briefs) <= maxUnheld {
		return
	}
	held := map[string]bool{}
	for _, instance := range s.Host.HeldInstances() {
		held[instance.Name] = true
	}
	var unheld []string
	for _, brief := range briefs {
		if !held[brief.ID.Name] && brief.State != catalog.Creating {
			unheld = append(unheld, brief.ID.Name)
		}
	}
	for _, name := range s.freshness.dropOldest(unheld, maxUnheld) {
		if s.Catalog.ForgetInstance(name) {
			s.Forgotten(name)
		}
	}
}

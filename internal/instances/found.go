package instances

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/threads"
)

// Each of these calls but the last takes an instance's name, and returns a [founded].
const (
	// methodFound asks a node to make an instance.
	methodFound = "instances.found"
	// methodAwait returns once a node is not making it.
	methodAwait = "instances.await"
	// methodLearn gives a node a record.
	methodLearn = "instances.learn"
)

const (
	// foundingsPerCore is how many instances of one service a node makes at once. Most of that time is spent waiting.
	foundingsPerCore = 16
	// foundingSlack is how long a founding may take, beyond its app's start.
	foundingSlack = 2 * time.Minute
	// maxUnfit is how many founders are passed over for one request.
	maxUnfit = 16
)

// founded is how an attempt to make an instance ended. Its record may be another founder's, and need not be ready.
type founded struct {
	Record     catalog.Service
	Made, Busy bool
	// Unfit says why this node cannot make it, where another might.
	Unfit string `json:",omitempty"`
}

func (s *Service) handleFoundings() {
	peer.HandleJSON(s.Peers, methodFound, func(_ context.Context, _ id.Node, name string) (founded, error) {
		return s.foundHere(name)
	})
	peer.HandleJSON(s.Peers, methodAwait, func(ctx context.Context, _ id.Node, name string) (founded, error) {
		return s.awaitHere(ctx, name)
	})
	peer.HandleJSON(s.Peers, methodLearn, func(_ context.Context, _ id.Node, record catalog.Service) (struct{}, error) {
		return struct{}{}, s.Catalog.Learn(record)
	})
}

// Create returns the ready record of an instance, and whether this node had it made.
func (s *Service) Create(ctx context.Context, name string) (_ catalog.Service, made bool, _ error) {
	result, err := share(ctx, s, "create "+name, func() (founded, error) { return s.create(name) })
	return result.Record, result.Made, err
}

func (s *Service) create(name string) (founded, error) {
	parent, _ := s.Catalog.Service(id.ParentOf(name))
	ctx, cancel := context.WithTimeout(s.ctx, parent.Spec.Limits.StartTimeout+foundingSlack)
	defer cancel()
	// A second try follows a founding that another node has given up.
	for range 2 {
		result, err := s.callFitFounder(ctx, parent, name)
		if errors.Is(err, errNoFounder) {
			return s.findWithoutFounder(ctx, name, err)
		} else if result.Busy {
			return s.findWithoutFounder(ctx, name, ErrBusy)
		}
		if err == nil && result.Record.State == catalog.Creating {
			err = s.awaitFounder(ctx, result.Record)
		}
		switch record, ready := s.Known(name); {
		case ready:
			return founded{Record: record, Made: result.Made}, nil
		case err != nil:
			return result, err
		case record.Contested():
			return result, catalog.ErrContested
		}
	}
	return founded{}, fmt.Errorf("%s could not be made, and `driftwell events %[1]s` says why", name)
}

var errNoFounder = errors.New("no node can make a new instance")

// callFitFounder asks one founder after another, the nearest first, until one does not call itself unfit.
func (s *Service) callFitFounder(ctx context.Context, parent catalog.Service, name string) (founded, error) {
	for unfit, why := []id.Node{}, ""; ; {
		founder, err := s.chooseFounder(parent, name, unfit)
		if len(unfit) == maxUnfit || err != nil && len(unfit) > 0 {
			return founded{}, fmt.Errorf("%w: %s", errNoFounder, why)
		} else if err != nil {
			return founded{}, fmt.Errorf("%w: %w", errNoFounder, err)
		}
		result, err := s.callFounder(ctx, founder, methodFound, name)
		if result.Unfit == "" {
			return result, err
		}
		unfit, why = append(unfit, founder), fmt.Sprintf("%s declines, since %s", founder, result.Unfit)
	}
}

// findWithoutFounder returns why no instance can be made, unless there is one already.
func (s *Service) findWithoutFounder(ctx context.Context, name string, why error) (founded, error) {
	record, err := s.lookUp(ctx, name)
	if errors.Is(err, ErrNone) {
		err = why
	}
	return founded{Record: record}, err
}

func (s *Service) callFounder(
	ctx context.Context, founder id.Node, method, name string, detours ...id.Node,
) (founded, error) {
	result, err := callAround[founded](ctx, s, founder, detours, method, name)
	if err == nil && result.Record.ID.Incarnation != 0 {
		err = s.Catalog.Learn(result.Record)
	}
	return result, err
}

// chooseFounder returns a node of the nearest site that may hold the service's data. Each key draws lots among
// that site's nodes, so instances fill it evenly whichever gateway their clients use. A crowded node gets fewer.
func (s *Service) chooseFounder(parent catalog.Service, name string, unfit []id.Node) (id.Node, error) {
	sites := map[id.Site]bool{}
	nodes := slices.DeleteFunc(s.Catalog.Nodes(), func(n catalog.Node) bool {
		isUp := n.Name == s.self || s.Peers.Alive(n.Name)
		if !isUp || n.Draining || n.Refuses(parent.Tenant) || !parent.Spec.AllowsSite(n.Site) {
			return true
		}
		sites[n.Site] = true
		return slices.Contains(unfit, n.Name)
	})
	if len(sites) < parent.Spec.Voters() || len(nodes) == 0 {
		return "", fmt.Errorf("a new instance needs %d sites, and %d can take one", parent.Spec.Voters(), len(sites))
	}
	distance := func(n catalog.Node) time.Duration {
		if n.Name == s.self {
			return -1
		}
		return s.Peers.RTT(n.Name)
	}
	site := slices.MinFunc(nodes, func(a, b catalog.Node) int { return cmp.Compare(distance(a), distance(b)) }).Site
	nodes = slices.DeleteFunc(nodes, func(n catalog.Node) bool { return n.Site != site })
	accounts := s.Host.Balancer.View()
	lot := func(n catalog.Node) float64 {
		return mover.Rank(name, n.Name, n.Weight()*capacity.Lot(accounts.FoundingToll(n.Name)))
	}
	return slices.MinFunc(nodes, func(a, b catalog.Node) int { return cmp.Compare(lot(a), lot(b)) }).Name, nil
}

// awaitFounder returns once a record is no longer being created. It abandons one whose founder has stopped. That is
// safe even if the founder is only cut off, since the directory then refuses to make the record ready.
func (s *Service) awaitFounder(ctx context.Context, record catalog.Service, detours ...id.Node) error {
	name := record.ID.Name
	_, err := s.callFounder(ctx, record.Founder, methodAwait, name, detours...)
	if err != nil && s.Peers.Alive(record.Founder) {
		return err
	}
	if now, _ := s.Catalog.Service(name); now.ID != record.ID || now.State != catalog.Creating {
		return nil
	}
	_, err = s.Catalog.Abandon(ctx, record.ID)
	if errors.Is(err, catalog.ErrConflict) { // It has finished meanwhile.
		return nil
	}
	return err
}

func (s *Service) awaitHere(ctx context.Context, name string) (founded, error) {
	if ended := s.foundings.of(name); ended != nil && !notify.Await(ctx, ended) {
		return founded{}, context.Cause(ctx)
	}
	record, _ := s.Catalog.Service(name)
	return founded{Record: record}, nil
}

// foundHere makes two trips to the directory. The first also finds an instance that exists.
func (s *Service) foundHere(name string) (founded, error) {
	parent, _ := s.Catalog.Service(id.ParentOf(name))
	ctx, cancel := context.WithTimeout(s.ctx, parent.Spec.Limits.StartTimeout+foundingSlack)
	defer cancel()
	end, busy := s.foundings.begin(name)
	if busy {
		return founded{Busy: true}, nil
	} else if end == nil {
		return s.awaitHere(ctx, name)
	}
	defer end()
	if limit := s.Host.Limits.Reached(); limit != "" {
		return founded{Unfit: limit}, nil
	} else if diskspace.Room(diskspace.Write, s.Host.FreeBytes(), 0) < 0 {
		return founded{Unfit: "its disk is full"}, nil
	}

	first, err := s.releaseOf(ctx, parent)
	if err != nil {
		return founded{}, err
	} else if first.Spec.Stopped {
		return founded{}, fmt.Errorf("%s is stopped, and makes no instance until `driftwell start %[1]s`", parent.ID.Name)
	}
	record, err := s.Catalog.CreateInstance(ctx, name, parent.Tenant, catalog.Publication{
		Release: first.Number, Origin: first.Request, Spec: first.Spec, ImageDigest: first.ImageDigest,
	})
	if errors.Is(err, catalog.ErrTaken) {
		return founded{Record: record}, nil
	} else if err != nil {
		if !errors.Is(err, catalog.ErrConflict) && s.hasLaterRelease(ctx, parent, first) {
			err = nil // The caller tries again.
		}
		return founded{}, err
	}
	// If the record is left unfinished, whoever next meets it finds its founder stopped, and abandons it.
	group, err := s.foundGroup(ctx, record, founding.Material{First: release.Inherit(first)}, func(operator.Progress) {})
	if errors.Is(err, errGivenUp) {
		return founded{}, nil // The caller tries again.
	} else if err != nil { // What the app has printed is for its tenant, and not for a client.
		s.Host.Events.Record(name, "deploy-abandoned", err.Error())
		atFault := isDiskFault(err)
		if _, err = s.Catalog.Withdraw(s.ctx, record.ID); err == nil && atFault {
			return founded{Unfit: "its disk is full or has failed"}, nil
		}
		return founded{}, cmp.Or(err, fmt.Errorf("%s could not be started, and `driftwell events %[1]s` says why", name))
	}
	if record, err = s.Catalog.ActivateWith(s.ctx, record.ID, group); err == nil {
		go s.tell(record.Members, record)
	}
	return founded{Record: record, Made: true}, err
}

func isDiskFault(err error) bool {
	faults := []error{diskspace.ErrDiskFull, syscall.ENOSPC, syscall.EIO, syscall.EROFS}
	return slices.ContainsFunc(faults, func(fault error) bool { return errors.Is(err, fault) })
}

var errGivenUp = errors.New("another node took this one for lost, and ended the making of the instance")

// foundGroup is [replica.Host.Create], but gives up if the record is abandoned. Nobody tells a founder of that.
func (s *Service) foundGroup(
	ctx context.Context, record catalog.Service, material founding.Material, progress func(operator.Progress),
) (catalog.Group, error) {
	const lookInterval = 2 * time.Second
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		for notify.Sleep(ctx, lookInterval) {
			if now, err := s.Catalog.Fetch(ctx, record.ID.Name); err == nil && !now.Runs(record.ID) {
				end(errGivenUp)
			}
		}
	}()
	group, err := s.Host.Create(ctx, record, material, progress)
	if now, _ := s.Catalog.Service(record.ID.Name); !now.Runs(record.ID) {
		err = errGivenUp
	}
	return group, err
}

// tell gives nodes a record. One that misses it finds out when it next compares its own.
func (s *Service) tell(nodes []id.Node, record catalog.Service) {
	ctx, cancel := context.WithTimeout(s.ctx, status.Timeout)
	defer cancel()
	peer.CallAll[struct{}](ctx, s.Peers, nodes, methodLearn, record)
}

// givenRelease is what a directory has answered.
type givenRelease struct {
	by id.Service
	release.Release
}

// releaseOf asks the directory once for each release.
func (s *Service) releaseOf(ctx context.Context, parent catalog.Service) (release.Release, error) {
	kept, _ := s.releases.Load(parent.ID.Name)
	if given, ok := kept.(givenRelease); ok && given.by == parent.ID && given.Number >= parent.Release {
		return given.Release, nil
	}
	return share(ctx, s, "release "+parent.ID.String(), func() (release.Release, error) {
		current, err := ask[release.Release](s.ctx, s, parent.ID.Name, methodRelease, struct{}{})
		if err == nil {
			s.releases.Store(parent.ID.Name, givenRelease{parent.ID, current})
		}
		return current, err
	})
}

// hasLaterRelease asks the directory afresh, since that refuses a claim with a release which it has replaced.
func (s *Service) hasLaterRelease(ctx context.Context, parent catalog.Service, than release.Release) bool {
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	current, err := ask[release.Release](ctx, s, parent.ID.Name, methodRelease, struct{}{})
	if err == nil {
		s.releases.Store(parent.ID.Name, givenRelease{parent.ID, current})
	}
	return err == nil && current.Request != than.Request
}

// foundings are the instances that this node is making.
type foundings struct {
	mu sync.Mutex
	// ended has a channel for each, and byService counts them.
	ended     map[string]chan struct{}
	byService map[string]int
}

func (f *foundings) of(name string) <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ended[name]
}

// begin returns no end if the instance is being made already, or the node is too busy.
func (f *foundings) begin(name string) (end func(), busy bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	service := id.ParentOf(name)
	if f.ended[name] != nil || f.byService[service] >= foundingsPerCore*threads.Most() {
		return nil, f.ended[name] == nil
	}
	if f.ended == nil {
		f.ended, f.byService = map[string]chan struct{}{}, map[string]int{}
	}
	f.ended[name] = make(chan struct{})
	f.byService[service]++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		close(f.ended[name])
		delete(f.ended, name)
		f.byService[service]--
		if f.byService[service] == 0 {
			delete(f.byService, service)
		}
	}, false
}

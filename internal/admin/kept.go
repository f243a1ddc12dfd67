package admin

// A drain moves the members of the services that the catalog lists. A node may have more: what a recovery might still
// begin from, a service that has a rival, or one whose record was lost. Any of those may be the last copy, so the node itself is asked.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/queue"
)

const (
	// keptPatience allows for an election, and for a node that is about to erase its files or set them aside.
	keptPatience = 8 * time.Second
	// erasePatience allows for a removed member to stop, and for the log to rest after an earlier purge.
	erasePatience = 30 * time.Second
	// absentPatience allows for a node that is down to connect again.
	absentPatience = 2 * time.Second
)

// errUnseen says that a node cannot be asked what it has, and that nobody else knows of anything.
var errUnseen = errors.New("the node cannot be asked")

// kept is what a node has on its disk.
type kept struct {
	InPlace []id.Service `json:"in_place"`
	Aside   []id.Service `json:"aside"`
	// Late are those of Aside that were deleted.
	Late []id.Service `json:"late,omitempty"`
	// Unerased are those of which it has anything but what is set aside.
	Unerased []id.Service `json:"unerased,omitempty"`
	// Unlisted says that it cannot tell which those are.
	Unlisted bool `json:"unlisted,omitempty"`
	// Images has the digests of those that services need.
	Images []string `json:"images"`
}

func (s *Server) reportKept(context.Context, id.Node, struct{}) (k kept, err error) {
	for digest := range s.usedImages() {
		if s.Images.TakesSpace(digest) {
			k.Images = append(k.Images, digest)
		}
	}
	k.InPlace, k.Aside, err = s.Host.Kept()
	k.Late = s.Host.KeptDespiteDeletion()
	queued, _ := s.Queue.Leftovers() // The drain asks the queue itself whether it can be read.
	for service := range queued {
		if !slices.Contains(k.Aside, service) {
			k.Aside = append(k.Aside, service)
		}
	}
	var unlisted error
	k.Unerased, unlisted = s.Host.Unerased()
	k.Unlisted = unlisted != nil // A node whose log cannot be opened must still be drained.
	return k, err
}

// awaitErasure waits for a node that has no members left to erase what they had. It returns the services of which something may remain.
func (s *Server) awaitErasure(ctx context.Context, node id.Node, left []catalog.Service, progress func(operator.Progress)) ([]catalog.Service, error) {
	for began := time.Now(); ; {
		asking, cancel := context.WithTimeout(ctx, peerTimeout)
		k, err := peer.CallJSON[kept](asking, s.Peers, node, methodKept, struct{}{})
		cancel()
		if err == nil && !k.Unlisted {
			left = nil
			for _, service := range k.Unerased {
				left = append(left, catalog.Service{ID: service})
			}
		}
		if len(left) == 0 || time.Since(began) > erasePatience || err != nil && !s.Peers.Alive(node) {
			return left, nil
		}
		progress(operator.Progress{Phase: "waiting for the data of " + names(left) + " to be erased", Node: node})
		if !notify.Sleep(ctx, drainPoll) {
			return nil, ctx.Err()
		}
	}
}

// awaitImages waits for members that are fetching images: those of the services that have just left node, and of any whose image only it has.
// It returns the services that are left with such an image.
func (s *Server) awaitImages(ctx context.Context, node id.Node, left []catalog.Service, progress func(operator.Progress)) ([]catalog.Service, error) {
	for began := time.Now(); ; {
		fetching := those(append(s.withLastImageAt(ctx, node), left...), func(service catalog.Service) bool {
			now, _ := s.Host.Status(ctx, service.ID.Name)
			return slices.ContainsFunc(now.Members, func(m status.MemberStatus) bool { return m.LacksImages }) && time.Since(began) < operator.PatienceFor(service.Spec)
		})
		if len(fetching) == 0 {
			return s.withLastImageAt(ctx, node), nil // A fetch may have ended since the first look.
		}
		progress(operator.Progress{Phase: "waiting for the images of " + fetching[0].ID.Name + " to be fetched", Node: node})
		if !notify.Sleep(ctx, drainPoll) {
			return nil, ctx.Err()
		}
	}
}

// withLastImageAt returns the services that need an image which no node that stays is known to have.
// A member that does not say is taken to have the current release's, since every member fetches that.
func (s *Server) withLastImageAt(ctx context.Context, node id.Node) []catalog.Service {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	last, elsewhere, answered := map[string]bool{}, map[string]bool{}, map[id.Node]bool{}
	for _, r := range peer.CallAll[kept](ctx, s.Peers, catalog.Names(s.Catalog.Nodes()), methodKept, struct{}{}) {
		answered[r.Node] = r.Err == nil
		record, _ := s.Catalog.Node(r.Node)
		for _, digest := range r.Value.Images {
			last[digest], elsewhere[digest] = last[digest] || r.Node == node, elsewhere[digest] || r.Node != node && !record.Draining
		}
	}
	isLast := func(digest string) bool { return last[digest] && !elsewhere[digest] }
	services := s.Catalog.Select(func(b catalog.Brief) bool { return b.State == catalog.Ready && slices.ContainsFunc(b.Images, isLast) })
	return slices.DeleteFunc(services, func(service catalog.Service) bool {
		return !slices.ContainsFunc(service.KeptImages, isLast) && slices.ContainsFunc(service.Members, func(member id.Node) bool { return !answered[member] })
	})
}

// checkDisk fails if a node that has no members left may have files that a service needs. It returns what the node has set aside.
func (s *Server) checkDisk(ctx context.Context, node id.Node) (aside []catalog.Service, err error) {
	for began := time.Now(); ; {
		if aside, err = s.lookAtDisk(ctx, node); err == nil || time.Since(began) > keptPatience {
			return aside, err
		}
		if errors.Is(err, errUnseen) && !s.Peers.Alive(node) && time.Since(began) > absentPatience {
			return nil, err
		}
		if !notify.Sleep(ctx, drainPoll) {
			return nil, ctx.Err()
		}
	}
}

func (s *Server) lookAtDisk(ctx context.Context, node id.Node) (aside []catalog.Service, _ error) {
	asking, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	k, err := peer.CallJSON[kept](asking, s.Peers, node, methodKept, struct{}{})
	if err != nil {
		// No record says where an earlier incarnation's copies are. While a recovered service runs, an operator has accepted their loss.
		stranded := those(s.Catalog.Select(func(b catalog.Brief) bool { return b.State == catalog.Ready }), func(record catalog.Service) bool {
			return len(record.Sources()) > 1 && !s.runsWithout(ctx, node, record.ID)
		})
		if len(stranded) > 0 {
			return nil, errorf(Conflict, "%s is draining, but cannot say whether it has a copy of %s, which waits for `driftwell recover`; "+
				"bring it back or recover first, or use `driftwell node revoke` if it is lost for good", node, names(stranded))
		}
		return nil, errUnseen
	}
	needed := those(s.undeleted(k.InPlace), func(held catalog.Service) bool { return !s.runsWithout(ctx, node, held.ID) })
	if len(needed) > 0 {
		return nil, errorf(Conflict, "%s is draining, but keeps a copy or a log of %s that no drain can move, and that may be the last; see `driftwell status %s`, "+
			"and drain again once that is redundant, or use `driftwell node revoke` if that data is not needed", node, names(needed), needed[0].ID.Name)
	}
	for _, service := range k.Aside {
		aside = append(aside, catalog.Service{ID: service})
	}
	return aside, nil
}

// runsWithout reports whether that very incarnation has a primary, and no member at node.
func (s *Server) runsWithout(ctx context.Context, node id.Node, service id.Service) bool {
	if record, _ := s.Catalog.Service(service.Name); !record.Runs(service) {
		return false
	}
	status, err := s.Host.Status(ctx, service.Name)
	return err == nil && status.Primary.Node != "" && status.Member(node).Node == ""
}

// undeleted returns the incarnations whose groups are not known to have confirmed a deletion, as bare records.
func (s *Server) undeleted(incarnations []id.Service) (services []catalog.Service) {
	for _, service := range incarnations {
		record, _ := s.Catalog.Service(service.Name)
		if !record.HasDropped(service) && (record.DeletedByForce(service) || !record.ShowsDeleted(service)) {
			services = append(services, catalog.Service{ID: service})
		}
	}
	return services
}

// unknownAmong returns the services that have queued writes, and no record in the mirror.
func (s *Server) unknownAmong(depths map[string]queue.Depth) (services []catalog.Service) {
	for name, depth := range depths {
		if _, known := s.Catalog.Service(name); !known && depth.Bytes > 0 {
			services = append(services, catalog.Service{ID: id.Service{Name: name}})
		}
	}
	return services
}

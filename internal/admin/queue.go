package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/queue"
)

// maxIDsAtOnce keeps a request to clear or to run within the bound on bodies.
const maxIDsAtOnce = 10_000

// Queue knows what all nodes hold of queued writes. It is a *[queue.Queue].
type Queue interface {
	List(ctx context.Context, name string, after queue.ID) (queue.Listing, error)
	Clear(ctx context.Context, name string, requests []queue.ID) (unreachable []id.Node)
	RunExpired(ctx context.Context, name string, requests []queue.ID) (queue.Revival, error)
	Leftovers() (map[id.Service]queue.Leftover, error)
	Purge(service id.Service) error
	Depths() map[string]queue.Depth
	Exposed(ctx context.Context, name string) (holders []queue.Depth, silent []id.Node)
	DepthsAt(ctx context.Context, node id.Node) (map[string]queue.Depth, error)
}

func (s *Server) listQueue(r *http.Request) (listing queue.Listing, err error) {
	service, err := s.named(r)
	if err != nil {
		return listing, err
	}
	var after queue.ID
	if text := r.FormValue("after"); text != "" {
		if err := after.UnmarshalText([]byte(text)); err != nil {
			return listing, errorf(Invalid, "%v", err)
		}
	}
	return s.Queue.List(r.Context(), service.ID.Name, after)
}

func (s *Server) clearQueue(r *http.Request) (unreachable []id.Node, err error) {
	service, requests, err := readyWithBody[[]queue.ID](s, r)
	if err != nil {
		return nil, err
	}
	return s.Queue.Clear(r.Context(), service.ID.Name, requests), nil
}

func (s *Server) runExpired(r *http.Request) (revival queue.Revival, err error) {
	service, requests, err := readyWithBody[[]queue.ID](s, r)
	if err != nil {
		return revival, err
	}
	if revival, err = s.Queue.RunExpired(r.Context(), service.ID.Name, requests); err != nil {
		return revival, errorf(Unavailable, "%v, so nothing was run; see `driftwell status %s`", err, service.ID.Name)
	}
	return revival, nil
}

// queuedAt returns a function that reports whether a node holds queued writes of a service.
// A node that is down is not waited for, because it can hand nothing on. See [Drained].
func (s *Server) queuedAt(ctx context.Context, node id.Node) func(name string) bool {
	depths, err := s.depthsAt(ctx, node)
	return func(name string) bool {
		return depths[name].Bytes > 0 || err != nil && !errors.Is(err, queue.ErrUnread) && s.Peers.Alive(node)
	}
}

func (s *Server) depthsAt(ctx context.Context, node id.Node) (map[string]queue.Depth, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return s.Queue.DepthsAt(ctx, node)
}

// Queue returns what waits in a service's queue, and all that has ended there.
func (c *Client) Queue(ctx context.Context, name string) (queue.Listing, error) {
	path := servicePath(name) + "/queue"
	all, err := ask[queue.Listing](ctx, c, "GET", path, nil)
	for err == nil && all.Next != (queue.ID{}) {
		var page queue.Listing
		after, _ := all.Next.MarshalText()
		page, err = ask[queue.Listing](ctx, c, "GET", path+"?after="+string(after), nil)
		all.Ended, all.Next = append(all.Ended, page.Ended...), page.Next
		all.Unreachable = append(all.Unreachable, page.Unreachable...)
	}
	slices.Sort(all.Unreachable)
	all.Unreachable = slices.Compact(all.Unreachable)
	return all, err
}

// ClearQueue has the nodes that can be reached forget some queued writes that have ended.
func (c *Client) ClearQueue(ctx context.Context, name string, requests []queue.ID) error {
	for some := range slices.Chunk(requests, maxIDsAtOnce) {
		if _, err := ask[[]id.Node](ctx, c, "POST", servicePath(name)+"/queue/clearances", some); err != nil {
			return err
		}
	}
	return nil
}

// RunExpired has some queued writes that have expired delivered again. After an error, some may have been.
func (c *Client) RunExpired(ctx context.Context, name string, requests []queue.ID) (queue.Revival, error) {
	all := queue.Revival{Waiting: []queue.ID{}, Unreachable: []id.Node{}}
	for some := range slices.Chunk(requests, maxIDsAtOnce) {
		part, err := ask[queue.Revival](ctx, c, "POST", servicePath(name)+"/queue/runs", some)
		if err != nil {
			return all, err
		}
		all.Waiting, all.Unreachable = append(all.Waiting, part.Waiting...), append(all.Unreachable, part.Unreachable...)
	}
	slices.Sort(all.Unreachable)
	all.Unreachable = slices.Compact(all.Unreachable)
	return all, nil
}

package geodns

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// probeInterval and probeTimeout together bound how long a lost site stays in the answers.
	probeInterval = time.Second
	// probeTimeout allows for a new connection between continents, and a lost packet.
	probeTimeout = 2 * time.Second
)

var errNoHealthySite = errors.New("no site is known to be healthy")

// place is a site that has a healthy gateway.
type place struct {
	site  id.Site
	point Point
	rtt   time.Duration // from this node
	ips   []netip.Addr  // of its healthy gateways
}

// view is the cluster as the last round of health checks found it. It is never changed.
type view struct {
	healthy []place
	points  map[id.Site]Point
	servers []Node
}

// health asks gateways as a load balancer would. A node's peers could say whether
// it is alive, but not that it is stopping, or is cut off from the rest.
type health struct{ latest atomic.Pointer[view] }

func (h *health) view() *view { return cmp.Or(h.latest.Load(), new(view)) }

func (h *health) watch(ctx context.Context, config Config) {
	client := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{IdleConnTimeout: time.Minute}}
	defer client.CloseIdleConnections()
	was := map[id.Node]bool{}
	for tick := time.Tick(probeInterval); ; {
		nodes := config.Nodes()
		passed := make([]bool, len(nodes))
		var probing sync.WaitGroup
		for i, node := range nodes {
			probing.Go(func() { passed[i] = len(node.IPs) > 0 && probe(ctx, client, node.HealthURL) })
		}
		probing.Wait()
		if ctx.Err() != nil {
			return
		}
		h.latest.Store(newView(nodes, passed, config.RTT))
		for i, node := range nodes {
			if was[node.Name] != passed[i] {
				was[node.Name] = passed[i]
				config.Logger.Info("a gateway's place in DNS changed", "peer", node.Name, "offered", passed[i])
			}
		}
		notify.Await(ctx, tick)
	}
}

func probe(ctx context.Context, client *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	answer, err := client.Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, 4<<10) // only so that the connection is reused
	return answer.StatusCode == http.StatusOK
}

func newView(nodes []Node, passed []bool, rtt func(id.Node) time.Duration) *view {
	v := &view{points: map[id.Site]Point{}}
	for i, node := range nodes {
		v.points[node.Site] = cmp.Or(v.points[node.Site], node.Point)
		if node.NameServer {
			v.servers = append(v.servers, node)
		}
		if !passed[i] {
			continue
		}
		at := slices.IndexFunc(v.healthy, func(p place) bool { return p.site == node.Site })
		if at < 0 {
			at, v.healthy = len(v.healthy), append(v.healthy, place{site: node.Site, rtt: rtt(node.Name)})
		}
		for _, ip := range node.IPs {
			if !slices.Contains(v.healthy[at].ips, ip) { // nodes may share a load balancer's
				v.healthy[at].ips = append(v.healthy[at].ips, ip)
			}
		}
	}
	for i := range v.healthy {
		v.healthy[i].point = v.points[v.healthy[i].site]
	}
	return v
}

func (v *view) server(name id.Node) (Node, error) {
	if at := slices.IndexFunc(v.servers, func(n Node) bool { return n.Name == name }); at >= 0 {
		return v.servers[at], nil
	} else if len(v.servers) == 0 { // not even this one
		return Node{}, errNoHealthySite
	}
	return Node{}, ErrUnknownService
}

// within returns the view with only those sites left healthy, or all of it if none is named.
func (v *view) within(sites []id.Site) *view {
	if len(sites) == 0 {
		return v
	}
	narrowed := *v
	isOutside := func(p place) bool { return !slices.Contains(sites, p.site) }
	narrowed.healthy = slices.DeleteFunc(slices.Clone(v.healthy), isOutside)
	return &narrowed
}

// nearest goes by the sites that are named for the client, then by distance on the
// globe, and then by round trips from here. A client of whom nothing is known is
// taken to be at this site: resolvers favour the name server that answers soonest.
//
// A site without IPv6 is not passed over for one far away that has it, since
// clients fall back to IPv4. The reverse does not hold.
func (v *view) nearest(client location, here id.Site, needIPv4 bool) (best place, err error) {
	if len(v.healthy) == 0 {
		return best, errNoHealthySite
	}
	if len(client.sites) > 0 {
		client.point = v.points[client.sites[0]]
	} else if client.point == (Point{}) {
		client.sites = []id.Site{here}
	}
	bestRank, bestDistance := math.MaxInt, 0.0
	for _, p := range v.healthy {
		if needIPv4 && !slices.ContainsFunc(p.ips, netip.Addr.Is4) {
			continue
		}
		rank, distance := slices.Index(client.sites, p.site), client.point.distance(p.point)
		if rank < 0 {
			rank = len(client.sites)
		}
		if cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(distance, bestDistance), cmp.Compare(p.rtt, best.rtt)) < 0 {
			best, bestRank, bestDistance = p, rank, distance
		}
	}
	return best, nil
}

package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/traffic"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/queue"
)

const (
	methodBusiest = "admin.busiest"
	methodTraffic = "admin.traffic"

	// MaxOverviewServices bounds an overview, and what each node sends towards it.
	MaxOverviewServices = 50
	// overviewTimeout leaves out a node or a catalog that is slow, rather than
	// hold up the picture of all the rest.
	overviewTimeout = 1500 * time.Millisecond
)

// Selection chooses the services of an overview. The zero Selection is all that
// the caller may see.
type Selection struct {
	// Service is one service's name.
	Service string `json:"service,omitempty"`
	// Search is a part of a name.
	Search string `json:"search,omitempty"`
}

// Overview is the present state of some services. It comes from the catalog and
// the gateways, so it never disturbs a service's members.
type Overview struct {
	// Selected counts the services that the figures cover, and Troubled those of
	// them with a member on a node that is down.
	Selected int `json:"selected"`
	Troubled int `json:"troubled"`
	// Services lists the troubled first and then the busiest, up to [MaxOverviewServices].
	Services []ServiceOverview `json:"services"`
	Sites    []SiteOverview    `json:"sites"`
	// Copies are those in transit. The list is empty while the catalog is away.
	Copies  []placement.Permit `json:"copies"`
	Traffic Traffic            `json:"traffic"`
}

// ServiceOverview is one service, with the members that it last published.
type ServiceOverview struct {
	Name        string            `json:"name"`
	State       catalog.State     `json:"state"`
	Primary     status.Place      `json:"primary"`
	Consistency consistency.Level `json:"consistency"`
	Members     int               `json:"members"`
	MembersDown int               `json:"members_down"`
	Traffic     Traffic           `json:"traffic"`
	// Queue has the nodes that hold queued writes.
	Queue []queue.Depth `json:"queue,omitempty"`
}

// SiteOverview is one site, with its share of the selected services.
type SiteOverview struct {
	Name      id.Site          `json:"name"`
	Location  catalog.Location `json:"location,omitzero"`
	Nodes     int              `json:"nodes"`
	NodesDown int              `json:"nodes_down"`
	Primaries int              `json:"primaries"`
	Members   int              `json:"members"`
	Traffic   Traffic          `json:"traffic"`
}

// Traffic describes the requests of the last [traffic.Window], as gateways saw them.
type Traffic struct {
	Reads           Flow    `json:"reads"`
	Writes          Flow    `json:"writes"`
	FailedPerSecond float64 `json:"failed_per_s"`
	// The reads that apps answered are near if they waited for no far site: see [traffic.NearWithin].
	NearReadsPerSecond float64 `json:"near_reads_per_s"`
	FarReadsPerSecond  float64 `json:"far_reads_per_s"`
}

// Flow is the rate and the waits of one kind of request.
type Flow struct {
	PerSecond float64 `json:"per_s"`
	P50Millis float64 `json:"p50_ms"`
	P99Millis float64 `json:"p99_ms"`
}

func trafficOf(counts traffic.Counts) Traffic {
	seconds := traffic.Window.Seconds()
	flow := func(waits traffic.Waits) Flow {
		millis := func(q float64) float64 { return float64(waits.Quantile(q).Microseconds()) / 1000 }
		return Flow{float64(waits.Total()) / seconds, millis(0.5), millis(0.99)}
	}
	return Traffic{
		Reads: flow(counts.Reads), Writes: flow(counts.Writes), FailedPerSecond: float64(counts.Failed) / seconds,
		NearReadsPerSecond: float64(counts.NearReads) / seconds, FarReadsPerSecond: float64(counts.FarReads) / seconds,
	}
}

// trafficQuery asks a gateway for the sum over a selection, and for some of its services apart.
type trafficQuery struct {
	Selection
	Caller Caller   `json:"caller"`
	Apart  []string `json:"apart,omitempty"`
}

type trafficReport struct {
	Site  id.Site                   `json:"site"`
	Sum   traffic.Counts            `json:"sum"`
	Apart map[string]traffic.Counts `json:"apart"`
	// Queued is what the node holds of those services.
	Queued map[string]queue.Depth `json:"queued,omitempty"`
}

func (q trafficQuery) selects(service catalog.Brief) bool {
	name := service.ID.Name
	return service.State != catalog.Deleted && q.Caller.is(service.Tenant) &&
		cmp.Or(q.Service, name) == name && strings.Contains(name, q.Search)
}

// selectedTraffic visits the selected services that have had requests at this gateway.
func (s *Server) selectedTraffic(q trafficQuery, visit func(string, traffic.Counts)) {
	for name, counts := range s.Traffic.Last() {
		if service, ok := s.Catalog.Service(name); ok && q.selects(service.Brief()) {
			visit(name, *counts)
		}
	}
}

func (s *Server) reportBusiest(_ context.Context, _ id.Node, q trafficQuery) (map[string]int, error) {
	requests := map[string]int{}
	s.selectedTraffic(q, func(name string, counts traffic.Counts) { requests[name] = counts.Total() })
	names := slices.SortedFunc(maps.Keys(requests), func(a, b string) int { return requests[b] - requests[a] })
	for _, name := range names[min(len(names), MaxOverviewServices):] {
		delete(requests, name)
	}
	return requests, nil
}

func (s *Server) reportTraffic(_ context.Context, _ id.Node, q trafficQuery) (trafficReport, error) {
	self, _ := s.Catalog.Node(s.self)
	report := trafficReport{Site: self.Site, Apart: map[string]traffic.Counts{}}
	s.selectedTraffic(q, func(name string, counts traffic.Counts) {
		report.Sum.Add(counts)
		if slices.Contains(q.Apart, name) {
			report.Apart[name] = counts
		}
	})
	report.Queued = s.Queue.Depths()
	maps.DeleteFunc(report.Queued, func(name string, _ queue.Depth) bool { return !slices.Contains(q.Apart, name) })
	return report, nil
}

func (s *Server) overview(r *http.Request) (Overview, error) {
	if !s.Catalog.Loaded() {
		return Overview{}, catalog.ErrNotLoaded
	}
	query := trafficQuery{Caller: callerOf(r.Context()), Selection: Selection{Service: r.FormValue("service"), Search: r.FormValue("search")}}
	view := s.survey(query)
	if query.Service != "" && view.Selected == 0 {
		return Overview{}, s.unknown(query.Service)
	}
	copies := make(chan []placement.Permit, 1)
	go func(query trafficQuery) { copies <- s.copiesInTransit(r.Context(), query) }(query)

	if len(view.Services) > MaxOverviewServices {
		view.keepBusiest(askAll[map[string]int](r.Context(), s, overviewTimeout, methodBusiest, query))
	}
	for _, service := range view.Services {
		query.Apart = append(query.Apart, service.Name)
	}
	view.addTraffic(askAll[trafficReport](r.Context(), s, overviewTimeout, methodTraffic, query))
	view.sortServices(func(v ServiceOverview) float64 { return v.Traffic.Reads.PerSecond + v.Traffic.Writes.PerSecond })
	view.Copies = orEmpty(<-copies)
	return view, nil
}

func (s *Server) copiesInTransit(ctx context.Context, query trafficQuery) []placement.Permit {
	if !s.Catalog.Connected() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	permits, _ := s.Catalog.Permits(ctx) // the rest is worth showing without them
	return slices.DeleteFunc(permits, func(p placement.Permit) bool {
		service, ok := s.Catalog.Service(p.Service.Name)
		return !ok || !query.selects(service.Brief())
	})
}

// survey returns all of an overview that this node knows by itself.
func (s *Server) survey(query trafficQuery) Overview {
	sites, siteOf, down := map[id.Site]*SiteOverview{}, map[id.Node]*SiteOverview{}, map[id.Node]bool{}
	for _, node := range s.Catalog.Nodes() {
		site := cmp.Or(sites[node.Site], &SiteOverview{Name: node.Site})
		sites[node.Site], siteOf[node.Name], down[node.Name] = site, site, !s.Peers.Alive(node.Name)
		site.Location = cmp.Or(site.Location, node.Location)
		site.Nodes++
		if down[node.Name] {
			site.NodesDown++
		}
	}
	view := Overview{Services: []ServiceOverview{}}
	for service := range s.Catalog.All() {
		if !query.selects(service) {
			continue
		}
		row := ServiceOverview{Name: service.ID.Name, State: service.State, Consistency: service.Consistency, Members: len(service.Members)}
		for _, node := range service.Members {
			if site := siteOf[node]; site != nil {
				site.Members++
			}
			if down[node] {
				row.MembersDown++
			}
		}
		if site := siteOf[service.Primary]; site != nil {
			site.Primaries++
			row.Primary = status.Place{Node: service.Primary, Site: site.Name}
		}
		view.Selected++
		view.Troubled += min(row.MembersDown, 1)
		view.Services = append(view.Services, row)
	}
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		view.Sites = append(view.Sites, *sites[name])
	}
	return view
}

// keepBusiest cuts the list down to [MaxOverviewServices]. It can miss a service that is among the busiest at no single gateway.
func (o *Overview) keepBusiest(gateways []map[string]int) {
	requests := map[string]float64{}
	for _, busiest := range gateways {
		for name, n := range busiest {
			requests[name] += float64(n)
		}
	}
	o.sortServices(func(v ServiceOverview) float64 { return requests[v.Name] })
	o.Services = o.Services[:MaxOverviewServices]
}

func (o *Overview) sortServices(demand func(ServiceOverview) float64) {
	slices.SortFunc(o.Services, func(a, b ServiceOverview) int {
		return cmp.Or(b.MembersDown-a.MembersDown, cmp.Compare(demand(b), demand(a)), cmp.Compare(a.Name, b.Name))
	})
}

func (o *Overview) addTraffic(reports []trafficReport) {
	sum := func(part func(trafficReport) traffic.Counts) Traffic {
		var counts traffic.Counts
		for _, report := range reports {
			counts.Add(part(report))
		}
		return trafficOf(counts)
	}
	o.Traffic = sum(func(r trafficReport) traffic.Counts { return r.Sum })
	for i, service := range o.Services {
		o.Services[i].Traffic = sum(func(r trafficReport) traffic.Counts { return r.Apart[service.Name] })
		for _, report := range reports {
			if depth, ok := report.Queued[service.Name]; ok {
				depth.Site = report.Site
				o.Services[i].Queue = append(o.Services[i].Queue, depth)
			}
		}
	}
	for i, site := range o.Sites {
		o.Sites[i].Traffic = sum(func(r trafficReport) traffic.Counts {
			if r.Site != site.Name {
				return traffic.Counts{}
			}
			return r.Sum
		})
	}
}

// Overview returns the present state of some services.
func (c *Client) Overview(ctx context.Context, of Selection) (Overview, error) {
	return ask[Overview](ctx, c, "GET", "/v1/overview?"+url.Values{"service": {of.Service}, "search": {of.Search}}.Encode(), nil)
}

package admin

// Each gateway keeps its own record of requests. Any node asks them all.

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/control/traffic"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	methodRequests = "admin.requests"
	methodPeriods  = "admin.periods"
	// searchTimeout lets a gateway read all of its record.
	searchTimeout = 15 * time.Second
)

// RequestSearch selects requests at every gateway.
type RequestSearch struct {
	requestlog.Search
	// Positions replaces After for the gateways that it names.
	Positions map[id.Node]requestlog.Position `json:"positions,omitempty"`
}

// Requests is a page from each gateway, merged by time.
type Requests struct {
	Entries []requestlog.Entry `json:"entries"`
	// Positions is where each gateway that answered goes on, and HasMore says that some have more already.
	Positions map[id.Node]requestlog.Position `json:"positions"`
	HasMore   bool                            `json:"has_more,omitempty"`
	// Missing lists the gateways that did not answer.
	Missing []id.Node `json:"missing,omitempty"`
}

// History is a service's waits and errors over time, at all gateways together.
type History struct {
	Periods []PeriodOfHistory `json:"periods"`
	Marks   []Mark            `json:"marks"`
	Missing []id.Node         `json:"missing,omitempty"`
}

// PeriodOfHistory covers [requestlog.PeriodLength]. One that had no requests is left out.
type PeriodOfHistory struct {
	Start         time.Time         `json:"start"`
	Requests      int               `json:"requests"`
	Failed        int               `json:"failed"`
	Slow          int               `json:"slow"`
	P50Millis     requestlog.Millis `json:"p50_ms"`
	P99Millis     requestlog.Millis `json:"p99_ms"`
	LongestMillis requestlog.Millis `json:"longest_ms"`
}

type requestsQuery struct {
	Owner requestlog.Owner `json:"owner"`
	RequestSearch
}

type periodsQuery struct {
	Owner requestlog.Owner `json:"owner"`
	Since time.Time        `json:"since"`
}

// requestLogs is the part of the API that reads the gateways' records.
type requestLogs struct{ *Server }

func (s requestLogs) handlePeers() {
	peer.HandleJSON(s.Peers, methodRequests, s.reportRequests)
	peer.HandleJSON(s.Peers, methodPeriods, s.reportPeriods)
}

func (s requestLogs) reportRequests(ctx context.Context, _ id.Node, q requestsQuery) (requestlog.Page, error) {
	if position, ok := q.Positions[s.self]; ok {
		q.After = position
	}
	return s.Requests.Search(ctx, q.Owner, q.Search)
}

func (s requestLogs) reportPeriods(ctx context.Context, _ id.Node, q periodsQuery) ([]requestlog.Period, error) {
	return s.Requests.Periods(ctx, q.Owner, q.Since)
}

// owner asks nothing of an instance, which may be down or gone.
func (s requestLogs) owner(r *http.Request) (requestlog.Owner, error) {
	name := id.ParentOf(r.PathValue("name"))
	service, ok := s.Catalog.Service(name)
	if !ok || service.State == catalog.Deleted || !callerOf(r.Context()).is(service.Tenant) {
		return requestlog.Owner{}, s.unknown(name)
	}
	return requestlog.Owner{Tenant: service.Tenant, Service: name, DeployedAs: service.DeployedAs}, nil
}

// askGateways passes take each answer, and returns the nodes that gave none.
func askGateways[T any](ctx context.Context, s *Server, method string, query any, take func(id.Node, T)) []id.Node {
	var missing []id.Node
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	for _, r := range peer.CallAll[T](ctx, s.Peers, catalog.Names(s.Catalog.Nodes()), method, query) {
		if r.Err != nil {
			missing = append(missing, r.Node)
		} else {
			take(r.Node, r.Value)
		}
	}
	return missing
}

func (s requestLogs) search(r *http.Request, search RequestSearch) (Requests, error) {
	owner, err := s.owner(r)
	if err != nil {
		return Requests{}, err
	}
	if name := r.PathValue("name"); id.IsInstance(name) {
		search.Instance = name
	}
	found := Requests{Entries: []requestlog.Entry{}, Positions: map[id.Node]requestlog.Position{}}
	take := func(node id.Node, page requestlog.Page) {
		found.Entries, found.Positions[node] = append(found.Entries, page.Entries...), page.Next
		found.HasMore = found.HasMore || page.HasMore
	}
	found.Missing = askGateways(r.Context(), s.Server, methodRequests, requestsQuery{owner, search}, take)
	requestlog.SortByTime(found.Entries)
	if search.Last > 0 {
		found.Entries = found.Entries[max(0, len(found.Entries)-search.Last):]
	}
	return found, nil
}

func (s requestLogs) history(r *http.Request) (History, error) {
	owner, err := s.owner(r)
	if err != nil {
		return History{}, err
	}
	since, err := time.Parse(time.RFC3339, r.FormValue("since"))
	if err != nil {
		return History{}, errorf(Invalid, "since must be a time in the form of RFC 3339")
	}
	var parts []requestlog.Period
	take := func(_ id.Node, periods []requestlog.Period) { parts = append(parts, periods...) }
	history := History{Periods: []PeriodOfHistory{}}
	history.Missing = askGateways(r.Context(), s.Server, methodPeriods, periodsQuery{owner, since}, take)
	for _, period := range requestlog.Sum(parts) {
		history.Periods = append(history.Periods, summarize(period))
	}
	history.Marks = slices.DeleteFunc(marksOf(s.eventsOfMarks(r.Context(), owner)), func(m Mark) bool {
		return m.Time.Before(since)
	})
	return history, nil
}

func summarize(p requestlog.Period) PeriodOfHistory {
	var all traffic.Counts
	all.Add(traffic.Counts{Reads: p.Reads})
	all.Add(traffic.Counts{Reads: p.Writes})
	quantile := func(q float64) requestlog.Millis {
		return min(requestlog.MillisOf(all.Reads.Quantile(q)), p.LongestMillis)
	}
	return PeriodOfHistory{p.Start, p.Total(), p.Failed, p.Slow, quantile(0.5), quantile(0.99), p.LongestMillis}
}

// Requests searches the gateways' records of a service's requests.
func (c *Client) Requests(ctx context.Context, name string, search RequestSearch) (Requests, error) {
	return ask[Requests](ctx, c, "POST", servicePath(name)+"/requests/searches", search)
}

// History returns a service's history from the period that a time falls in.
func (c *Client) History(ctx context.Context, name string, since time.Time) (History, error) {
	query := url.Values{"since": {since.UTC().Format(time.RFC3339)}}
	return ask[History](ctx, c, "GET", servicePath(name)+"/history?"+query.Encode(), nil)
}

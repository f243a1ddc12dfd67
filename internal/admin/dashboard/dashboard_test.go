package dashboard_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/dashboard"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/browser"
)

const (
	fleetSites, fleetServices = 70, 5000
	// markup is what a hostile app might get into an event.
	markup = `<img src="//example.com/x" onerror="document.title='taken'">`
)

// fleet is a large cluster, with crowded regions, a site that is down and one without a location.
type fleet struct {
	asked atomic.Int64
	lost  atomic.Bool
}

func site(i int) id.Site { return id.Site(fmt.Sprintf("site-%02d", i)) }

func demand(rank int) admin.Traffic {
	reads := 8000 / float64(rank+1)
	return admin.Traffic{
		Reads:  admin.Flow{PerSecond: reads, P50Millis: 2, P99Millis: 30},
		Writes: admin.Flow{PerSecond: reads / 4, P50Millis: 25, P99Millis: 210},

		NearReadsPerSecond: reads * 3 / 4, FarReadsPerSecond: reads / 4,
	}
}

func (f *fleet) Overview(_ context.Context, of admin.Selection) (view admin.Overview, _ error) {
	f.asked.Add(1)
	if f.lost.Load() {
		return view, &admin.Error{Code: admin.Unavailable, Message: "no node of the cluster answers"}
	}
	view = admin.Overview{Services: []admin.ServiceOverview{}, Traffic: demand(0), Copies: []placement.Permit{{From: site(0), To: site(2)}}}
	for i := range fleetServices {
		if name := fmt.Sprintf("shop-%d", i); strings.Contains(name, of.Search) && (of.Service == "" || of.Service == name) {
			view.Selected++
			if view.Selected <= admin.MaxOverviewServices {
				view.Services = append(view.Services, admin.ServiceOverview{
					Name: name, State: catalog.Ready, Primary: status.Place{Site: site(i % fleetSites)}, Members: 3, Traffic: demand(i + 4),
				})
			}
		}
	}
	regions := []catalog.Location{{Lat: 42, Lon: -3}, {Lat: 32, Lon: -112}, {Lat: 22, Lon: 100}, {Lat: -28, Lon: -68}, {Lat: -33, Lon: 122}}
	for i := range fleetSites {
		at, step := regions[i%len(regions)], i/len(regions)
		at.Lat, at.Lon = at.Lat+float64(step*5%13), at.Lon+float64(2*step)
		view.Sites = append(view.Sites, admin.SiteOverview{Name: site(i), Location: at, Nodes: 1, Members: 200, Primaries: fleetServices / fleetSites, Traffic: demand(i + 4)})
	}
	view.Sites[3].NodesDown, view.Sites[3].Traffic, view.Sites[4].Location = 1, admin.Traffic{}, catalog.Location{}
	return view, nil
}

func (f *fleet) Status(_ context.Context, name string) (status.Service, error) {
	f.asked.Add(1)
	return status.Service{Name: name, Primary: status.Place{Node: "a", Site: site(0)}, Problem: "redundancy is reduced", Members: []status.MemberStatus{
		{Node: "a", Site: site(0), Role: status.RolePrimary, Up: true, Voter: true},
		{Node: "b", Site: site(1), Role: status.RoleWitness, Up: true, Voter: true, Lag: 17},
		{Node: "c", Site: site(2), Role: status.RoleCopying, Up: true, CopiedBytes: 1 << 30, TotalBytes: 8 << 30},
		{Node: "d", Site: site(3), Role: status.RoleBackup, Voter: true},
	}}, nil
}

func (f *fleet) Events(context.Context, string, int) ([]event.Event, error) {
	f.asked.Add(1)
	return []event.Event{
		{Time: time.Now(), Node: "a", Service: "shop-1", Kind: "member-failed", Message: markup},
		{Time: time.Now(), Node: "a", Service: "shop-1", Kind: "promoted", Message: "gave b a vote"},
	}, nil
}

// History is a calm day, with a stall of 19 s at a failover six hours ago.
func (f *fleet) History(_ context.Context, _ string, since time.Time) (history admin.History, _ error) {
	f.asked.Add(1)
	now := time.Now().Truncate(requestlog.PeriodLength)
	stall := now.Add(-6 * time.Hour)
	for start := since; !start.After(now); start = start.Add(requestlog.PeriodLength) {
		period := admin.PeriodOfHistory{Start: start, Requests: 100, P50Millis: 3, P99Millis: 40, LongestMillis: 90}
		if start.Equal(stall) {
			period.Slow, period.Failed, period.LongestMillis = 30, 7, 19_000
		}
		history.Periods = append(history.Periods, period)
	}
	history.Marks = []admin.Mark{}
	for i, kind := range []string{"failover", "move", "deploy"} {
		if at := stall.Add(time.Duration(-i) * time.Hour); !at.Before(since) {
			history.Marks = append(history.Marks, admin.Mark{Time: at, Kind: kind, Message: markup})
		}
	}
	return history, nil
}

var slowRequest = requestlog.Entry{
	Time: time.Now(), Node: "a", Site: site(0), Service: "shop-1", Kind: requestlog.Slow, Route: markup, Status: 200,
	WaitMillis: 19_000, Stages: requestlog.Stages{Forwarding: 200, Commit: 18_800}, ServedBy: site(2), WhyFar: "write",
}

func (f *fleet) Requests(context.Context, string, admin.RequestSearch) (admin.Requests, error) {
	f.asked.Add(1)
	return admin.Requests{Entries: []requestlog.Entry{slowRequest}}, nil
}

func serve(t *testing.T) (cluster *fleet, server *httptest.Server, link string) {
	t.Parallel()
	cluster = new(fleet)
	pages := dashboard.New(cluster)
	server = httptest.NewServer(pages)
	t.Cleanup(server.Close)
	return cluster, server, pages.Link(server.Listener.Addr().String(), "")
}

func TestOnlyTheKeyReachesTheCluster(t *testing.T) {
	cluster, server, link := serve(t)
	_, key, _ := strings.Cut(link, "?key=")
	_, otherKey, _ := strings.Cut(dashboard.New(cluster).Link("", ""), "?key=")
	try := func(method, path, header, value string, want int) {
		t.Helper()
		request := httptest.NewRequest(method, path, nil)
		request.Header.Set(header, value)
		recorder := httptest.NewRecorder()
		server.Config.Handler.ServeHTTP(recorder, request)
		body, _ := io.ReadAll(recorder.Body)
		if recorder.Code != want || strings.Contains(string(body), key) {
			t.Errorf("%s %s with %s: %s gives %d, want %d: %.200s", method, path, header, value, recorder.Code, want, body)
		}
		for _, name := range []string{"Set-Cookie", "Access-Control-Allow-Origin"} {
			if recorder.Header().Get(name) != "" {
				t.Errorf("%s %s answers with %s", method, path, name)
			}
		}
	}
	try("GET", "/", "Accept", "*/*", http.StatusOK)
	try("GET", "/v1/services", "Authorization", "Bearer "+key, http.StatusNotFound)
	for _, path := range []string{"/api/overview", "/api/status", "/api/events", "/api/day"} {
		try("GET", path, "Authorization", "Bearer ", http.StatusUnauthorized)
		try("GET", path, "Authorization", "Bearer "+otherKey, http.StatusUnauthorized)
		try("GET", path+"?key="+key, "Cookie", "key="+key, http.StatusUnauthorized)
		try("OPTIONS", path, "Origin", "https://example.com", http.StatusMethodNotAllowed)
		try("POST", path, "Authorization", "Bearer "+key, http.StatusMethodNotAllowed)
	}
	if asked := cluster.asked.Load(); asked != 0 {
		t.Errorf("the cluster was asked %d times", asked)
	}
	try("GET", "/api/overview", "Authorization", "Bearer "+key, http.StatusOK)
}

func TestABrowserShowsAStallThatIsLongOver(t *testing.T) {
	_, _, link := serve(t)
	tab := browser.Open(t, strings.Replace(link, "#/", "#/shop-1", 1))
	tab.Await("#day h2", "the longest took 19 s")
	tab.Await("#day td", markup)
	tab.Await("#day td", "commit 19 s")
	tab.Keep("day")
	// The second answer has only the last minutes.
	tab.Resolve(`new Promise((done) => new PerformanceObserver((seen) =>
		seen.getEntries().some((e) => e.name.includes("api/day")) && setTimeout(done, 100)).observe({type: "resource"}))`)
	for expression, want := range map[string]string{
		`[...document.querySelectorAll("#day path")].map((p) => p.classList[0]).join()`: "failover,move,deploy",
		`document.querySelectorAll("#day rect.failures").length`:                        "1",
		`document.querySelectorAll("#day tbody tr").length`:                             "1",
		`document.querySelectorAll("#day rect.p50").length >= 287`:                      "true",
		`document.querySelector("#day img")`:                                            "null",
	} {
		if got := tab.Eval(expression); got != want {
			t.Errorf("%s is %s, want %s", expression, got, want)
		}
	}
}

func TestABrowserFindsOneServiceInAFleet(t *testing.T) {
	_, _, link := serve(t)
	tab := browser.Open(t, link)
	tab.Await("#listing h2", "50 of 5,000")
	tab.Await("#map .label.down", "site-03")
	tab.Await("#map .note", "--location")
	tab.Await("#events p", markup)
	tab.Keep("fleet")
	for expression, want := range map[string]string{
		`document.querySelectorAll("#map .site").length`:            fmt.Sprint(fleetSites),
		`document.querySelector("#events").innerText.match(/vote/)`: "null",
		`location.href.includes("key")`:                             "false",
	} {
		if got := tab.Eval(expression); got != want {
			t.Errorf("%s is %s, want %s", expression, got, want)
		}
	}
	const where = `document.querySelector("#map .site").getAttribute("transform")`
	fitted := tab.Eval(where)
	for _, gesture := range []chromedp.Action[chromedp.Void]{chromedp.Click(chromedp.CSS("#zoom button")), chromedp.DoubleClick(chromedp.CSS("#map"))} {
		tab.Do(gesture)
		moved := tab.Eval(where)
		tab.Do(chromedp.Click(chromedp.CSS(`#zoom [value="0"]`)))
		if back := tab.Eval(where); moved == fitted || back != fitted {
			t.Errorf("a site at %s went to %s, and back to %s", fitted, moved, back)
		}
	}
	tab.Do(chromedp.Click(chromedp.CSS("#routine")))
	tab.Await("#events p", "gave b a vote")

	tab.Do(chromedp.SendKeys(chromedp.CSS("#search"), "4999"), chromedp.Click(chromedp.CSS(`#listing a[href="#/shop-4999"]`)))
	tab.Await("#heading .pill", "redundancy is reduced")
	tab.Await("#listing td", "1 GiB of 8 GiB")
	tab.Await("#tiles strong", "<17>")
	tab.Await("#map .link.copying", "")
	tab.Keep("service")

	tab.Do(chromedp.Reload())
	tab.Await("h1", "shop-4999")
	if logged := tab.Console(); len(logged) > 0 {
		t.Errorf("the page logged %q", logged)
	}
}

func TestThePageSaysWhenItCannotBeBelieved(t *testing.T) {
	cluster, server, link := serve(t)
	tab := browser.Open(t, server.URL)
	tab.Await("#trouble", "open the link")
	tab.Eval(fmt.Sprintf("location.href = %q", link))
	tab.Await("#listing h2", "5,000")

	cluster.lost.Store(true)
	tab.Await("#trouble", "out of date: no node of the cluster answers")
	cluster.lost.Store(false)
	tab.Await("main:not(.stale)", "")
	server.Close()
	tab.Await("#trouble", "has ended")
}

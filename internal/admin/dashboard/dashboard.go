// Package dashboard shows a cluster in a browser. It runs on the viewer's own
// machine and asks the admin API with the viewer's own token, so it shows exactly
// what that token may see, and nodes need no port or certificate for browsers.
//
// It promises that:
//   - it only reads, and the cluster's token never reaches the browser;
//   - every request for data needs a key that lives as long as the [Dashboard].
//     The key travels in a link's fragment and then in a header, and never in a
//     cookie, which browsers would send to any other port of the same host;
//   - the page loads nothing from elsewhere, and no other page can frame it.
//
// The files under web are served as they are written. Handlers run on the HTTP
// server's goroutines, and the package starts no others.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
)

const (
	// Only a service's members have events about it, but every node has some about all.
	maxServiceEvents, maxClusterEvents = 200, 50
	maxRequests                        = 20
	// askTimeout is long enough to give up on one node and ask another.
	askTimeout = 20 * time.Second
)

//go:embed web
var web embed.FS

// Cluster is what the dashboard may ask. It is an *[admin.Client].
type Cluster interface {
	Overview(ctx context.Context, of admin.Selection) (admin.Overview, error)
	Status(ctx context.Context, name string) (status.Service, error)
	Events(ctx context.Context, name string, limit int) ([]event.Event, error)
	History(ctx context.Context, name string, since time.Time) (admin.History, error)
	Requests(ctx context.Context, name string, search admin.RequestSearch) (admin.Requests, error)
}

// Dashboard is an [http.Handler] for a loopback address.
type Dashboard struct {
	key string
	mux *http.ServeMux
}

// New returns a dashboard with a fresh key.
func New(cluster Cluster) *Dashboard {
	d := &Dashboard{key: rand.Text(), mux: http.NewServeMux()}
	d.mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, web, path.Join("web", r.URL.Path))
	})
	d.handle("GET /api/overview", func(ctx context.Context, r *http.Request) (any, error) {
		return cluster.Overview(ctx, admin.Selection{Service: r.FormValue("service"), Search: r.FormValue("search")})
	})
	d.handle("GET /api/status", func(ctx context.Context, r *http.Request) (any, error) {
		return cluster.Status(ctx, r.FormValue("service"))
	})
	d.handle("GET /api/events", func(ctx context.Context, r *http.Request) (any, error) {
		if name := r.FormValue("service"); name != "" {
			return cluster.Events(ctx, name, maxServiceEvents)
		}
		return cluster.Events(ctx, "", maxClusterEvents)
	})
	d.handle("GET /api/day", func(ctx context.Context, r *http.Request) (any, error) {
		since, err := time.Parse(time.RFC3339, r.FormValue("since"))
		if err != nil {
			return nil, err
		}
		return askDay(ctx, cluster, r.FormValue("service"), since)
	})
	return d
}

// day is a service's history from some time on, with the latest of its slow or failed requests.
type day struct {
	admin.History
	Requests []requestlog.Entry `json:"requests"`
}

func askDay(ctx context.Context, cluster Cluster, name string, since time.Time) (day, error) {
	history, err := cluster.History(ctx, name, since)
	if err != nil {
		return day{}, err
	}
	troubled, err := cluster.Requests(ctx, name, admin.RequestSearch{Search: requestlog.Search{
		Kinds: []requestlog.Kind{requestlog.Slow, requestlog.Failed}, After: requestlog.PositionAt(since), Last: maxRequests,
	}})
	return day{history, troubled.Entries}, err
}

// Link returns the URL that signs a browser in, if the dashboard is served at
// address. It opens on the service of that name, or on all if the name is empty.
func (d *Dashboard) Link(address, service string) string {
	return "http://" + address + "/#/" + service + "?key=" + d.key
}

func (d *Dashboard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	d.mux.ServeHTTP(w, r)
}

func (d *Dashboard) handle(pattern string, ask func(context.Context, *http.Request) (any, error)) {
	d.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+d.key)) != 1 {
			respond(w, http.StatusUnauthorized, admin.Error{Code: admin.Unauthorized, Message: "open the link that `driftwell dashboard` printed"})
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), askTimeout)
		defer cancel()
		answer, err := ask(ctx, r)
		if err == nil {
			respond(w, http.StatusOK, answer)
			return
		}
		failure := admin.Error{Code: admin.Failed, Message: err.Error()}
		if known, ok := errors.AsType[*admin.Error](err); ok {
			failure.Code = known.Code
		}
		respond(w, http.StatusBadGateway, failure)
	})
}

func respond(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // it fails only if the browser has gone
}

package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.yaml.in/yaml/v4"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

const (
	// popularitySkew gives the first tenant two fifths of all requests, and the thousandth one a minute or so.
	popularitySkew = 1.5
	// roamers is the share of requests that arrive at any gateway, and not at the service's home.
	roamers, writers = 0.25, 0.2
	tenantPatience   = 30 * time.Second
	retryPause       = 100 * time.Millisecond
)

// tenantClient follows the rule that only its caller may send a write again.
// It keeps many connections, or retries at one overloaded gateway would use up its machine's ports.
var tenantClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096, IdleConnTimeout: 5 * time.Second}}

// fleetTenant is a tenant and its one service, which have the same name.
type fleetTenant struct {
	name string
	// home is the node on which it was deployed.
	home admin.NodeStatus
}

// ask returns how long it took to get the app's answer at a node's gateway, retries included.
func (t fleetTenant) ask(ctx context.Context, at admin.NodeStatus, write bool) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, tenantPatience)
	defer cancel()
	began, key, request, body := time.Now(), rand.Text(), "GET /stalls/1", ""
	if write {
		request, body = "POST /stalls/1/bookings", `{"customer": "Ada"}`
	}
	for ; ctx.Err() == nil; time.Sleep(max(retryPause, time.Since(began)/8)) {
		if t.send(ctx, at, request, key, strings.NewReader(body)) {
			return time.Since(began)
		}
	}
	return check.Forever
}

// send reports whether a request, such as "GET /path", succeeded.
func (t fleetTenant) send(ctx context.Context, at admin.NodeStatus, request, key string, body io.Reader) bool {
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(ctx, method, "http://"+at.Gateway+path, body)
	if err != nil {
		return false
	}
	req.Host = t.name
	req.Header.Set("Idempotency-Key", key)
	answer, err := tenantClient.Do(req)
	if err != nil {
		return false
	}
	defer func() { _ = answer.Body.Close() }()
	_, err = io.Copy(io.Discard, answer.Body)
	return err == nil && answer.StatusCode < http.StatusMultipleChoices
}

// deployer deploys one image for many tenants, and reads it only once.
func (f *fleet) deployer(app images.App) func(spec rig.Spec, home admin.NodeStatus) (fleetTenant, error) {
	ctx := f.b.Context()
	archive, err := app.Archive(ctx)
	must(f.b, err)
	var packed bytes.Buffer
	digest, err := image.Pack(ctx, archive, nil, &packed)
	must(f.b, err)
	return func(spec rig.Spec, home admin.NodeStatus) (fleetTenant, error) {
		name := spec["name"].(string)
		if spec["sleep"] == nil {
			spec = spec.With(rig.Spec{"sleep": tenantSleep.String()})
		}
		text, err := yaml.Marshal(map[string]any(spec.With(rig.Spec{"image": archive})))
		if err != nil {
			return fleetTenant{}, err
		}
		request := admin.Deployment{Spec: string(text), ImageDigest: digest, ImageBytes: int64(packed.Len()), Primary: home.Site, Tenant: id.Tenant(name)}
		if f.operatorOwnsAll {
			request.Tenant = ""
		}
		deployed, err := f.client.Deploy(ctx, name, request, io.NewSectionReader(bytes.NewReader(packed.Bytes()), 0, request.ImageBytes), nil, func(operator.Progress) {})
		if err != nil {
			return fleetTenant{}, fmt.Errorf("deploy %s: %w", name, err)
		}
		return fleetTenant{name, f.node(deployed.Primary.Node)}, nil
	}
}

func (f *fleet) node(name id.Node) admin.NodeStatus {
	return f.nodes[slices.IndexFunc(f.nodes, func(n admin.NodeStatus) bool { return n.Name == name })]
}

func (f *fleet) createTenant(name string) error {
	_, err := f.client.CreateTenant(f.b.Context(), id.Tenant(name), tenant.DefaultTerms())
	return err
}

// deployUpTo gives each new tenant Quaystall as its spec comes, at a site drawn at random, and one booking.
// All are deployed in one burst, but for the last few, which are timed one by one.
func (f *fleet) deployUpTo(services int) {
	const timed, atOnce = 9, 64
	deployer, first := f.deployer(images.Quaystall), len(f.tenants)
	random := mathrand.New(mathrand.NewPCG(1, uint64(first)))
	for i := first; i < services; i++ {
		f.tenants = append(f.tenants, fleetTenant{fmt.Sprint("tenant-", i), f.nodes[random.IntN(len(f.nodes))]})
	}
	added := f.tenants[first:]
	f.forEach(added, atOnce, "creating tenants", func(t *fleetTenant) error { return f.createTenant(t.name) })
	deploy := func(t *fleetTenant) (err error) {
		*t, err = deployer(rig.Quaystall().With(rig.Spec{"name": t.name, "placement": "auto"}), t.home)
		if err != nil {
			return err
		} else if t.ask(f.b.Context(), t.home, true) == check.Forever {
			return fmt.Errorf("%s takes no write", t.name)
		}
		return nil
	}

	burst, before := added[:max(1, len(added)-timed)], f.scrape()
	name := fmt.Sprintf("%d deploys at once", len(burst))
	took, after := f.forEach(burst, len(burst), "deploying", deploy).Max, f.scrape()
	rise := func(metric string) float64 { return total(after, metric) - total(before, metric) }
	f.table.AtLeast(name, "%.1f a second", float64(len(burst))/took.Seconds(), 50)
	f.table.AtMost(name+": nodes taken for down", "%.0f", rise("driftwell_peer_downs_total"), 0)
	f.table.Notef(name+": all nodes' CPU", "%.0f ms each", 1e3*rise("process_cpu_seconds_total")/float64(len(burst)))
	if rest := added[len(burst):]; len(rest) > 0 {
		spread := f.forEach(rest, 1, "deploying one by one", deploy)
		f.table.AtMost("one deploy and its first write: median", "%.0f ms", finiteMillis(spread.P50), 2000)
	}
}

// adoptUpTo finds tenants that exist, and makes a booking at each. Its home is where its primary now is.
func (f *fleet) adoptUpTo(services int) {
	homes := map[string]admin.NodeStatus{}
	for i, metrics := range f.scrape() {
		for service, role := range rolesIn(metrics) {
			if _, found := homes[service]; !found || role == "primary" {
				homes[service] = f.nodes[i]
			}
		}
	}
	for i := len(f.tenants); i < services; i++ {
		name := fmt.Sprint("tenant-", i)
		home, found := homes[name]
		if !found {
			f.b.Fatalf("no node has %s", name)
		}
		f.tenants = append(f.tenants, fleetTenant{name, home})
	}
	f.forEach(f.tenants, len(f.nodes), "waking", func(t *fleetTenant) error {
		if t.ask(f.b.Context(), t.home, true) == check.Forever {
			return fmt.Errorf("%s takes no write", t.name)
		}
		return nil
	})
}

// forEach returns how long work took for each tenant.
func (f *fleet) forEach(tenants []fleetTenant, atOnce int, what string, work func(*fleetTenant) error) check.Spread {
	var (
		running errgroup.Group
		done    atomic.Int64
	)
	running.SetLimit(atOnce)
	took := make([]time.Duration, len(tenants))
	for i := range tenants {
		running.Go(func() error {
			began := time.Now()
			err := work(&tenants[i])
			took[i] = time.Since(began)
			if err != nil {
				Progressf("%s: %v", what, err)
			} else if n := done.Add(1); n%500 == 0 {
				Progressf("%s: %d of %d", what, n, len(tenants))
			}
			return err
		})
	}
	must(f.b, running.Wait())
	return check.NewSpread(took)
}

// crowd sends the tenants' requests, open loop, to the nodes that there are now. stop returns their waits.
func (f *fleet) crowd() (stop func() []time.Duration) {
	var (
		running sync.WaitGroup
		mu      sync.Mutex
		waits   []time.Duration
	)
	arriving, cancel := context.WithCancel(f.b.Context())
	nodes := slices.Clone(f.nodes)
	running.Go(func() {
		random := mathrand.New(mathrand.NewPCG(2, 0))
		popularity := mathrand.NewZipf(random, popularitySkew, 1, uint64(len(f.tenants)-1))
		for due := time.Now(); arriving.Err() == nil; time.Sleep(time.Until(due)) {
			due = due.Add(time.Duration(random.ExpFloat64() / *fleetRate * float64(time.Second)))
			tenant, write := f.tenants[popularity.Uint64()], random.Float64() < writers
			at := tenant.home
			if random.Float64() < roamers || !slices.Contains(nodes, at) {
				at = nodes[random.IntN(len(nodes))]
			}
			running.Go(func() {
				wait := tenant.ask(f.b.Context(), at, write)
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, wait)
			})
		}
	})
	return func() []time.Duration {
		cancel()
		running.Wait()
		return waits
	}
}

func (f *fleet) noteCrowd(name string, waits []time.Duration) {
	spread := check.NewSpread(waits)
	f.table.Notef(name, "%d requests, median %.0f ms, p99 %.0f ms, worst %.0f ms", spread.Count, finiteMillis(spread.P50), finiteMillis(spread.P99), finiteMillis(spread.Max))
	f.table.AtMost(name+": unanswered", "%.0f", float64(spread.Unanswered), 0)
}

// harass deploys a hostile tenant at the main job's busiest site, and has it take all that it
// can without killing itself: processor, output, state, memory, requests and uploads.
func (f *fleet) harass() (stop func()) {
	const floodClients, uploadClients = 32, 2
	home := f.nodes[slices.IndexFunc(f.nodes, func(n admin.NodeStatus) bool { return string(n.Site) == Continents[0][0] })]
	spec := rig.Hostile(apps.Neighbour).With(rig.Spec{"resources": rig.Spec{"disk": "512MiB"}})
	must(f.b, f.createTenant(spec["name"].(string)))
	hostile, err := f.deployer(images.Hostile)(spec, home)
	must(f.b, err)
	for _, mischief := range []string{"cpu", "log", "state", "tmp"} {
		if !hostile.send(f.b.Context(), hostile.home, "POST /mischief/"+mischief, mischief, nil) {
			f.b.Errorf("the hostile tenant did not begin on %s", mischief)
		}
	}
	upload := make([]byte, 8*MiB)
	_, _ = rand.Read(upload) // it cannot fail
	ctx, cancel := context.WithCancel(f.b.Context())
	var clients sync.WaitGroup
	repeat := func(count int, request string, body []byte) {
		for range count {
			clients.Go(func() {
				for ctx.Err() == nil {
					if !hostile.send(ctx, hostile.home, request, rand.Text(), bytes.NewReader(body)) {
						time.Sleep(retryPause / 10)
					}
				}
			})
		}
	}
	repeat(floodClients, "POST /stalls/1/bookings", []byte(`{"customer": "Mallory"}`))
	repeat(floodClients, "GET /audit", nil)
	repeat(uploadClients, "POST /echo", upload)
	return func() {
		cancel()
		clients.Wait()
		f.Run("delete", hostile.name, "--yes")
	}
}

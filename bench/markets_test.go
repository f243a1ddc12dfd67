package bench

// Quaystall with an instance for each market, and clients that check its every answer.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	marketNodes  = flag.Int("market-nodes", 4, "the size of the cluster for instances, unless there is a -cluster")
	marketRTT    = flag.Duration("market-rtt", 0, "the round trip between any two of those nodes")
	marketCount  = flag.Int("markets", 128, "how many markets share the load")
	marketSkew   = flag.Float64("market-skew", 0.6, "a market's demand is its rank to the power of minus this")
	marketSettle = flag.Duration("market-settle", 0, "how much longer the load runs first, so that nodes can shed markets")
	marketSteps  = flag.String("market-machines", "4", "the numbers of nodes to spread the markets over, in turn")
	marketCrowds = flag.String("market-clients", "128",
		"the numbers of clients for each node, in turn; the first settles the load, and the best rate counts")
)

// marketPatience outlasts the queue for a founding, and a failover of thousands at once.
const marketPatience = 2 * time.Minute

var marketClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096, IdleConnTimeout: 5 * time.Second}}

// market is one key, with what its clients have been told. Its bookings have the tickets 1, 2, 3 and so on.
type market struct {
	key  string
	home admin.NodeStatus
	// sent counts the bookings asked for, and highest is of the tickets that were given.
	sent, highest atomic.Int64
	tickets       sync.Map
}

// harbour is a service whose instances are markets.
type harbour struct {
	*fleet
	spec    rig.Spec
	markets []*market
	// unknown counts the bookings of a load that ended in doubt, or got no answer.
	retries, unknown atomic.Int64
}

var errUnknown = errors.New("it may or may not have run")

func newMarketFleet(b *testing.B) *fleet {
	if *clusterConfig != "" {
		return newFleet(b, rig.Attach(b, *clusterConfig), faultsByHand{})
	}
	var names []string
	for i := range *marketNodes {
		names = append(names, fmt.Sprintf("s%02d", i))
	}
	c := rig.UpWith(b, devcluster.Options{Topology: withRoom(rig.Sites(*marketRTT, names...), 0), Direct: *marketRTT == 0})
	return newFleet(b, c, devFaults{c})
}

// marketSpec makes the audit's read linearizable, since these clients keep no session token.
func marketSpec() rig.Spec {
	audit := map[string]string{"match": "GET /stalls/1", "consistency": "linearizable"}
	return Quaystall().With(rig.Spec{"reads": []any{"GET /", audit}})
}

// newHarbour gives each market's clients one of the nodes, at random.
func (f *fleet) newHarbour(settings rig.Spec, markets int, nodes []admin.NodeStatus) *harbour {
	instances := rig.Spec{"key": "header X-Market", "max": markets, "rate": markets}
	h := &harbour{fleet: f, spec: marketSpec().With(rig.Spec{"placement": "auto", "instances": instances}).With(settings)}
	f.Deploy(h.spec, "--primary", string(nodes[0].Site))
	random := mathrand.New(mathrand.NewPCG(1, 0))
	for i := range markets {
		h.markets = append(h.markets, &market{key: fmt.Sprint("m", i), home: nodes[random.IntN(len(nodes))]})
	}
	return h
}

// call retries a request until the app has answered it.
func (h *harbour) call(m *market, method, path, body string, answer any) (err error) {
	ctx, cancel := context.WithTimeout(h.b.Context(), marketPatience)
	defer cancel()
	for key := rand.Text(); ctx.Err() == nil; time.Sleep(retryPause) {
		var request *http.Request
		request, err = http.NewRequestWithContext(ctx, method, "http://"+m.home.Gateway+path, strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Host, request.Header = h.spec["name"].(string), http.Header{"X-Market": {m.key}, "Idempotency-Key": {key}}
		var again bool
		if again, err = attemptMarket(request, answer); !again {
			break
		}
		h.retries.Add(1)
	}
	if err != nil && ctx.Err() != nil {
		err = errors.Join(errUnknown, err)
	}
	if err != nil {
		return fmt.Errorf("%s %s of %s: %w", method, path, m.key, err)
	}
	return nil
}

func attemptMarket(request *http.Request, answer any) (again bool, _ error) {
	response, err := marketClient.Do(request)
	if err != nil {
		return true, err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return true, err
	} else if response.StatusCode == http.StatusConflict && strings.Contains(string(data), `"in-doubt"`) {
		return false, fmt.Errorf("%w: %s", errUnknown, data)
	} else if response.StatusCode >= http.StatusMultipleChoices {
		return response.StatusCode > http.StatusInternalServerError, fmt.Errorf("%s: %s", response.Status, data)
	}
	return false, json.Unmarshal(data, answer)
}

// book fails unless its ticket follows all that were given before it began, and no booking has run twice.
func (h *harbour) book(m *market) error {
	var booking struct{ Ticket int64 }
	before := m.highest.Load()
	m.sent.Add(1)
	if err := h.call(m, http.MethodPost, "/stalls/1/bookings", `{"customer": "`+m.key+`"}`, &booking); err != nil {
		return err
	}
	if sent := m.sent.Load(); booking.Ticket <= before || booking.Ticket > sent {
		return fmt.Errorf("%s gave ticket %d after %d, with %d asked for", m.key, booking.Ticket, before, sent)
	}
	if _, given := m.tickets.Swap(booking.Ticket, nil); given {
		return fmt.Errorf("%s gave ticket %d twice", m.key, booking.Ticket)
	}
	for before < booking.Ticket && !m.highest.CompareAndSwap(before, booking.Ticket) {
		before = m.highest.Load()
	}
	return nil
}

// audit fails unless a market that is at rest has every booking that it gave a ticket, and none that was not asked for.
func (h *harbour) audit(m *market) error {
	var stall struct {
		Bookings int64
		Latest   []struct{ Customer string }
	}
	if err := h.call(m, http.MethodGet, "/stalls/1", "", &stall); err != nil {
		return err
	}
	// No ticket was given twice, so if all bookings got one, these bounds meet.
	least, most := m.highest.Load(), m.sent.Load()
	if stall.Bookings < least || stall.Bookings > most || stall.Latest[0].Customer != m.key {
		return fmt.Errorf("%s has %+v after ticket %d, with %d asked for", m.key, stall, least, most)
	}
	return nil
}

// round is how some work on many markets went. cpuMillis is all nodes' for each, without their containers'.
type round struct {
	check.Spread
	perSecond, cpuMillis float64
	retries              int64
}

func (r round) String() string {
	return fmt.Sprintf("%.0f a second, median %.0f ms, p99 %.0f ms, %.2f ms of nodes' CPU each, %d retries",
		r.perSecond, finiteMillis(r.P50), finiteMillis(r.P99), r.cpuMillis, r.retries)
}

func (h *harbour) measure(work func() []time.Duration) round {
	const cpu = "process_cpu_seconds_total"
	before, retries, began := total(h.scrape(), cpu), h.retries.Load(), time.Now()
	waits := work()
	count, took := float64(len(waits)), time.Since(began)
	cpuMillis := 1e3 * (total(h.scrape(), cpu) - before) / count
	return round{check.NewSpread(waits), count / took.Seconds(), cpuMillis, h.retries.Load() - retries}
}

func (h *harbour) each(markets []*market, atOnce int, work func(*market) error) round {
	return h.measure(func() []time.Duration {
		running, ctx := errgroup.WithContext(h.b.Context())
		running.SetLimit(atOnce)
		waits := make([]time.Duration, len(markets))
		for i := 0; i < len(markets) && ctx.Err() == nil; i++ {
			running.Go(func() error {
				defer func(began time.Time) { waits[i] = time.Since(began) }(time.Now())
				return work(markets[i])
			})
			if i > 0 && i%max(1000, len(markets)/20) == 0 {
				Progressf("%d of %d", i, len(markets))
			}
		}
		must(h.b, running.Wait())
		return waits
	})
}

// BenchmarkMarkets compares the highest write rate of many markets with that of one ordinary service.
func BenchmarkMarkets(b *testing.B) {
	const clientsOfOne = 256
	f := newMarketFleet(b)
	defer CollectRarely()()
	sitesOf := func(nodes int) (sites []string) {
		for _, node := range f.nodes[:nodes] {
			sites = append(sites, string(node.Site))
		}
		return slices.Compact(sites)
	}
	steps := numbers(b, *marketSteps)
	single := &harbour{fleet: f, spec: marketSpec(), markets: []*market{{key: "only", home: f.nodes[0]}}}
	f.Deploy(single.spec, "--primary", string(f.nodes[0].Site))
	one := single.saturate(clientsOfOne)
	f.table.Notef("one primary", "%v", one)

	var rates []float64
	for _, nodes := range steps {
		settings := rig.Spec{"name": fmt.Sprint("markets-", nodes), "sites": sitesOf(nodes)}
		var crowds []int
		for _, each := range numbers(b, *marketCrowds) {
			crowds = append(crowds, each*nodes)
		}
		many := f.newHarbour(settings, *marketCount, f.nodes[:nodes]).saturate(crowds...)
		name := fmt.Sprintf("%d markets on %d nodes", *marketCount, nodes)
		f.table.Notef(name, "%v", many)
		if rates = append(rates, many.perSecond); nodes != steps[0] {
			share := many.perSecond / float64(nodes) / (rates[0] / float64(steps[0]))
			f.table.AtLeast(fmt.Sprintf("%s: a node's rate, against %d nodes", name, steps[0]), "%.2f×", share, 0.9)
		}
	}
	f.table.AtLeast("the most nodes, against one primary", "%.1f×", rates[len(rates)-1]/one.perSecond, 10)
}

// saturate measures the highest rate of bookings by any of those numbers of clients.
// It then audits the markets, and deletes the service.
func (h *harbour) saturate(crowds ...int) (best round) {
	h.each(h.markets, len(h.nodes), h.book)
	length := Length(20 * time.Second)
	measure := func(what string, clients int, length time.Duration) round {
		r := h.measure(func() []time.Duration { return h.load(clients, length) })
		Progressf("%s, %d clients: %v", what, clients, r)
		return r
	}
	measure("warming", crowds[0], length/2)
	for end := time.Now().Add(*marketSettle); len(h.markets) > 1 && time.Now().Before(end); {
		measure("settling", crowds[0], min(length, *marketSettle))
	}
	for _, clients := range crowds {
		if r := measure("measuring", clients, length); r.perSecond > best.perSecond {
			best = r
		}
	}
	if len(h.markets) > 1 {
		Progressf("primaries %s\n%s", h.primaries(), h.Run("nodes"))
	}
	h.each(h.markets, len(h.nodes), h.audit)
	h.table.AtMost(h.spec["name"].(string)+": bookings in doubt or unanswered", "%.0f", float64(h.unknown.Load()), 0)
	h.Run("delete", h.spec["name"].(string), "--yes")
	return best
}

// load draws a market for each booking, so a slow one holds all the clients up, and keeps its share of the demand.
func (h *harbour) load(clients int, length time.Duration) []time.Duration {
	var upTo []float64
	var all float64
	for rank := range h.markets {
		all += math.Pow(float64(rank+1), -*marketSkew)
		upTo = append(upTo, all)
	}
	var running sync.WaitGroup
	waits, end := make([][]time.Duration, clients), time.Now().Add(length)
	for client := range clients {
		running.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				rank, _ := slices.BinarySearch(upTo, all*mathrand.Float64())
				if err := h.book(h.markets[rank]); errors.Is(err, errUnknown) {
					if h.unknown.Add(1) == 1 {
						h.b.Error(err) // The others are only counted.
					}
					continue
				} else if err != nil {
					h.b.Error(err)
					return
				}
				waits[client] = append(waits[client], time.Since(began))
			}
		})
	}
	running.Wait()
	return slices.Concat(waits...)
}

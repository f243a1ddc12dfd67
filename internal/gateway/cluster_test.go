package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

// over makes a gateway use a real mesh.
func over(mesh *peer.Mesh) func(*Config) {
	return func(cfg *Config) {
		cfg.Peers = mesh
		cfg.Forward = func(ctx context.Context, to id.Node, req *exchange.Request) (*exchange.Answer, error) {
			return exchange.Forward(ctx, mesh, cfg.Spool, to, req)
		}
	}
}

// group plays a service whose members share one perfect ledger. The test moves
// its primary by hand. Each write's URI is different.
type group struct {
	mu      sync.Mutex
	primary id.Node
	ledger  map[string]id.Version // by key
	runs    map[string]int        // by URI
}

func (g *group) elect(node id.Node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.primary = node
}

func (g *group) member(node id.Node) memberFunc {
	return func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.primary != node {
			return nil, &exchange.Refused{Code: exchange.NotPrimary, Primary: g.primary}
		}
		version, replayed := g.ledger[req.Key]
		if !replayed {
			version = id.Version(len(g.ledger) + 1)
			g.ledger[req.Key] = version
			g.runs[req.URI]++
		}
		return &exchange.Answer{Status: 200, Version: version, Replayed: replayed, PrimaryNode: node}, nil
	}
}

func TestEveryStatusTellsTheTruthUnderFaults(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	members := []id.Node{"a", "b", "c"}
	c := peertest.New(t, "self", "a", "b", "c")
	w := newWorld(t, over(c.Mesh("self")), func(cfg *Config) { cfg.Deadline = 1500 * ms })
	g := &group{primary: "a", ledger: map[string]id.Version{}, runs: map[string]int{}}
	for _, node := range members {
		exchange.Register(c.Mesh(node), w.spool, g.member(node))
		c.SetRTT("self", node, 10*ms)
	}

	var statuses sync.Map // by URI
	var sent, served, failed atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for range 64 {
		clients.Go(func() {
			for ctx.Err() == nil {
				uri := fmt.Sprint("/", sent.Add(1))
				status := w.do(request("POST", uri, "body")).StatusCode
				statuses.Store(uri, status)
				if status == 200 {
					served.Add(1)
				} else {
					failed.Add(1)
				}
			}
		})
	}
	awaitMore := func(what string, count *atomic.Int64, n int64) {
		target := count.Load() + n
		peertest.Until(t, what, func() bool { return count.Load() >= target })
	}
	for round := range 9 {
		awaitMore("writes to be served", &served, 300)
		old := g.primary
		if random.IntN(2) == 0 {
			c.Isolate(old)
		} else {
			c.Cut(old, "self") // requests arrive and run, and their answers are lost
		}
		c.Await("self", old, false)
		if round%3 == 0 {
			awaitMore("the deadline to pass", &failed, 128)
		}
		for g.primary == old {
			g.elect(members[random.IntN(len(members))])
		}
		awaitMore("the new primary to be found", &served, 100)
		c.Heal()
	}
	stop()
	clients.Wait()

	g.mu.Lock()
	defer g.mu.Unlock()
	counts := map[int]int{}
	for uri, status := range statuses.Range {
		status, runs := status.(int), g.runs[uri.(string)]
		counts[status]++
		if truthful := status == 200 && runs == 1 || status == 503 && runs == 0 || status == 504 && runs <= 1; !truthful {
			t.Errorf("%s got %d and ran %d times", uri, status, runs)
		}
	}
	t.Logf("statuses: %v", counts)
	if counts[503] == 0 || counts[504] == 0 {
		t.Error("the faults did not bring about every outcome")
	}
}

func benchmarkWrites(b *testing.B, w *world) {
	r := request("POST", "/bookings", "", headerSession, w.token(2, 5), "Accept", "*/*", "User-Agent", "bench")
	for b.Loop() {
		recorder := httptest.NewRecorder()
		w.ServeHTTP(recorder, r)
		if recorder.Code != 200 {
			b.Fatal(recorder.Body)
		}
	}
}

func BenchmarkLocal(b *testing.B) {
	w := newWorld(b, func(cfg *Config) { cfg.Self, cfg.Local = "a", primaryAt("a", 7) })
	benchmarkWrites(b, w)
}

func BenchmarkForwarded(b *testing.B) {
	authority := peertest.New(b).Authority
	self, a := peertest.Listen(b, authority, "self"), peertest.Listen(b, authority, "a")
	self.SetPeers(map[id.Node]string{"a": a.Addr()})
	w := newWorld(b, over(self))
	exchange.Register(a, w.spool, primaryAt("a", 7))
	peertest.Until(b, "the nodes to meet", func() bool { return self.Alive("a") })
	benchmarkWrites(b, w)
}

package scenario

import (
	"context"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	cacheServes = Promise{"a site that is too small for a copy serves reads from a cache", 303}

	allLevels = []string{record.Linearizable, record.Session, record.Session, record.Bounded, record.Eventual}
)

// readingScenarios are about which copy serves a read, and which state it is shown.
func readingScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	posted, cached := live, live
	posted.MoreReads = []any{
		map[string]any{"match": "POST /graphql", "graphql": "queries"},
		map[string]any{"match": "POST /rpc", "jsonrpc": []string{"view"}, "consistency": record.Linearizable},
	}
	cached.BallastMiB, cached.More = 384, map[string]any{"placement": "auto", "archive": "none"}
	sites := []map[string]any{{"name": "d", "disk": "768MiB"}}
	for _, name := range []string{"c", "b", "a"} {
		sites = slices.Insert(sites, 0, map[string]any{"name": name, "disk": "2GiB"})
	}
	prompt := func(readers string) Scenario {
		return Scenario{Name: "storm-prompt-" + readers, Nodes: 4, NodeEnv: []string{"DRIFTWELL_WRITE_LOG=always"},
			Service: Service{F: 1, Level: record.Session, Readers: readers, Env: map[string]string{"KEEP_OPEN": "1"}},
			About:   "every fault, as responses leave while the next write is half done, with no lock and readers: " + readers,
			Play:    stormOfPromptCuts}
	}
	return []Scenario{
		prompt("live"), prompt("snapshot"),
		{Name: "storm-post", Nodes: 4, Service: posted, Play: stormOfPosts,
			About: "every fault, with reads by GraphQL and JSON-RPC, and writes that look like them"},
		{Name: "cache-copy", Nodes: 4, Service: cached, Topology: map[string]any{"sites": sites}, Play: cacheCopy,
			About: "a far site serves from a cache, through failovers, deploys and the loss of its sources"},
		{Name: "slow-copy", Nodes: 6, Service: live, Play: slowCopy,
			About: "gateways share reads between a far primary and two near copies, which stall and are cut off"},
	}
}

func pick[T any](values []T) T { return values[mathrand.N(len(values))] }

// countReads counts the reads that were answered, and are of some sort.
func (s *Stage) countReads(is func(*record.Attempt) bool) (count int) {
	s.recorder.With(func(r *record.Record) {
		for _, a := range r.Attempts {
			if a.Kind == record.Read && a.View != nil && is(a) {
				count++
			}
		}
	})
	return count
}

func isAtCopy(a *record.Attempt) bool { return a.FromApp() && a.ServedBy != a.Primary }

func stormOfPromptCuts(s *Stage) {
	s.Murmur()
	s.Play(4, 60*ms, load.Writer(record.Session, chain.Order{PauseMillis: 10}))
	var unquiet float64
	s.Storm(func() {
		s.Wait(time.Second)
		unquiet += s.metric(s.Primary(), "driftwell_unquiet_cuts_total")
	})
	s.Logf("%v commits did not wait for the running writes", unquiet)
	s.Meets(unquiet > 0, "a commit that did not wait for the running writes")
}

// A posted is a route, and a body for it.
type posted struct{ path, body string }

var (
	postedReads = []posted{
		{"/graphql", `{"query": "{ view }"}`},
		{"/graphql", `[{"query": "query mutation { view }"}, {"query": "{ view(a: \"{ add }\") } # query"}]`},
		{"/rpc", `{"jsonrpc": "2.0", "id": 1, "method": "view"}`},
		{"/rpc", `[{"jsonrpc": "2.0", "id": 1, "method": "view"}, {"jsonrpc": "2.0", "id": 2, "method": "view"}]`},
	}
	// Some server would take each of these for a write.
	postedWrites = []posted{
		{"/graphql", `{"query": "mutation { add }", "variables": %s}`},
		{"/graphql", `{"query": "query A { view } mutation B { add }", "operationName": "B", "variables": %s}`},
		{"/graphql", `{"query": "# query\r,\ufeff\u006dutation { add }", "variables": %s}`},
		{"/graphql", `{"query": "query A { view(a: \"\"\"\\\"\"\"\"\"\") } mutation B { add }", "variables": %s}`},
		{"/graphql", `[{"query": "{ view }"}, {"query": "mutation { add }", "variables": %s}]`},
		{"/graphql", `{"query": "mutation { add }", "query": "{ view }", "variables": %s}`},
		{"/graphql", `{"query": "{ view }", "Query": "mutation { add }", "variables": %s}`},
		{"/graphql", `{"query": "{ view }", "extensions": {"persistedQuery": {"sha256Hash": "ab"}}, "variables": %s}`},
		{"/graphql?query=mutation", `{"query": "{ view }", "variables": %s}`},
		{"/rpc", `{"jsonrpc": "2.0", "id": 1, "method": "add", "params": %s}`},
		{"/rpc", `{"jsonrpc": "2.0", "id": 1, "method": "View", "params": %s}`},
		{"/rpc", `{"jsonrpc": "2.0", "id": 1, "method": "view", "m\u0065thod": "add", "params": %s}`},
		{"/rpc", `[{"jsonrpc": "2.0", "id": 1, "method": "view"}, {"jsonrpc": "2.0", "method": "add", "params": %s}]`},
	}
)

// stormOfPosts sends each write twice, so one that is taken for a read runs twice.
func stormOfPosts(s *Stage) {
	s.WriteHeader = http.Header{"Content-Type": {"application/json"}}
	s.Murmur()
	nearBy := map[string]*atomic.Int64{"/graphql": {}, "/rpc": {}}
	s.Play(10, 80*ms, func(_ context.Context, c *load.Client) {
		if mathrand.N(3) == 0 {
			r, write := c.NewRequest(chain.Order{}), pick(postedWrites)
			r.Path, r.Envelope = write.path, write.body
			c.Write(r)
			c.Send(r)
		}
		a, read := c.Begin(record.Read), pick(postedReads)
		a.Level = map[string]string{"/graphql": record.Session, "/rpc": record.Linearizable}[read.path]
		req := c.Request(a, "POST", read.path, []byte(read.body))
		req.Header.Set("Content-Type", "application/json")
		if isAtCopy(c.Do(a, req)) {
			nearBy[read.path].Add(1)
		}
	})
	s.Storm(func() {})
	s.Logf("copies served %d queries and %d calls", nearBy["/graphql"].Load(), nearBy["/rpc"].Load())
	s.Meets(nearBy["/graphql"].Load() > 0, "a query that a copy served")
}

func cacheCopy(s *Stage) {
	const edge = "d-1"
	for _, node := range s.Others(edge) { // They keep the primary where it is.
		s.Play(2, 100*ms, load.Writer(record.Session, chain.Order{}, chain.Order{PauseMillis: 10}), node)
	}
	s.Play(4, 100*ms, load.Awkward(record.Session))
	s.Play(12, 30*ms, load.Reader(allLevels...), edge)
	s.Play(4, 30*ms, load.Reader(record.Session))
	servesFromCache := func() error {
		a := s.NewClient(edge).Read(record.Eventual)
		for _, m := range s.Members().Members {
			if m.Node == edge && m.CacheBytes > 0 && a.View != nil && a.ServedBy == cluster.Site(edge) {
				return nil
			}
		}
		return s.explain(fmt.Errorf("(%v)", a))
	}
	for _, strike := range []func(){
		func() { s.Strike("power-off", s.Primary()) },
		func() { s.Strike("pause", s.Members().Voters("backup")[0]) },
		func() { wakeAlone(s, []string{edge}) },
		func() { s.Must(errors.Join(s.DeployBadly(), s.Deploy())) },
		func() { wakeAlone(s, []string{s.Primary()}) },
		func() { s.Cut([]string{edge}, s.Members().Voters("primary", "backup")) },
		func() { s.Strike("wipe", s.Primary()) },
	} {
		if !s.Await(cacheServes, redundancyBound, servesFromCache) {
			return
		}
		s.Wait(s.Between(time.Second, 2*time.Second))
		strike()
		s.Wait(3 * time.Second)
		s.Recover()
	}
	s.Logf("the cache served %d reads", s.countReads(func(a *record.Attempt) bool { return a.ServedBy == "d" }))
}

func slowCopy(s *Stage) {
	const gateway = "f-1"
	s.AddCopies("d-1", "e-1")
	s.Murmur()
	s.Play(12, 15*ms, load.Reader(allLevels...), gateway)
	s.Play(4, 60*ms, load.Writer(record.Session, chain.Order{}), gateway)
	for _, strike := range []func(near string){
		func(near string) { s.Isolate([]string{near}) },
		func(near string) { wakeAlone(s, []string{near}) },
		func(string) { s.cutOff("d-1", "e-1", gateway) },
		func(string) { s.Strike("power-off", s.Primary()) },
	} {
		s.Wait(2 * time.Second)
		near := s.Shuffled([]string{"d-1", "e-1"})[0]
		s.stall(near)
		s.Wait(s.Between(2*time.Second, 4*time.Second))
		strike(near)
		s.Wait(3 * time.Second)
		s.Recover()
	}
	for _, site := range []string{"d", "e"} {
		reads := s.countReads(func(a *record.Attempt) bool { return a.Node == gateway && a.ServedBy == site })
		s.Meets(reads > 0, "a read that the gateway sent to "+site)
	}
}

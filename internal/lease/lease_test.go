package lease

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/wire"
)

// The one-way delays within the primary's site, and to the voter.
const inSite, toVoter = time.Millisecond, 15 * time.Millisecond

var (
	shop   = id.Service{Name: "shop", Incarnation: 1}
	voters = []endorse.Voter{{ID: 1, Node: "primary"}, {ID: 2, Node: "voter"}, {ID: 3, Node: "gone"}}
	claim  = &endorse.Claim{Lead: endorse.Lead{Term: 5, Leader: 1}, Configurations: [][]endorse.Voter{voters}}
)

type handler = func(context.Context, id.Node, []byte) ([]byte, error)

// site is a primary on host "a", its neighbours, and a voter elsewhere.
type site struct {
	holder   *Holder
	primary  *Keeper
	keepers  map[id.Node]*Keeper // the neighbours
	handlers map[id.Node]map[string]handler
	// silent has the nodes that get no message, though they seem to be up.
	silent   sync.Map
	resigned atomic.Bool
	promises atomic.Int64
}

type port struct {
	*site
	self id.Node
}

func (p port) Handle(method string, fn handler) { p.handlers[p.self][method] = fn }
func (p port) Answers(id.Node) bool             { return true }

func (p port) Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error) {
	if _, silent := p.silent.Load(to); silent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	delay := inSite
	if to == "voter" {
		delay = toVoter
	}
	notify.Sleep(ctx, delay)
	defer notify.Sleep(ctx, delay)
	return p.handlers[to][method](ctx, p.self, req)
}

// testSite gives each neighbour its host.
func testSite(t *testing.T, hosts map[id.Node]string, test func(*testing.T, *site)) {
	testkit.Bubble(t, func(t *testing.T) {
		s, born := &site{handlers: map[id.Node]map[string]handler{}}, time.Now()
		s.silent.Store(id.Node("gone"), true)
		var neighbours []id.Node
		start := func(node id.Node, host string) *Keeper {
			s.handlers[node] = map[string]handler{}
			return NewKeeper(Config{
				Self: node, Host: host, Network: port{s, node},
				Clock: func() time.Duration { return time.Since(born) }, Neighbours: func() []id.Node { return neighbours },
			}, func(_ id.Service, lead endorse.Lead) endorse.Endorsement {
				s.promises.Add(1)
				return endorse.Endorsement{Of: lead, By: voters[1]}
			})
		}
		start("voter", "")
		s.keepers = map[id.Node]*Keeper{}
		for node, host := range hosts {
			s.keepers[node] = start(node, host)
			neighbours = append(neighbours, node)
		}
		slices.Sort(neighbours)
		s.primary = start("primary", "a")
		s.holder = s.primary.Holder(shop, func() *endorse.Claim {
			if s.resigned.Load() {
				return nil
			}
			return claim
		})
		test(t, s)
		<-time.After(2 * time.Second) // for the last questions to end
	})
}

// read makes a read every 10 ms for a while, and returns the share that was confirmed.
func (s *site) read(length time.Duration) float64 {
	var reads, confirmed float64
	for began := time.Now(); time.Since(began) < length; <-time.After(10 * time.Millisecond) {
		reads++
		if s.holder.Begin().Confirmed() {
			confirmed++
		}
	}
	return confirmed / reads
}

var oneNeighbour = map[id.Node]string{"second": "b"}

func TestReadsKeepBothLeasesWithFewQuestionsUntilTheVotersAreLost(t *testing.T) {
	testSite(t, oneNeighbour, func(t *testing.T, s *site) {
		s.read(4 * toVoter)
		if share := s.read(2 * time.Second); share < 1 || s.promises.Load() > 36 {
			t.Errorf("%.2f of the reads were confirmed, by %d promises", share, s.promises.Load())
		}
		s.silent.Store(id.Node("voter"), true)
		s.read(endorse.LeaseDuration)
		if s.read(time.Second) > 0 {
			t.Error("a read was confirmed after the last promise had run out")
		}
	})
}

// leaseAlone takes the primary's host away, trusts its clock, and returns once it has a lease.
func (s *site) leaseAlone(t *testing.T) {
	s.primary.cfg.Host, s.primary.cfg.TrustsClock = "", true
	if s.primary.HoldsForPort(shop, claim, nil) {
		t.Error("a lease held before any promise had come")
	}
	<-time.After(3 * toVoter)
	if !s.primary.HoldsForPort(shop, claim, nil) {
		t.Fatal("the voter's promise gave no lease")
	}
	s.silent.Store(id.Node("voter"), true)
}

func TestALeaseOnOneMachineNeedsAClaimAndRunsOut(t *testing.T) {
	testSite(t, nil, func(t *testing.T, s *site) {
		s.leaseAlone(t)
		if s.primary.HoldsForPort(shop, nil, nil) {
			t.Error("a leader that had given up kept its lease")
		}
		<-time.After(endorse.LeaseDuration - 3*toVoter)
		if s.primary.HoldsForPort(shop, claim, nil) {
			t.Error("the lease outlasted its promise")
		}
	})
}

func TestALeaseOnOneMachineRunsOutThoughItsClocksStop(t *testing.T) {
	for _, host := range []string{"", "a", "b"} {
		testSite(t, map[id.Node]string{"second": host}, func(t *testing.T, s *site) {
			var stopped atomic.Int64
			running := s.primary.cfg.Clock
			s.primary.cfg.Clock = func() time.Duration { return running() - time.Duration(stopped.Load()) }
			holds := func() bool { return s.primary.HoldsForPort(shop, claim, s.holder) }
			holds()
			<-time.After(3 * toVoter)
			if got := holds(); got != (host == "b") {
				t.Errorf("with its neighbour on the host %q, it is %t that a guest has a lease", host, got)
			}
			s.silent.Store(id.Node("voter"), true)
			<-time.After(time.Minute)
			stopped.Store(int64(time.Minute))
			if holds() {
				t.Error("the lease outlasted its promise")
			}
		})
	}
}

func TestAGuestTimesABoundOnlyBesideAClockThatCannotStopWithItsOwn(t *testing.T) {
	hosts := map[id.Node]string{"same host": "a", "undeclared": ""}
	testSite(t, hosts, func(t *testing.T, s *site) {
		if got := s.primary.ReadAnyClock(); got != (Reading{}) {
			t.Errorf("got %+v, which may be of the same machine", got)
		}
		s.keepers["undeclared"].cfg.TrustsClock = true
		if got := s.primary.ReadAnyClock(); got.Clock.Node != "undeclared" {
			t.Errorf("got %+v, and not the trusted clock", got)
		}
	})
	hosts["yet another"] = "b"
	testSite(t, hosts, func(t *testing.T, s *site) {
		if got := s.primary.ReadAnyClock(); got.Clock.Node != "yet another" {
			t.Errorf("got %+v, and not the other host's clock", got)
		}
	})
}

func TestAReadSharesNoQuestionThatLeftBeforeItArrived(t *testing.T) {
	testSite(t, oneNeighbour, func(t *testing.T, s *site) {
		s.read(4 * toVoter)
		early := s.holder.Begin()
		<-time.After(inSite / 2)
		s.resigned.Store(true)
		if late := s.holder.Begin(); !early.Confirmed() || late.Confirmed() {
			t.Error("only the read that came before the leader gave up may be confirmed")
		}
	})
}

func TestOnlyANeighbourOnAnotherHostIsOfUse(t *testing.T) {
	hosts := map[id.Node]string{"same host": "a", "undeclared": ""}
	testSite(t, hosts, func(t *testing.T, s *site) {
		if s.read(time.Second) > 0 {
			t.Error("a read was confirmed on one host's clocks")
		}
	})
	hosts["other"], hosts["yet another"] = "b", "c"
	for _, lost := range []id.Node{"other", "yet another"} {
		testSite(t, hosts, func(t *testing.T, s *site) {
			s.read(time.Second)
			s.silent.Store(lost, true)
			s.read(time.Second)
			if s.read(time.Second) < 1 {
				t.Errorf("without %q, the remaining neighbour was not found", lost)
			}
		})
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(wire.Encode((&checkRequest{shop, *claim}).code))
	f.Add(wire.Encode((&promiseRequest{shop, claim.Lead}).code))
	f.Fuzz(func(t *testing.T, data []byte) {
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 200*len(data)}.Bound(t, func() {
			_ = wire.Decode(data, new(checkRequest).code)
			_ = wire.Decode(data, new(promiseRequest).code)
			_ = wire.Decode(data, new(Reading).code)
			_ = wire.Decode(data, new(endorse.Check).Code)
		})
	})
}

func TestAClockIsReadAfterEachCallerHasAsked(t *testing.T) {
	testSite(t, map[id.Node]string{"second": "b", "third": "c"}, func(t *testing.T, s *site) {
		k, began := s.holder.keeper, time.Now()
		first := k.ReadClock("second")
		var callers sync.WaitGroup
		for i := range 20 {
			callers.Go(func() {
				time.Sleep(time.Duration(i) * inSite / 4)
				asked := time.Since(began)
				if got := k.ReadClock("second"); got.Clock != first.Clock || got.Time-first.Time+inSite < asked {
					t.Errorf("asked after %v, and got %+v after %+v", asked, got, first)
				}
			})
		}
		callers.Wait()
		s.silent.Store(id.Node("second"), true)
		if got := k.ReadAnyClock(); got.Clock.Node != "third" || k.ReadClock("second") != (Reading{}) {
			t.Errorf("with one neighbour silent, got %+v", got)
		}
	})
}

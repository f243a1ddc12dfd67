package readindex

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/wire"
)

const ms = time.Millisecond

var shop = id.Service{Name: "shop", Incarnation: 1}

// world is a gateway at "self", on a fake clock. Node p leads in term 1, with the voters near and far.
type world struct {
	*Confirmer
	voters *Voters
	group  Group
	claim  *endorse.Claim

	mu        sync.Mutex
	rtt       map[id.Node]time.Duration
	terms     map[id.Node]id.Term
	silent    id.Node
	down      id.Node
	questions map[id.Node]int
}

func withWorld(t *testing.T, test func(*testing.T, *world)) {
	testkit.Bubble(t, func(t *testing.T) {
		w := &world{
			group: Group{Primary: "p", Members: []id.Node{"p", "near", "far", "learner"}, F: 1},
			claim: &endorse.Claim{
				Lead: endorse.Lead{Term: 1, Leader: 'p'}, QuorumTrip: 30 * ms,
				Configurations: [][]endorse.Voter{{voter("p"), voter("near"), voter("far")}},
			},
			rtt:   map[id.Node]time.Duration{"p": 100 * ms, "near": 20 * ms, "far": 120 * ms, "learner": 5 * ms},
			terms: map[id.Node]id.Term{"near": 1, "far": 1, "learner": 1}, questions: map[id.Node]int{},
		}
		w.Confirmer = NewConfirmer("self", w, node{w, "self"})
		w.voters = w.VotersOf(shop)
		test(t, w)
		time.Sleep(2 * timeout)
	})
}

func voter(name id.Node) endorse.Voter { return endorse.Voter{ID: id.Member(name[0]), Node: name} }

func (w *world) Answers(n id.Node) bool      { return n != w.down }
func (w *world) RTT(n id.Node) time.Duration { return w.rtt[n] }

func (w *world) Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error) {
	w.mu.Lock()
	w.questions[to]++
	silent, oneWay := to == w.silent, w.rtt[to]/2
	w.mu.Unlock()
	if silent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	served := handlers{}
	Register(served, node{w, to})
	time.Sleep(oneWay)
	defer time.Sleep(oneWay)
	return served[method](ctx, "self", req)
}

func (w *world) change(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

type handlers map[string]func(context.Context, id.Node, []byte) ([]byte, error)

func (h handlers) Handle(method string, fn func(context.Context, id.Node, []byte) ([]byte, error)) {
	h[method] = fn
}

type node struct {
	w    *world
	name id.Node
}

func (n node) Endorsement(id.Service) (e endorse.Endorsement) {
	n.w.change(func() {
		if term := n.w.terms[n.name]; term != 0 {
			e = endorse.Endorsement{Of: endorse.Lead{Term: term, Leader: 'p'}, By: voter(n.name)}
		}
	})
	return e
}

func (n node) ClaimedIndex(context.Context, id.Service) (Index, *endorse.Claim, error) {
	return Index{Version: 7, Copies: []id.Node{"p"}}, n.w.claim, nil
}

// read returns how long a read at the primary takes to be confirmed, or -1.
func (w *world) read(voters *Voters) time.Duration {
	began, poll := time.Now(), voters.Poll(w.group)
	time.Sleep(w.rtt["p"])
	if !poll.Confirms(context.Background(), w.claim) {
		return -1
	}
	return time.Since(began)
}

// expect makes a read, and checks its time and whom it asked.
func (w *world) expect(t *testing.T, want time.Duration, asked ...id.Node) {
	t.Helper()
	w.change(func() { clear(w.questions) })
	got := w.read(w.voters)
	time.Sleep(20 * ms)
	w.change(func() {
		if nodes := slices.Sorted(maps.Keys(w.questions)); got != want || !slices.Equal(nodes, asked) {
			t.Errorf("the read took %v and asked %v, want %v and %v", got, nodes, want, asked)
		}
	})
}

func TestAReadCostsOnlyTheLongerOfTwoTrips(t *testing.T) {
	withWorld(t, func(t *testing.T, w *world) {
		w.expect(t, 100*ms, "far", "learner", "near") // It does not know the voters yet.
		w.expect(t, 100*ms, "far", "near")
		w.change(func() { w.rtt["near"] = 110 * ms })
		w.expect(t, 110*ms, "far", "near")
	})
}

func TestASilentVoterCostsOnlyTheTripToTheNext(t *testing.T) {
	withWorld(t, func(t *testing.T, w *world) {
		w.read(w.voters)
		w.change(func() { w.silent = "near" })
		w.expect(t, 120*ms+spareDelay, "far", "near")
		w.change(func() { w.terms["far"] = 2 })
		w.expect(t, -1, "far", "near")
	})
}

func TestAGatewayThatIsAVoterAsksNobody(t *testing.T) {
	withWorld(t, func(t *testing.T, w *world) {
		w.claim.Configurations[0][1], w.terms["self"] = voter("self"), 1
		w.read(w.voters)
		w.expect(t, 100*ms)
		w.change(func() { w.terms["self"] = 0 }) // It has lost its leader.
		w.expect(t, 120*ms, "far")
	})
}

func TestThePrimaryConfirmsWhereThatIsBetter(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(*world)
		// lasts is how long the gateway keeps to its choice, if that ends by itself.
		lasts time.Duration
	}{
		"it is sooner":         {func(w *world) { w.rtt["near"], w.rtt["far"] = 140*ms, 140*ms }, claimLife},
		"voters are down":      {cause: func(w *world) { w.down, w.claim.Configurations[0][2] = "near", voter("self") }},
		"the voters disagreed": {func(w *world) { w.terms["near"], w.terms["far"] = 2, 2 }, distrustFor},
	} {
		t.Run(name, func(t *testing.T) {
			withWorld(t, func(t *testing.T, w *world) {
				c.cause(w)
				w.read(w.voters)
				if w.voters.Poll(w.group) != nil {
					t.Error("the gateway asks the voters")
				}
				time.Sleep(c.lasts + ms)
				if c.lasts > 0 && w.voters.Poll(w.group) == nil {
					t.Error("the gateway does not try again")
				}
			})
		})
	}
}

func TestNoReadUsesAnEndorsementFromBeforeItArrived(t *testing.T) {
	withWorld(t, func(t *testing.T, w *world) {
		var reads sync.WaitGroup
		for i := range 2000 {
			time.Sleep(ms / 10)
			if i == 1000 {
				w.change(func() { w.terms["near"], w.terms["far"] = 2, 2 })
			}
			reads.Go(func() {
				if confirmed := w.read(w.VotersOf(shop)) >= 0; confirmed && i >= 1000 || !confirmed && i < 100 {
					t.Errorf("read %d: confirmed is %v", i, confirmed)
				}
			})
		}
		reads.Wait()
	})
}

func TestServicesShareQuestionsThatWaitForTheirSlack(t *testing.T) {
	withWorld(t, func(t *testing.T, w *world) {
		services := make([]*Voters, 2*maxServices)
		var reads sync.WaitGroup
		for i := range services {
			services[i] = w.VotersOf(id.Service{Name: fmt.Sprint(i)})
			reads.Go(func() { w.read(services[i]) })
		}
		reads.Wait()
		w.change(func() { clear(w.questions) })
		for i := range 10_000 { // a second's worth
			time.Sleep(ms / 10)
			reads.Go(func() {
				if took := w.read(services[i%len(services)]); took != 100*ms {
					t.Errorf("a read took %v", took)
				}
			})
		}
		reads.Wait()
		w.change(func() {
			if near, far := w.questions["near"], w.questions["far"]; near > 26 || far > 201 {
				t.Errorf("the near voter got %d questions, and the spare %d", near, far)
			}
		})
	})
}

func TestAnIndexCountsOnlyIfItIsConfirmed(t *testing.T) {
	withWorld(t, func(t *testing.T, w *world) {
		if index, err := w.voters.Poll(w.group).Index(t.Context()); err != nil || index.Version != 7 {
			t.Errorf("got %+v and %v", index, err)
		}
		w.change(func() { w.terms["near"], w.terms["far"] = 2, 2 })
		if index, err := w.voters.Poll(w.group).Index(t.Context()); err == nil {
			t.Errorf("a deposed primary has named %+v", index)
		}
	})
}

func FuzzDecode(f *testing.F) {
	claim := &endorse.Claim{Configurations: [][]endorse.Voter{{voter("p")}}}
	f.Add(wire.Encode((&claimedIndex{Index{7, []id.Node{"p"}}, claim}).code))
	f.Add(wire.Encode((&serviceList{shop}).code))
	f.Add(wire.Encode((&endorsementList{{By: voter("p")}}).code))
	f.Fuzz(func(t *testing.T, data []byte) {
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 200*len(data)}.Bound(t, func() {
			_ = wire.Decode(data, new(claimedIndex).code)
			_ = wire.Decode(data, new(serviceList).code)
			_ = wire.Decode(data, new(endorsementList).code)
		})
	})
}

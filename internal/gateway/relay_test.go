package gateway

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

// relayed is a gateway on a real mesh, whose link to the primary, a, is down.
type relayed struct {
	*world
	cluster *peertest.Cluster
	group   *group
	// beforeAnswer, if set, runs once at the primary after a write has taken effect.
	beforeAnswer atomic.Pointer[func(context.Context)]
}

func newRelayed(t *testing.T) *relayed {
	c := peertest.New(t, "self", "a", "b")
	r := &relayed{
		world:   newWorld(t, over(c.Mesh("self")), func(cfg *Config) { cfg.Deadline = 3000 * ms }),
		cluster: c, group: &group{primary: "a", ledger: map[string]id.Version{}, runs: map[string]int{}},
	}
	exchange.Register(c.Mesh("a"), r.spool, memberFunc(func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := r.group.member("a")(ctx, req)
		if fn := r.beforeAnswer.Swap(nil); fn != nil {
			(*fn)(ctx)
		}
		return answer, err
	}))
	exchange.Register(c.Mesh("b"), r.spool, refusing(exchange.CanRelay))
	c.Cut("self", "a")
	c.Await("self", "a", false)
	return r
}

func (r *relayed) expect(t *testing.T, uri, body string, status int, code exchange.Code, runs int) {
	t.Helper()
	expect(t, r.do(request("POST", uri, body)), status, code)
	r.group.mu.Lock()
	defer r.group.mu.Unlock()
	if r.group.runs[uri] != runs {
		t.Errorf("%s ran %d times, not %d", uri, r.group.runs[uri], runs)
	}
}

func TestAGatewayThatLostOnlyItsOwnLinkGoesThroughAMember(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.expect(t, "/small", "body", 200, "", 1)
	r.expect(t, "/large", strings.Repeat("x", 1<<20), 200, "", 1)

	r.cluster.Heal()
	r.cluster.Await("self", "a", true)
	r.cluster.Cut("b", "a")
	r.expect(t, "/direct", "body", 200, "", 1)
}

func TestARelayKeepsRefusedAndUnknownApart(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	loseAnswer := func(ctx context.Context) {
		r.cluster.Cut("a", "b")
		<-ctx.Done()
	}
	r.beforeAnswer.Store(&loseAnswer)
	r.expect(t, "/lost", "body", 504, codeOutcomeUnknown, 1)
	r.expect(t, "/never-sent", "body", 503, codeUnavailable, 0)
}

func TestAMemberThatIsCutOffFromTheOthersGoesThroughAnyNode(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t, func(cfg *Config) { cfg.Deadline = time.Minute })
		w.svc.Members, w.down = []id.Node{"self", "a", "b"}, map[id.Node]bool{"a": true, "b": true}
		w.sites = map[id.Node]id.Site{"self": "", "a": "a", "b": "b", "cut-off": "c", "linked": "d"}
		w.set("self", refusing(exchange.NoQuorum))
		w.set("cut-off", refusing(exchange.Unreachable))
		w.set("linked", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if req.RelayTo != "b" {
				return nil, &exchange.Refused{Code: exchange.NotPrimary, Primary: "b"}
			}
			return primaryAt("b", 1)(ctx, req)
		})
		expect(t, w.do(request("POST", "/", "x")), 200, "")
		synctest.Wait()
		w.path()
		expect(t, w.do(request("POST", "/", "x")), 200, "")
		if w.path() != "linked" {
			t.Error("the next write had to look for a way again")
		}
	})
}

func TestNoDetourLeavesAServicesSites(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.redeploy("sites: [a, b, c]\n")
		w.down = map[id.Node]bool{"a": true, "b": true, "c": true}
		w.sites = map[id.Node]id.Site{"self": "", "a": "a", "b": "b", "c": "c", "abroad": "d"}
		w.set("abroad", primaryAt("a", 1))
		expect(t, w.do(request("POST", "/", "x")), 503, codeUnavailable)
	})
}

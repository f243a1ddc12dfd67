package gateway

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARequestIsRoutedAnewByTheReleaseThatAMemberNames(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		strict := *w.svc.Spec
		strict.Reads = nil
		outdated := &exchange.Refused{Code: exchange.Outdated, Release: 2, Spec: string(testkit.Must(json.Marshal(strict)))}
		var seen []exchange.Request
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if seen = append(seen, *req); req.Release < outdated.Release {
				return nil, outdated
			}
			return primaryAt("a", 50)(ctx, req)
		})
		for range 2 {
			expect(t, w.do(request("GET", "/", "")), 200, "")
		}
		if len(seen) != 3 || seen[0].Write || !seen[1].Write || seen[1].Key == "" || !seen[2].Write {
			t.Fatalf("a read that has become a write arrived as %+v", seen)
		}

		// An attempt at a write may have run, so it keeps its key even if it has become a read.
		outdated, seen = &exchange.Refused{Code: exchange.Outdated, Release: 3,
			Spec: string(testkit.Must(json.Marshal(w.svc.Spec)))}, nil
		expect(t, w.do(request("GET", "/", "")), 200, "")
		if len(seen) != 2 || !seen[1].Write || seen[1].Key != seen[0].Key {
			t.Errorf("a write that has become a read arrived as %+v", seen)
		}
	})
}

// The catalog never had the release, and then the group was restored to before it.
func TestAGatewayForgetsAReleaseThatTheGroupHasLost(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		outdated := &exchange.Refused{Code: exchange.Outdated, Release: w.svc.Release + 1,
			Spec: string(testkit.Must(json.Marshal(w.svc.Spec)))}
		current := outdated.Release
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if req.Release < current {
				return nil, outdated
			} else if req.Release > current {
				return refusing(exchange.Starting)(ctx, req)
			}
			return primaryAt("a", 50)(ctx, req)
		})
		expect(t, w.do(request("POST", "/", "")), 200, "")
		current = w.svc.Release
		expect(t, w.do(request("POST", "/", "")), 503, codeUnavailable)
		expect(t, w.do(request("POST", "/", "")), 200, "")
	})
}

// The gateway's own record is of a lost release, whose number the group has used again.
func TestAGatewayLearnsTheReleaseThatHasItsRecordsNumber(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		next := *w.svc.Spec
		next.Reads = nil
		told := &next
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if req.Misrouted(next.RoutingDigest()) {
				return nil, &exchange.Refused{Code: exchange.Outdated, Release: req.Release,
					Spec: string(testkit.Must(json.Marshal(told)))}
			} else if !req.Write {
				t.Error("a write was sent as a read")
			}
			return primaryAt("a", 50)(ctx, req)
		})
		told = w.svc.Spec // A member that computed its digest otherwise must not make the gateway spin.
		expect(t, w.do(request("GET", "/", "")), 503, codeUnavailable)
		told = &next
		expect(t, w.do(request("GET", "/", "")), 200, "")
		before := len(w.attempts)
		expect(t, w.do(request("GET", "/", "")), 200, "")
		if len(w.attempts) != before+1 {
			t.Errorf("the next request took %d attempts", len(w.attempts)-before)
		}
	})
}

// The gateway and a session have both seen versions that a restore has undone.
func TestAGatewayMakesKeysByTheVersionThatItsGroupHasGoneBackTo(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.set("a", primaryAt("a", 1000))
		token := w.do(request("POST", "/", "")).Header.Get(headerSession)
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if _, born, _ := exchange.ParseOwnKey(req.Key); born > 50 {
				return nil, &exchange.Refused{Code: exchange.StaleKey, Reason: exchange.KeyAhead, Version: 50}
			}
			return primaryAt("a", 50)(ctx, req)
		})
		expect(t, w.do(request("POST", "/", "", headerSession, token)), 200, "")
		before := len(w.attempts)
		expect(t, w.do(request("POST", "/", "")), 200, "")
		if len(w.attempts) != before+1 {
			t.Errorf("the next write took %d attempts", len(w.attempts)-before)
		}
	})
}

package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyAClientThatKeepsReadingWaitsForASnapshot(t *testing.T) {
	const trip, start, requests = 100 * time.Millisecond, 600 * time.Millisecond, 200
	for name, c := range map[string]struct {
		writeEvery int
		stuck      bool // the snapshot never comes
		wantNear   bool
		// most is what all the requests may take together.
		most time.Duration
	}{
		"it only reads":        {writeEvery: requests, wantNear: true, most: requests * trip / 5},
		"it often writes":      {writeEvery: 10, most: requests * (trip + 2*time.Millisecond)},
		"its waits are wasted": {writeEvery: requests, stuck: true, most: requests * trip * 13 / 10},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				w.rtt = map[id.Node]time.Duration{"a": trip, "b": time.Millisecond, "c": 2 * trip}
				newest, shown := id.Version(1), id.Version(1)
				w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
					newest++
					return primaryAt("a", newest)(ctx, req)
				})
				w.set("b", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
					if req.Need.MinVersion > shown && req.MaxWait > start {
						time.Sleep(start)
						if !c.stuck {
							shown = newest
						}
					}
					if req.Need.MinVersion > shown {
						return nil, &exchange.Refused{Code: exchange.Behind, Version: shown}
					}
					return &exchange.Answer{Status: 200, Version: shown, ServedBy: "b", PrimaryNode: "a"}, nil
				})
				began, token, near := time.Now(), "", false
				for i := range requests {
					method := "GET"
					if i%c.writeEvery == 0 {
						method = "POST"
					}
					resp := w.do(request(method, "/session", "", headerSession, token))
					expect(t, resp, 200, "")
					token, near = resp.Header.Get(headerSession), resp.Header.Get("Driftwell-Served-By") == "b"
				}
				if took := time.Since(began); near != c.wantNear || took > c.most {
					t.Errorf("the last read was near: %v; all took %v, and may take %v", near, took, c.most)
				}
			})
		})
	}
}

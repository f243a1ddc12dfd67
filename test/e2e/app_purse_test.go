package e2e_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// The purse never shows half of a move by itself, so any such answer is Driftwell's doing.
var purseImage = images.App{Name: "purse", Package: "./test/apps/purse"}

// purseFar has a copy, and never the primary.
const purseFar = "tokyo-1"

func purseSpec() rig.Spec {
	return rig.Quaystall().With(rig.Spec{"name": "purse", "image": purseImage, "consistency": "session", "readers": "live"})
}

// purseDeploy returns once a reader has followed two whole moves.
func purseDeploy(t *testing.T, spec rig.Spec) *rig.Service {
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	s := deployEverywhere(c, spec)
	for _, want := range []string{"90 10", "80 20"} {
		token := s.Expect("200", "london-1", "POST /move", "").Header.Get(tokenHeader)
		c.Eventually("a reader to show "+want, func() error {
			if answer := s.Send(purseFar, "GET /coins", "", tokenHeader, token); !servedAt(answer, purseFar) || answer.Body != want {
				return fmt.Errorf("got %+v", answer)
			}
			return nil
		})
	}
	return s
}

// purseStaysWhole reads at the far site while act runs and for some seconds more, and fails the test if coins are missing.
func purseStaysWhole(s *rig.Service, act func()) {
	t := s.Cluster.T
	t.Helper()
	if answers, wrong, first := watchPurse(s, act); wrong > 0 || answers == 0 {
		t.Errorf("%d of %d answers showed half of a move, the first %s; the primary now has %q",
			wrong, answers, first, s.Send("london-1", "GET /coins", "", "Driftwell-Session", "").Body)
	}
}

// watchPurse counts those answers, and the ones that lack coins, of which it describes the first.
func watchPurse(s *rig.Service, act func()) (answers, wrong int, first string) {
	t, url := s.Cluster.T, s.Cluster.Gateway(purseFar)+"/coins"
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var reading sync.WaitGroup
	reading.Go(func() {
		for tick := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-tick {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil) // the URL is well formed
			request.Host = s.Name
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				continue
			}
			body, _ := io.ReadAll(answer.Body)
			_ = answer.Body.Close()
			var left, right int
			if _, err := fmt.Sscan(string(body), &left, &right); err != nil || answer.StatusCode != http.StatusOK {
				continue
			}
			answers++
			if left+right != 100 {
				wrong++
				if first == "" {
					first = fmt.Sprintf("%q from %s", body, answer.Header.Get("Driftwell-Served-By"))
				}
			}
		}
	})
	act()
	time.Sleep(4 * time.Second)
	stop()
	reading.Wait()
	return answers, wrong, first
}

package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

func TestNoCacheIsLedToTakeOneInstancesResponseForAnothers(t *testing.T) {
	w := newWorld(t)
	w.redeploy("instances: {key: header X-Room}")
	w.svc.ID.Name = id.InstanceOf("shop", "ada")
	w.set("a", primaryAt("a", 1))
	if vary := w.do(request("GET", "/doc", "")).Header["Vary"]; len(vary) != 1 || vary[0] != "X-Room, "+headerSession {
		t.Errorf("the response varies by %q", vary)
	}
	for _, c := range []struct{ method, agent, want string }{
		{"GET", "Mozilla/5.0", ""}, {"PUT", "Mozilla/5.0", `"1"`}, {"GET", "curl", `"1"`},
	} {
		w.path()
		w.do(request(c.method, "/doc", "", "User-Agent", c.agent, "If-None-Match", `"1"`))
		if got := w.attempts[0].req.Header.Get("If-None-Match"); got != c.want {
			t.Errorf("%+v reached the app with the validator %q", c, got)
		}
	}
}

// unreachableInstances finds none, and gives a reason that is not for other origins.
type unreachableInstances struct{ Instances }

func (unreachableInstances) Find(context.Context, string, string, bool) (Service, error) {
	return Service{}, errors.New("the app's words")
}

func TestAPageAtAnotherOriginCanReadThatNoInstanceWasReached(t *testing.T) {
	w := newWorld(t, func(cfg *Config) { cfg.Instances = unreachableInstances{} })
	w.redeploy("instances: {key: header X-Room}")
	resp := w.do(request("POST", "/", "", "X-Room", "ada", "Origin", pageOrigin))
	p := expect(t, resp, http.StatusServiceUnavailable, codeUnavailable)
	if resp.Header.Get(allowOrigin) != pageOrigin || strings.Contains(p.Detail, "the app's words") {
		t.Errorf("the page is told %+v, with %v", p, resp.Header)
	}
}

func TestAnInstanceIssuesNoToken(t *testing.T) {
	w := newWorld(t)
	w.redeploy("instances: {key: header X-Room}")
	w.svc.ID.Name = id.InstanceOf("shop", "ada")
	w.set("a", primaryAt("a", 1))
	if token := w.do(request("POST", "/", "")).Header.Get(headerSession); token != blankToken {
		t.Errorf("it issued the token %q", token)
	}
}

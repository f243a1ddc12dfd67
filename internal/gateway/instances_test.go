package gateway

import (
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

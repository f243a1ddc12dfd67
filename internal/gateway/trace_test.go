package gateway

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATraceSaysWhyARequestWasNotServedNearer(t *testing.T) {
	behind := failing(&exchange.Refused{Code: exchange.Behind, Reason: "text that an app may have chosen"})
	for _, c := range []struct {
		method, path string
		nearest      id.Node
		repeats      int
		why, setback string
	}{
		{"POST", "/", "b", 1, farWrite, ""},
		{"GET", "/", "b", 1, farLinearizable, ""},
		{"GET", "/session", "a", 1, farNoCopy, ""},
		{"GET", "/session", "b", 1, "copy-behind", "b: behind"},
		{"GET", "/eventual", "c", 10, farPassedOver, ""},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			var trace Trace
			w := newWorld(t, func(cfg *Config) { cfg.Observe = func(o Observation) { trace = o.Trace() } })
			w.rtt = map[id.Node]time.Duration{"a": 100 * time.Millisecond, "b": time.Second, "c": time.Second}
			w.rtt[c.nearest] = 10 * time.Millisecond
			w.set("a", primaryAt("a", 1))
			w.set("b", behind)
			w.set("c", failing(&exchange.Refused{Code: exchange.NoReader}))
			for i := 0; i < c.repeats && trace.WhyFar != c.why; i++ {
				w.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(c.method, "http://shop"+c.path, nil))
			}
			if trace.WhyFar != c.why || trace.Obstacle != c.setback || trace.ServedBy != "a" || trace.Target != c.path {
				t.Errorf("%+v has the trace %+v", c, trace)
			}
		})
	}
}

func TestAWitnessDoesNotHideWhyACopyRefused(t *testing.T) {
	var s setbacks
	s.note(target{node: "copy", nearby: true}, &exchange.Refused{Code: exchange.Starting})
	s.note(target{node: "witness", nearby: true}, &exchange.Refused{Code: exchange.NoReader})
	if want := (setbacks{"copy", exchange.Starting, exchange.Starting}); s != want {
		t.Errorf("the setbacks are %+v", s)
	}
}

func TestATraceHasNoPathOutsideTheSpecsSites(t *testing.T) {
	var trace Trace
	w := newWorld(t, func(cfg *Config) {
		cfg.Site, cfg.Observe = "abroad", func(o Observation) { trace = o.Trace() }
	})
	w.redeploy("sites: [a, b, c]\n")
	w.set("a", primaryAt("a", 1))
	w.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", "http://shop/patients", nil))
	if trace.ServedBy != "a" || trace.Target != "" {
		t.Errorf("the trace is %+v", trace)
	}
}

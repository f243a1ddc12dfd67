package gateway

// This explains a finished request, for the node's record. Few requests are asked about, so each notes only what
// it has at hand.

import (
	"errors"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// The reasons why a request was not served nearer. docs/monitoring.md explains them.
const (
	farWrite        = "write"
	farNoReaders    = "no-readers"
	farLinearizable = "linearizable"
	farStream       = "stream"
	farNoCopy       = "no-nearer-copy"
	farPassedOver   = "copy-passed-over"
	// farRefused is followed by the copy's code.
	farRefused = "copy-"
)

// Trace is how one request went.
type Trace struct {
	// Method and Target are as the client sent them. They are empty if the spec's `sites` rule out this one.
	Method, Target string
	// Delivery is the time from the request's last byte to the app's response, of which Timing is the member's part.
	Delivery time.Duration
	Timing   exchange.Timing
	ServedBy id.Site
	WhyFar   string
	Attempts int
	// Obstacle names the node and the code of the last attempt that failed. It has no text that a client or an app chose.
	Obstacle string
}

// facts are what a request leaves behind for [Observation.Trace].
type facts struct {
	cfg  *Config
	r    *http.Request
	spec *spec.Spec
	// delivery is nil if the request was refused at once, or served from the cache.
	delivery *delivery
	took     time.Duration
	timing   exchange.Timing
	servedBy id.Site
}

func (f *facts) noteAnswer(a *exchange.Answer, took time.Duration) {
	f.took, f.timing, f.servedBy = took, a.Timing, a.ServedBy
}

// setbacks is how a delivery's attempts have failed.
type setbacks struct {
	node           id.Node
	code, ofNearby exchange.Code
}

func (s *setbacks) note(t target, err error) {
	code := exchange.Code("lost")
	if refused, ok := errors.AsType[*exchange.Refused](err); ok {
		code = refused.Code
	}
	if code == exchange.NoReader && s.code != "" { // A witness says that to every read, which explains nothing.
		return
	}
	s.node, s.code = t.node, code
	if t.nearby {
		s.ofNearby = s.code
	}
}

// Trace explains the request. It may be called only during [Config.Observe].
func (o Observation) Trace() Trace {
	t := o.facts
	trace := Trace{Delivery: t.took, Timing: t.timing, ServedBy: t.servedBy}
	if t.spec.AllowsSite(t.cfg.Site) {
		trace.Method, trace.Target = t.r.Method, pathAndQuery(t.r)
	}
	d := t.delivery
	if d == nil {
		return trace
	}
	trace.Attempts = d.attempts
	if d.setbacks.code != "" {
		trace.Obstacle = string(d.setbacks.node) + ": " + string(d.setbacks.code)
	}
	if o.AppAnswered && t.servedBy != t.cfg.Site {
		trace.WhyFar = d.whyFar()
	}
	return trace
}

func (d *delivery) whyFar() string {
	switch {
	case d.req.Write:
		return farWrite
	case d.svc.Spec.ReaderKind() == spec.ReadersNone:
		return farNoReaders
	case d.endless || d.req.Subscribes():
		return farStream
	case d.setbacks.ofNearby != "":
		return farRefused + string(d.setbacks.ofNearby)
	case d.req.Need.Linearizable && !d.last.nearby:
		return farLinearizable
	case d.route.hasMemberNearerThan(d.last.node):
		return farPassedOver
	default:
		return farNoCopy
	}
}

func (r *route) hasMemberNearerThan(node id.Node) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for other := range r.members {
		if r.peers.Alive(other) && r.peers.RTT(other)+sameSite < r.peers.RTT(node) {
			return true
		}
	}
	return false
}

package gateway

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/cache"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// clientRequest is one client's request for a known service, from its head to its answer.
type clientRequest struct {
	cfg       *Config
	isolation *isolation
	draining  *atomic.Bool
	w         http.ResponseWriter
	r         *http.Request
	svc       Service
	state     *serviceState
	transfers *transfers
	bursts    *bursts
	session   session
	seen      Observation
	turn      *turn
	// isStatic is set if the latest attempt was routed as a static read.
	isStatic bool
	// stream is an answer that is one. It is relayed once the request has been counted.
	stream *exchange.Answer
	// isCutShort is set if only part of a buffered body has been relayed.
	isCutShort bool
	early      earlyBody
	// sender is [exchange.Request.Client], once there has been a request.
	sender string
}

func (v *clientRequest) client() string {
	if v.sender != "" {
		return v.sender
	}
	return v.cfg.Proxies.clientOf(v.r)
}

// begin reads the request's session, and returns a problem if the request cannot be served under it, or at all.
func (v *clientRequest) begin() *problem {
	undone := &v.state.undone
	v.session = readSession(v.svc, v.r, undone.list()...)
	if sent := v.session.token.Service; sent != v.svc.ID && undone.learn(v.r.Context(), v.cfg, v.svc.ID, sent.Incarnation) {
		v.session = readSession(v.svc, v.r, undone.list()...)
	}
	v.session.secure = v.cfg.Proxies.isSecure(v.r)
	return cmp.Or(v.session.problem(), unsupported(v.r))
}

// serve relays the app's answer, or returns the problem to give instead.
func (v *clientRequest) serve(route spec.Route) *problem {
	v.seen = observe(v.cfg, v.svc, route, v.r)
	if p := v.begin(); p != nil {
		return p
	}
	if p := v.readJar(); p != nil {
		return p
	}
	if route.NeedsBody(v.r) && !isLocation(v.r) {
		return v.serveByBody(route)
	}
	return v.serveRouted(route)
}

func (v *clientRequest) serveRouted(route spec.Route) *problem {
	if isLocation(v.r) {
		return v.serveLocation()
	} else if route.Queue != "" && v.mayQueue() {
		return v.serveQueued(route)
	} else if v.serveCached(route) {
		return nil
	}
	throttle := v.state.throttle(v.svc, route)
	if p := throttle.refuse(v.r); p != nil {
		v.seen.Unanswered = true
		return p
	}
	req, p := v.newRequest(route)
	if p != nil {
		return p
	}

	var primary id.Node
	if req.Write {
		primary = v.state.route.likelyPrimary(v.svc)
	}
	req.Body, p = v.readBody(v.maxBodyBytes(), primary)
	if p != nil {
		return p
	}
	defer req.Body.Close()

	start := time.Now()
	answer, p := v.admitAndDeliver(req, throttle)
	v.seen.Answered = (answer != nil || p.Status < http.StatusInternalServerError) && v.r.Context().Err() == nil
	v.seen.Unanswered = !v.seen.Answered
	if answer == nil {
		return p
	}
	req.Body.Close()
	v.respond(answer, time.Since(start))
	return nil
}

// respond takes over the app's answer. A stream is relayed later, once the request has been counted.
func (v *clientRequest) respond(answer *exchange.Answer, took time.Duration) {
	v.seen.Status, v.seen.AppAnswered, v.seen.BesideApp = answer.Status, true, took-answer.Timing.App
	v.seen.facts.noteAnswer(answer, took)
	v.setHead(answer, took)
	if answer.Stream != nil {
		v.stream = answer
		return
	}
	defer answer.Close()
	v.relay(answer)
}

// admitAndDeliver is the part of a request in which its client waits for the node. Only this part
// counts against the service, or clients that send or read slowly could get the others refused.
func (v *clientRequest) admitAndDeliver(req *exchange.Request, throttle *throttle) (*exchange.Answer, *problem) {
	admitted, p := v.admit(req)
	if p != nil {
		return nil, p
	}
	defer admitted.leave()
	v.turn, p = throttle.enter(v.r, req.Client())
	if p != nil {
		return nil, p
	}
	answer, p := v.deliver(req)
	v.endTurn(p)
	return answer, p
}

func (v *clientRequest) endTurn(p *problem) {
	v.turn.end(v.r.Context(), p)
	v.turn = nil
}

// newRequest returns all of the request but its body.
func (v *clientRequest) newRequest(route spec.Route) (*exchange.Request, *problem) {
	req, p := newRequest(v.svc.ID, v.r, v.cfg, route.Write)
	if p != nil {
		return nil, p
	}
	v.sender = req.Client()
	req.Release, req.Need = v.svc.Release, v.svc.need(route, v.session.token.Version)
	if !req.Write {
		req.SetRouting(v.svc.Router.Digest())
	}
	req.Need.Linearizable = req.Need.Linearizable || v.session.mayHaveSeenMore(route.Level, len(v.svc.Spec.Hosts) > 0)
	v.isStatic = route.Level == consistency.Static
	if v.isStatic && !v.session.token.IsWithin(v.svc.Release) {
		req.Need.MinVersion = v.session.token.Version // A member that has it will name any later release.
	}
	if v.isStatic && cache.IsPlainGet(v.r) {
		cache.TrimStatic(req.Header)
	}
	v.coverTokenless(req, route)
	v.dropForeignValidators(req)
	if v.session.streamMark != 0 && (req.Need.Linearizable || route.Level.HasSession()) {
		// No token tells what the client's streams have shown it, but all of that is committed.
		req.Need.Linearizable = true
		exchange.AsksForStreams.Set(req.Header)
	}
	if !req.Write && req.Need.Linearizable && v.session.jar.awaitsFirstProof() {
		exchange.AsksForStreams.Set(req.Header)
	}
	return req, nil
}

func (v *clientRequest) newDelivery(req *exchange.Request) *delivery {
	d := newDelivery(v.cfg, v.isolation, v.svc, v.state, req)
	d.endsWithClient, d.turn = v.r.ProtoMajor > 1, v.turn
	v.seen.facts.delivery = d
	if v.turn != nil {
		d.start = d.start.Add(-v.turn.waited)
	}
	return d
}

// deliver routes a read anew each time that it meets another release, by whose
// spec it may need more, or be a write.
func (v *clientRequest) deliver(req *exchange.Request) (*exchange.Answer, *problem) {
	for body := req.Body; ; req.Body = body {
		d := v.newDelivery(req)
		answer, p := v.runThroughCache(d)
		v.seen.Write, v.seen.AnyCopy = req.Write, d.couldCopyServe()
		if answer != nil && !v.seen.AnyCopy {
			v.seen.Trip = v.cfg.Peers.RTT(answer.PrimaryNode)
		}
		v.cover(d.shown, req.Release)
		if p != reroute {
			jar, noStreams := &v.session.jar, answer != nil && exchange.NoStreams.In(answer.Header)
			jar.proves = !req.Write && req.Need.Linearizable && (noStreams || !jar.awaitsFirstProof())
			return answer, p
		}
		v.svc = v.state.newestRules.update(v.svc)
		if p = v.readJar(); p != nil {
			return nil, p
		}
		if req, p = v.newRequest(v.svc.Router.Route(v.r).Given(v.r, v.early.bytes)); p != nil {
			return nil, p
		}
	}
}

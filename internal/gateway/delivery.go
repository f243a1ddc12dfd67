package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// attemptGrace is added to the app's own deadline, for the network and the commit.
	attemptGrace = 5 * time.Second
	// minSpacing and maxSpacing bound the time from the start of one attempt to
	// the start of the next at the same node, which doubles each time.
	minSpacing = 2 * time.Millisecond
	maxSpacing = 200 * time.Millisecond
	// watchInterval is how often the first request in line looks at liveness, the
	// catalog and the scouts' timers; recheckInterval, how often a read further
	// back looks for a copy that can do without the primary.
	watchInterval   = 10 * time.Millisecond
	recheckInterval = 250 * time.Millisecond
	// maxReadFailures spares the app a read that may be what makes it fail.
	maxReadFailures = 3
)

// delivery is all the attempts at one request.
type delivery struct {
	cfg    *Config
	svc    Service
	route  *route
	req    *exchange.Request
	choice choice
	start  time.Time

	attempts     int
	last         target
	lastStart    time.Time
	spacing      time.Duration
	readFailures int
	ownKey       bool
	// unknown is set, for good, once an attempt at a write may have taken effect.
	unknown bool
	// obstacle is what last kept the request from an answer.
	obstacle string
	// shown covers what the outcome tells the client.
	shown id.Version
}

func newDelivery(cfg *Config, svc Service, route *route, req *exchange.Request) *delivery {
	d := &delivery{
		cfg: cfg, svc: svc, route: route, req: req, start: time.Now(),
		choice:   choice{need: req.Need, anyCopy: !req.Need.Linearizable && svc.Spec.Readers != spec.ReadersNone},
		obstacle: "no working primary was found",
	}
	route.follow(svc)
	if d.ownKey = req.Write && req.Key == ""; d.ownKey {
		d.mintKey()
	} else if req.Write {
		req.Header.Set(headerKey, req.Key) // even if Connection named it
	}
	return d
}

func (d *delivery) mintKey() {
	if d.attempts > 0 {
		d.req.Header = d.req.Header.Clone() // the member may still hold the old one
	}
	d.req.Key = exchange.OwnKey(d.svc.ID.Incarnation, max(d.route.latestVersion(), d.req.Need.MinVersion))
	d.req.Header.Set(headerKey, d.req.Key)
}

func (d *delivery) timeLeft() time.Duration { return d.cfg.Deadline - time.Since(d.start) }

// run returns either an answer or a problem. ctx ends when the client leaves.
func (d *delivery) run(ctx context.Context) (*exchange.Answer, *problem) {
	if d.req.Write {
		ctx = context.WithoutCancel(ctx)
	}
	for {
		t, ok := d.route.pick(d.choice)
		if !ok {
			t, ok = d.waitInLine(ctx)
		}
		if !ok || !d.keepSpacing(ctx, t) {
			return nil, d.giveUp(ctx)
		}
		answer, err := d.attempt(ctx, t)
		if err == nil {
			return d.accept(t, answer)
		}
		if p := d.judge(ctx, t, err); p != nil {
			return nil, p
		}
		if ctx.Err() != nil || d.timeLeft() <= 0 || !d.refresh() {
			return nil, d.giveUp(ctx)
		}
	}
}

// waitInLine returns a target once there is one, or false if it is time to give up.
func (d *delivery) waitInLine(ctx context.Context) (target, bool) {
	deadline := time.NewTimer(d.timeLeft())
	defer deadline.Stop()
	ticker := time.NewTicker(recheckInterval)
	defer ticker.Stop()
	if !d.choice.anyCopy {
		ticker.Stop()
	}
	line, news := d.route.line, chan struct{}(nil)
	defer func() {
		if line == nil {
			<-d.route.line
		}
	}()
	for {
		select {
		case line <- struct{}{}:
			line, news = nil, d.route.news
			ticker.Reset(watchInterval)
		case <-news:
		case <-ticker.C:
		case <-deadline.C:
			return target{}, false
		case <-ctx.Done():
			return target{}, false
		}
		if !d.refresh() {
			return target{}, false
		}
		if t, ok := d.route.pick(d.choice); ok {
			return t, true
		}
	}
}

// refresh reads the catalog's hints again, and reports whether the service is
// still the one that the request was meant for.
func (d *delivery) refresh() bool {
	svc, err := d.cfg.Directory.Lookup(d.req.Host)
	if err != nil || svc.ID != d.svc.ID {
		d.obstacle = "the service was deleted or replaced"
		return false
	}
	d.route.follow(svc)
	return true
}

// keepSpacing stops one request from spinning on a node that fails it at once.
// An attempt that the member held has already done its waiting.
func (d *delivery) keepSpacing(ctx context.Context, t target) bool {
	if t.node != d.last.node {
		d.spacing = 0
		return true
	}
	d.spacing = min(max(2*d.spacing, minSpacing), maxSpacing)
	select {
	case <-time.After(d.spacing - time.Since(d.lastStart)):
		return true
	case <-ctx.Done():
		return false
	}
}

func (d *delivery) attempt(ctx context.Context, t target) (*exchange.Answer, error) {
	d.attempts++
	d.last, d.lastStart = t, time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(d.timeLeft(), d.svc.Spec.Limits.RequestTimeout+attemptGrace))
	defer cancel()
	req := *d.req
	req.Nearby, req.MaxWait, req.Unreachable = t.nearby, t.maxWait, t.unreachable
	if t.node == d.cfg.Self {
		return d.cfg.Local.Serve(ctx, &req)
	}
	return d.cfg.Forward(ctx, t.node, &req)
}

func (d *delivery) accept(t target, a *exchange.Answer) (*exchange.Answer, *problem) {
	d.shown = a.Version
	d.route.answered(t, d.req.Need, a.PrimaryNode, a.Version)
	if a.Status >= http.StatusOK && a.Status <= 999 {
		return a, nil
	}
	a.Body.Close()
	if d.req.Write {
		return nil, settled(exchange.AnswerGone, d.req.Key)
	}
	return nil, refusal(exchange.AppFailed, fmt.Sprintf("The app answered with status %d, which cannot be relayed.", a.Status))
}

// judge takes in a failed attempt. It returns nil if another may be made.
func (d *delivery) judge(ctx context.Context, t target, err error) *problem {
	if final, ok := errors.AsType[*exchange.Final](err); ok {
		d.shown = final.Version
		d.route.answered(t, d.req.Need, t.node, final.Version)
		return settled(final.Code, d.req.Key)
	}
	d.obstacle = fmt.Sprintf("node %s: %v", t.node, err)
	d.choice.detoured = d.choice.detoured || t.nearby
	if refused, ok := errors.AsType[*exchange.Refused](err); ok {
		d.route.refused(t, refused)
		return d.judgeRefusal(ctx, t, refused)
	}
	switch {
	case d.req.Write:
		d.unknown = true
	case ctx.Err() != nil:
	case t.nearby:
		d.route.refused(t, &exchange.Refused{Code: exchange.Unreachable})
	case d.cfg.Peers.Alive(t.node):
		if d.readFailures++; d.readFailures == maxReadFailures {
			return d.giveUp(ctx)
		}
	}
	return nil
}

func (d *delivery) judgeRefusal(ctx context.Context, t target, refused *exchange.Refused) *problem {
	switch {
	case refused.Code == exchange.StaleKey:
		// A new key is a new write, so it is safe only if the old key never ran.
		if !d.ownKey || d.unknown {
			d.shown = refused.Version
			return settled(exchange.InDoubt, d.req.Key)
		}
		d.mintKey()
		return nil
	case refused.Code == exchange.Deleted && d.unknown:
		return d.giveUp(ctx)
	case refused.Code == exchange.Deleted:
		return lookupProblem(d.req.Host, ErrUnknownService)
	case t.nearby || d.unknown || isAboutRoute(refused.Code):
		return nil
	default:
		// Trying again here would only add to the load.
		return refusal(refused.Code, refused.Reason)
	}
}

func (d *delivery) giveUp(ctx context.Context) *problem {
	switch {
	case d.unknown:
		return outcomeUnknown(d.req.Key, d.obstacle)
	case ctx.Err() != nil:
		return refusal(codeClientLeft, "The client closed its connection before the read was answered.")
	default:
		return refusal(codeUnavailable, fmt.Sprintf("The service could not answer in time (%s). Nothing was changed.", d.obstacle))
	}
}

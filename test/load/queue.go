package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"
)

// The routes at which the apps of package apps take bookings that the spec should queue.
const (
	AlwaysRoute   = "POST /always/"
	FallbackRoute = "POST /fallback/"
)

const (
	locationPrefix = "/.driftwell/requests/"
	// inquiryConcurrency is high because each closing inquiry may cross an ocean.
	inquiryConcurrency = 128
	stranger           = "Bearer stranger"
)

// QueueMix queues half of the writes, and sends many only once, so that no retry hides what a refusal did.
var QueueMix = Mix{
	Writes: 0.5, ReadAfterWrite: 0.3, Hops: 0.05, Browsers: 0.1, Unkeyed: 0.15, Twins: 0.05, Reckless: 0.2, Invalid: 0.02,
	Queued: 0.5, Fallbacks: 0.3, Rivals: 0.05, Inquiries: 0.2,
}

// A Queue is what `driftwell queue` says of a service.
type Queue struct {
	Waiting int
	Ended   []Listing
}

// A Listing is a queued write that ended without an answer from the app.
type Listing struct {
	Reason string
	Body   []byte
	// Request is filled in by the run. It is 0 if the body is not from this run.
	Request uint32
}

// receipts are the queued writes that got a 202, each as the inquiry at its Location.
type receipts struct {
	mu  sync.Mutex
	all []request
}

// Accepted counts the queued writes that have had a 202 so far.
func (r *Run) Accepted() int {
	r.receipts.mu.Lock()
	defer r.receipts.mu.Unlock()
	return len(r.receipts.all)
}

// enqueue makes q a queued write, with the company that the mix asks for.
func (r *Run) enqueue(c *client, q *request, p plan) {
	mix := r.config.Mix
	q.kind, q.timed, q.prefix = Queued, false, "/always"
	if rand.Float64() < mix.Fallbacks {
		q.prefix = "/fallback"
	}
	if p.keyed && rand.Float64() < mix.Rivals {
		rival := r.newRequest(plan{due: p.due, home: anyOf(r.sites), stalls: p.stalls, write: true})
		rival.kind, rival.timed, rival.prefix, rival.key = Queued, false, q.prefix, q.key
		rival.caller, rival.rival, q.rival = anyOf([]string{q.caller, "Bearer rival"}), q.number, rival.number
		r.requests.Go(func() { r.submit(r.newClient(), rival, p.reckless) })
	}
	if p.twin {
		twin := *q
		twin.home = anyOf(r.sites)
		r.requests.Go(func() { r.submit(r.newClient(), &twin, true) })
	}
	r.submit(c, q, p.reckless)
}

// submit tries q's own site first whatever its health, since taking writes while cut off is the point of a queue.
func (r *Run) submit(c *client, q *request, reckless bool) {
	o := r.attemptAs(c, q, anyOf(q.home.gateways))
	if !reckless && mayRetry(q, &o) {
		o = r.pursue(c, q, false)
	}
	if !o.Traits.Has(Receipt) {
		return
	}
	inquiry := *q
	inquiry.kind, inquiry.body, inquiry.key, inquiry.location = Inquiry, nil, "", o.header.Get("Location")
	r.receipts.mu.Lock()
	r.receipts.all = append(r.receipts.all, inquiry)
	r.receipts.mu.Unlock()
	if rand.Float64() < r.config.Mix.Inquiries && pause(r.ctx, anyOf([]time.Duration{0, rand.N(200 * time.Millisecond)})) {
		r.pry(inquiry)
		r.keep(r.inquire(inquiry, anyOf(r.gateways)).Attempt)
	}
}

func (r *Run) inquire(q request, g *gateway) outcome {
	header := http.Header{}
	if q.caller != "" {
		header.Set("Authorization", q.caller)
	}
	return r.attempt(&q, g, header)
}

// pry asks at q's Location as another caller, or as none.
func (r *Run) pry(q request) {
	q.kind, q.caller = Prying, anyOf([]string{stranger, ""})
	r.keep(r.inquire(q, anyOf(r.gateways)).Attempt)
}

func (o *outcome) observeAccepted(q *request) {
	key := o.header.Get(keyHeader)
	o.set(Receipt, q.kind == Queued && strings.HasPrefix(o.header.Get("Location"), locationPrefix))
	o.set(NamesKey, key != "" && (q.key == "" || q.key == key))
}

// DrainQueue makes no new queued writes until none waits, while the rest of the load goes on.
// Delivery yields to that load, so it may take any time, but the queue must keep shrinking from the last 202 on.
// Clients that were already retrying a write can get one for as long as their patience lasts.
func (r *Run) DrainQueue() (err error) {
	r.draining.Store(true)
	defer r.draining.Store(false)
	for least, accepted := math.MaxInt, 0; least > 0 && err == nil; {
		err = r.insist(func() error {
			acceptedNow := r.Accepted()
			queue, err := r.config.Queue()
			if err != nil {
				return err
			}
			if queue.Waiting >= least && acceptedNow == accepted {
				return fmt.Errorf("the queue has stopped shrinking, and %d still wait", queue.Waiting)
			}
			least, accepted = queue.Waiting, acceptedNow
			return nil
		})
	}
	return err
}

// settleQueue waits for the queue to empty, asks at every Location, and records what is listed.
func (r *Run) settleQueue() error {
	if r.config.Queue == nil {
		return nil
	}
	_ = r.DrainQueue() // the checker will say what was left
	r.inquireOfAll()
	return r.insist(func() error {
		queue, err := r.config.Queue()
		if err != nil {
			return err
		}
		for i, listing := range queue.Ended {
			var b booking
			_ = json.Unmarshal(listing.Body, &b) // any other body is from no request
			queue.Ended[i].Request = r.requestOf(b.Reference)
		}
		r.recorder.setQueue(queue)
		return nil
	})
}

// inquireOfAll asks at each Location until it tells how the write ended. Once
// one has not for as long as a client would wait, the rest are asked only once.
func (r *Run) inquireOfAll() {
	var inquiries errgroup.Group
	inquiries.SetLimit(inquiryConcurrency)
	hopeless, giveUp := context.WithCancel(r.ctx)
	defer giveUp()
	for _, q := range r.receipts.all {
		inquiries.Go(func() error {
			if rand.Float64() < r.config.Mix.Inquiries {
				r.pry(q)
			}
			for deadline := r.Elapsed() + r.config.Patience; ; {
				o := r.inquire(q, r.route(anyOf(r.sites)))
				open := o.Status == http.StatusAccepted || mayRetry(&q, &o)
				if open && o.Done > deadline {
					o.Traits |= Overdue
					giveUp()
				}
				r.keep(o.Attempt)
				if !open || !pause(hopeless, closingBackoff) {
					return nil
				}
			}
		})
	}
	_ = inquiries.Wait() // they return no errors
}

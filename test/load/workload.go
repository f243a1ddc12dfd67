package load

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	stallCount = 10_000
	// With this skew the busiest stall gets 2% of requests, and the busiest hundred 45%.
	skewExponent, skewOffset = 1.1, 10
	stallsPerBoard           = 4
	maxSleep                 = 10 * time.Millisecond
)

// A plan is all that is random about one arrival. The pacer draws it, so that
// the seed decides it whatever the timing.
type plan struct {
	due                    time.Duration
	home, origin           *site // origin is where its client was last
	stalls                 []int64
	write, invalid, forged bool
	keyed, twin, reckless  bool
	replay, reuse, queued  bool
	readBackAt             *site
}

type workload struct {
	mix    Mix
	sites  []*site
	demand func(site string, at time.Duration) float64
	random *rand.Rand
	skew   *rand.Zipf
	rates  []float64
	clock  time.Duration
}

func newWorkload(c Config, sites []*site) *workload {
	random := rand.New(rand.NewPCG(c.Seed, 0))
	w := &workload{
		mix: c.Mix, sites: sites, demand: c.Demand, random: random,
		skew: rand.NewZipf(random, skewExponent, skewOffset, stallCount-1), rates: make([]float64, len(sites)),
	}
	if w.demand == nil {
		w.demand = func(string, time.Duration) float64 { return c.Rate / float64(len(sites)) }
	}
	return w
}

func (w *workload) chance(p float64) bool { return w.random.Float64() < p }

// next advances a Poisson process by at most maxSleep, so that it follows changes
// of demand. The plan has no home if nothing arrived in that time.
func (w *workload) next(start time.Duration) plan {
	total := 0.0
	for i, s := range w.sites {
		total += w.demand(s.name, start+w.clock)
		w.rates[i] = total
	}
	// Reads that follow another request are part of the rate, but do not arrive by themselves.
	arrivalShare := w.mix.Writes + max(0, 1-w.mix.Writes*(1+w.mix.ReadAfterWrite))/(1+w.mix.Rereads)
	gap := w.random.ExpFloat64() / (total * arrivalShare) * float64(time.Second)
	if gap > float64(maxSleep) {
		w.clock += maxSleep
		return plan{due: start + w.clock}
	}
	w.clock += time.Duration(gap)
	home, _ := slices.BinarySearch(w.rates, w.random.Float64()*total)
	return w.draw(start+w.clock, w.sites[home], w.chance(w.mix.Writes/arrivalShare))
}

func (w *workload) draw(due time.Duration, home *site, write bool) plan {
	p := plan{due: due, home: home, origin: w.hop(home), write: write, reckless: w.chance(w.mix.Reckless)}
	p.stalls = []int64{w.stall()}
	if !write {
		p.forged = w.chance(w.mix.Forged)
		if w.chance(w.mix.Boards) {
			for range stallsPerBoard - 1 {
				p.stalls = append(p.stalls, w.stall())
			}
			slices.Sort(p.stalls)
			p.stalls = slices.Compact(p.stalls)
		}
		if w.chance(w.mix.Rereads) {
			p.readBackAt = w.sites[w.random.IntN(len(w.sites))]
		}
		return p
	}
	p.invalid, p.keyed = w.chance(w.mix.Invalid), !w.chance(w.mix.Unkeyed)
	p.twin = p.keyed && w.chance(w.mix.Twins)
	p.replay, p.reuse = w.chance(w.mix.Replays), w.chance(w.mix.Reuses)
	p.queued = w.mix.Queued > 0 && w.chance(w.mix.Queued) // other mixes draw nothing for it
	if w.chance(w.mix.ReadAfterWrite) {
		p.readBackAt = w.hop(home)
	}
	return p
}

// stall scatters the popular stalls over the table.
func (w *workload) stall() int64 { return int64(w.skew.Uint64())*7919%stallCount + 1 }

func (w *workload) hop(from *site) *site {
	if w.chance(w.mix.Hops) {
		return w.sites[w.random.IntN(len(w.sites))]
	}
	return from
}

// handOverTime is about how long a new goroutine takes to get going.
const handOverTime = 150 * time.Microsecond

// A pacer starts each request when it is due.
type pacer struct {
	*Run
	workload *workload
	start    time.Duration
	alarm    *notify.Alarm
}

// run waits for p, and for those that follow. Being awake, it makes a request itself and
// leaves the pacing to a new goroutine, unless the next is due before that could take over.
func (r *pacer) run(p plan) {
	for !r.stopping.Load() && r.ctx.Err() == nil {
		r.await(p.due)
		due := p
		if p = r.workload.next(r.start); due.home == nil || !r.admit(due) {
			continue
		}
		perform := func() {
			r.perform(due)
			<-r.inFlight
		}
		if next := p; next.due-r.Elapsed() > handOverTime {
			r.requests.Go(func() { r.run(next) })
			perform()
			return
		}
		r.requests.Go(perform)
	}
	r.alarm.Close()
}

func (r *pacer) await(due time.Duration) {
	if r.config.Dial != nil {
		pause(r.ctx, due-r.Elapsed())
		return
	}
	r.alarm.Until(func() bool {
		early := r.Elapsed() < due
		if early {
			r.alarm.Set(r.started.Add(due))
		}
		return !early
	})
}

func (r *Run) admit(p plan) bool {
	select {
	case r.inFlight <- struct{}{}:
		return true
	default:
		r.shed(p)
		return false
	}
}

func (r *Run) shed(p plan) {
	now, home := r.Elapsed(), p.home.gateways[0].index
	a := Attempt{
		Request: r.numbers.Add(1), Gateway: home, Home: home, Fate: NotSent, Traits: Timed,
		Due: p.due, Sent: now, Done: now, Detail: "too many requests in flight",
	}
	if p.queued {
		a.Kind, a.Traits = Queued, 0
	} else if p.write {
		a.Kind = Write
	}
	r.keep(a)
}

func (r *Run) perform(p plan) {
	if p.queued && r.draining.Load() {
		return
	}
	c, at := p.origin.take(), p.home
	if c == nil {
		c = r.newClient()
	}
	defer func() { at.put(c) }()

	q := r.newRequest(p)
	var o outcome
	switch {
	case p.queued:
		r.enqueue(c, q, p)
		return
	case p.forged && c.token != "":
		q.kind = Forged
		r.attemptAlone(*q, r.route(p.home), http.Header{sessionHeader: {damage(c.token)}})
	case p.reckless:
		o = r.attemptAs(c, q, anyOf(p.home.gateways))
	default:
		o = r.pursue(c, q, p.twin)
	}
	if p.keyed {
		r.remember(*q, &o)
	}
	if o.Succeeded() && p.readBackAt != nil {
		at = p.readBackAt
		r.pursue(c, r.newRequest(plan{due: r.Elapsed(), home: at, stalls: p.stalls}), false)
	}
	if p.replay || p.reuse {
		r.revisit(p)
	}
}

// revisit sends the key of some write that was answered, perhaps long ago.
func (r *Run) revisit(p plan) {
	old, ok := r.answered.any()
	if ok && p.replay {
		r.attemptAlone(old, r.route(p.home), http.Header{})
	}
	if ok && p.reuse {
		r.attemptAlone(r.misuse(old), r.route(p.home), http.Header{})
	}
}

func (r *Run) newClient() *client {
	c := &client{id: r.clients.Add(1), isBrowser: rand.Float64() < r.config.RealBrowsers}
	if c.isBrowser || rand.Float64() < r.config.Mix.Browsers {
		scheme, _, _ := strings.Cut(r.config.Gateways[0].URL, ":")
		c.origin = &url.URL{Scheme: scheme, Host: r.config.Home, Path: "/"}
		c.jar, _ = cookiejar.New(nil) // never fails
	}
	return c
}

func (r *Run) newRequest(p plan) *request {
	q := &request{number: r.numbers.Add(1), home: p.home, due: p.due, timed: !p.reckless && !p.invalid, stalls: p.stalls}
	if !p.write {
		return q
	}
	q.kind, q.caller = Write, "Bearer trader"
	// The random prefix keeps the app's index on references from being append-only.
	q.reference = fmt.Sprintf("%08x-%s-%d", rand.Uint32(), r.name, q.number)
	customer := "trader-" + strconv.Itoa(rand.N(1_000_000))
	if p.invalid {
		q.kind, q.invalid, customer = Invalid, true, ""
	}
	q.body = fmt.Appendf(nil, `{"reference":%q,"customer":%q,"day":"2030-%02d-%02d","note":%q}`,
		q.reference, customer, 1+rand.N(12), 1+rand.N(28), anyOf(wares))
	if p.keyed {
		q.key = fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	}
	return q
}

var wares = []string{"smoked mackerel", "figs and olives", "second-hand charts", "rope, by the metre", "hot chestnuts", ""}

// requestOf returns the number of the request that a reference is from, or 0 if it is not from this run.
func (r *Run) requestOf(reference string) uint32 {
	_, digits, _ := strings.Cut(reference, "-"+r.name+"-")
	number, _ := strconv.ParseUint(digits, 10, 32)
	return uint32(number)
}

// misuse returns a new request with old's key: either another booking, or the same one from another caller.
func (r *Run) misuse(old request) request {
	q := *r.newRequest(plan{due: r.Elapsed(), home: old.home, stalls: old.stalls, write: true})
	q.kind, q.key = Reuse, old.key
	if rand.N(2) == 0 {
		q.body, q.reference, q.caller = old.body, old.reference, stranger
	}
	return q
}

// damage changes a character in the middle, where every bit counts in any encoding.
func damage(token string) string {
	text := []byte(token)
	if middle := &text[len(text)/2]; *middle == 'A' {
		*middle = 'B'
	} else {
		*middle = 'A'
	}
	return string(text)
}

func (r *Run) remember(q request, o *outcome) {
	switch {
	case o.FromApp():
		r.answered.offer(q)
	case o.Fate == Lost || o.Status == http.StatusGatewayTimeout || o.Status == http.StatusConflict:
		r.troubled.offer(q)
	}
}

const sampleSize = 256

// A sample holds a fair choice of all the requests offered, so some stay in it for the whole run.
type sample struct {
	mu      sync.Mutex
	offered int
	kept    []request
}

func (s *sample) offer(q request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offered++
	if len(s.kept) < sampleSize {
		s.kept = append(s.kept, q)
	} else if i := rand.N(s.offered); i < sampleSize {
		s.kept[i] = q
	}
}

func (s *sample) any() (request, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) == 0 {
		return request{}, false
	}
	return anyOf(s.kept), true
}

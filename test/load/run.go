package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	closingStalls = 200 // in one read
	closingPage   = 2000
	// After this many bookings, each page is asked for at the site that served the last.
	// Fetching a whole day's from across oceans would take many minutes.
	roamingBookings    = 100 * closingPage
	closingConcurrency = 32
	closingBackoff     = 100 * time.Millisecond
)

// A Run is load in progress.
type Run struct {
	config   Config
	name     string // tells this run's bookings from all others
	started  time.Time
	sites    []*site
	gateways []*gateway
	pulse    pulse
	recorder *recorder
	opening  int64 // the first write's ticket

	ctx              context.Context
	cancel           context.CancelFunc
	stopping         atomic.Bool
	probes, requests sync.WaitGroup
	inFlight         chan struct{}

	numbers, clients atomic.Uint32
	writes, reads    atomic.Int64
	newest           atomic.Int64 // the highest ticket that any answer has shown
	// Keyed writes to send again: those that the app answered, and those in doubt or of unknown outcome.
	answered, troubled sample

	listeners   sync.WaitGroup
	openStreams atomic.Int64
	// closed is closed once closing holds the closing write's ticket, or 0 if that failed.
	closed  chan struct{}
	closing int64

	receipts receipts
	draining atomic.Bool
}

// Start makes the opening write, and then starts the load. Cancelling ctx
// abandons the run. The caller must call Finish either way, unless Start fails.
func Start(ctx context.Context, config Config) (*Run, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	r := &Run{config: config, name: fmt.Sprintf("%08x", rand.Uint32()), started: time.Now(), inFlight: make(chan struct{}, config.MaxInFlight), closed: make(chan struct{})}
	r.recorder, err = newRecorder(config.Path, Header{
		Started: r.started, Seed: config.Seed, Gateways: config.Gateways,
		Level: config.Level, Staleness: config.Staleness, Bare: config.Bare,
	})
	if err != nil {
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.probes.Go(func() { r.pulse.run(r.ctx) })
	for i, g := range config.Gateways {
		r.addGateway(newGateway(r.ctx, i, g))
	}
	r.opening, err = r.mark(r.newClient())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening write: %w", err), r.close(nil, false))
	}
	alarm, err := notify.NewAlarm()
	if err != nil {
		return nil, errors.Join(err, r.close(nil, false))
	}
	p := &pacer{r, newWorkload(r.config, r.sites), r.Elapsed(), alarm}
	r.requests.Go(func() { p.run(plan{}) })
	r.startListeners()
	return r, nil
}

func (r *Run) addGateway(g *gateway) {
	i := slices.IndexFunc(r.sites, func(s *site) bool { return s.name == g.Site })
	if i < 0 {
		i, r.sites = len(r.sites), append(r.sites, &site{name: g.Site})
	}
	if r.config.Dial != nil {
		g.pool.dial = r.config.Dial
	}
	r.sites[i].gateways, r.gateways = append(r.sites[i].gateways, g), append(r.gateways, g)
	if !r.config.Bare {
		r.probes.Go(func() { g.watch(r.ctx, r.config.Host, &r.pulse) })
	}
}

// Seed returns the workload's seed.
func (r *Run) Seed() uint64 { return r.config.Seed }

// Elapsed reads the clock that the record uses.
func (r *Run) Elapsed() time.Duration { return time.Since(r.started) }

// Writes counts the writes that have succeeded so far.
func (r *Run) Writes() int64 { return r.writes.Load() }

// Reads counts the reads that have succeeded so far.
func (r *Run) Reads() int64 { return r.reads.Load() }

// AwaitWrites returns once n more writes have succeeded.
func (r *Run) AwaitWrites(ctx context.Context, n int64) error {
	for goal := r.Writes() + n; r.Writes() < goal; {
		if !pause(ctx, 5*time.Millisecond) {
			return fmt.Errorf("%d of %d writes succeeded: %w", n-goal+r.Writes(), n, context.Cause(ctx))
		}
	}
	return nil
}

// Notef puts a remark, such as the name of a fault, into the record.
func (r *Run) Notef(format string, args ...any) {
	r.recorder.note(Note{At: r.Elapsed(), Text: fmt.Sprintf(format, args...)})
}

// Finish stops new requests, lets those in flight end, reads everything back
// and saves the record. Heal all faults first: each closing step must succeed
// within the clients' patience. After an error the record is saved too, marked
// as incomplete, and can still be checked for what it does show.
func (r *Run) Finish() error {
	r.stopping.Store(true)
	r.requests.Wait()
	errQueue := r.settleQueue()
	final, err := r.readBack()
	err = errors.Join(errQueue, err)
	return errors.Join(err, r.close(final, err == nil))
}

func (r *Run) close(final []Booking, complete bool) error {
	r.cancel()
	r.probes.Wait()
	for _, g := range r.gateways {
		g.pool.closeIdle()
	}
	return r.recorder.close(final, complete)
}

// insist repeats a step of the opening or the closing for as long as a client would.
func (r *Run) insist(step func() error) error {
	for deadline := r.Elapsed() + r.config.Patience; ; {
		if err := step(); err == nil || r.Elapsed() > deadline || !pause(r.ctx, closingBackoff) {
			return err
		}
	}
}

func (o *outcome) String() string { return fmt.Sprintf("status %d %s: %s", o.Status, o.Code, o.Detail) }

// mark makes a booking, whose ticket is a known point in the service's history at any level.
func (r *Run) mark(c *client) (ticket int64, err error) {
	err = r.insist(func() error {
		q := r.newRequest(plan{due: r.Elapsed(), home: anyOf(r.sites), stalls: []int64{1}, write: true, keyed: !r.config.Bare})
		q.timed = false
		o := r.pursue(c, q, false)
		if ticket = o.Ticket; !o.Succeeded() {
			return errors.New(o.String())
		}
		return nil
	})
	return ticket, err
}

func (r *Run) readBack() ([]Booking, error) {
	var steps errgroup.Group
	steps.SetLimit(closingConcurrency)
	for _, q := range slices.Concat(r.answered.kept, r.troubled.kept) {
		steps.Go(func() error {
			r.attemptAlone(q, r.route(anyOf(r.sites)), http.Header{})
			return nil
		})
	}
	_ = steps.Wait() // they return no errors

	closer := r.newClient()
	closing, err := r.mark(closer)
	r.closing = closing
	close(r.closed)
	r.listeners.Wait()
	if err != nil {
		return nil, fmt.Errorf("closing write: %w", err)
	}
	for _, g := range r.gateways {
		steps.Go(func() error {
			r.awaitConvergence(g, closing)
			return nil
		})
	}
	for first := int64(1); first <= stallCount; first += closingStalls {
		ids := make([]int64, closingStalls)
		for i := range ids {
			ids[i] = first + int64(i)
		}
		steps.Go(func() error {
			return r.insist(func() error {
				o := r.readAlone(r.route(anyOf(r.sites)), ids)
				r.keep(o.Attempt)
				if !o.Succeeded() || o.Ticket < closing {
					return fmt.Errorf("closing read shows ticket %d, not %d: %s", o.Ticket, closing, &o)
				}
				return nil
			})
		})
	}
	errStalls := steps.Wait()
	final, errList := r.list(closer, closing)
	return final, errors.Join(errStalls, errList)
}

// readAlone reads stalls with no token. The caller records the attempt.
func (r *Run) readAlone(g *gateway, stalls []int64) outcome {
	q := r.newRequest(plan{due: r.Elapsed(), home: r.sites[0], stalls: stalls})
	q.timed = false
	return r.attempt(q, g, http.Header{})
}

// awaitConvergence reads at g until it shows the closing write, it fails the
// health check, or patience runs out.
func (r *Run) awaitConvergence(g *gateway, closing int64) {
	for deadline := r.Elapsed() + r.config.Patience; g.isHealthy(); {
		o := r.readAlone(g, []int64{1})
		behind := !o.Succeeded() || o.Ticket < closing
		o.set(Overdue, behind && o.Done > deadline)
		r.keep(o.Attempt)
		if !behind || o.Done > deadline || !pause(r.ctx, closingBackoff) {
			return
		}
	}
}

// list reads every booking from the opening write to the end. At a weak level
// an empty page may only be stale, so it waits for all that was ever shown. If
// that never comes, but the closing write did, the listing is whole and the
// checker will say what was lost.
func (r *Run) list(c *client, closing int64) ([]Booking, error) {
	var final []Booking
	after, goal := min(r.opening, closing)-1, r.newest.Load()
	var servedBy string
	for after < goal {
		var page []booking
		err := r.insist(func() (err error) {
			at := anyOf(r.sites)
			if i := slices.IndexFunc(r.sites, func(s *site) bool { return s.name == servedBy }); i >= 0 && len(final) > roamingBookings {
				at = r.sites[i]
			}
			if page, servedBy, err = r.page(c, at, after); err == nil && (len(page) == 0 || page[len(page)-1].Ticket <= after) {
				err = errEmptyPage
			}
			return err
		})
		if errors.Is(err, errEmptyPage) && after >= closing {
			break
		} else if err != nil {
			return nil, fmt.Errorf("list bookings after ticket %d: %w", after, err)
		}
		for _, b := range page {
			final = append(final, Booking{b.Ticket, b.Stall, b.Sequence, r.requestOf(b.Reference), b.print()})
			after = b.Ticket
		}
	}
	return final, nil
}

var errEmptyPage = errors.New("there are none")

func (r *Run) page(c *client, at *site, after int64) (_ []booking, servedBy string, _ error) {
	header := http.Header{}
	c.present(header)
	path := fmt.Sprintf("/bookings?after=%d&limit=%d", after, closingPage)
	m := message{method: http.MethodGet, path: path, host: r.hostFor(header), header: header}
	resp, body, err := r.roundTrip(r.route(at), m, r.config.AttemptTimeout)
	if err != nil {
		return nil, "", err
	}
	if resp.StatusCode != http.StatusOK {
		return nil, "", fmt.Errorf("%s: %.200s", resp.Status, body)
	}
	var page struct{ Bookings []booking }
	err = json.Unmarshal(body, &page)
	return page.Bookings, resp.Header.Get("Driftwell-Served-By"), err
}

package load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
)

// Role is one turn of a client's behaviour. A role that takes long must end with ctx.
type Role func(ctx context.Context, c *Client)

// Crowd is all the clients of one service.
type Crowd struct {
	host     string
	gateways map[string]string // by node
	recorder *record.Recorder

	// WriteHeader is added to every write, whoever sends it again.
	WriteHeader http.Header
	// Resting keeps roles from beginning a turn.
	Resting atomic.Bool
	names   atomic.Int64

	mu      sync.Mutex
	stops   []func()
	open    map[*Request]bool   // keyed writes whose fate nobody knows
	waiting map[*Request]string // queued writes, with their Locations
	settled []*Request
}

// NewCrowd returns a crowd in which nobody plays yet.
func NewCrowd(host string, gateways map[string]string, recorder *record.Recorder) *Crowd {
	return &Crowd{host: host, gateways: gateways, recorder: recorder, open: map[*Request]bool{}, waiting: map[*Request]string{}}
}

func (w *Crowd) newName(prefix string) string { return fmt.Sprint(prefix, w.names.Add(1)) }

// NewClient returns a client of the nodes' gateways, or of all if none is named.
func (w *Crowd) NewClient(nodes ...string) *Client {
	if len(nodes) == 0 {
		nodes = slices.Collect(maps.Keys(w.gateways))
	}
	c := &Client{crowd: w, name: w.newName("c"), Nodes: nodes, Patience: Impatient}
	c.http.Transport = &http.Transport{IdleConnTimeout: 5 * time.Second, DisableCompression: true}
	return c
}

// Play has new clients take turns at a role, with a mean rest between turns, until stop or [Crowd.Stop] is called.
func (w *Crowd) Play(clients int, rest time.Duration, role Role, nodes ...string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for range clients {
		c := w.NewClient(nodes...)
		wg.Add(1)
		go func() {
			defer wg.Done()
			for ctx.Err() == nil {
				if !w.Resting.Load() {
					role(ctx, c)
				}
				select {
				case <-ctx.Done():
				case <-time.After(rest/2 + rand.N(rest)):
				}
			}
		}()
	}
	stop = func() { cancel(); wg.Wait() }
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stops = append(w.stops, stop)
	return stop
}

// Forget takes a node's gateway out of use. No role may be playing.
func (w *Crowd) Forget(node string) { delete(w.gateways, node) }

// Stop ends all roles, and waits for their last turns.
func (w *Crowd) Stop() {
	w.Resting.Store(true)
	w.mu.Lock()
	stops := slices.Clone(w.stops)
	w.mu.Unlock()
	for _, stop := range stops {
		stop()
	}
}

func (w *Crowd) note(r *Request, a *record.Attempt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case r.Keyless:
	case a.Queued && a.Failure == "":
		delete(w.open, r)
		w.waiting[r] = a.Location
	case isSettled(a):
		delete(w.open, r)
		if a.FromApp() && !a.Replayed && r.Path == ordinaryPath {
			w.settled = append(w.settled, r)
		}
	default:
		w.open[r] = true
	}
}

// isRemembered reports whether the service must still know a write's key, with time to spare.
func (w *Crowd) isRemembered(r *Request) (ok bool) {
	w.recorder.With(func(record *record.Record) { ok = w.recorder.Now()-r.made < record.KeyLife/2 })
	return ok
}

// anySettled returns one of the ordinary writes that the app has answered, most often a late one, or nil.
func (w *Crowd) anySettled() *Request {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.settled) == 0 {
		return nil
	}
	r := w.settled[len(w.settled)-1-rand.N(1+rand.N(len(w.settled)))]
	if !w.isRemembered(r) {
		return nil
	}
	return r
}

// Settle sends each write whose fate is open again, so that one which was saved without its key runs
// twice. Then it asks after each queued write that waits. It returns how many of each are left.
func (w *Crowd) Settle(nodes ...string) (open, waiting int) {
	w.mu.Lock()
	requests := slices.Collect(maps.Keys(w.open))
	w.mu.Unlock()
	w.each(requests, nodes, func(c *Client, r *Request) {
		if w.isRemembered(r) {
			c.Send(r)
		} else {
			w.forget(r)
		}
	})

	w.mu.Lock()
	locations := maps.Clone(w.waiting)
	w.mu.Unlock()
	w.each(slices.Collect(maps.Keys(locations)), nodes, func(c *Client, r *Request) {
		if a := c.lookUp(record.Lookup, r, locations[r], r.caller); isSettled(a) && !a.Queued {
			w.forget(r)
		}
	})

	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.open), len(w.waiting)
}

func (w *Crowd) forget(r *Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.open, r)
	delete(w.waiting, r)
}

// each has a few clients work through requests, for ten seconds at most.
func (w *Crowd) each(requests []*Request, nodes []string, f func(*Client, *Request)) {
	const clients = 24
	deadline := time.Now().Add(10 * time.Second)
	var wg sync.WaitGroup
	for i := range clients {
		wg.Add(1)
		go func() {
			defer wg.Done()
			c := w.NewClient(nodes...)
			c.Patience = 5 * time.Second
			for j := i; j < len(requests) && time.Now().Before(deadline); j += clients {
				f(c, requests[j])
			}
		}()
	}
	wg.Wait()
}

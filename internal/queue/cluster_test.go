package queue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// cluster is some queues on a fake clock, with a network, disks and a primary in memory.
// Its nodes are named by letters, each is a site, and they lie along a line.
type cluster struct {
	// lacksRoomFor, if set, says which writes the primary refuses as full.
	lacksRoomFor func(*exchange.Request) bool

	t     *testing.T
	began time.Time

	mu       sync.Mutex
	machines map[id.Node]*machine
	service  Service
	// primaryUp lets deliveries through. The ledger's age is the time since began, and it forgets a key as soon as it may.
	primaryUp  bool
	ledger     map[string]ledgerRecord
	runs       map[string]int
	deliveries int
	// stampsDown keeps the ledger's stamps from the nodes. Otherwise each node can read them, as if it led the service.
	stampsDown bool
	// milestones are those of the ledger's present history.
	milestones []exchange.Stamp
	shortNames bool
	// app, if set, gives the answer to a write that runs.
	app func() error
	// undoes, if set, is asked about a write that is to run, and reports whether the primary has ended meanwhile.
	undoes func(key string) bool
	// beforeDelivery, if set, is called when a holder has sent a request, and the primary has yet to get it.
	beforeDelivery func(from id.Node)
	// linkBytesPerSecond, if set, delays each call by its size. One that is given up meanwhile still arrives.
	linkBytesPerSecond int
	// intercept, if set, wraps each call between nodes.
	intercept func(to id.Node, method string, call func() ([]byte, error)) ([]byte, error)
}

type ledgerRecord struct {
	request ID
	at      time.Time
	inDoubt bool
	// answer is what a delivery is told.
	answer error
}

// machine is a node's end of the network, and what outlasts its process.
type machine struct {
	c    *cluster
	name id.Node
	disk *crashdisk.Disk
	// wrapDisk, if set, stands between the disk and the next process.
	wrapDisk func(disk.FS) disk.FS

	queue            *Queue
	stop             func()
	handlers         map[string]func(context.Context, id.Node, []byte) ([]byte, error)
	up, draining     bool
	process, machine uint64
	booted           time.Time
	// mirror, if set, is what the node takes the service to be, because it is cut off from the catalog.
	mirror *Service
	// unknown lists the nodes that its mirror lacks.
	unknown []id.Node
}

func inCluster(t *testing.T, names string, change func(*spec.Spec), test func(*cluster)) {
	testkit.Bubble(t, func(t *testing.T) {
		s := spec.Default()
		s.Queues = map[string]spec.Queue{"POST /events": spec.QueueAlways}
		if change != nil {
			change(&s)
		}
		c := &cluster{
			t: t, began: time.Now(), machines: map[id.Node]*machine{}, ledger: map[string]ledgerRecord{}, runs: map[string]int{},
			service: Service{
				ID: id.Service{Name: "shop", Incarnation: 1}, Spec: &s, ShowsDeleted: func(id.Service) bool { return false },
			},
		}
		for _, letter := range names {
			name := id.Node(letter)
			c.machines[name] = &machine{c: c, name: name, disk: crashdisk.New(uint64(letter)), machine: 1, booted: c.began}
		}
		for name := range c.machines {
			c.start(name)
		}
		test(c)
	})
}

func (c *cluster) change(edit func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
}

func (m *machine) service(string) Service {
	m.c.mu.Lock()
	defer m.c.mu.Unlock()
	svc := *cmp.Or(m.mirror, &m.c.service)
	svc.Primary = cmp.Or(svc.Primary, m.name)
	return svc
}

func (c *cluster) start(name id.Node) {
	m := c.machines[name]
	c.change(func() { m.handlers = map[string]func(context.Context, id.Node, []byte) ([]byte, error){} })
	booted, fs := m.booted, disk.FS(m.disk)
	if m.wrapDisk != nil {
		fs = m.wrapDisk(fs)
	}
	q := New(Config{
		FS: fs, Dir: "queue", Peers: m, Service: m.service, Deliver: m.deliver, ReadStamp: m.readStamp,
		Changed:      func() <-chan struct{} { return nil },
		ChangedSince: func(uint64) ([]string, uint64) { return []string{"shop"}, 0 },
		Boot:         m.machine, Clock: func() time.Duration { return time.Since(booted) },
		Nodes: func() (nodes []Node) {
			c.change(func() {
				for _, other := range c.machines {
					if !slices.Contains(m.unknown, other.name) {
						nodes = append(nodes, Node{Name: other.name, Site: id.Site(other.name), Draining: other.draining})
					}
				}
			})
			return nodes
		},
		NodesAreCurrent: func() (current bool) {
			c.change(func() { current = m.mirror == nil })
			return current
		},
	})
	c.change(func() { m.queue, m.up, m.process = q, true, rand.Uint64() })
	m.stop = testkit.Run(c.t, q.Run)
}

// crash loses what a node has not synced, though its machine's clock runs on.
func (c *cluster) crash(name id.Node) {
	m := c.machines[name]
	c.change(func() { m.up = false })
	m.disk.SetFault(func(crashdisk.Op, string) error { return errors.New("the power is off") })
	m.stop()
	m.disk.Crash()
}

func (c *cluster) destroy(name id.Node) {
	c.crash(name)
	c.machines[name].disk = crashdisk.New(0)
}

// boot starts a machine with a new clock.
func (c *cluster) boot(name id.Node) {
	m := c.machines[name]
	m.machine, m.booted = m.machine+1, time.Now()
	c.start(name)
}

func (m *machine) Self() id.Node { return m.name }

func (m *machine) Answers(other id.Node) (answers bool) {
	m.c.change(func() { answers = other == m.name || m.up && m.c.machines[other].up })
	return answers
}

func (m *machine) RTT(other id.Node) time.Duration {
	return (10 * time.Millisecond * (time.Duration(other[0]) - time.Duration(m.name[0]))).Abs()
}

func (m *machine) Boot(other id.Node) (process uint64) {
	m.c.change(func() { process = m.c.machines[other].process })
	return process
}

func (m *machine) Handle(method string, fn func(context.Context, id.Node, []byte) ([]byte, error)) {
	m.c.change(func() { m.handlers[method] = fn })
}

func (m *machine) ShareBy(string, func([]byte) string) {}

func (m *machine) Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error) {
	if !m.Answers(to) {
		return nil, peer.ErrNotSent
	}
	time.Sleep(m.RTT(to) / 2)
	m.c.mu.Lock()
	handle, intercept, rate := m.c.machines[to].handlers[method], m.c.intercept, m.c.linkBytesPerSecond
	m.c.mu.Unlock()
	for left := len(req); rate > 0 && left > 0; left -= rate {
		time.Sleep(time.Duration(min(left, rate)) * time.Second / time.Duration(rate))
		if progress := notify.Progress(ctx); progress != nil {
			progress()
		}
	}
	if handle == nil {
		return nil, fmt.Errorf("%w: %w", peer.ErrNotSent, peer.ErrUnhandled)
	}
	call := func() ([]byte, error) { return handle(ctx, m.name, req) }
	if plain := call; intercept != nil {
		call = func() ([]byte, error) { return intercept(to, method, plain) }
	}
	reply, err := call()
	time.Sleep(m.RTT(to) / 2)
	if !m.Answers(to) {
		return nil, errors.New("the node went down")
	} else if rate > 0 && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return reply, err
}

func (m *machine) deliver(_ context.Context, req *exchange.Request, _ time.Duration) (time.Duration, error) {
	c := m.c
	defer time.Sleep(20 * time.Millisecond)
	var before func(id.Node)
	c.change(func() { before = c.beforeDelivery })
	if before != nil {
		before(m.name)
	}
	givenUp := exchange.GivenUp.In(req.Header)
	var undoes func(string) bool
	c.change(func() { undoes = c.undoes })
	if undoes != nil && !givenUp && undoes(req.Key) {
		return 0, &exchange.Refused{Code: exchange.Undone}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.primaryUp || !m.up {
		return 0, &exchange.Refused{Code: exchange.Unreachable}
	} else if req.Service != c.service.ID {
		return 0, &exchange.Refused{Code: exchange.Deleted}
	} else if c.lacksRoomFor != nil && c.lacksRoomFor(req) {
		return 0, &exchange.Refused{Code: exchange.Full}
	}
	sum := testkit.Must(exchange.BindingOf(c.service.Spec).Fingerprint(req, c.service.Spec))
	c.deliveries++
	keys := c.service.Spec.Idempotency.Keys
	lifetime := c.service.Spec.QueueLifetime()
	keep, age, worth := keys+exchange.StampLife(lifetime)+lifetime+lifetime/8, time.Since(c.began), time.Duration(0)
	if slices.Contains(c.milestones, req.Stamp) {
		worth = req.Stamp.Age
	}
	r, known := c.ledger[req.Key]
	switch known = known && time.Since(r.at) < keep; {
	case !known && req.Queued && age >= keep && worth <= age-keep+keys:
		return 0, &exchange.Refused{Code: exchange.TooLate}
	case !known && givenUp:
		c.ledger[req.Key] = ledgerRecord{at: time.Now(), inDoubt: true}
		return 0, &exchange.Final{Code: exchange.InDoubt}
	case !known:
		if r = (ledgerRecord{request: ID(sum[:]), at: time.Now()}); c.app != nil {
			r.answer = c.app()
		}
		c.ledger[req.Key] = r
		c.runs[req.Key]++
	case r.inDoubt:
		return 0, &exchange.Final{Code: exchange.InDoubt}
	case r.request != ID(sum[:]):
		return 0, &exchange.Final{Code: exchange.KeyReused}
	}
	return 0, r.answer
}

func (m *machine) readStamp(_ context.Context, service id.Service) (exchange.Reading, error) {
	c := m.c
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stampsDown || !m.up || service != c.service.ID && m.mirror == nil {
		return exchange.Reading{}, errors.New("the node does not lead the service")
	}
	return c.reading(), nil
}

// reading passes a milestone if one is due. It needs c.mu.
func (c *cluster) reading() exchange.Reading {
	age, n := time.Since(c.began), len(c.milestones)
	if n == 0 || age-c.milestones[n-1].Age >= c.service.Spec.QueueLifetime()/8 {
		next := exchange.Stamp{Age: age, Name: rand.Uint64() | 1<<63}
		if c.shortNames {
			next.Name = 1234567
		}
		c.milestones = append(c.milestones, exchange.JoinStamp(next.Split()))
	}
	last := c.milestones[len(c.milestones)-1]
	kept := c.milestones[max(len(c.milestones)-63, 0):] // as in the ledger
	return exchange.Reading{Stamp: last, Lag: age - last.Age, Earlier: exchange.ThinnedBefore(kept)}
}

// goBackTo takes the ledger back to an earlier age. It needs c.mu.
func (c *cluster) goBackTo(age time.Duration) {
	c.began = time.Now().Add(-age)
	c.milestones = slices.DeleteFunc(c.milestones, func(s exchange.Stamp) bool { return s.Age > age })
}

// send returns the status that a client would get.
func (c *cluster) send(at id.Node, key, body string) int {
	return c.sendFrom("192.0.2.1", at, key, body)
}

func (c *cluster) sendFrom(client string, at id.Node, key, body string) int {
	c.mu.Lock()
	q, svc := c.machines[at].queue, c.service
	c.mu.Unlock()
	svc.Primary = cmp.Or(svc.Primary, at)
	stamp, ok := q.Stamp(c.t.Context(), svc)
	if !ok {
		return http.StatusServiceUnavailable
	}
	_, err := q.Accept(svc, &exchange.Request{
		Service: svc.ID, Method: "POST", URI: "/events", Write: true, Key: key, Body: exchange.NewBody([]byte(body)),
		Header: http.Header{"Authorization": {"secret"}, "X-Forwarded-For": {client}},
	}, stamp)
	if _, refused := errors.AsType[*exchange.Refused](err); refused {
		return http.StatusServiceUnavailable
	} else if err != nil {
		return http.StatusGatewayTimeout
	}
	return http.StatusAccepted
}

func (c *cluster) expect(status int, at id.Node, key, body string) {
	c.t.Helper()
	if got := c.send(at, key, body); got != status {
		c.t.Fatalf("the write %s at %s got %d, want %d", key, at, got, status)
	}
}

// settle lets enough time pass for any repair, takeover or retry.
func (c *cluster) settle() { time.Sleep(15 * time.Second) }

// heal lets the primary be reached, and then settles.
func (c *cluster) heal() {
	c.change(func() { c.primaryUp, c.stampsDown = true, false })
	c.settle()
}

// expectHolders compares the running nodes that hold anything.
func (c *cluster) expectHolders(want string) {
	c.t.Helper()
	var holders []byte
	for name, m := range c.machines {
		if m.up && len(m.queue.Depths()) > 0 {
			holders = append(holders, name[0])
		}
	}
	slices.Sort(holders)
	if string(holders) != want {
		c.t.Fatalf("the holders are %q, want %q", holders, want)
	}
}

func (c *cluster) expectRuns(key string, want int) {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.runs[key] != want {
		c.t.Fatalf("the write %s ran %d times, want %d", key, c.runs[key], want)
	}
}

// ended reads all pages of the listing.
func (c *cluster) ended(at id.Node) (all []Listed) {
	for after := (ID{}); ; {
		page := testkit.Must(c.machines[at].queue.List(c.t.Context(), "shop", after))
		if all, after = append(all, page.Ended...), page.Next; after == (ID{}) {
			return all
		}
	}
}

func (c *cluster) expectEnded(at id.Node, state State, body string) {
	c.t.Helper()
	if e := c.ended(at); len(e) != 1 || e[0].State != state || string(e[0].Body) != body || e[0].Header.Get("Authorization") != "" {
		c.t.Fatalf("the writes that ended are %+v, want one that is %s with the body %q and no credentials", e, state, body)
	}
}

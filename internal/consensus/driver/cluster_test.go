package driver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

var service = id.Service{Name: "shop", Incarnation: 1}

// cluster is a few drivers with real logs, on a network in memory.
type cluster struct {
	t      testing.TB
	delay  time.Duration // one way
	retain int64
	nodes  []*testNode

	mu              sync.Mutex
	messages, bytes int
}

type testNode struct {
	c     *cluster
	name  id.Node
	disk  disk.FS
	dir   string
	links map[id.Node]chan parcel

	// Under c.mu:
	wal      *wal.WAL
	driver   *Driver
	isolated bool
	events   []string
	arrived  id.Index

	clock func() time.Duration // nil for the machine's

	machine machine
	changed notify.Signal
}

type parcel struct {
	due time.Time
	msg []byte
}

func newCluster(t testing.TB, size int, delay time.Duration) *cluster {
	c := &cluster{t: t, delay: delay, retain: 1 << 30}
	for i := range size {
		n := &testNode{c: c, name: id.Node(fmt.Sprint("n", i)), disk: crashdisk.New(uint64(i)), links: map[id.Node]chan parcel{}}
		n.machine.c = c
		c.nodes = append(c.nodes, n)
	}
	var carriers sync.WaitGroup
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			link := make(chan parcel, 1<<14)
			from.links[to.name] = link
			carriers.Go(func() { c.carry(from, to, link) })
		}
	}
	t.Cleanup(func() {
		for _, n := range c.nodes {
			n.stop(false)
		}
		for _, n := range c.nodes {
			for _, link := range n.links {
				close(link)
			}
		}
		carriers.Wait()
	})
	return c
}

func (c *cluster) carry(from, to *testNode, link chan parcel) {
	for p := range link {
		<-time.After(time.Until(p.due))
		c.mu.Lock()
		d, cut := to.driver, from.isolated || to.isolated
		c.mu.Unlock()
		if d != nil && !cut {
			d.Receive(from.name, p.msg)
		}
	}
}

func (c *cluster) node(name id.Node) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.name == name })]
}

func (c *cluster) traffic() (messages, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.messages, c.bytes
}

func (n *testNode) Send(to id.Node, msg []byte) {
	n.c.mu.Lock()
	n.c.messages++
	n.c.bytes += len(msg)
	n.c.mu.Unlock()
	select {
	case n.links[to] <- parcel{time.Now().Add(n.c.delay), msg}:
	default:
	}
}

func (n *testNode) Alive(name id.Node) bool {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	peer := n.c.node(name)
	return peer.driver != nil && !peer.isolated && !n.isolated
}

func (n *testNode) Receiving(id.Node) bool { return false }

func (n *testNode) RTT(id.Node) time.Duration { return 2 * n.c.delay }

// change alters what the others see of a node, and tells everyone.
func (n *testNode) change(alter func()) {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	alter()
	for _, other := range n.c.nodes {
		if other != n && other.driver != nil {
			other.driver.LivenessChanged(n.name)
		}
		if other != n && n.driver != nil {
			n.driver.LivenessChanged(other.name)
		}
	}
}

func (n *testNode) isolate(isolated bool) { n.change(func() { n.isolated = isolated }) }

func (n *testNode) run(begin func(Config) (*Driver, error), f int) {
	w, err := wal.Open(n.disk, path.Join(n.dir, "wal"), wal.Options{})
	must(n.c.t, err)
	d, err := begin(Config{
		Service: service, Self: n.name, Site: id.Site(n.name), F: f, WAL: w, Network: n, Clock: n.clock,
		Machine: &n.machine, Mark: n.machine.reopen(), RetainBytes: n.c.retain,
		Contacts: func() []id.Node { return []id.Node{"n0", "n1"}[:min(2, len(n.c.nodes))] },
		Inquire:  func(done func(Findings)) { go done(Findings{CatalogRead: true, Answered: 1}) },
		OnChange: n.changed.Broadcast,
		Arrived:  n.noteArrival,
		OnEvent: func(kind, _ string) {
			n.c.mu.Lock()
			defer n.c.mu.Unlock()
			n.events = append(n.events, kind)
		},
	})
	must(n.c.t, err)
	var everyone []id.Node // test/sim has a catalog that lags
	for _, node := range n.c.nodes {
		everyone = append(everyone, node.name)
	}
	d.Recorded(math.MaxInt64, everyone) // a record that is never out of date
	n.change(func() { n.wal, n.driver = w, d })
}

func (n *testNode) start() { n.run(Start, 0) }

// stop ends the node, and unless it is clean cuts the power.
func (n *testNode) stop(clean bool) {
	d := n.driver
	if d == nil {
		return
	}
	if clean {
		d.Stop(true)
	}
	n.change(func() { n.driver = nil })
	d.Stop(false)
	if crashable, ok := n.disk.(*crashdisk.Disk); ok {
		crashable.Crash()
	}
	_ = n.wal.Close() // it fails after a crash
}

func (n *testNode) wipe() {
	n.disk = crashdisk.New(0)
	n.machine.durable = state{}
}

func (n *testNode) count(kind string) int {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(n.events), func(k string) bool { return k != kind }))
}

// form founds a group on the first nodes: f+1 full copies and f witnesses.
func (c *cluster) form(f int) {
	founder := c.nodes[0]
	founder.machine.durable = state{mark: FoundingMark()}
	founder.run(Found, f)
	for _, n := range c.nodes[1:] {
		n.start()
	}
	for i, n := range c.nodes[1 : 2*f+1] {
		kind := Full
		if i >= f {
			kind = Witness
		}
		d := c.primary().driver
		must(c.t, d.Add(c.t.Context(), n.name, id.Site(n.name), kind))
		must(c.t, d.Promote(c.t.Context(), n.name))
	}
	c.whole()
}

// primary waits for a node that has been told to lead, and still does.
func (c *cluster) primary() (primary *testNode) {
	c.await("a primary", func() bool {
		for _, primary = range c.nodes {
			if d := primary.driver; d != nil && !primary.isolated {
				if s := d.Status(); s.Leader == primary.name && s.Term == primary.machine.term() {
					return true
				}
			}
		}
		return false
	})
	return primary
}

// whole waits until every member votes, and every copy equals the primary's.
func (c *cluster) whole() {
	c.await("full redundancy", func() bool {
		primary := c.primary()
		status := primary.driver.Status()
		return status.Commit == status.Last && !slices.ContainsFunc(status.Members, func(m MemberStatus) bool {
			n := c.node(m.Node)
			s := n.driver.Status()
			return !m.Voter || s.Self != m.ID || !s.Admitted || s.Configuration.At != status.Configuration.At ||
				m.Kind == Full && (s.Applied != status.Commit || n.machine.get().sum != primary.machine.get().sum)
		})
	})
}

// write commits entries through the primary.
func (c *cluster) write(count, size int) {
	n := c.primary()
	want := n.machine.get().entries + count
	for i := range count {
		must(c.t, n.driver.Propose(n.machine.term(), slices.Repeat([]byte{byte(i)}, size)))
	}
	c.await("the writes", func() bool { return n.machine.get().entries == want })
}

func (c *cluster) await(what string, reached func() bool) {
	c.t.Helper()
	poll, timeout := time.NewTicker(time.Millisecond), time.After(30*time.Second)
	defer poll.Stop()
	for !reached() {
		select {
		case <-poll.C:
		case <-timeout:
			for _, n := range c.nodes {
				if n.driver != nil {
					c.t.Logf("%s: %+v", n.name, n.driver.Status())
				}
			}
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

var must = testkit.Check

type state struct {
	mark    []byte
	entries int
	sum     uint64
}

// machine hashes its entries.
type machine struct {
	c *cluster

	mu           sync.Mutex
	now, durable state
	leading      id.Term
	onApply      func(Entry) error
}

func (m *machine) get() state {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now
}

func (m *machine) term() id.Term {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leading
}

func (m *machine) reopen() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now, m.leading, m.onApply = m.durable, 0, nil
	return m.now.mark
}

func (m *machine) checkpoint() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.durable = m.now
	return m.now.mark
}

func (m *machine) intercept(onApply func(Entry) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.onApply = onApply
}

func (m *machine) Apply(e Entry) error {
	m.mu.Lock()
	onApply := m.onApply
	m.mu.Unlock()
	if onApply != nil {
		if err := onApply(e); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now.mark = e.Mark
	if e.Data != nil {
		m.now.entries++
		m.now.sum = xxh3.HashSeed(e.Data, m.now.sum)
	}
	return nil
}

func (m *machine) Lead(term id.Term) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leading = term
}

func (m *machine) Follow() { m.Lead(0) }

func (m *machine) Fetch(_ context.Context, from []id.Node) ([]byte, error) {
	copied := m.c.node(from[0]).machine.get()
	if copied.mark == nil {
		return nil, errors.New("no copy there")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now, m.durable = copied, copied
	return copied.mark, nil
}

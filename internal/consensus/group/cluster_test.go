package group

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

const logName = "shop"

// cluster is the nodes of one script, and the messages in flight between them.
type cluster struct {
	t          *testing.T
	now        time.Duration
	nodes      []*node
	inFlight   []envelope
	savedDisks map[string]storedDisk
	boots      Boot
	version    *version.Gate
	hasMemos   bool // its nodes keep memos, which outlive a crash

	output []string
	quiet  bool // messages are left out of the output
}

type envelope struct {
	from id.Node
	Packet
}

// storedDisk is a log, and a state that consists of nothing but its mark.
type storedDisk struct {
	files *crashdisk.Disk
	mark  []byte
}

func (d storedDisk) clone() storedDisk { return storedDisk{d.files.Clone(), d.mark} }

// node does for its Group what a driver does, but only when it is told to.
type node struct {
	cluster   *cluster
	name      id.Node
	disk      storedDisk
	memory    *crashdisk.Disk
	wal       *wal.WAL
	group     *Group // nil while it is down
	suspects  map[id.Node]bool
	inquiring bool
	mayFail   bool // its Group's error is for the test to judge

	// A round trip is the sum of two nodes' distances.
	distance time.Duration

	site   id.Site             // empty until it moves
	mirror map[id.Node]id.Site // the moves that it has heard of
}

func (c *cluster) printf(format string, args ...any) {
	c.output = append(c.output, fmt.Sprintf(format, args...))
}

func (c *cluster) node(name id.Node) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })]
}

func (c *cluster) form(f int, voters, witnesses, spares []id.Node) {
	for _, name := range slices.Concat(voters, spares) {
		c.nodes = append(c.nodes, &node{cluster: c, name: name, disk: storedDisk{files: crashdisk.New(1)}})
	}
	c.quiet = true
	founder := c.nodes[0]
	founder.disk.mark = Origin.Mark()
	founder.run(func(options Options) (*Group, error) { return Found(options, id.Site(founder.name), f, c.now) })
	c.start(slices.Concat(voters[1:], spares), "")
	for _, name := range voters[1:] {
		kind := Full
		if slices.Contains(witnesses, name) {
			kind = Witness
		}
		for _, op := range []Op{Add, Promote} {
			c.runFor(time.Second, c.settle)
			founder.change(Change{Op: op, Node: name, Site: id.Site(name), Kind: kind})
		}
	}
	c.runFor(time.Second, c.settle)
	for _, name := range voters {
		c.node(name).step(func(g *Group) { g.Recorded(c.now, g.configuration.At.Index, voters) })
	}
	c.output = []string{founder.describe()}
}

func (c *cluster) start(names []id.Node, disk string) {
	for _, name := range names {
		n := c.node(name)
		switch disk {
		case "saved":
			n.disk = c.savedDisks[string(name)].clone()
		case "empty":
			n.disk = storedDisk{files: crashdisk.New(1)}
		}
		n.run(func(options Options) (*Group, error) { return Start(options, c.now) })
	}
	c.announce(names)
}

// crash also loses the messages that are in flight to or from the nodes.
func (c *cluster) crash(names []id.Node) {
	for _, name := range names {
		n := c.node(name)
		n.group, n.inquiring = nil, false
		n.disk.files.Crash()
	}
	c.take(func(e envelope) bool { return slices.Contains(names, e.from) || slices.Contains(names, e.To) })
	c.announce(names)
}

func (c *cluster) stop(names []id.Node) {
	c.quiet = true
	for _, name := range names {
		c.node(name).step(func(g *Group) { g.Leave(c.now) })
	}
	c.settle()
	c.crash(names)
}

// announce tells every running node that some have gone down or come up.
func (c *cluster) announce(names []id.Node) {
	for _, n := range c.nodes {
		n.step(func(g *Group) {
			for _, name := range names {
				g.LivenessChanged(c.now, name)
			}
		})
	}
}

// take removes the messages that match from those in flight.
func (c *cluster) take(matches func(envelope) bool) (taken []envelope) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(e envelope) bool {
		if matches(e) {
			taken = append(taken, e)
		}
		return matches(e)
	})
	return taken
}

func (c *cluster) deliver(messages []envelope) {
	for _, e := range messages {
		c.node(e.To).step(func(g *Group) { testkit.Check(c.t, g.Receive(c.now, e.from, e.Data)) })
	}
}

// settle does all that can be done without time passing.
func (c *cluster) settle() { c.settleWith(func(envelope) bool { return true }) }

// settleWith leaves the messages that do not pass in flight.
func (c *cluster) settleWith(passes func(envelope) bool) {
	for busy := true; busy; {
		arriving := c.take(passes)
		busy = len(arriving) > 0
		c.deliver(arriving)
		for _, n := range c.nodes {
			busy = n.sync() || busy
			busy = n.runTask() || busy
		}
	}
}

// runFor wakes each node at its deadlines, and calls between before and after each.
func (c *cluster) runFor(d time.Duration, between func()) {
	for end := c.now + d; ; {
		between()
		var next *node
		for _, n := range c.nodes {
			if n.group != nil && n.group.Deadline() <= end && (next == nil || n.group.Deadline() < next.group.Deadline()) {
				next = n
			}
		}
		if next == nil {
			c.now = end
			return
		}
		c.now = max(c.now, next.group.Deadline())
		next.step(func(g *Group) { g.Tick(c.now) })
	}
}

func (n *node) openLog() {
	options := wal.Options{Salt: 1}
	if n.cluster.hasMemos {
		n.memory = cmp.Or(n.memory, crashdisk.New(1))
		options.Memos = &wal.MemoFile{FS: n.memory, Path: "memos"}
	}
	n.wal = testkit.Must(wal.Open(n.disk.files, "wal", options))
}

func (n *node) run(begin func(Options) (*Group, error)) {
	c := n.cluster
	var err error
	n.openLog()
	c.boots++
	n.suspects = map[id.Node]bool{}
	n.group, err = begin(Options{
		Self: n.name, Boot: c.boots, Log: n.wal.Log(logName), Peers: n, Mark: n.disk.mark, RetainBytes: 1 << 20, BurstBytes: 1 << 20,
		Version: c.version, TrustsMemory: true,
		Site: n.site, ListedSite: func(node id.Node) id.Site { return n.mirror[node] },
		Contacts: func() []id.Node { return nil },
		OnEvent:  func(_, message string) { c.printf("event: %s", message) },
	})
	testkit.Check(c.t, err)
}

// step gives the Group an input, and puts what it sends in flight. A repeat of
// a message that is still in flight is dropped, which keeps scripts short.
func (n *node) step(input func(*Group)) {
	c, g := n.cluster, n.group
	if g == nil {
		return
	}
	input(g)
	if !n.mayFail {
		testkit.Check(c.t, g.Err())
	}
	for _, p := range g.Outbox() {
		if slices.ContainsFunc(c.inFlight, func(e envelope) bool { return e.from == n.name && e.To == p.To && slices.Equal(e.Data, p.Data) }) {
			continue
		}
		// Introductions follow every new ID, and would only clutter the scripts.
		c.inFlight = append(c.inFlight, envelope{n.name, p})
		if !c.quiet && p.Data[0] != tagIntroduction {
			c.printf("%s->%s %s", n.name, p.To, describeMessage(p.Data))
		}
	}
	if g.NextInquiry() {
		n.inquiring = true
		c.printf("%s begins an inquiry", n.name)
	}
}

func (n *node) sync() (synced bool) {
	n.step(func(g *Group) {
		var point SyncPoint
		if point, synced = g.Unsynced(); synced {
			testkit.Check(n.cluster.t, n.wal.Sync())
			g.Synced(n.cluster.now, point)
		}
	})
	return synced
}

// runTask keeps the state's checkpoint at the last entry that was applied.
func (n *node) runTask() (ran bool) {
	c := n.cluster
	n.step(func(g *Group) {
		var task Task
		switch task, ran = g.NextTask(); task.Kind {
		case Apply:
			n.disk.mark = g.position(task.Through).Mark()
			g.Applied(c.now, g.position(task.Through))
			g.Checkpointed(c.now, n.disk.mark)
		case Fetch:
			n.disk.mark = c.node(task.Sources[0]).disk.mark
			g.Fetched(c.now, n.disk.mark)
		}
	})
	return ran
}

func (n *node) change(change Change) {
	n.step(func(g *Group) {
		last := g.last()
		switch done, err := g.Change(n.cluster.now, change); {
		case err != nil:
			n.cluster.printf("%v", err)
		case done:
			n.cluster.printf("done")
		case g.last() == last:
			n.cluster.printf("not yet")
		default:
			n.cluster.printf("proposed")
		}
	})
}

func (n *node) answerInquiry(f Findings) {
	if !n.inquiring {
		n.cluster.t.Fatalf("%s has begun no inquiry", n.name)
	}
	n.inquiring = false
	n.step(func(g *Group) { g.Inquired(n.cluster.now, f) })
}

func (n *node) believe(names []id.Node, alive bool) {
	for _, name := range names {
		n.suspects[name] = !alive
	}
	for _, name := range names {
		n.step(func(g *Group) { g.LivenessChanged(n.cluster.now, name) })
	}
}

func (n *node) describe() string {
	s, who := n.group.Status(), "no ID"
	if s.Self != 0 {
		who = fmt.Sprint("member ", s.Self)
	}
	text := fmt.Sprintf("%s: %s, term %d, last %s, commit %d", n.name, who, s.Term, at(n.group.last()), s.Commit)
	if n.group.belowMinLog() {
		text += ", minimum log " + at(n.group.minLog)
	}
	switch s.Leader {
	case n.name:
		return text + ", leads " + s.Configuration.String()
	case "":
		return text + "; " + s.Problem
	}
	return text + ", follows " + string(s.Leader)
}

// Alive implements [Peers].
func (n *node) Alive(peer id.Node) bool {
	return n.cluster.node(peer).group != nil && !n.suspects[peer]
}

// RTT implements [Peers].
func (n *node) RTT(peer id.Node) time.Duration {
	return max(time.Millisecond, n.distance+n.cluster.node(peer).distance)
}

// Receiving implements [Peers].
func (n *node) Receiving(id.Node) bool { return false }

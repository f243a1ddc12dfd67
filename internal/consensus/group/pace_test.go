package group

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

const nearRTT, farRTT, paceStep = 10 * time.Millisecond, 100 * time.Millisecond, 100 * time.Microsecond

// busyGroup is a leader a, a near voter b, a far one c and a far learner d, whose messages take their time.
type busyGroup struct {
	*cluster
	travelling []delayed
	// read says whose copies are being read.
	read []id.Node
	tally
}

type delayed struct {
	envelope
	due time.Duration
}

type tally struct {
	messages, syncs, applies map[id.Node]int
	proposedAt               map[id.Index]time.Duration
	// slowest is the longest time from a proposal until a node had applied it.
	slowest map[id.Node]time.Duration
}

func newBusyGroup(t *testing.T, read ...id.Node) *busyGroup {
	b := &busyGroup{cluster: &cluster{t: t, version: version.NewGate(version.Newest)}, read: read}
	b.form(1, []id.Node{"a", "b", "c"}, nil, []id.Node{"d"})
	b.node("a").change(Change{Op: Add, Node: "d", Site: "d", Kind: Full})
	b.runFor(time.Second, b.settle)
	b.node("b").distance, b.node("c").distance, b.node("d").distance = nearRTT, farRTT, farRTT
	b.write(unreadAfter+time.Second, time.Millisecond)
	return b
}

// write proposes an entry at each interval, and counts afresh.
func (b *busyGroup) write(length, interval time.Duration) {
	b.tally = tally{
		map[id.Node]int{}, map[id.Node]int{}, map[id.Node]int{}, map[id.Index]time.Duration{}, map[id.Node]time.Duration{},
	}
	for passed := time.Duration(0); passed < length; passed, b.now = passed+paceStep, b.now+paceStep {
		if passed%interval == 0 && b.node("a").group != nil {
			b.node("a").step(func(g *Group) {
				testkit.Check(b.t, g.Propose(b.now, g.term, []byte("entry")))
				b.proposedAt[g.log.Last()] = b.now
			})
		}
		b.carry()
		for _, n := range b.nodes {
			b.work(n)
		}
		b.carry()
	}
}

func (b *busyGroup) carry() {
	for _, e := range b.take(func(envelope) bool { return true }) {
		b.messages[e.To]++
		b.travelling = append(b.travelling, delayed{e, b.now + b.node(e.from).RTT(e.To)/2})
	}
	b.travelling = slices.DeleteFunc(b.travelling, func(d delayed) bool {
		if d.due <= b.now {
			b.deliver([]envelope{d.envelope})
		}
		return d.due <= b.now
	})
}

func (b *busyGroup) work(n *node) {
	if n.group == nil {
		return
	}
	if n.group.Deadline() <= b.now {
		n.step(func(g *Group) { g.Tick(b.now) })
	}
	if slices.Contains(b.read, n.name) && b.now%(50*time.Millisecond) < paceStep {
		n.step(func(g *Group) { g.Read(b.now) })
	}
	if n.sync() {
		b.syncs[n.name]++
	}
	n.step(func(g *Group) {
		if task, _ := g.NextTask(); task.Kind == Apply {
			g.Applied(b.now, g.position(task.Through))
			b.applies[n.name]++
			if at, ok := b.proposedAt[task.From]; ok {
				b.slowest[n.name] = max(b.slowest[n.name], b.now-at)
			}
		}
	})
}

func atMost[T int | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got > limit || got == 0 {
		t.Errorf("%s: %v, and the limit is %v", what, got, limit)
	}
}

func TestBatchesDelayNoCommitAndNoCopyThatIsRead(t *testing.T) {
	b := newBusyGroup(t, "b", "c", "d")
	b.write(time.Second, time.Millisecond)
	const rounding = 2 * paceStep
	atMost(t, "a commit", b.slowest["a"], nearRTT+rounding)
	atMost(t, "the near copy's lag", b.slowest["b"], nearRTT+nearRTT/2+rounding)
	atMost(t, "the leader's syncs", b.syncs["a"], 210)
	for _, far := range []id.Node{"c", "d"} {
		atMost(t, "a far copy's lag", b.slowest[far], nearRTT+farRTT/2+rounding)
		atMost(t, "a far copy's syncs", b.syncs[far], 110)
	}
	atMost(t, "messages to the far learner", b.messages["d"], 1010)
}

func TestUnreadCopiesWorkInBatchesUntilTheyAreRead(t *testing.T) {
	b := newBusyGroup(t)
	b.write(time.Second, time.Millisecond)
	atMost(t, "a commit", b.slowest["a"], nearRTT+2*paceStep)
	atMost(t, "messages to the near copy", b.messages["b"], 1010)
	atMost(t, "its batches", b.applies["b"], 55)
	atMost(t, "messages to the far voter", b.messages["c"], 1010)
	atMost(t, "its lag", b.slowest["c"], nearRTT+farRTT/2+unreadGap+time.Millisecond)
	atMost(t, "messages to the far learner", b.messages["d"], 110)
	atMost(t, "its lag", b.slowest["d"], nearRTT+farRTT/2+maxGap+unreadGap+time.Millisecond)

	near := b.node("b")
	for !near.group.pace.applyWaits {
		b.write(time.Millisecond, time.Millisecond)
	}
	near.step(func(g *Group) { g.Read(b.now) })
	if !near.group.HasTask() {
		t.Error("a read waits for the next batch")
	}
}

func TestAFarVoterStopsGatheringOnceItIsNeeded(t *testing.T) {
	b := newBusyGroup(t)
	b.crash([]id.Node{"b"})
	b.write(3*farRTT, time.Millisecond)
	atMost(t, "a commit just after the crash", b.slowest["a"], farRTT+maxGap+2*paceStep)
	b.write(time.Second, time.Millisecond)
	atMost(t, "a later commit", b.slowest["a"], farRTT+2*paceStep)
}

// Only voters whose logs end alike can infer the last commit, and elect one that starts its app at once.
func TestABusyLeadersSuccessorNeedsNoCommitOfItsOwnToStart(t *testing.T) {
	b := newBusyGroup(t)
	b.write(maxGap/2, time.Millisecond)
	b.node("a").group = nil
	b.write(farRTT, time.Hour) // What has left still arrives.
	b.announce([]id.Node{"a"})
	lostAt, successor := b.now, b.node("b").group
	for successor.copy.led == 0 && b.now < lostAt+time.Second {
		b.write(paceStep, time.Hour)
	}
	atMost(t, "the time until it may start", b.now-lostAt, nearRTT+farRTT+time.Millisecond)
}

func TestNothingIsLeftWaitingWhenEntriesStop(t *testing.T) {
	b := newBusyGroup(t)
	b.write(2*time.Second, time.Hour)
	last := b.node("a").group.log.Last()
	for _, n := range b.nodes {
		g := n.group
		if g.copy.applied.Index != last || g.synced != g.written || g.Deadline() != Never {
			t.Errorf("%s has applied %d of %d, has %d changes to sync, and wakes at %v",
				n.name, g.copy.applied.Index, last, g.written-g.synced, g.Deadline())
		}
	}
	b.write(time.Second, time.Hour)
	for _, far := range []id.Node{"c", "d"} {
		atMost(t, "a far copy's lag for an entry that comes alone", b.slowest[far], nearRTT+farRTT/2+unreadGap)
	}
}

func TestNoMessageIsRoutineWhileItCouldCauseOldEntriesToBeRead(t *testing.T) {
	b := newBusyGroup(t)
	leader, ackMessage := b.node("a"), encode(&message{body: &ack{}})
	if !leader.group.IsRoutine(ackMessage) || leader.group.IsRoutine(encode(&message{body: &progress{}})) {
		t.Error("only the acknowledgement should be routine")
	}
	for range 8 { // The window holds the last ones back.
		leader.step(func(g *Group) { testkit.Check(t, g.Propose(b.now, g.term, make([]byte, routineBytes))) })
	}
	if leader.group.IsRoutine(ackMessage) {
		t.Error("an acknowledgement is routine although it would open the window")
	}
}

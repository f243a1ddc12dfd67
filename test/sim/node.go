package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	walDir    = "wal"
	logName   = "service@1"
	diskBytes = 1 << 40
	// maxDrift keeps any two clocks within the 4% that a lease allows for.
	maxDrift = 0.019
)

// medium is a disk, and the last run that held an ID while it was in place.
type medium struct {
	*crashdisk.Disk
	lastMember int
	// rotten is set while its volume may hold damage, and distrusted once some is found.
	rotten, distrusted bool
	// former is set if it was put back after its node had left the group.
	former bool
	// mirror is the latest record that it has of the catalog. listed are the nodes that it knows, or nil for all.
	mirror *group.Configuration
	listed []*node
}

func (m medium) clone() medium {
	m.Disk = m.Clone()
	m.SetCapacity(diskBytes)
	return m
}

func walOptions(salt uint32) wal.Options { return wal.Options{SegmentBytes: 64 << 10, Salt: salt | 1} }

// node does for its Group what a driver does in production.
type node struct {
	keepers timekeepers

	w     *world
	index int
	name  id.Node
	site  id.Site
	rate  float64 // of its clock
	disk  medium
	old   []medium // copies that it may come back with
	// memory is the machine's tmpfs, and original the machine whose disk was copied into this one, if any.
	memory   *crashdisk.Disk
	original *idleMachine
	serial   uint64        // of its machine, or zero if the firmware does not say
	offUntil time.Duration // it does not start before then
	// harmed is set from when its disk loses data until the group has made that
	// good. At most f nodes are harmed at once.
	harmed bool
	// lost keeps it from starting, and shunned keeps the operator from adding it to the group.
	lost, shunned bool
	// misled says that its last inquiry met a catalog that had gone back, and most nodes, and none knew the latest configuration.
	misled     bool
	failing    bool // its disk returns errors
	slowUntil  time.Duration
	process    int // counts boots
	up, paused bool
	backlog    []func() // what arrived during a pause

	wal         *wal.WAL
	machine     machine
	member      *member // nil in a run of the group only
	speculation speculation
	mark        []byte // of the machine's checkpoint; nil if it has no state
	// outrun is set from when it gives up a copy that its log cannot catch up, until it has fetched another.
	outrun bool

	run           int // counts Groups
	group         *group.Group
	timerAt       time.Duration
	syncing, busy bool
	leading       id.Term // of the last Lead task, until Follow
	applied       id.Index
	whenLeft      func()
	saved         *group.Configuration // as of the Group's last sync
}

func newNode(w *world, index int, site id.Site) *node {
	n := &node{
		w: w, index: index, name: id.Node(fmt.Sprintf("n%d", index)), site: site,
		rate: 1 + maxDrift*float64(w.rng.IntN(3)-1), disk: medium{Disk: crashdisk.New(w.rng.Uint64())},
	}
	if w.Bug == DriftsTooFar {
		n.rate = pick(w, 0.5, 2)
	}
	return n
}

func (n *node) now() time.Duration { return time.Duration(float64(n.w.now) * n.rate) }

func (n *node) log() *wal.Log { return n.wal.Log(logName) }

// check ends the process if its disk has failed, the member if its volume has
// rotted, and the run on any other error.
func (n *node) check(err error) bool {
	switch {
	case err == nil:
	case n.failing:
		n.w.note("disk error", "%s: %v", n.name, err)
		if n.w.GroupOnly || n.w.oneIn(2) {
			n.powerOff()
		} else {
			n.kill()
		}
		n.w.after(n.w.upTo(2*time.Second), n.boot)
	case n.tooOld(err):
		n.w.note("too old", "%s", n.name)
		n.kill()
		n.disk, n.harmed = medium{Disk: crashdisk.New(n.w.rng.Uint64())}, true
		n.w.after(n.w.upTo(2*time.Second), n.boot)
	case n.distrusts(err):
		n.member.fail(err)
	default:
		n.w.failf("%s: %w", n.name, err)
	}
	return err == nil
}

// distrusts reports whether an error is the finding of damage that was done (I5).
func (n *node) distrusts(err error) bool {
	if !n.disk.rotten || !errors.Is(err, volume.ErrDamaged) {
		return false
	}
	n.w.note("damage found", "%s: %v", n.name, err)
	n.disk.distrusted = true
	return true
}

func (n *node) boot() {
	if n.up || n.lost {
		return
	}
	w := n.w
	if w.now < n.offUntil {
		w.after(n.offUntil-w.now, n.boot)
		return
	}
	n.up = true
	n.disk.SetCapacity(diskBytes)
	n.process++
	for _, peer := range w.nodes {
		w.network.link(n, peer).alive = false
	}
	w.network.changed(n)
	var err error
	options := walOptions(w.rng.Uint32())
	options.Memos = n.memoFile()
	n.wal, err = wal.Open(n.disk, walDir, options)
	if !n.check(err) {
		return
	}
	w.checker.synced(n)
	if w.editLog != nil {
		w.editLog(n)
	}
	if n.openMachine() && (slices.Contains(w.hints, n.name) || n.log().State() != nil || n.harmed) {
		n.start()
	}
}

func (n *node) openMachine() bool {
	var mark []byte
	var err error
	if rng := rand.New(rand.NewPCG(n.w.rng.Uint64(), 0)); n.w.GroupOnly {
		n.machine, mark, err = openChain(n.disk, rng)
	} else {
		n.member = &member{replica: &replica{n: n, w: n.w, rng: rng}}
		n.machine = n.member.replica
		mark, err = n.member.open()
	}
	return n.opened(mark, err)
}

// opened checks the state that has just been read from the disk. An error says nothing
// of what is there, so the last checkpoint stands until a later attempt has looked.
func (n *node) opened(mark []byte, err error) bool {
	if err == nil {
		n.mark = mark
		if mark != nil {
			n.w.checker.checkDurable(n, markIndex(mark))
		}
	}
	return n.check(err)
}

// restart replaces the Group and the machine, but not the process.
func (n *node) restart() {
	n.drop()
	if n.openMachine() {
		n.start()
	}
}

// powerOff loses the process and all that it had not synced.
func (n *node) powerOff() {
	if n.up {
		n.kill()
		n.disk.Crash()
	}
	n.memory = nil
}

// halt is a shutdown of the machine, whose member has stopped.
func (n *node) halt() {
	n.prepareReboot()
	n.powerOff()
}

// prepareReboot does what the shutdown unit does.
func (n *node) prepareReboot() {
	if !n.up {
		return
	}
	if err := group.PrepareReboot(n.wal); err != nil && !n.failing {
		n.w.failf("%s: %w", n.name, err)
	}
}

// kill loses the process. What it had not synced can be read, and may yet be lost.
func (n *node) kill() {
	n.up, n.paused, n.failing, n.backlog, n.wal, n.machine = false, false, false, nil, nil, nil
	n.member = nil
	n.drop()
	n.disk.SetFault(nil)
	n.w.network.changed(n)
}

func (n *node) drop() {
	n.run++
	n.misled, n.saved = false, nil
	n.speculation = speculation{}
	n.group, n.syncing, n.busy, n.leading, n.whenLeft = nil, false, false, 0, nil
}

func (n *node) config() group.Options {
	w := n.w
	return group.Options{
		Self: n.name, Boot: group.Boot(w.rng.Uint64() | 1), Log: n.log(), Peers: n, Mark: n.mark, Machine: n.serial,
		Contacts: func() []id.Node { return w.hints }, RetainBytes: w.retain, Version: w.version,
		TrustsMemory: w.trustsMemory(),
		// Entries here are tiny, so only a tiny window is ever shut.
		BurstBytes: []int64{4 << 20, 16 << 10, 1 << 10}[w.Seed%3],
		OnEvent: func(kind, message string) {
			w.note(kind, "%s", message)
			w.checker.event(n, kind)
		},
	}
}

func (n *node) found() {
	n.mark = group.Origin.Mark()
	if n.check(n.machine.create(n.mark)) {
		n.w.checker.checkpointed(n)
		n.attach(group.Found(n.config(), n.site, n.w.f, n.now()))
	}
}

func (n *node) start() { n.attach(group.Start(n.config(), n.now())) }

func (n *node) attach(g *group.Group, err error) {
	if n.check(err) {
		n.w.checker.starting(n)
		n.group, n.timerAt, n.applied = g, group.Never, markIndex(n.mark)
		if n.member != nil && !n.member.started {
			n.member.begin()
		}
		n.step(func(*group.Group) {})
	}
}

// input runs an action in the node's process, once that is not paused.
func (n *node) input(do func()) {
	if n.paused {
		n.backlog = append(n.backlog, do)
	} else if n.up {
		do()
	}
}

// later schedules an action for the present Group only.
func (n *node) later(delay time.Duration, do func()) {
	run := n.run
	n.w.after(delay, func() {
		n.input(func() {
			if n.run == run {
				do()
			}
		})
	})
}

func (n *node) receive(from *node, data []byte) {
	if n.group == nil && group.Opens(data) && (n.member == nil || !n.member.started) {
		n.start()
	}
	n.step(func(g *group.Group) {
		if err := g.Receive(n.now(), from.name, data); err != nil {
			n.w.failf("%s cannot read a message from %s: %w", n.name, from.name, err)
		}
	})
}

// step gives the Group an input, checks the invariants, and does what it asks.
func (n *node) step(input func(*group.Group)) {
	g := n.group
	if g == nil {
		return
	}
	input(g)
	if n.group != g || !n.check(g.Err()) {
		return
	}
	n.w.checker.observe(n)
	if n.member != nil {
		n.member.observe(g.Summary())
	}
	n.w.network.send(n, g.Outbox())
	if left := n.whenLeft; left != nil && g.Left() {
		n.w.checker.left(n)
		left()
		return
	}
	if at := g.Deadline(); at < n.timerAt {
		n.timerAt = at
		n.later(time.Duration(float64(at-n.now())/n.rate)+time.Microsecond/2, func() {
			if n.timerAt == at {
				n.timerAt = group.Never
				n.step(func(g *group.Group) { g.Tick(n.now()) })
			}
		})
	}
	n.scheduleSync()
	n.scheduleTask()
	n.scheduleSpeculation()
	if n.group == g && g.NextInquiry() {
		n.inquire()
	}
}

// propose returns the group's refusal, if there is one.
func (n *node) propose(term id.Term, data []byte) (err error) {
	n.step(func(g *group.Group) { err = g.Propose(n.now(), term, data) })
	return err
}

func (n *node) diskDelay() time.Duration {
	if n.w.now < n.slowUntil {
		return n.w.upTo(time.Second)
	}
	return n.w.upTo(4 * time.Millisecond)
}

func (n *node) scheduleSync() {
	point, due := n.group.Unsynced()
	if !due || n.syncing {
		return
	}
	n.syncing = true
	n.later(n.diskDelay(), func() {
		n.syncing = false
		if n.w.Bug != SkipsSyncs || !n.w.formed {
			if !n.check(n.wal.Sync()) {
				return
			}
			n.saved = n.group.Summary().Configuration
			n.w.checker.synced(n)
		}
		n.step(func(g *group.Group) { g.Synced(n.now(), point) })
	})
}

// tidy takes a checkpoint. Without a member to see to it, it also erases what is not wanted.
func (n *node) tidy() {
	if n.group == nil || n.paused || n.busy || !n.check(n.wal.Reclaim()) {
		return
	}
	// Copies are read in some stretches of time and not in others, so that they follow the log in both ways.
	// Only they are, since any input would also make up for a wake-up that a member has failed to ask for.
	if n.w.now/(10*time.Second)%2 == 0 && n.group.Summary().HasCopy {
		n.step(func(g *group.Group) { g.Read(n.now()) })
	}
	if n.group == nil {
		return
	} else if n.member != nil {
		n.member.tidy()
		return
	}
	s := n.group.Summary()
	if (n.mark != nil || n.disk.rotten) && (s.Removed || s.Kind == group.Witness) {
		n.mark = nil
		if !n.check(n.machine.erase()) {
			return
		}
	}
	if s.Removed && n.whenLeft == nil {
		n.drop()
	} else if s.HasCopy && n.checkpoint() {
		n.step(func(g *group.Group) { g.Checkpointed(n.now(), n.mark) })
	}
}

// errNoRoomYet is a checkpoint that may be tried again. The last one still stands.
var errNoRoomYet = errors.New("no room for a checkpoint")

func (n *node) checkpoint() bool {
	mark, err := n.machine.checkpoint()
	if errors.Is(err, errNoRoomYet) {
		n.w.note("no room", "%s", n.name)
		return false
	}
	if n.check(err) {
		n.mark = mark
		n.w.checker.checkDurable(n, n.applied)
		n.w.checker.checkpointed(n)
	}
	return err == nil
}

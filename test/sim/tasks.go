package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// scheduleTask runs the machine's next task, a little after it is handed out, as
// a goroutine of its own would.
func (n *node) scheduleTask() {
	if n.busy {
		return
	}
	task, ok := n.group.NextTask()
	if !ok {
		return
	}
	n.busy = true
	if task.Kind == group.Lead {
		n.w.checker.leads(n, task.Term)
	}
	if task.Kind == group.Fetch {
		if n.mark != nil {
			n.outrun = n.isOutrun()
		}
		n.mark = nil
		n.whenReady(task, func() {
			n.mark = nil
			if n.check(n.machine.close()) {
				n.fetchLater(task.Sources, 2*time.Second)
			}
		})
		return
	}
	n.later(n.diskDelay()/4, func() {
		n.whenReady(task, func() {
			n.busy = false
			n.step(func(g *group.Group) { n.perform(g, task) })
		})
	})
}

func (n *node) whenReady(task group.Task, then func()) {
	if n.member == nil {
		then()
	} else {
		n.member.prepare(task, then)
	}
}

func (n *node) perform(g *group.Group, task group.Task) {
	switch task.Kind {
	case group.Apply:
		n.apply(g, task)
	case group.Lead:
		n.leading = task.Term
		if c, ok := n.machine.(*chain); ok {
			c.lead()
		}
	case group.Follow:
		n.leading = 0
	}
}

func (n *node) apply(g *group.Group, task group.Task) {
	entries, err := group.ReadEntries(n.log(), task.From, task.Through)
	if !n.check(err) || len(entries) == 0 {
		return
	}
	for _, e := range entries {
		if n.member != nil && n.member.volume == nil {
			// The task may be from before the member became a witness.
			if g.Summary().HasCopy {
				n.w.failf("%s is given entry %d while its copy is closed", n.name, e.Index)
			}
			break
		}
		if !n.check(n.machine.apply(e)) {
			return
		}
		n.w.checker.applied(n, e)
		n.applied = e.Index
	}
	g.Applied(n.now(), entries[len(entries)-1].Position())
}

// errSourceFailed ends a copy, and says nothing against the node that makes it.
var errSourceFailed = errors.New("the source of a copy failed")

func (n *node) fetchLater(sources []id.Node, within time.Duration) {
	n.later(n.w.upTo(within), func() { n.step(func(g *group.Group) { n.fetch(g, sources) }) })
}

// fetch does one round of a copy.
func (n *node) fetch(g *group.Group, sources []id.Node) {
	i := slices.IndexFunc(sources, func(name id.Node) bool {
		source := n.w.byName[name]
		return n.w.network.works(n, source) && source.mark != nil && !source.failing
	})
	if i >= 0 && g.Fetching() {
		switch mark, err := n.machine.copyFrom(n.w.byName[sources[i]].machine); {
		case errors.Is(err, errSourceFailed):
		case !n.check(err):
			return
		case mark == nil:
			n.fetchLater(sources, 300*time.Millisecond)
			return
		default:
			n.mark, n.applied, n.outrun = mark, markIndex(mark), false
			n.w.checker.checkDurable(n, n.applied)
			n.w.checker.checkpointed(n)
		}
	}
	if n.mark != nil || n.check(n.machine.close()) {
		n.busy = false
		if n.member != nil {
			n.member.fetched()
		}
		g.Fetched(n.now(), n.mark)
	}
}

// serveClients lets nodes do their chores. Without a service, it also sends work to
// every node that believes that it leads.
func (w *world) serveClients() {
	for _, n := range w.nodes {
		if w.oneIn(30) {
			n.tidy()
		}
		if !w.GroupOnly || !w.clients || n.leading == 0 || n.paused {
			continue
		}
		n.step(func(g *group.Group) {
			if w.oneIn(3) {
				w.checker.beginRead(n)
				g.WantConfirmation(n.now())
				return
			}
			term := n.leading
			n.check(n.machine.(*chain).work(func(data []byte) error { return g.Propose(n.now(), term, data) }))
		})
	}
}

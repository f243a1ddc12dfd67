package sim

import (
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
	delay := n.diskDelay() / 4
	if task.Kind == group.Fetch {
		delay = n.w.upTo(2 * time.Second)
		if n.mark = nil; !n.check(n.machine.Erase()) {
			return
		}
	}
	n.later(delay, func() {
		n.busy = false
		n.step(func(g *group.Group) { n.perform(g, task) })
	})
}

func (n *node) perform(g *group.Group, task group.Task) {
	switch task.Kind {
	case group.Apply:
		n.apply(g, task)
	case group.Lead:
		n.w.checker.leads(n, task.Term)
		n.leading = task.Term
		n.check(n.machine.Lead(task.Term))
	case group.Follow:
		n.leading = 0
		n.check(n.machine.Follow())
	case group.Fetch:
		n.fetch(g, task.Sources)
	}
}

func (n *node) apply(g *group.Group, task group.Task) {
	entries, err := group.ReadEntries(n.log(), task.From, task.Through)
	if !n.check(err) || len(entries) == 0 {
		return
	}
	for _, e := range entries {
		if !n.check(n.machine.Apply(e)) {
			return
		}
		n.w.checker.applied(n, e)
		n.applied = e.Index
	}
	g.Applied(n.now(), entries[len(entries)-1].Position())
}

func (n *node) fetch(g *group.Group, sources []id.Node) {
	i := slices.IndexFunc(sources, func(name id.Node) bool {
		source := n.w.byName[name]
		return n.w.network.works(n, source) && source.mark != nil && !source.failing
	})
	if i >= 0 && g.Fetching() {
		mark, err := n.machine.CopyFrom(n.w.byName[sources[i]].machine)
		if !n.check(err) {
			return
		}
		at, err := group.ParseMark(mark)
		if !n.check(err) {
			return
		}
		n.mark, n.applied = mark, at.Index
		n.w.checker.checkpointed(n)
	}
	g.Fetched(n.now(), n.mark)
}

// serveClients sends work to every node that believes that it leads.
func (w *world) serveClients() {
	for _, n := range w.nodes {
		if w.oneIn(30) {
			n.tidy()
		}
		if !w.clients || n.leading == 0 || n.paused {
			continue
		}
		n.step(func(g *group.Group) {
			if w.oneIn(3) {
				w.checker.beginRead(n)
				g.WantLease(n.now())
				return
			}
			term := n.leading
			n.check(n.machine.Work(func(data []byte) error { return g.Propose(n.now(), term, data) }))
		})
	}
}

package reconcile

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// outlook is where a member says that it is, which nodes it reaches, and how long the app took there.
type outlook struct {
	site     id.Site
	alive    []id.Node
	appTimes status.AppTimes
}

func (r *Reconciler) keepAskingMembers() {
	if len(*r.cfg.Unfit.Load()) > 0 { // This one may not last until the next poll either.
		r.AskMembers()
	}
	for {
		select {
		case <-time.After(fitnessPoll):
			if dozes, _ := r.cfg.Leader.Dozing(); dozes && r.AtRest() { // It would otherwise have been suspended.
				continue
			}
		case <-r.grown:
		case <-r.ctx.Done():
			return
		}
		r.AskMembers()
	}
}

// AskMembers finds those that are up, and so pass for sound in the group, but know that they are not.
// A Reconciler does so by itself, but that of a sleeping service does not last for long enough.
func (r *Reconciler) AskMembers() {
	before, unfit := *r.cfg.Unfit.Load(), map[id.Node]string{}
	ctx, cancel := context.WithTimeout(r.ctx, status.Timeout)
	replies := peer.CallAll[status.Report](ctx, r.cfg.Peers, r.cfg.Group.Status().Nodes(), status.Method, r.cfg.Service)
	cancel()
	outlooks, reports, nodes := map[id.Node]outlook{}, map[id.Node]status.Report{}, r.nodes()
	for _, reply := range replies {
		node, why := reply.Node, reply.Value.Unfit
		if reply.Err == nil {
			outlooks[node] = outlook{reply.Value.Site, reply.Value.Alive, reply.Value.AppTimes}
			if node != r.cfg.Self {
				reports[node] = reply.Value
			}
		}
		// A copy that is arriving may be what makes its disk slow.
		if reply.Err != nil || why == status.SlowDisk && reply.Value.Role == status.RoleCopying {
			why = before[node]
		}
		if why == "" {
			continue
		}
		unfit[node] = why
		if before[node] == "" {
			r.cfg.Record("member-unfit",
				fmt.Sprintf("will replace %s if another node can take its place, because %s", node, why))
		}
	}
	r.outlooks.Store(&outlooks)
	r.noteMemories(reports)
	filled := r.noteDisks(reports)
	moved := !slices.EqualFunc(nodes, r.nodes(), func(a, b catalog.Node) bool { return a.Site == b.Site })
	relinked := r.cfg.Links.look(time.Now(), reports, r.cfg.Peers.Alive)
	if relinked || filled {
		r.settled.Store(false) // or a sleeping service would be suspended before the next step
	}
	if moved || relinked || filled || !maps.Equal(before, unfit) {
		r.cfg.Unfit.Store(&unfit)
		r.cfg.Changed.Broadcast()
	}
}

// nodes lists the cluster. Where a member is, it knows better than a mirror, which may be out of date.
func (r *Reconciler) nodes() []catalog.Node {
	nodes := r.cfg.Catalog.Nodes()
	for name, said := range *r.outlooks.Load() {
		i := slices.IndexFunc(nodes, func(n catalog.Node) bool { return n.Name == name })
		if i >= 0 && said.site != "" && said.site != nodes[i].Site {
			nodes = slices.Clone(nodes)
			nodes[i].Site = said.site
		}
	}
	record, _ := r.cfg.Catalog.Service(r.cfg.Service.Name)
	if slices.ContainsFunc(nodes, func(n catalog.Node) bool { return n.Refuses(record.Tenant) }) {
		nodes = slices.Clone(nodes)
		for i, n := range nodes { // To this service, such a node is as one that is drained.
			nodes[i].Draining = n.Draining || n.Refuses(record.Tenant)
		}
	}
	return nodes
}

// askIfMoved asks the members at once if the mirror has begun to have one at another site than the group has.
func (r *Reconciler) askIfMoved() {
	nodes, ask := r.cfg.Catalog.Nodes(), false
	for _, m := range r.cfg.Group.Status().Members {
		if site := PresentSite(nodes, m); site != m.Site && site != r.doubted[m.Node] {
			r.doubted[m.Node], ask = site, true
		}
	}
	if ask {
		r.AskMembers()
	}
}

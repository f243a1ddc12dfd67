package queue

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// isSecured reports whether f+1 sites that answer are known to have a request as it is now.
func (v view) isSecured(e *entry) bool {
	chosen := v.choose(e.holders, nil)
	isSilent := func(node id.Node) bool { c, _ := v.find(node); return !c.answers }
	return len(chosen) == v.copies && v.sum(chosen) == e.copiedTo && !slices.ContainsFunc(chosen, isSilent)
}

// Exposed returns the nodes that hold requests of a service which the loss of f sites could take, and those that are
// up and have not said. A node that is down is left out, since the other holders of its requests speak for those.
func (q *Queue) Exposed(ctx context.Context, name string) (holders []Depth, silent []id.Node) {
	nodes := q.cfg.Nodes()
	for i, r := range q.callAll(ctx, namesOf(nodes), depthsMethod, &message{service: id.Service{Name: name}}) {
		var depths map[string]Depth
		if r.err != nil && q.cfg.Peers.Answers(nodes[i].Name) {
			silent = append(silent, nodes[i].Name)
		} else if json.Unmarshal([]byte(r.text), &depths) == nil && depths[name].Exposed > 0 {
			d := depths[name]
			d.Node, d.Site = nodes[i].Name, nodes[i].Site
			holders = append(holders, d)
		}
	}
	return holders, silent
}

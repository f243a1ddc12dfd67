package operator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// outputTimeout allows for a whole log on a slow link.
const outputTimeout = 10 * time.Second

// OutputRequest asks a member for the batches of its service's log that have unseen lines, and do not end before Since.
type OutputRequest struct {
	Service id.Service
	Seen    applog.Seen
	Since   time.Time
}

// Output returns the batches with unseen lines, from all of a service's members that answer.
func (cl *Client) Output(ctx context.Context, name string, seen applog.Seen) ([]applog.Batch, error) {
	c, err := cl.collect(ctx, name)
	if err != nil {
		return nil, err
	}
	nodes := slices.Collect(maps.Keys(c.Reports))
	return GatherOutput(ctx, cl.Peers, nodes, OutputRequest{Service: c.Record.ID, Seen: seen}), nil
}

// GatherOutput asks some nodes, and adds what they send to the request's Seen. Their logs are mostly the same,
// so it asks one after another, the nearest first.
func GatherOutput(ctx context.Context, peers *peer.Mesh, nodes []id.Node, r OutputRequest) (batches []applog.Batch) {
	byDistance := func(a, b id.Node) int { return int(peers.RTT(a) - peers.RTT(b)) }
	for _, node := range slices.SortedFunc(slices.Values(nodes), byDistance) {
		ctx, cancel := context.WithTimeout(ctx, outputTimeout)
		sent, _ := peer.CallJSON[[]applog.Batch](ctx, peers, node, MethodOutput, r) // The others make up for it.
		cancel()
		batches = append(batches, r.Seen.AddNew(sent)...)
	}
	return batches
}

package peer

import (
	"context"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
)

// Result is one node's part in [CallAll].
type Result[Reply any] struct {
	Node  id.Node
	Value Reply
	Err   error
}

// CallAll is [CallJSON] to several nodes at once. The results are in the order of the nodes.
func CallAll[Reply any](ctx context.Context, m *Mesh, nodes []id.Node, method string, req any) []Result[Reply] {
	results := make([]Result[Reply], len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			value, err := CallJSON[Reply](ctx, m, node, method, req)
			results[i] = Result[Reply]{node, value, err}
		})
	}
	calls.Wait()
	return results
}

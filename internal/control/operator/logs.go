package operator

// This is how logs are read until the cluster allows [version.KeptOutput].

import (
	"context"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// LogCursor is the last line that a caller has had from each node. It goes by
// number, so no clock can make it repeat a line or skip one.
type LogCursor map[id.Node]LogPosition

// LogPosition is a line's place in its node's output.
type LogPosition struct {
	Series string `json:"series"`
	Number uint64 `json:"number"`
}

// LogsRequest asks one member for its app's output.
type LogsRequest struct {
	Service id.Service
	After   LogCursor
}

// Logs returns the recent output of all of a service's containers that comes
// after a cursor, oldest first. Each node's lines are in the order of printing.
func (cl *Client) Logs(ctx context.Context, name string, after LogCursor) ([]applog.Line, error) {
	c, err := cl.collect(ctx, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	lines := []applog.Line{}
	for _, r := range peer.CallAll[[]applog.Line](ctx, cl.Peers, c.Asked, MethodLogs, LogsRequest{c.Record.ID, after}) {
		lines = append(lines, r.Value...)
	}
	applog.Sort(lines)
	return lines, nil
}

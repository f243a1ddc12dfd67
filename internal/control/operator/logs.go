package operator

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// LogLine is one line that a service's app printed.
type LogLine struct {
	Node id.Node `json:"node"`
	// Series names the run of lines that Number counts. A node that restarts begins another.
	Series string `json:"series"`
	// Number counts the lines of the series, from 1.
	Number uint64    `json:"number"`
	Time   time.Time `json:"time"`
	// Source says which kind of container printed it.
	Source string `json:"source"`
	Text   string `json:"text"`
}

// LogCursor is the last line that a caller has had from each node. It goes by
// number, so no clock can make it repeat a line or skip one.
type LogCursor map[id.Node]LogPosition

// LogPosition is a line's place in its node's output.
type LogPosition struct {
	Series string `json:"series"`
	Number uint64 `json:"number"`
}

// Advance moves the cursor to a line, and returns how many it has passed over.
func (c LogCursor) Advance(line LogLine) (missed uint64) {
	if last := c[line.Node]; last.Series == line.Series && line.Number > last.Number {
		missed = line.Number - last.Number - 1
	}
	c[line.Node] = LogPosition{line.Series, line.Number}
	return missed
}

// LogsRequest asks one member for its app's output.
type LogsRequest struct {
	Service id.Service
	After   LogCursor
}

// Logs returns the recent output of all of a service's containers that comes
// after a cursor, oldest first. Each node's lines are in the order of printing.
func (cl *Client) Logs(ctx context.Context, name string, after LogCursor) ([]LogLine, error) {
	c, err := cl.collect(ctx, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	lines := []LogLine{}
	for _, r := range peer.CallAll[[]LogLine](ctx, cl.Peers, c.Asked, MethodLogs, LogsRequest{c.Record.ID, after}) {
		lines = append(lines, r.Value...)
	}
	slices.SortStableFunc(lines, func(a, b LogLine) int { return a.Time.Compare(b.Time) })
	return lines, nil
}

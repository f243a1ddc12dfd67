package replica

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
)

// LogLine is one line that a service's app printed.
type LogLine struct {
	Node id.Node `json:"node"`
	// Series names the run of lines that Number counts. A node that restarts begins another.
	Series string `json:"series"`
	app.Line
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

type logsRequest struct {
	Service id.Service
	After   LogCursor
}

// Logs returns the recent output of all of a service's containers that comes
// after a cursor, oldest first. Each node's lines are in the order of printing.
func (h *Host) Logs(ctx context.Context, name string, after LogCursor) ([]LogLine, error) {
	c, err := h.takeCensus(ctx, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	lines := []LogLine{}
	for _, r := range askAll[[]LogLine](ctx, h, c.asked, methodLogs, logsRequest{c.record.ID, after}) {
		lines = append(lines, r.value...)
	}
	slices.SortStableFunc(lines, func(a, b LogLine) int { return a.Time.Compare(b.Time) })
	return lines, nil
}

func (h *Host) localLogs(_ context.Context, r logsRequest) (lines []LogLine, err error) {
	m := h.member(r.Service)
	if m == nil {
		return nil, errNotMember
	}
	last := r.After[h.Self]
	if last.Series != m.outputSeries {
		last.Number = 0
	}
	var latest time.Time
	for _, line := range m.output.After(last.Number) {
		// A clock that was set back must not reorder them. Round drops the monotonic reading.
		if line.Time.Round(0).After(latest) {
			latest = line.Time.Round(0)
		}
		line.Time = latest
		lines = append(lines, LogLine{h.Self, m.outputSeries, line})
	}
	return lines, nil
}

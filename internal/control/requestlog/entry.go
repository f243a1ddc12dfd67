// Package requestlog keeps one gateway's record of what its clients met: each request that failed or was slow, a
// sample of the others, and counts of them all.
//
// It promises that:
//   - A request never waits for the disk. If that hangs, a bounded number of entries wait in memory, and the rest are
//     counted as skipped.
//   - The files are bounded in size and age. Room is taken from whoever has the most, so one tenant's flood does not
//     erase another's history.
//   - An entry holds nothing of a client's but a method and a [Route].
//
// The record is for people to read. It is not synced or replicated, and a crash loses its last seconds.
// [Log.Run] is the only writer of the files.
package requestlog

import (
	"time"

	"github.com/driftwell/driftwell/internal/control/traffic"
	"github.com/driftwell/driftwell/internal/id"
)

// Kind is why a request was recorded.
type Kind string

const (
	// Failed is a status of 500 or more, an error of Driftwell's own, or a response that broke off.
	Failed Kind = "failed"
	// Slow is a wait of a second, or one of 100 ms that is also four times the usual at this gateway.
	Slow Kind = "slow"
	// Sample is any other request.
	Sample Kind = "sample"
)

// Entry is one request.
type Entry struct {
	// Time is when the request arrived, by the wall clock of its gateway.
	Time time.Time `json:"time"`
	Node id.Node   `json:"node"`
	Site id.Site   `json:"site"`
	// Service is NAME/KEY for an instance.
	Service string `json:"service"`
	Kind    Kind   `json:"kind"`
	Route   string `json:"route"`
	Write   bool   `json:"write"`
	Status  int    `json:"status"`
	// Error is the response's Driftwell-Error, or "cut-short".
	Error      string `json:"error,omitempty"`
	WaitMillis Millis `json:"wait_ms"`
	// Stages is set if the app responded.
	Stages   Stages  `json:"stages_ms,omitzero"`
	ServedBy id.Site `json:"served_by,omitempty"`
	// WhyFar says why no nearer copy served the request.
	WhyFar string `json:"why_far,omitempty"`
	// Attempts is set if there were several, and Obstacle says how the last of those that failed did.
	Attempts int    `json:"attempts,omitempty"`
	Obstacle string `json:"obstacle,omitempty"`
	// Skipped counts the service's failed and slow requests since its last entry for which there was no room.
	Skipped int `json:"skipped,omitempty"`
}

// Stages are those of Server-Timing, and Client, which is the time that the bodies took to come and go.
type Stages struct {
	Forwarding Millis `json:"forwarding"`
	Queue      Millis `json:"queue"`
	App        Millis `json:"app"`
	Commit     Millis `json:"commit"`
	Client     Millis `json:"client"`
}

// Millis is a time in milliseconds.
type Millis float64

// MillisOf keeps three decimals, and nothing below zero.
func MillisOf(d time.Duration) Millis { return Millis(max(0, d.Microseconds())) / 1000 }

// PeriodLength is the time that a [Period] covers.
const PeriodLength = 5 * time.Minute

// Period counts all of a service's requests that ended in one stretch of time. Those of one Start add up.
type Period struct {
	Start time.Time `json:"start"`
	traffic.Counts
	Slow          int    `json:"slow,omitempty"`
	LongestMillis Millis `json:"longest_ms"`
}

// Add adds other to p, and shares no memory with it.
func (p *Period) Add(other Period) {
	p.Counts.Add(other.Counts)
	p.Slow += other.Slow
	p.LongestMillis = max(p.LongestMillis, other.LongestMillis)
}

// Owner names a service. A later one of its name is another, and inherits no record.
type Owner struct {
	Tenant  id.Tenant `json:"tenant,omitempty"`
	Service string    `json:"service"`
	// DeployedAs is the incarnation with which the service began. Recoveries and restores in place keep it.
	DeployedAs id.Incarnation `json:"deployed_as,omitempty"`
}

// Position orders one gateway's record. It is the time of recording, in microseconds since 1970, made to rise strictly.
type Position int64

// PositionAt returns the position just before all that was recorded from a time on.
func PositionAt(t time.Time) Position { return Position(t.UnixMicro()) - 1 }

// line is one line of a file. It has either an entry or a period.
type line struct {
	At     Position `json:"at"`
	Entry  *Entry   `json:"entry,omitempty"`
	Period *Period  `json:"period,omitempty"`
}

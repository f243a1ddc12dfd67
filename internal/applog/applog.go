// Package applog is the form in which an app's output is stored and sent: compressed batches of numbered lines.
//
// A line is known by its series and number, so no clock can make a reader repeat one or skip one. Only the node that
// heard the lines packs them, and only the command that shows them unpacks them. The package is pure.
package applog

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/flate"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// maxUnpackedBytes is more than a node ever packs at once.
const maxUnpackedBytes = 4 << 20

// Line is one line that a service's app printed.
type Line struct {
	Node id.Node `json:"node"`
	// Series names the run of lines that Number counts. A node that restarts begins another.
	Series string `json:"series"`
	// Number counts the lines of the series, from 1.
	Number uint64    `json:"number"`
	Time   time.Time `json:"time"`
	// Source says which kind of container printed it, or which job.
	Source string `json:"source"`
	Text   string `json:"text"`
}

// Batch is consecutive lines of one series.
type Batch struct {
	Node   id.Node `json:"node"`
	Series string  `json:"series"`
	Range
	// End is the time of the last line.
	End           time.Time `json:"end"`
	UnpackedBytes int       `json:"unpacked_bytes"`
	Packed        []byte    `json:"packed"`
}

// Pack makes a batch of one or more consecutive lines of one series.
func Pack(lines []Line) Batch {
	var w wire.Writer
	var before int64
	for _, line := range lines {
		micros := line.Time.UnixMicro()
		w.Int(micros - before)
		w.Text(line.Source)
		w.Text(line.Text)
		before = micros
	}
	var packed bytes.Buffer
	_ = flate.StatelessDeflate(&packed, w, true, nil) // It fails only if its writer does.
	first, last := lines[0], lines[len(lines)-1]
	return Batch{
		Node: first.Node, Series: first.Series, Range: Range{first.Number, last.Number},
		End: time.UnixMicro(before), UnpackedBytes: len(w), Packed: packed.Bytes(),
	}
}

// Unpack returns the batch's lines.
func (b Batch) Unpack() (lines []Line, _ error) {
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(b.Packed)), maxUnpackedBytes))
	r := wire.NewReader(data)
	var micros int64
	for number := b.First; number <= b.Last && r.Err() == nil; number++ {
		micros += r.Int()
		lines = append(lines, Line{b.Node, b.Series, number, time.UnixMicro(micros), r.Text(), r.Text()})
	}
	if err = cmp.Or(err, r.Finish()); err != nil {
		return nil, fmt.Errorf("lines %d to %d from %s cannot be read: %w", b.First, b.Last, b.Node, err)
	}
	return lines, nil
}

// Sort puts lines in order of time, but keeps each series in the order of printing, though a clock was set back.
func Sort(lines []Line) {
	type ranked struct {
		Line
		rank time.Time
	}
	slices.SortFunc(lines, func(a, b Line) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Number, b.Number))
	})
	all := make([]ranked, len(lines))
	for i, line := range slices.Backward(lines) {
		all[i] = ranked{line, line.Time}
		if hasNext := i+1 < len(all) && all[i+1].Series == line.Series; hasNext && all[i+1].rank.Before(line.Time) {
			all[i].rank = all[i+1].rank
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return a.rank.Compare(b.rank) })
	for i := range all {
		lines[i] = all[i].Line
	}
}

package app

import (
	"bytes"
	"slices"
	"sync"
	"time"
)

const (
	maxLines     = 1000
	maxLineBytes = 2048
)

// Line is one line that an app printed.
type Line struct {
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

// Output keeps the last lines that a service's containers printed, in bounded
// memory. It is safe for concurrent use, and the zero value is empty.
type Output struct {
	mu      sync.Mutex
	lines   []Line
	partial []byte
}

// Write never fails and never waits, so a flood cannot stall the app.
func (o *Output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for piece := range bytes.Lines(p) {
		text, ended := bytes.CutSuffix(piece, []byte("\n"))
		o.partial = append(o.partial, text[:min(len(text), maxLineBytes-len(o.partial))]...)
		if ended {
			o.lines = append(o.lines[max(0, len(o.lines)+1-maxLines):], Line{time.Now(), string(o.partial)})
			o.partial = o.partial[:0]
		}
	}
	return len(p), nil
}

// Lines returns what is kept, oldest first.
func (o *Output) Lines() []Line {
	o.mu.Lock()
	defer o.mu.Unlock()
	lines := slices.Clone(o.lines)
	if len(o.partial) > 0 {
		lines = append(lines, Line{time.Now(), string(o.partial)})
	}
	return lines
}

package app

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	maxLines     = 1000
	maxLineBytes = 2048
	// maxLinesPerSecond bounds what one stream of output costs its node.
	maxLinesPerSecond = 20_000
	// keptOfFlood is how many of the last lines beyond that are passed on after all. A program gives its error last.
	keptOfFlood = 100
)

// Line is one line that an app printed.
type Line struct {
	// Number counts the lines of one Output, from 1.
	Number uint64    `json:"number"`
	Time   time.Time `json:"time"`
	// Source says which kind of container printed it.
	Source string `json:"source"`
	Text   string `json:"text"`
}

// Output keeps the last lines that a service's containers printed, in bounded
// memory. It is safe for concurrent use, and the zero value is empty.
type Output struct {
	// OnLine, if set before the first line, is given each in order. It must not wait.
	OnLine func(Line)

	mu    sync.Mutex
	lines []Line
	count uint64
}

// From returns a writer for a [Launcher], which takes each write as one line. It
// never fails and never waits.
func (o *Output) From(source string) io.Writer { return sourceWriter{o, source} }

type sourceWriter struct {
	output *Output
	source string
}

func (w sourceWriter) Write(line []byte) (int, error) {
	o := w.output
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count++
	o.lines = append(o.lines[max(0, len(o.lines)+1-maxLines):], Line{o.count, time.Now(), w.source, string(bytes.TrimSuffix(line, []byte("\n")))})
	if o.OnLine != nil {
		o.OnLine(o.lines[len(o.lines)-1])
	}
	return len(line), nil
}

// Shrink keeps only the last lines, that take about so much memory.
func (o *Output) Shrink(bytes int) {
	const lineOverheadBytes = 64
	o.mu.Lock()
	defer o.mu.Unlock()
	first := len(o.lines)
	for ; first > 0 && bytes > 0; first-- {
		bytes -= len(o.lines[first-1].Text) + lineOverheadBytes
	}
	o.lines = slices.Clone(o.lines[first:])
}

// Lines returns what is kept, oldest first.
func (o *Output) Lines() []Line { return o.After(0) }

// After returns the lines that are kept and have a higher number.
func (o *Output) After(number uint64) []Line {
	o.mu.Lock()
	defer o.mu.Unlock()
	later := min(o.count-min(number, o.count), uint64(len(o.lines)))
	return slices.Clone(o.lines[len(o.lines)-int(later):])
}

// Tail returns the text of the last lines.
func (o *Output) Tail(lines int) (texts []string) {
	all := o.Lines()
	for _, line := range all[max(0, len(all)-lines):] {
		texts = append(texts, line.Text)
	}
	return texts
}

// lineWriter turns one stream of output into whole lines of bounded length, with its secrets masked, and passes each
// on in one write. No two streams may share one, or a line of either could land inside a secret of the other.
type lineWriter struct {
	*masker
	to io.Writer

	mu      sync.Mutex
	partial []byte
	rests   []string  // of secrets that may have been cut in two
	second  time.Time // when the present one began
	lines   int       // in that second
	// flood is a ring of the last lines that were too many for that second.
	flood [][]byte
}

// MaskedLines returns a writer that passes a command's output on as a container's is: in lines, with secrets masked.
// flush passes on a last line that has no end.
func MaskedLines(to io.Writer, secrets map[string]string) (_ io.Writer, flush func()) {
	w := newLineWriter(to, secrets)
	return w, w.flush
}

func newLineWriter(to io.Writer, secrets map[string]string) *lineWriter {
	return newMasker(secrets).linesTo(to)
}

func (m *masker) linesTo(to io.Writer) *lineWriter {
	return &lineWriter{masker: m, to: cmp.Or(to, io.Discard)}
}

func (w *lineWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.beginSecondIfDue()
	for piece := range bytes.Lines(p) {
		text, ended := bytes.CutSuffix(piece, []byte("\n"))
		w.partial = append(w.partial, text[:min(len(text), w.keepBytes-len(w.partial))]...)
		if ended {
			w.endLine()
		}
	}
	return len(p), nil
}

// flush passes on a last line that has no end.
func (w *lineWriter) flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.partial) > 0 {
		w.endLine()
	}
	w.endFlood()
}

func (w *lineWriter) endLine() {
	line := w.partial
	w.partial = w.partial[:0]
	excess := w.lines - maxLinesPerSecond
	w.lines++
	if excess < 0 {
		w.passOn(line)
		return
	}
	if excess == 0 {
		w.flood = make([][]byte, keptOfFlood)
		time.AfterFunc(time.Until(w.second.Add(time.Second)), func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.beginSecondIfDue()
		})
	}
	kept := &w.flood[excess%keptOfFlood]
	*kept = append((*kept)[:0], line...)
}

func (w *lineWriter) beginSecondIfDue() {
	if now := time.Now(); now.Sub(w.second) >= time.Second {
		w.endFlood()
		w.second = now
	}
}

// endFlood passes on the last of the lines that were too many, and begins the count afresh.
func (w *lineWriter) endFlood() {
	excess := w.lines - maxLinesPerSecond
	if excess > keptOfFlood {
		_, _ = fmt.Fprintf(w.to, "driftwell: the app prints more than %d lines a second, so some are dropped\n",
			maxLinesPerSecond)
	}
	for i := max(excess-keptOfFlood, 0); i < excess; i++ {
		w.passOn(w.flood[i%keptOfFlood])
	}
	w.lines, w.flood = 0, nil
}

func (w *lineWriter) passOn(line []byte) {
	if len(w.secrets) > 0 {
		line = w.masked(line, &w.rests)
	}
	_, _ = w.to.Write(append(line, '\n')) // a failed log must not stop the app
}

package cli

import (
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/spec"
)

// plainInterval is how often a long phase is mentioned again in plain lines.
const plainInterval = 5 * time.Second

const spinnerWidth = 2

// display shows progress on stderr: as bars on a terminal, and otherwise as
// plain lines that suit a log. It is safe for concurrent use.
type display struct {
	cmd  *cobra.Command
	bars *mpb.Progress // nil without a terminal

	// latest is the phase that was last heard of, which has the spinner.
	latest atomic.Pointer[phase]

	mu     sync.Mutex
	phases map[string]*phase // nil once closed
}

type phase struct {
	bar       *mpb.Bar
	mentioned time.Time
	speed     speed
	detail    atomic.Value // a string, which the bar reads when it is drawn
}

// speedWindow is the least that a rate is averaged over, once there is that much.
const speedWindow = 5 * time.Second

// speed measures how fast a phase has lately been going.
type speed struct{ older, newer reading }

type reading struct {
	at   time.Time
	done int64
}

// describe takes a reading, and returns the amount with its rate and the time left.
func (s *speed) describe(now reading, total int64) string {
	if s.older.done == 0 || now.done < s.older.done {
		s.older, s.newer = now, now
	} else if now.at.Sub(s.newer.at) >= speedWindow {
		s.older, s.newer = s.newer, now
	}
	text, elapsed := amount(now.done, total), now.at.Sub(s.older.at)
	if elapsed < time.Second || now.done == s.older.done {
		return text
	}
	rate := float64(now.done-s.older.done) / elapsed.Seconds()
	text += fmt.Sprintf(", %s/s", spec.FormatSize(int64(rate)))
	if total > now.done {
		text += fmt.Sprintf(", %v left", time.Duration(math.Ceil(float64(total-now.done)/rate))*time.Second)
	}
	return text
}

func newDisplay(cmd *cobra.Command) *display {
	d := &display{cmd: cmd, phases: make(map[string]*phase)}
	if isTerminal(cmd.ErrOrStderr()) && os.Getenv("TERM") != "dumb" {
		d.bars = mpb.New(mpb.WithOutput(cmd.ErrOrStderr()), mpb.WithWidth(32))
	}
	return d
}

func (d *display) show(p operator.Progress) {
	title := p.Phase
	if p.Node != "" {
		title += " (" + string(p.Node) + ")"
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.phases == nil {
		return
	}
	state := d.phases[title]
	if state == nil {
		state = new(phase)
		d.phases[title] = state
	}
	detail := state.speed.describe(reading{time.Now(), p.Done}, p.Total)
	if p.Items {
		detail = fmt.Sprintf(" %d of %d", p.Done, p.Total)
	}
	if d.bars == nil {
		if time.Since(state.mentioned) >= plainInterval {
			if !state.mentioned.IsZero() {
				title += detail
			}
			state.mentioned = time.Now()
			note(d.cmd, "%s", title)
		}
		return
	}
	state.detail.Store(strings.TrimSpace(detail))
	d.latest.Store(state)
	if state.bar == nil {
		state.bar = d.addBar(title, state)
	}
	state.bar.SetTotal(p.Total, false)
	state.bar.SetCurrent(p.Done)
}

// addBar adds a line that shows a bar for as long as its total is known.
func (d *display) addBar(title string, state *phase) *mpb.Bar {
	onlyWithTotal := func(bar mpb.BarFiller) mpb.BarFiller {
		return mpb.BarFillerFunc(func(w io.Writer, s decor.Statistics) error {
			if s.Total <= 0 {
				return nil
			}
			return bar.Fill(w, s)
		})
	}
	// Without it, a phase that has no amount, such as an app's slow start, looks hung.
	onlyLatest := func(frame string) string {
		if d.latest.Load() != state {
			return strings.Repeat(" ", spinnerWidth)
		}
		return frame
	}
	spinner := decor.Meta(decor.Spinner(nil, decor.WC{W: spinnerWidth, C: decor.DindentRight}), onlyLatest)
	return d.bars.AddBar(0, mpb.BarFillerMiddleware(onlyWithTotal),
		mpb.PrependDecorators(spinner, decor.Name(title, decor.WCSyncSpaceR)),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return state.detail.Load().(string) })))
}

func amount(done, total int64) string {
	switch {
	case total > 0:
		return fmt.Sprintf(" %s of %s", spec.FormatSize(min(done, total)), spec.FormatSize(total))
	case done > 0:
		return " " + spec.FormatSize(done)
	default:
		return ""
	}
}

// close leaves the bars as they stand, and gives the terminal back.
func (d *display) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bars != nil {
		d.latest.Store(nil)
		for _, state := range d.phases {
			state.bar.Abort(false)
		}
		d.bars.Wait()
	}
	d.phases = nil
}

// meter returns a writer that shows the bytes written to it as a phase's progress.
func (d *display) meter(phase string, total int64) io.Writer {
	return &operator.Meter{Progress: operator.Progress{Phase: phase, Total: total}, Report: d.show}
}

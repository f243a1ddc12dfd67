package pipeline

import "time"

// A mount with a write log can be cut while the app is writing. Most cuts are then prompt: they wait for no
// running write, and list it instead. Readers are shown none of them, so every few milliseconds a cut is of the
// usual kind. The price is that a failover leaves more writes in doubt. See journal/write-log.md.
const (
	// promptInterval takes the place of cutInterval.
	promptInterval = time.Millisecond
	// quietInterval is the time from one usual cut to the next try at one. That also bounds how often `health` is asked.
	quietInterval = 4 * time.Millisecond
	// A try waits for the running writes for quietPatience. Once tries have failed for quietDelay, one waits as long
	// as ever.
	quietPatience, quietDelay = time.Millisecond, 2 * quietInterval
)

// prompter is the part of a [Pipeline] that decides which cuts are prompt.
type prompter struct {
	allowsPrompt bool
	// quietAt is when the next usual cut is due.
	quietAt time.Duration
}

// AllowPromptCuts says whether the mount can take them for now.
func (p *Pipeline) AllowPromptCuts(allowed bool) { p.allowsPrompt = allowed }

// promptAt returns when the cut that is settling goes ahead as a prompt one.
func (p *Pipeline) promptAt() time.Duration {
	switch {
	case !p.allowsPrompt, p.drains > 0, p.listsFrom > p.shutAt, p.pausedUntil > p.shutAt:
		return Never
	case p.shutAt < p.quietAt:
		return 0
	case len(p.writing) > 0 && p.shutAt < p.quietAt+quietDelay:
		return p.shutAt + quietPatience
	}
	return Never
}

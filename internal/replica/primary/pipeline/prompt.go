package pipeline

import "time"

// A mount with a write log can be cut while the app is writing. Most cuts are then prompt: they wait for no
// running write, and list it instead. Readers are shown none of them, so every few milliseconds a cut is of the
// usual kind. The price is that a failover leaves more writes in doubt. See journal/write-log.md.
const (
	// These take the places of cutInterval and busyInterval.
	promptInterval, busyPromptInterval = time.Millisecond, 4 * time.Millisecond
	// After a usual cut, the next may come after easyInterval if no write happens to be running. That also bounds how
	// often `health` is asked. After quietInterval, cuts try to be usual ones by waiting for the running writes.
	easyInterval, quietInterval = time.Millisecond, 4 * time.Millisecond
	// A try waits for quietPatience. Once tries have failed for quietDelay, one waits as long as ever.
	quietPatience, quietDelay = time.Millisecond, 2 * quietInterval
)

// prompter is the part of a [Pipeline] that decides which cuts are prompt.
type prompter struct {
	allowsPrompt bool
	// usualAt is when the last usual cut began.
	usualAt time.Duration
}

// AllowPromptCuts says whether the mount can take them for now.
func (p *Pipeline) AllowPromptCuts(allowed bool) { p.allowsPrompt = allowed }

// NoteBurst says that the app has written much since the last cut. If a write is running, its answer would wait
// for all of that to be encoded, so a prompt cut is taken now.
func (p *Pipeline) NoteBurst(now time.Duration) {
	if p.allowsPrompt && len(p.writing) > 0 {
		p.WantCut(now)
	}
}

// promptAt returns when the cut that is settling goes ahead as a prompt one.
func (p *Pipeline) promptAt() time.Duration {
	switch since, running := p.shutAt-p.usualAt, len(p.writing) > 0; {
	case !p.allowsPrompt, p.drains > 0, p.listsFrom > p.shutAt, p.pausedUntil > p.shutAt:
		return Never
	case !running && since >= easyInterval:
		return Never
	case since < quietInterval:
		return 0
	case since < quietInterval+quietDelay:
		return p.shutAt + quietPatience
	}
	return Never
}

package pipeline
import "github.com/driftwell/driftwell/internal/lab"

import "time"

// A mount with a write log can be cut while the app is writing. Most cuts are then prompt: they wait for no
// running write, and list it instead. Readers are shown none of them, so every few milliseconds a cut is of the
// usual kind. The price is that a failover leaves more writes in doubt. See journal/write-log.md.
const (
	// These take the places of cutInterval and busyInterval.
	promptInterval, busyPromptInterval = 750 * time.Microsecond, 4 * time.Millisecond
	// After a usual cut, the next may come after easyInterval if no write happens to be running. That also bounds how
	// often `health` is asked. After quietInterval, the gate stays shut until there has been one. Prompt cuts go on
	// meanwhile, so that the writes which finish first need not wait for the last.
	easyInterval, quietInterval = time.Millisecond, 4 * time.Millisecond
)

// prompter is the part of a [Pipeline] that decides which cuts are prompt.
type prompter struct {
	allowsPrompt bool
	// usualAt is when the last usual cut began.
	usualAt time.Duration
	// owesUsual says that there has been a prompt cut since, and staysShut that the gate does until the next usual one.
	owesUsual, staysShut bool
	// shutOnBacklog says that writes were queueing for the app when the gate last shut.
	shutOnBacklog bool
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

// usualDueAt returns when readers are owed a usual cut, even if nothing else waits for one.
func (p *prompter) usualDueAt() time.Duration {
	if !p.owesUsual {
		return Never
	}
	return p.usualAt + lab.D("qi",quietInterval)
}

// promptAt returns when a prompt cut goes ahead of the usual one that is settling.
func (p *Pipeline) promptAt() time.Duration {
	switch since, running := p.shutAt-p.usualAt, len(p.writing) > 0; {
	case !p.allowsPrompt, p.drains > 0, p.listsFrom > p.shutAt, p.pausedUntil > p.shutAt:
		return Never
	case !running && since >= lab.D("ei",easyInterval):
		return Never
	case !p.isUsualOverdue():
		return 0
	}
	if at := max(p.dueAt, max(p.shutAt, p.sealAt)+p.promptGap()); at < p.settledAt() {
		return at
	}
	return Never
}

// isUsualOverdue allows more time under a backlog, since the app has nothing to do during a usual cut.
func (p *Pipeline) isUsualOverdue() bool {
	if p.shutOnBacklog {
		return p.shutAt-p.usualAt >= lab.D("bq",busyInterval)
	}
	return p.shutAt-p.usualAt >= lab.D("qi",quietInterval)
}

func (p *Pipeline) promptGap() time.Duration {
	if p.unshipped > Shippers || p.shutOnBacklog && p.phase == settling {
		return lab.D("bi",busyPromptInterval)
	}
	return lab.D("pi",promptInterval)
}

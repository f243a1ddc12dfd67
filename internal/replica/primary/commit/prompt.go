package commit

import "time"

// A mount with a write log has nothing to flush, so its cuts are short and come more often. It can also be cut while
// the app is writing. Such a prompt cut is taken during a burst, like a database's checkpoint, so that the burst is
// encoded as the app goes. No reader can be shown it, so it releases no response either: every linearizable read would
// then have to wait for the burst to end. See journal/write-log.md.
const (
	// promptInterval is the least time from any cut to a prompt one.
	promptInterval = 750 * time.Microsecond
	// Between two usual cuts the gate is open for at least minOpenTime, or for busyOpenTime while writes queue for the
	// app or cuts for the encoder. A backlog that lasts makes that longer with each cut, up to busyInterval.
	minOpenTime, busyOpenTime = time.Millisecond, 4 * time.Millisecond
)

// prompter is the part of a [Pipeline] that paces the cuts of a mount with a write log.
type prompter struct {
	allowsPrompt bool
	// hasBurst says that there has been one since the last cut began.
	hasBurst bool
	// backlogCuts counts the usual cuts in a row that found writes queueing for the app.
	backlogCuts int
}

// AllowPromptCuts says whether the mount can take them for now.
func (p *Pipeline) AllowPromptCuts(allowed bool) { p.allowsPrompt = allowed }

// NoteBurst says that the app has written much since the last cut.
func (p *Pipeline) NoteBurst(time.Duration) { p.hasBurst = true }

// promptAt returns when a prompt cut is due.
func (p *Pipeline) promptAt() time.Duration {
	at, wanted := p.sealAt+promptInterval, p.allowsPrompt && p.hasBurst && len(p.writing) > 0
	mayList := p.drains == 0 && p.listsFrom <= at
	canSeal := (p.phase == open || p.phase == settling) && p.unshipped <= Shippers
	if wanted && mayList && canSeal {
		return at
	}
	return Never
}

// openTime returns how long the gate is to stay open after a usual cut. The app gets more of the time than cuts take,
// however slow the machine is.
func (p *Pipeline) openTime() time.Duration {
	least := minOpenTime
	if p.hasBacklog() || p.unshipped > Shippers {
		least = min(busyOpenTime*time.Duration(1+p.backlogCuts), busyInterval)
	}
	return max(least, min(p.sealTime*3/2, maxSettle/2), p.slack())
}

// countBacklog is called as the gate shuts for a usual cut.
func (p *Pipeline) countBacklog() {
	p.backlogCuts++
	if !p.hasBacklog() {
		p.backlogCuts = 0
	}
}

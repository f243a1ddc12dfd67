package commit

import (
	"slices"
	"time"
)

// A mount with a write log can be cut while the app is writing. Such a prompt cut lists the running writes and does
// not wait for them. One is taken as soon as a response waits, and during a burst, like a database's checkpoint, so
// that the burst is encoded as the app goes. A usual cut always follows, as readers and backups can use no other.
//
// A client that has its response may read at once, and a live reader must then wait for that usual cut. So with live
// readers, a prompt cut's responses leave only once the usual cut is known to be close behind. That is known by the
// time that the prompt one commits, so nothing need be foreseen. See journal/prompt-responses.md.
const (
	// These are the least times from any cut to a prompt one. With less than responseInterval, too few writes would
	// share an entry.
	burstInterval, responseInterval = 750 * time.Microsecond, 1500 * time.Microsecond
	// While other writes run, a response waits this long for them. If they end, one quiet cut does the work of two.
	companyTime = 500 * time.Microsecond
	// A response may leave up to minLead before a cut that live readers can use. Slow seals raise that, up to maxLead.
	minLead, maxLead = 2500 * time.Microsecond, 10 * time.Millisecond

	// Between two usual cuts the gate is open for at least minOpenTime, or for busyOpenTime while writes queue for the
	// app or cuts for the encoder. A backlog that lasts makes that longer with each cut, up to busyInterval.
	minOpenTime, busyOpenTime = time.Millisecond, 4 * time.Millisecond
	// Each usual cut leaves the app idle for a moment, which it can least afford while writes crowd in it.
	crowdOpenTime = 3 * time.Millisecond
	// While responses leave with prompt cuts it is open for promptOpenTime, or for liveOpenTime with live readers.
	promptOpenTime, liveOpenTime = 10 * time.Millisecond, 3 * time.Millisecond
	// Those get their cut after idleOpenTime already, at any moment when no write is running, since that holds none up.
	idleOpenTime = 500 * time.Microsecond

	// A failover leaves in doubt the writes that the last cut has listed. So no response is worth a cut that lists more
	// than maxListed, as it would on a machine that is short of CPU, where failovers are likeliest.
	maxListed = 4
)

// prompter is the part of a [Pipeline] that paces the cuts of a mount with a write log.
type prompter struct {
	allowsPrompt bool
	// hasLiveReaders is [Config.HasLiveReaders].
	hasLiveReaders bool
	// hasBurst says that there has been one since the last cut began.
	hasBurst bool
	// promptTime is a moving average of how long a prompt seal takes.
	promptTime time.Duration
	// backlogCuts counts the usual cuts in a row that found writes queueing for the app.
	backlogCuts int
	// withheld has the prompt cuts that have committed, and whose responses wait for a usual cut to come close.
	withheld []*cut
}

// AllowPromptCuts says whether the mount can take them for now.
func (p *Pipeline) AllowPromptCuts(allowed bool) { p.allowsPrompt = allowed }

// NoteBurst says that the app has written much since the last cut.
func (p *Pipeline) NoteBurst(time.Duration) { p.hasBurst = true }

// promptAt returns when a prompt cut is due.
func (p *Pipeline) promptAt() time.Duration {
	at := Never
	switch {
	case !p.allowsPrompt, p.next.blocksApp, p.isStarting:
	case p.hasBurst && len(p.writing) > 0:
		at = p.sealAt + burstInterval
	case len(p.next.held) == 0, !p.respondsPromptly(), p.unshipped > 1:
	case p.phase == open, !p.hasLiveReaders: // Once the gate is shut, the usual cut is either near or too far.
		at = p.sealAt + max(responseInterval, 3*p.promptTime, p.slack())
		if len(p.writing) > 0 {
			at = max(at, p.next.awaitsCompanyUntil)
		}
	}
	mayList := p.drains == 0 && p.listsFrom <= at
	canSeal := (p.phase == open || p.phase == settling) && p.unshipped <= Shippers
	if mayList && canSeal {
		return at
	}
	return Never
}

// respondsPromptly reports whether a waiting response is worth a prompt cut.
func (p *Pipeline) respondsPromptly() bool {
	if p.isBusy() || p.listsFrom > p.openedAt || p.wouldListMany() {
		return false
	}
	if !p.hasLiveReaders {
		return true
	}
	// A cut that commits before the usual one is sealed could release nothing. And package visibility finds work that
	// takes no lock only between two usual cuts, so without writes all are usual.
	hasWrites := len(p.writing) > 0 || p.finishedAt > p.openedAt
	return hasWrites && p.commitTime > minLead
}

// wouldListMany does not count the writes for which a usual cut has waited in vain, which are the oldest.
func (p *Pipeline) wouldListMany() bool {
	i := len(p.writing) - 1 - maxListed
	return i >= 0 && (p.writing[i].recordedIn == nil || p.writing[i].listedPromptly)
}

func (p *Pipeline) isBusy() bool { return p.hasBacklog() || p.unshipped > Shippers }

// openTime returns how long the gate is to stay open after a usual cut. The app gets more of the time than cuts take,
// however slow the machine is.
func (p *Pipeline) openTime() time.Duration {
	least := minOpenTime
	switch {
	case p.isBusy():
		least = min(busyOpenTime*time.Duration(1+p.backlogCuts), busyInterval)
	case p.wouldListMany():
		least = crowdOpenTime
	case !p.respondsPromptly():
	case p.hasLiveReaders && len(p.writing) == 0:
		return max(idleOpenTime, p.slack())
	case p.hasLiveReaders:
		least = liveOpenTime
	default:
		least = promptOpenTime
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

// releaseInTurn takes each cut as it commits.
func (p *Pipeline) releaseInTurn(c *cut) {
	if len(c.held) > 0 || !c.prompt {
		p.withheld = append(p.withheld, c)
	}
	if c.prompt && p.hasLiveReaders && !p.isUsualCutClose(c) {
		return
	}
	for _, due := range p.withheld {
		p.revealed = due.version
		p.release(due)
	}
	p.withheld = slices.Delete(p.withheld, 0, len(p.withheld))
}

// isUsualCutClose reports whether one was sealed within maxLead of a cut that has just committed.
func (p *Pipeline) isUsualCutClose(committed *cut) bool {
	i := slices.IndexFunc(p.pending, func(c *cut) bool { return !c.prompt })
	return i >= 0 && p.pending[i].sealedAt-committed.sealedAt <= min(minLead+3*p.sealTime/2, maxLead)
}

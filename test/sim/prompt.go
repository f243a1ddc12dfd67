package sim

// With [Config.WriteLog] a primary's mount offers prompt cuts most of the time, and its app has bursts.

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// prompting is what a primary has really sealed.
type prompting struct {
	// usualVersion is that of the last cut that was not prompt.
	usualVersion id.Version
	wasPrompt    map[id.Version]bool
}

// varyLog comes before each write.
func (p *primary) varyLog() {
	if !p.w.WriteLog {
		return
	}
	p.pipeline.AllowPromptCuts(!p.w.oneIn(20))
	if p.w.oneIn(10) {
		p.pipeline.NoteBurst(p.now())
	}
}

// dawdling returns the longest rest between two entries. Prompt cuts are taken only while the encoder keeps up.
func (p *primary) dawdling() time.Duration {
	if p.w.WriteLog && !p.w.oneIn(10) {
		return time.Millisecond
	}
	return 100 * time.Millisecond
}

// pretendGrowth now and then has a cut pass for that of a large file, so that the app is paced.
func (p *primary) pretendGrowth(madeVersion bool) (bytes int64) {
	if !p.w.WriteLog || !madeVersion || !p.w.oneIn(20) {
		return 0
	}
	p.w.Counts["large file"]++
	return p.w.rng.Int64N(16 << 20)
}

func (p *primary) noteSeal(isPrompt bool) {
	if isPrompt {
		p.w.Counts["prompt cut"]++
		p.wasPrompt[p.head.Version()] = true
	} else {
		p.usualVersion = p.head.Version()
	}
}

// checkRelease takes an attempt whose cut has committed. The next read may come at once.
func (p *primary) checkRelease(a *attempt) {
	version, committed := a.state.Version, p.pipeline.Status(p.now()).Committed
	if revealed := p.pipeline.Revealed(committed); revealed < version {
		p.w.failf("linearizability: version %d has been released, and a read would need only %d", version, revealed)
	}
	switch {
	case version > p.usualVersion && p.rules.Live:
		p.w.failf("version %d has been released, and no cut that live readers could use is on its way", version)
	case version > p.usualVersion:
		p.w.Counts["released by a prompt cut"]++
	case committed < p.usualVersion && p.rules.Live && p.wasPrompt[version]:
		p.w.Counts["released ahead of live readers"]++
	}
}

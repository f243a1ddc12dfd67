package appcheck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

const (
	// An app may answer a moment before it lets go of its locks.
	unlockPatience = 2 * time.Second
	unlockPoll     = 20 * time.Millisecond
	// eventPatience is how long a reader that has been stopped may take to say why.
	eventPatience = 10 * time.Second
)

const whoCanVouch = "Samples can refute `readers: live`, but never prove it: the app may cache what they do not " +
	"reach, such as its permissions. Only somebody who knows its code can vouch that it caches nothing. " +
	"Its authors may say that several processes can share its files."

// readLive brings the live reader up to date and asks it the reads. It returns
// no answers once the app has been found unfit for one.
func (t *trial) readLive(ctx context.Context) ([]*answer, error) {
	if t.launcher.Spec.ReaderKind() == spec.ReadersSnapshot {
		t.find(LiveReaders, Failed, "The spec has `scratch`. What a live reader kept there would be a cache that no write reaches, so snapshots stand in.")
	}
	if t.failed(LiveReaders) {
		return nil, nil
	}
	if unlocked, err := t.awaitUnlocked(ctx); err != nil {
		return nil, err
	} else if !unlocked {
		t.find(LiveReaders, Failed, "The app keeps a write lock on its files between requests, as bbolt and SQLite in exclusive mode do, "+
			"so no second process can share them.")
		return nil, nil
	}
	answers := t.askLive()
	if stats := t.live.Stats(); stats.Demotions+stats.Failed > 0 {
		why := t.whyLiveEnded(reader.EventDemoted, reader.EventFailed)
		t.find(LiveReaders, Failed, "A live reader could not stay up: "+why+".")
		if strings.Contains(why, reader.ErrCalledOut.Error()) {
			t.find(SnapshotReaders, Failed, "A second instance tried to reach the outside network, as it started or on a "+
				"sample read. A reader may not answer after that.")
		}
		return nil, nil
	}
	return answers, nil
}

func (t *trial) askLive() (answers []*answer) {
	for _, read := range t.reads {
		req := t.client.build(read, 1)
		req.MaxWait = 2 * t.cfg.Spec.Limits.StartTimeout
		reply, err := t.live.Serve(t.liveFit, req, t.head.Version())
		answers = append(answers, newAnswer(read, reply, err))
	}
	return answers
}

// readLiveAmidWrites asks the live reader at the last cut, if it may be shown that.
func (t *trial) readLiveAmidWrites() []*answer {
	if report, err := locks.ParseReport(t.locks); err != nil || report.WriteHeld() || t.failed(LiveReaders) || t.liveFit.Err() != nil {
		return nil
	}
	return t.askLive()
}

// compareLiveAmidWrites holds a live reader's answers against those of next, which started on the same files.
// Before it believes a difference, it adds to noises what changes in those by request, by the clock or by start.
func (t *trial) compareLiveAmidWrites(ctx context.Context, next *successor, fresh, live []*answer, noises []noise) error {
	describe := func() string {
		for i := range live {
			if d := noises[i].differ(fresh[i], live[i]); d != nil && live[i].status != 0 && !t.excused[i] {
				return d.describe(t.reads[i], "a fresh process", "a live reader on the same files")
			}
		}
		return ""
	}
	if t.failed(LiveReaders) || describe() == "" {
		return nil
	}
	if err := t.learnAllNoise(ctx, next, midWrite, fresh, noises); err != nil {
		return err
	}
	if seen := describe(); seen != "" {
		t.find(LiveReaders, Failed, "In the middle of a write, "+seen+". The app keeps others out by a lock in its memory, "+
			"or recovers only as it starts, so a live reader could show work that is half done.")
	}
	return nil
}

// awaitUnlocked cuts until there is a version that a live reader may be shown.
func (t *trial) awaitUnlocked(ctx context.Context) (bool, error) {
	for deadline := time.Now().Add(unlockPatience); time.Now().Before(deadline); {
		now, err := t.cut(ctx, true)
		if err != nil {
			return false, err
		}
		now.Close()
		if report, err := locks.ParseReport(t.locks); err != nil || !report.WriteHeld() {
			return true, err
		}
		if !notify.Sleep(ctx, unlockPoll) {
			return false, ctx.Err()
		}
	}
	return false, nil
}

func (t *trial) whyLiveEnded(kinds ...string) string {
	for timeout := time.After(eventPatience); ; {
		select {
		case e := <-t.liveEvents:
			if slices.Contains(kinds, e.kind) {
				return e.message
			}
		case <-timeout:
			return "it gave no reason"
		}
	}
}

func (t *trial) compareLive(write, read Sample, d *difference) {
	if d != nil {
		t.find(LiveReaders, Failed, fmt.Sprintf("After %s, %s. The app remembers what it has read, so a live reader would give wrong answers "+
			"and nothing would notice.", write.Request, d.describe(read, "the primary", "a live reader on the same files")))
	}
}

func (t *trial) concludeLive(ctx context.Context) error {
	switch {
	case t.Finding(LiveReaders).Outcome != "":
	case !t.anyShown():
		return t.tryBlanking(ctx)
	case t.gap() != "":
		t.find(LiveReaders, Untested, t.gap())
	case t.live.Stats().Restarts > 0:
		t.find(LiveReaders, Warned, "It answered the samples as the primary did, but may be no faster than a snapshot: "+
			t.whyLiveEnded(reader.EventRestarted)+". "+whoCanVouch)
	default:
		t.find(LiveReaders, Passed, "One reader followed the sample writes, and answered as the primary did. "+whoCanVouch)
	}
	return nil
}

// tryBlanking stands in for sample writes where there are none. It turns every
// byte of the state to zero, which any read that looks at its files must notice.
// The primary is of no use afterwards.
func (t *trial) tryBlanking(ctx context.Context) error {
	before, err := t.readLive(ctx)
	if err != nil {
		return err
	}
	again, restarts := t.askLive(), t.live.Stats().Restarts
	if err := errors.Join(t.primary.Close(), t.mount.Close()); err != nil {
		return err
	}
	if err := t.blank(); err != nil {
		return err
	}
	after := t.askLive()
	noticed := len(before) == 0 || t.live.Stats().Restarts > restarts
	for i := range before {
		var n noise
		n.learn(before[i], again[i])
		noticed = noticed || n.differ(before[i], after[i]) != nil
	}
	if noticed {
		t.find(LiveReaders, Untested, "A live reader ran, but finding a cache takes sample writes that the sample reads "+
			"show. "+whoCanVouch)
	} else {
		t.find(LiveReaders, Failed, "When all of its files were blanked beneath a live reader, no answer changed. Either the app keeps a cache, "+
			"or no sample read shows stored data. Give it sample reads and writes that do.")
	}
	return nil
}

func (s *stage) blank() error {
	files, err := listFiles(s.head)
	if err != nil {
		return err
	}
	now := time.Now().UnixNano()
	for _, inode := range files {
		attr, err := s.head.GetAttr(inode)
		if err := errors.Join(err, s.head.Truncate(inode, 0, now), s.head.Truncate(inode, attr.Size, now)); err != nil {
			return err
		}
	}
	return errors.Join(s.seal(), s.commit(true))
}

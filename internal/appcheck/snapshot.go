package appcheck

import (
	"context"
	"fmt"

	"github.com/driftwell/driftwell/internal/spec"
)

// excuse reports whether a fresh process answers a read differently for a reason that rules out
// readers, and need not rule out replication. That read can then show nothing more.
func (t *trial) excuse(i int, write Sample, s sighting) bool {
	d := s.noise.differ(s.primary, s.fresh)
	if d == nil || write.isCommand() { // A database recovers at every start, which must not excuse a lost row.
		return false
	}
	read := t.reads[i]
	seen := fmt.Sprintf("After %s, %s. ", write.Request, d.describe(read, "the app", "a second instance on its files"))
	switch {
	case t.treatedAsStranger(read, s):
		t.find(SnapshotReaders, Failed, seen+"That is how the app treats a cookie or token that it does not know. It keeps its sessions "+
			"outside its replicated files, as in memory, so readers would log its users out.")
		t.find(StateInside, Warned, fmt.Sprintf("Its sessions are not replicated, so a failover, a move or sleep logs "+
			"users out. What %s shows to a user could not be tested.", read.Request))
	// The write did reach the files, since a process that starts on the earlier ones answers otherwise.
	case s.recovered && s.noise.differ(s.fresh, s.others[0]) != nil:
		t.find(SnapshotReaders, Failed, seen+"The second instance changed its files as it started. Such recovery is right after a crash, "+
			"but a reader would show it although nothing had crashed.")
		t.find(StateInside, Warned, seen+"That is harmless if it is the app's recovery from a crash. If it is data that has gone missing, "+
			"a failover would lose it too.")
	default:
		return false
	}
	t.find(WritesFirst, Untested, fmt.Sprintf("A fresh process does not answer %s as the app does, "+
		"and a write that is late or lost would look the same.", read.Request))
	t.excused[i] = true
	return true
}

// treatedAsStranger reports whether the fresh process answered as the primary does to forged credentials.
func (t *trial) treatedAsStranger(read Sample, s sighting) bool {
	if t.client.asksAlike(t.client.asStranger(), read) {
		return false // The read has no credentials.
	}
	stranger := t.client.asStranger().send(t.primary, read, 1)
	if s.noise.differ(stranger, t.client.send(t.primary, read, 1)) == nil {
		return false // The user now gets the same, as when a job has finished an index.
	}
	if stranger.status != s.primary.status {
		return stranger.status == s.fresh.status
	}
	return s.drift.differ(stranger, s.primary) != nil && s.drift.differ(stranger, s.fresh) == nil
}

// tryRestart looks for what every start saves in a disposable file, and the reads then show. Two
// processes on the same files agree about a count of starts, and one that follows another does not.
func (t *trial) tryRestart(ctx context.Context) error {
	if len(t.cfg.Spec.Disposable) == 0 {
		return nil
	}
	now, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer now.Close()
	var first, again, following []*answer
	if err := t.withSuccessor(ctx, now, asReader, func(next *successor) (err error) {
		first, again = t.readAll(next.App), t.readAll(next.App)
		if err = t.restart(ctx, next, afterAnswer); err == nil {
			following = t.readAll(next.App)
		}
		return err
	}); err != nil {
		return err
	}
	second, err := t.readFresh(ctx, now, asReader)
	if err != nil {
		return err
	}
	for i, read := range t.reads {
		var n noise
		n.learn(first[i], again[i])
		n.learn(first[i], second[i])
		if d := n.differ(first[i], following[i]); d != nil {
			t.find(SnapshotReaders, Warned, d.describe(read, "one start", "the next")+". A reader counts as a start, so it would "+
				"show a value that the primary does not have. A file under `disposable` may hold data.")
		}
	}
	return nil
}

// concludeSnapshots also passes what it finds on to live readers, which must meet the same conditions.
func (t *trial) concludeSnapshots(context.Context) error {
	t.pass(SnapshotReaders, "A second instance answered as the app did after each write, and left its files alone.")
	if outcome := t.Finding(SnapshotReaders).Outcome; outcome == Warned || outcome == Failed {
		t.find(LiveReaders, outcome, "A live reader must meet all the conditions of a snapshot reader.")
	}
	return nil
}

// recommend never chooses live readers. They are wrong for an app that caches anything at all, such as its
// permissions, and samples reach only a part of an app. A snapshot reader is a new process, and so has no old cache.
func (r *Report) recommend() {
	unsafe := r.MayLoseData() || r.Finding(PureReads).Outcome.worseThan(Warned)
	if unsafe || r.Finding(SnapshotReaders).Outcome != Passed {
		r.Readers = spec.ReadersNone
		return
	}
	r.Readers, r.LiveMayStay = spec.ReadersSnapshot, r.Finding(LiveReaders).Outcome == Passed
}

package appcheck

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// syncPatience is for how long an app whose syncs are held may try to answer without them, beyond
	// patienceFactor times as long as its client has needed to get as far.
	syncPatience, patienceFactor = 2 * time.Second, 10

	syncRemedy = "A failover could undo what a client has seen. Have the app sync before it answers, " +
		"or use `hold: output`."
)

// syncTrap lets the app's syncs return at once, unless it is set.
type syncTrap struct {
	*capture.Mount
	// sprung is closed when the trap is no longer set. Until then each sync puts a channel in caught, and waits for it.
	sprung atomic.Pointer[chan struct{}]
	caught chan chan struct{}
	// syncedWrite is set by a write that syncs by itself, and so cannot be held.
	syncedWrite atomic.Bool
}

func newSyncTrap() *syncTrap {
	s := &syncTrap{caught: make(chan chan struct{})}
	s.set()()
	return s
}

func (s *syncTrap) set() (release func()) {
	sprung := make(chan struct{})
	s.syncedWrite.Store(false)
	s.sprung.Store(&sprung)
	return func() { close(sprung) }
}

// AwaitSync implements [container.SyncHolder].
func (s *syncTrap) AwaitSync() error {
	saved := make(chan struct{})
	select {
	case s.caught <- saved:
		<-saved
	case <-*s.sprung.Load():
	}
	return nil
}

// heldWrite is what was seen of one write.
type heldWrite struct {
	// early says that it was answered before any sync had returned, and meanwhile has the reads that were.
	early     bool
	meanwhile []*answer
	// synced has the files as they were at the last sync before the answer.
	synced *volume.View
}

// trySyncs tests the tenant's word that the app shows a change only once it has synced it.
func (t *trial) trySyncs(ctx context.Context) error {
	if t.MayLoseData() {
		t.find(SyncsFirst, Untested, needWholeFiles)
		return nil
	}
	t.round++
	shown := 0
	for _, write := range t.writes {
		changed, err := t.trySync(ctx, write)
		if err != nil {
			return err
		} else if changed {
			shown++
		}
	}
	if shown == 0 {
		t.find(SyncsFirst, Untested, needCommands+" Use {n}, so that a write changes something each time.")
	}
	t.pass(SyncsFirst, fmt.Sprintf("It synced each of %d writes before it showed that to any client.", shown))
	return nil
}

// trySync reports whether the write changed what any read shows.
func (t *trial) trySync(ctx context.Context, write Sample) (changed bool, err error) {
	earlier := t.readAll(t.primary)
	notify.Sleep(ctx, clockPatience) // the cut sees the end of ctx
	before := t.readAll(t.primary)
	held, err := t.holdWrite(ctx, write)
	if err != nil {
		return false, err
	}
	defer held.synced.Close()
	seen, err := t.compare(ctx, held.synced)
	if err != nil {
		return false, err
	}
	for i, read := range t.reads {
		var ticking noise
		ticking.learn(earlier[i], before[i])
		if !t.covered[i].shown() || ticking.differ(before[i], seen[i].primary) == nil {
			continue
		}
		changed = true
		fail := func(format string, args ...any) { t.find(SyncsFirst, Failed, fmt.Sprintf(format, args...)+syncRemedy) }
		if held.early {
			fail("%s ended before any sync had returned. ", write.Request)
		} else if held.meanwhile[i] != nil && ticking.differ(held.meanwhile[i], seen[i].primary) == nil {
			fail("%s showed the effect of %s before any sync had returned. ", read.Request, write.Request)
		} else if d := seen[i].lost(); d != nil {
			fail("After %s, %s. ", write.Request, d.describe(read, "the app", "a fresh process on what it had synced"))
		}
	}
	return changed, nil
}

// holdWrite sends a write, and then the reads, while no sync returns. After that it saves the files at each sync.
func (t *trial) holdWrite(ctx context.Context, write Sample) (held heldWrite, err error) {
	held.synced, err = t.cut(ctx, true)
	if err != nil {
		return held, err
	}
	var asked []*pending
	release := t.syncs.set()
	defer func() {
		release()
		for _, p := range asked {
			<-p.done
		}
	}()
	began, writing := time.Now(), t.begin(write, t.round)
	var first chan struct{}
	select {
	case first = <-t.syncs.caught:
	case <-writing.done:
	}
	for _, read := range t.reads {
		asked = append(asked, t.begin(read, 1))
	}
	patience, cancel := context.WithTimeout(ctx, min(syncPatience+patienceFactor*time.Since(began), commandTimeout/2))
	defer cancel()
	for _, p := range append(asked, writing) {
		notify.Await(patience, p.done)
	}
	for _, reading := range asked {
		held.meanwhile = append(held.meanwhile, reading.soFar())
	}
	held.early, asked = writing.soFar() != nil, append(asked, writing)

	save := func() {
		if err == nil {
			held.synced.Close()
			held.synced, err = t.cut(ctx, true)
		}
	}
	if t.syncs.syncedWrite.Swap(false) { // All later bytes would have waited for its commit.
		held.early, held.meanwhile = false, slices.Repeat([]*answer{nil}, len(t.reads))
		save()
	}
	if first != nil {
		save()
		close(first)
	}
	for err == nil && !notify.Closed(writing.done) {
		select {
		case saved := <-t.syncs.caught:
			save()
			close(saved)
		case <-writing.done:
		}
	}
	if err == nil && t.syncs.syncedWrite.Load() {
		save()
	}
	return held, err
}

// pending is a sample that has been sent to the primary. Its answer may be read once done is closed.
type pending struct {
	done   chan struct{}
	answer *answer
}

func (t *trial) begin(s Sample, n int) *pending {
	p := &pending{done: make(chan struct{})}
	go func() {
		defer close(p.done)
		p.answer = t.client.send(t.primary, s, n)
	}()
	return p
}

// soFar returns nil until there is an answer.
func (p *pending) soFar() *answer {
	if !notify.Closed(p.done) {
		return nil
	}
	return p.answer
}

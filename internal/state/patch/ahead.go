package patch

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// aheadWorkers leaves processors for the app and the mount, which are busy at the same time.
const aheadWorkers = 3

// draft is a part that was made before its cut was sealed.
type draft struct {
	preview *volume.Preview
	done    chan struct{}
	result  encoded
	err     error
}

// await returns the draft's part with that header, unless it could not be made or d is nil.
func (d *draft) await(h Header) (result encoded, ok bool) {
	if d == nil {
		return result, false
	}
	if <-d.done; d.err != nil {
		return result, false
	}
	_, body, compressed, err := split(d.result.part)
	return encoded{join(h, body, compressed), d.result.changes}, err == nil
}

// drafts are those of the next cut, in the order in which their blocks were written.
type drafts struct {
	mu   sync.Mutex
	list []*draft
	// paused is set during an Encode, because the index then lacks the newest sources.
	paused bool
}

// WorkAhead encodes the blocks of a large cut while the head is still being given
// the rest, so that [Encoder.Encode] has little left to do. It lets blocks go by
// while wanted is false, and returns when ctx ends.
func (e *Encoder) WorkAhead(ctx context.Context, head *volume.View, wanted func() bool) {
	var workers errgroup.Group
	workers.SetLimit(min(aheadWorkers, e.options.Workers))
	defer e.drafts.drop()                 // or they would keep an old version's tree in memory
	defer func() { _ = workers.Wait() }() // each draft has its own error
	for ripe := head.Ripe(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ripe:
		}
		if wanted() {
			workers.Go(func() error { e.draftOne(head); return nil })
		}
	}
}

func (e *Encoder) draftOne(head *volume.View) {
	d, index := e.beginDraft(head)
	if d == nil {
		return
	}
	defer close(d.done)
	defer d.preview.Release()
	d.result, d.err = e.encode(d.preview, job{blocks: upTo(d.preview.Len())}, index)
}

func (e *Encoder) beginDraft(head *volume.View) (*draft, *delta.Index) {
	e.drafts.mu.Lock()
	defer e.drafts.mu.Unlock()
	index := e.index.at(head.Version())
	if e.drafts.paused || index == nil {
		return nil, nil
	}
	preview := head.Preview()
	if preview == nil {
		return nil, nil
	}
	d := &draft{preview: preview, done: make(chan struct{})}
	e.drafts.list = append(e.drafts.list, d)
	return d, index
}

// pause begins no more drafts until resume, and returns those that there are.
func (ds *drafts) pause() (begun []*draft) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	begun, ds.list, ds.paused = ds.list, nil, true
	return begun
}

func (ds *drafts) drop() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.list = nil
}

func (ds *drafts) resume() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.paused = false
}

func upTo(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

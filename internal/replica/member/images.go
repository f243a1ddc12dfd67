package member

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
)

// A member looks whether it has the images of earlier releases when it has joined, and then at this
// interval, in case it was cut off during a deploy. If one could not be fetched, it looks again sooner.
const keptImagesInterval, keptImagesRetry = time.Hour, time.Minute

// keptImages fetches the images that a rollback would need. Otherwise they would last only as long as the disks that they were first sent to.
type keptImages struct {
	// due is on the node's clock.
	due atomic.Int64

	mu             sync.Mutex
	stopped, tried bool
	cancel         context.CancelFunc // nil unless a fetch is running
	fetching       sync.WaitGroup
}

// fetchKeptImages never blocks. The copy comes first, so the caller waits until that is whole.
func (r *run) fetchKeptImages() {
	k := &r.keptImages
	if r.node.Clock() < time.Duration(k.due.Load()) {
		return
	}
	record := r.record()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stopped || k.cancel != nil || record.ID != r.ID {
		return
	}
	k.due.Store(int64(r.node.Clock() + keptImagesInterval))
	missing := r.missingImages(record)
	if len(missing) == 0 {
		k.tried = true
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	k.cancel = cancel
	k.fetching.Go(func() {
		defer cancel()
		for _, digest := range missing {
			if r.FreeBytes() < r.node.WantedFreeBytes() { // they must not crowd out a state
				break
			}
			if _, err := r.Sandbox.Image(ctx, digest); err != nil {
				r.logger.Info("the image of an earlier release could not be fetched", "image", digest, "error", err)
				k.due.Store(int64(r.node.Clock() + keptImagesRetry))
			}
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.cancel, k.tried = nil, true
	})
}

func (r *run) missingImages(record catalog.Service) []string {
	return slices.DeleteFunc(slices.Clone(record.KeptImages), r.node.Images.TakesSpace)
}

// awaitsKeptImages reports whether the member lacks some that it has yet to try for. One that cannot be had does not count.
func (r *run) awaitsKeptImages() bool {
	k := &r.keptImages
	k.mu.Lock()
	tried := k.tried
	k.mu.Unlock()
	if tried {
		return false
	}
	record := r.record()
	return record.ID == r.ID && len(r.missingImages(record)) > 0
}

func (k *keptImages) stop() {
	k.mu.Lock()
	k.stopped = true
	if k.cancel != nil {
		k.cancel()
	}
	k.mu.Unlock()
	k.fetching.Wait()
}

package archiver

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestADamagedObjectIsReplacedBeforeADeletion(t *testing.T) {
	for _, pattern := range []string{"services/*/*/snapshots/*base", "services/*/*/segments/*", "images/*"} {
		t.Run(pattern, func(t *testing.T) {
			r := newRig(t)
			a := r.lead()
			r.shipped(a)
			early := testkit.Must(filepath.Glob(filepath.Join(r.dir, "*", pattern)))
			last := r.shipped(a)[2]
			r.settle(a)
			content := testkit.Must(os.ReadFile(early[0]))
			content[len(content)-1]++
			r.must(errors.Join(os.WriteFile(early[0], content, 0o600), a.Secure(t.Context())))
			r.expectRunnable(moment{r.now(), last.text})
		})
	}
}

// watchedStore calls onBase before a base is read.
type watchedStore struct {
	backup.Store
	onBase func()
}

func (s *watchedStore) Open(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	if strings.HasSuffix(name, "base") {
		s.onBase()
	}
	return s.Store.Open(ctx, name)
}

func TestABaseIsReadOnceHoweverManyCallsThatTakes(t *testing.T) {
	r := newRig(t)
	first, giveUp := context.WithCancelCause(t.Context())
	defer giveUp(nil)
	slow, goOn := context.WithCancel(t.Context())
	defer goOn()
	var reads atomic.Int32
	r.store.Store = &watchedStore{r.store.Store, func() {
		reads.Add(1)
		giveUp(ErrPending)
		<-slow.Done()
	}}
	a := r.lead()
	r.shipped(a)
	r.settle(a)
	if err := a.Secure(first); !errors.Is(err, ErrPending) {
		t.Fatalf("before the base was read, the result is %v", err)
	}
	r.shipped(a)
	goOn()
	r.must(a.Secure(t.Context()))
	if reads.Load() != 1 {
		t.Errorf("the base was read %d times", reads.Load())
	}
}

func TestAFullDiskEndsOnlyASnapshotThatKeepsReplacedBlocks(t *testing.T) {
	for writes := range 2 {
		r := newRig(t)
		a := r.lead()
		r.shipped(a)
		r.settle(a)
		uploads := make(chan context.Context, 1)
		r.store.fault.Store(new(func(ctx context.Context, name string) error {
			if strings.HasSuffix(name, "base") {
				r.store.fault.Store(nil)
				uploads <- ctx
				<-ctx.Done()
			}
			return context.Cause(ctx)
		}))
		gone, leave := context.WithCancel(t.Context())
		leave()
		_, _, _ = a.Flush(gone, true) // It only begins the base.
		upload := <-uploads
		r.writes(writes)
		a.Relieve()
		if (upload.Err() != nil) != (writes > 0) {
			t.Errorf("after %d writes, the upload's end is: %v", writes, context.Cause(upload))
		}
	}
}

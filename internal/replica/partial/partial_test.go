package partial

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNoClientWaitsForABlock(t *testing.T) {
	stalled := make(chan struct{})
	_, err := stallRule{stalled: stalled, refusal: ErrNotReady}.run(func() (*exchange.Answer, error) {
		close(stalled)
		<-t.Context().Done()
		return &exchange.Answer{}, nil
	})
	if !errors.Is(err, ErrNotReady) {
		t.Errorf("the error is %v", err)
	}
}

// When the source is lost, the app's read of an absent block fails at once, and the app says so.
func TestAnAnswerThatFollowsAStallIsDropped(t *testing.T) {
	for range 1000 {
		stalled := make(chan struct{})
		answer, _ := stallRule{stalled: stalled, refusal: ErrNotReady}.run(func() (*exchange.Answer, error) {
			close(stalled)
			return &exchange.Answer{Status: http.StatusInternalServerError}, nil
		})
		if answer != nil {
			t.Fatalf("the client got %d", answer.Status)
		}
	}
}

func TestAnEntryArrivesAsItWasApplied(t *testing.T) {
	for _, data := range [][]byte{nil, []byte("cut")} {
		want := driver.Entry{Index: 7, Term: 3, Data: data, Mark: []byte("mark")}
		if got, err := decodeEntry(encodeEntry(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

type fedStore struct{ version atomic.Uint64 }

func (s *fedStore) Version() id.Version { return id.Version(s.version.Load()) }

func (s *fedStore) Await(ctx context.Context, reached func() bool) error {
	return new(notify.Signal).Until(ctx, reached)
}

func TestACopyWhoseFeedFallsBehindTheLeaderStopsAnswering(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var committed, asks atomic.Uint64 // While committed is zero, the leader cannot be reached.
		c, s := &Copy{wasRead: make(chan struct{}, 1)}, new(fedStore)
		c.cfg.AskCommitted = func(context.Context) (id.Version, error) {
			asks.Add(1)
			if committed.Load() == 0 {
				return 0, context.DeadlineExceeded
			}
			return id.Version(committed.Load()), nil
		}
		go c.keepUp(t.Context(), s)
		time.Sleep(time.Minute)
		if asks.Load() > 0 {
			t.Error("it would keep an idle service awake")
		}
		for _, step := range []struct {
			committed, fed uint64
			behind         bool
		}{{5, 5, false}, {0, 5, false}, {9, 5, true}, {9, 9, false}} {
			s.version.Store(step.fed)
			committed.Store(step.committed)
			notify.Wake(c.wasRead)
			time.Sleep(time.Minute)
			if c.behind.Load() != step.behind {
				t.Errorf("at %+v, behind is %t", step, !step.behind)
			}
		}
	})
}

package notify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
)

// The same steps are taken in a chain of lazy contexts and in a chain of the standard library's.
func TestLazyContextsEndAsTheStandardOnesDo(t *testing.T) {
	type key struct{}
	type link struct {
		context.Context
		cancel context.CancelCauseFunc
	}
	standard := func(parent context.Context) link {
		ctx, cancel := context.WithCancelCause(parent)
		return link{ctx, cancel}
	}
	for seed := range uint64(3000) {
		random, root := rand.New(rand.NewPCG(seed, 0)), context.WithValue(t.Context(), key{}, seed)
		got, want := []link{standard(root)}, []link{standard(root)}
		for step := range 12 {
			i := random.IntN(len(got))
			switch random.IntN(8) {
			case 0, 1, 2:
				lazy := WithLazyCancel(got[i].Context)
				got, want = append(got, link{lazy, lazy.Cancel}), append(want, standard(want[i].Context))
			case 3:
				got, want = append(got, standard(got[i].Context)), append(want, standard(want[i].Context))
			case 4:
				cause := []error{nil, fmt.Errorf("step %d", step)}[random.IntN(2)]
				got[i].cancel(cause)
				want[i].cancel(cause)
			case 5:
				if Closed(got[i].Done()) != Closed(want[i].Done()) {
					t.Fatalf("seed %d, step %d: only one of the two is done", seed, step)
				}
			}
		}
		for _, i := range random.Perm(len(got)) {
			cause, wanted := context.Cause(got[i]), context.Cause(want[i])
			if !errors.Is(cause, wanted) || !errors.Is(got[i].Err(), want[i].Err()) || got[i].Value(key{}) != seed {
				t.Fatalf("seed %d: context %d has the cause %v, want %v", seed, i, cause, wanted)
			}
		}
	}
}

func TestAWaitThatRacesWithACancelEnds(t *testing.T) {
	for range 2000 {
		parent := WithLazyCancel(t.Context())
		child := WithLazyCancel(parent)
		var both sync.WaitGroup
		both.Go(func() { <-child.Done() })
		both.Go(func() { parent.Cancel(nil) })
		both.Wait()
		if child.Err() == nil {
			t.Fatal("the context is done, and has no error")
		}
	}
}

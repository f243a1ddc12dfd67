package primary

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Clients retry at once and late, while the app breaks, commits lag, and failovers
// keep any prefix of what was proposed.
func TestPromisesHoldInRandomHistories(t *testing.T) { playRandomHistories(t, false) }

func TestPromisesHoldInRandomHistoriesWithPromptCuts(t *testing.T) { playRandomHistories(t, true) }

func playRandomHistories(t *testing.T, prompt bool) {
	for range 40 {
		seed := rand.Uint64()
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.prompt.Store(prompt)
				h := &history{rig: r, rng: rand.New(rand.NewPCG(seed, 0)), mayHaveRun: map[string]bool{}}
				for range 400 {
					h.step()
				}
				r.failOver()
				h.attempts.Wait()
				h.audit()
			})
		})
	}
}

type history struct {
	*rig
	rng      *rand.Rand
	uris     []string // by key
	attempts sync.WaitGroup

	mu         sync.Mutex
	mayHaveRun map[string]bool // keys with an outcome other than a refusal
	shown      int             // the highest count in any answer
}

func (h *history) step() {
	switch n := h.rng.IntN(100); {
	case n < 25 || len(h.uris) == 0:
		uris := []string{"/broken", "/overdue", "/wedged", "/slow", "/slow", "/"}
		h.uris = append(h.uris, uris[min(h.rng.IntN(20), len(uris)-1)])
		h.write(len(h.uris) - 1)
	case n < 50:
		h.write(max(0, len(h.uris)-1-h.rng.IntN(12)))
	case n < 53:
		h.primary.commits.update(h.primary.commits.pipeline.NoteBurst)
	case n < 60:
		h.watch("", h.get)
	case n < 64:
		h.holdCommits()
	case n < 68:
		h.releaseCommits()
	case n < 71:
		h.commitSome()
		h.failOver()
	case n < 76:
		select {
		case h.finishSlow <- struct{}{}:
		default:
		}
	default:
		<-time.After(time.Duration(h.rng.Int64N(int64(patience) >> h.rng.IntN(5))))
	}
}

func (h *history) commitSome() {
	h.rig.mu.Lock()
	defer h.rig.mu.Unlock()
	kept := h.rng.IntN(len(h.proposed) + 1)
	rest := h.proposed[kept:]
	h.proposed = h.proposed[:kept]
	h.commit()
	h.proposed = rest
}

func (h *history) write(number int) {
	key := strconv.Itoa(number)
	h.watch(key, func() *call { return h.post(key, h.uris[number]) })
}

// watch judges an attempt as soon as it ends. A read has no key.
func (h *history) watch(key string, send func() *call) {
	h.mu.Lock()
	floor := h.shown
	h.mu.Unlock()
	a := send()
	h.attempts.Go(func() {
		<-a.done
		effects := h.effects()
		h.mu.Lock()
		defer h.mu.Unlock()
		if _, refused := errors.AsType[*exchange.Refused](a.err); !refused {
			h.mayHaveRun[key] = true
		}
		if a.err != nil {
			return
		}
		body, _ := a.response.Body.Bytes()
		count, _ := strconv.Atoi(string(body))
		switch {
		case count > len(effects) || key != "" && effects[count] != key:
			h.t.Errorf("I2: key %q was answered %d, and the committed effects are %v", key, count, effects)
		case count < floor && !a.response.Replayed:
			h.t.Errorf("key %q was answered %d after %d had been shown", key, count, floor)
		}
		h.shown = max(h.shown, count)
	})
}

// effects returns the key of each committed write, by the count that it made.
func (h *history) effects() map[int]string {
	view := h.volume.View()
	defer view.Close()
	files, err := view.ReadDir(volume.RootInode, "", 0)
	effects := map[int]string{}
	for i := 0; i < len(files) && err == nil; i++ {
		count, _ := strconv.Atoi(files[i].Name)
		effects[count], err = view.Readlink(files[i].Inode)
	}
	if err != nil {
		h.t.Error(err)
	}
	return effects
}

func (h *history) audit() {
	ran := map[string]bool{}
	for _, key := range h.effects() {
		if ran[key] {
			h.t.Errorf("key %s ran twice", key)
		}
		ran[key] = true
		if !h.mayHaveRun[key] {
			h.t.Errorf("key %s ran, and was only ever refused", key)
		}
	}
	if h.shown == 0 {
		h.t.Error("nothing was answered")
	}
}

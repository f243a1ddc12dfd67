package ledger

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/testkit"
)

func (r *rig) committedAge() time.Duration {
	view := r.volume.View()
	defer view.Close()
	return testkit.Must(Age(view))
}

// Each key is retried on a queued route, at some time within its lifetime, and that retry then waits for ever.
func TestAForgottenKeyIsNeverCovered(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type retry struct {
			key                   Key
			ranAt, sentAt, sentIn time.Duration // the last is the ledger's age
		}
		r := newRig(t, 1<<30)
		var retries []retry
		var now time.Duration
		t.Repeat(map[string]func(*rapid.T){
			"run": func(*rapid.T) {
				key := Key{Text: fmt.Sprint(len(retries))}
				r.pass(0)
				r.must(r.Put(key, Record{State: AnswerGone}))
				r.commit()
				retries = append(retries, retry{key, now, now, r.committedAge()})
			},
			"pass": func(t *rapid.T) {
				d := rapid.SampledFrom([]time.Duration{time.Second, time.Hour, 7 * time.Hour}).Draw(t, "d")
				for range rapid.IntRange(1, 12).Draw(t, "times") {
					now += d
					r.pass(d)
				}
			},
			"commit": func(*rapid.T) { r.commit() },
			"retry": func(*rapid.T) {
				for i := range retries {
					if now-retries[i].ranAt < r.options.KeepKeys {
						retries[i].sentAt, retries[i].sentIn = now, r.committedAge()
					}
				}
			},
			"fail over, or deploy": func(t *rapid.T) {
				r.options.QueueLifetime = rapid.SampledFrom([]time.Duration{0, 12 * time.Hour}).Draw(t, "lifetime")
				r.failOver()
			},
			"": func(t *rapid.T) {
				for _, q := range retries {
					covers, _ := r.Covers(max(q.sentIn, r.committedAge()-(now-q.sentAt)))
					if covers && testkit.Must(r.Lookup(q.key)).State == Absent {
						t.Fatalf("%+v could run again at %v", q, now)
					}
				}
			},
		})
	})
}

func TestAQueuedWriteIsCoveredForItsLifetime(t *testing.T) {
	r := newRig(t, 1<<30)
	r.options.QueueLifetime = 12 * time.Hour
	r.failOver()
	for hour := range 100 {
		r.pass(time.Hour)
		r.must(r.Put(Key{Text: fmt.Sprint(hour)}, Record{State: AnswerGone}))
		r.commit()
		if covers, _ := r.Covers(max(r.committedAge()-r.options.QueueLifetime, 0)); !covers {
			t.Fatalf("after %d hours, a write expires early", hour)
		}
	}
	acceptedAt := r.committedAge()
	r.pass(100 * time.Hour)
	if covers, _ := r.Covers(acceptedAt); !covers {
		t.Error("the first write after an idle time expires the others that were accepted with it")
	}
}

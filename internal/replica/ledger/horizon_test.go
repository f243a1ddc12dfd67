package ledger

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (r *rig) committedAge() time.Duration { return r.dating().Age }

// coversAge is [Ledger.Covers] for the best stamp that a write of that age can have.
func (r *rig) coversAge(age time.Duration) bool {
	covers, _ := r.Covers(exchange.Stamp{Age: age, Name: r.milestones.orBeginAt(0).last().Name})
	return covers
}

// Each key is retried on a queued route, at some time within its lifetime, and that retry then waits for ever.
func TestAForgottenKeyIsNeverCovered(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type retry struct {
			key                   Key
			ranAt, sentAt, sentIn time.Duration // the last is the ledger's age
			lapsed                bool          // once its key need not have been kept, whatever a later deploy says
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
				retries = append(retries, retry{key, now, now, r.committedAge(), false})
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
					if !retries[i].lapsed {
						retries[i].sentAt, retries[i].sentIn = now, r.committedAge()
					}
				}
			},
			"fail over, or deploy": func(t *rapid.T) {
				r.options.QueueLifetime = rapid.SampledFrom([]time.Duration{0, 12 * time.Hour}).Draw(t, "lifetime")
				r.options.KeepKeys = rapid.SampledFrom([]time.Duration{time.Hour, 16 * time.Hour, 24 * time.Hour}).Draw(t, "keys")
				r.failOver()
			},
			"": func(t *rapid.T) {
				for i, q := range retries {
					retries[i].lapsed = q.lapsed || now-q.ranAt >= r.options.KeepKeys
					covers := r.coversAge(max(q.sentIn, r.committedAge()-(now-q.sentAt)))
					if covers && testkit.Must(r.Lookup(q.key)).State == Absent {
						t.Fatalf("%+v could run again at %v", q, now)
					}
				}
			},
		})
	})
}

func TestAQueuedWriteIsCoveredForItsLifetime(t *testing.T) {
	longest := exchange.StampLife(lifetime) + lifetime // The stamp was as old as a gateway may use.
	r := newRig(t, 1<<30)
	r.options.QueueLifetime = 12 * time.Hour
	r.failOver()
	for hour := range 100 {
		r.pass(time.Hour)
		r.must(r.Put(Key{Text: fmt.Sprint(hour)}, Record{State: AnswerGone}))
		r.commit()
		if !r.coversAge(max(r.committedAge()-longest, 0)) {
			t.Fatalf("after %d hours, a write expires early", hour)
		}
	}
	acceptedAt := r.committedAge() - longest
	r.pass(100 * time.Hour)
	if !r.coversAge(acceptedAt) {
		t.Error("the first write after an idle time expires the others that were accepted with it")
	}
}

// A retry is accepted while its key must be remembered, and waits in a queue while a deploy shortens that time.
func TestARetryThatWaitsWhileKeysAreShortenedDoesNotRunAgain(t *testing.T) {
	for _, shorter := range []Options{
		{KeepKeys: time.Hour, QueueLifetime: time.Hour / 2}, {KeepKeys: 12 * time.Hour, QueueLifetime: 6 * time.Hour}, {KeepKeys: time.Hour},
	} {
		r, key := newRig(t, 1<<30), Key{Text: "retried"}
		r.options.QueueLifetime = 12 * time.Hour
		r.failOver()
		r.must(r.Put(key, Record{State: AnswerGone}))
		for range 23 {
			r.pass(time.Hour)
		}
		r.commit()
		acceptedAt := r.committedAge()
		r.options.KeepKeys, r.options.QueueLifetime = shorter.KeepKeys, shorter.QueueLifetime
		for testkit.Must(r.Lookup(key)).State != Absent {
			r.failOver()
			r.pass(time.Minute)
			r.commit()
			if !r.coversAge(r.committedAge() - shorter.QueueLifetime) {
				t.Fatalf("with keys of %v, a write that is within its lifetime expires", shorter.KeepKeys)
			}
		}
		if r.coversAge(acceptedAt) {
			t.Errorf("with keys of %v, the retry runs again", shorter.KeepKeys)
		}
		const closedAt = 12 * time.Hour // The key counts as made when its table was closed.
		due := max(acceptedAt, closedAt+shorter.KeepKeys) + 2*shorter.QueueLifetime
		if took := r.committedAge() - acceptedAt; acceptedAt+took > due+5*time.Minute {
			t.Errorf("with keys of %v, the key was kept for another %v", shorter.KeepKeys, took)
		}
	}
}

// A key ran after the restore, and its retry was queued with a stamp of the lost history. It may come at any time.
func TestALostStampCoversNoKeyThatHasRunSince(t *testing.T) {
	r, key := newQueueingRig(t), Key{Text: "one"}
	restore := r.snapshot()
	r.work(100)
	lost := r.dating().Reading().Stamp
	restore()
	r.must(r.Put(key, Record{State: AnswerGone}))
	for hours := range 150 {
		if covers, _ := r.Covers(lost); covers && testkit.Must(r.Lookup(key)).State == Absent {
			t.Fatalf("the retry runs again after %d hours", hours)
		}
		if covers, _ := r.Covers(r.dating().Reading().Stamp); !covers {
			t.Fatalf("a new write expires after %d hours", hours)
		}
		r.work(1)
	}
	r.expect(key, Absent)
}

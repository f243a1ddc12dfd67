package ledger

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (r *rig) committedAge() time.Duration {
	view := r.volume.View()
	defer view.Close()
	return testkit.Must(Age(view))
}

// dateAgo returns the date that a holder's clock gives a write which it accepted some time ago.
func (r *rig) dateAgo(ago time.Duration) time.Duration {
	_, date := r.Covers(0)
	return namedAfter(max(r.committedAge()-ago, 0), date)
}

// namedAfter rounds an age up to the next that has a date's name.
func namedAfter(age, date time.Duration) time.Duration {
	return exchange.NamedLike(age+exchange.DateNames-1, date)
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
		if covers, _ := r.Covers(r.dateAgo(r.options.QueueLifetime)); !covers {
			t.Fatalf("after %d hours, a write expires early", hour)
		}
	}
	acceptedAt := r.dateAgo(0)
	r.pass(100 * time.Hour)
	if covers, _ := r.Covers(acceptedAt); !covers {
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
			if covers, _ := r.Covers(r.dateAgo(shorter.QueueLifetime)); !covers {
				t.Fatalf("with keys of %v, a write that is within its lifetime expires", shorter.KeepKeys)
			}
		}
		if covers, _ := r.Covers(acceptedAt); covers {
			t.Errorf("with keys of %v, the retry runs again", shorter.KeepKeys)
		}
		if took := r.committedAge() - acceptedAt; took > shorter.QueueLifetime+5*time.Minute {
			t.Errorf("with keys of %v, the key was kept for another %v", shorter.KeepKeys, took)
		}
	}
}

func TestALedgerThatMakesUpALostAgeForgetsNothingEarly(t *testing.T) {
	const lost = 1000 * time.Hour
	r := newRig(t, 1<<30)
	r.options.QueueLifetime = 12 * time.Hour
	r.failOver()
	forgotten, closed, open := Key{Text: "forgotten"}, Key{Text: "closed"}, Key{Text: "open"}
	for i, key := range []Key{forgotten, closed} {
		r.must(r.Put(key, Record{State: AnswerGone}))
		for range 35 - 15*i {
			r.pass(time.Hour)
		}
	}
	r.must(r.Put(open, Record{State: Answered, Answer: []byte("a")}))
	r.commit()
	reached, remembered := r.committedAge()+lost, r.committedAge()-r.header.keyHorizon()
	r.Reach(reached)
	r.pass(time.Minute)
	r.commit()
	r.failOver()
	if age := r.committedAge(); age != reached+1+remembered+time.Minute { // The horizon is just beyond the lost age.
		t.Errorf("the age is %v", age)
	}
	r.expect(forgotten, Absent)
	r.expect(closed, AnswerGone)
	r.expect(open, Answered)
	if covers, _ := r.Covers(lost + time.Hour); covers { // A clock counts back from the present age.
		t.Error("a retry of the forgotten key is covered")
	}
	for testkit.Must(r.Lookup(closed)).State != Absent {
		r.pass(time.Hour)
	}
	if covers, _ := r.Covers(reached); covers {
		t.Error("a retry with the lost history's date runs again")
	}
}

// A key ran after the restore, and its retry was queued with the lost age. The ledger hears of that age at any time before it has reached it.
func TestALostDateCoversNoKeyThatHasRunSince(t *testing.T) {
	const lost = 100 * time.Hour
	for hours := 0; hours < 99; hours += 7 {
		r, key := newRig(t, 1<<30), Key{Text: "one"}
		r.options.QueueLifetime = 12 * time.Hour
		r.failOver()
		r.must(r.Put(key, Record{State: AnswerGone}))
		for range hours {
			r.pass(time.Hour)
		}
		r.Reach(lost)
		for range 50 {
			covers, age := r.Covers(lost)
			if covers && testkit.Must(r.Lookup(key)).State == Absent {
				t.Fatalf("the retry runs again if its date is heard after %d hours", hours)
			}
			if covers, _ := r.Covers(namedAfter(age-r.options.QueueLifetime, age)); !covers && age > lost {
				t.Fatalf("a write that a clock dates within its lifetime expires, if the date is heard after %d hours", hours)
			}
			r.pass(time.Hour)
		}
	}
}

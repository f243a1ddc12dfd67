package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// rig is a ledger on a volume, with the primary's part played by hand.
type rig struct {
	*Ledger
	t       testkit.T
	options Options
	volume  *volume.Volume
	head    *volume.View
	elapsed time.Duration
}

func newRig(t testkit.T, budgetBytes int64) *rig {
	r := &rig{t: t, options: Options{
		KeepKeys: 24 * time.Hour, KeepAnswers: 15 * time.Minute, BudgetBytes: budgetBytes,
		Random: rand.NewChaCha8([32]byte{}),
	}}
	var err error
	r.volume, err = volume.Create(crashdisk.New(1), "v", volume.Options{})
	r.must(err)
	r.failOver()
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatalf("%v", err)
	}
}

// failOver drops what is not committed and opens the ledger as a new primary would.
func (r *rig) failOver() {
	r.volume.Rollback()
	var err error
	r.head, err = r.volume.Head()
	r.must(err)
	r.Ledger, err = Open(r.head, r.options)
	r.must(err)
	r.elapsed = 0
}

func (r *rig) pass(d time.Duration) {
	r.elapsed += d
	r.must(r.Tick(r.elapsed, r.head.Version()+1))
}

func (r *rig) commit() {
	cut, err := r.head.Seal()
	r.must(err)
	if cut != nil {
		r.must(r.volume.Commit(cut.Version(), nil))
		cut.Release()
	}
}

// wait lets time pass a minute at a time, as it does on a service with traffic.
func (r *rig) wait(d time.Duration) {
	for range d / time.Minute {
		r.pass(time.Minute)
		r.commit()
	}
}

func (r *rig) expect(key Key, want State) Record {
	r.t.Helper()
	record, err := r.Lookup(key)
	r.must(err)
	if record.State != want {
		r.t.Fatalf("key %q is in state %d, want %d", key.Text, record.State, want)
	}
	return record
}

func answered(text string) Record {
	return Record{State: Answered, Fingerprint: Fingerprint{1, 2, 3}, Answer: []byte(text)}
}

func TestOnlyCommittedRecordsSurviveAFailover(t *testing.T) {
	r := newRig(t, 1<<30)
	done, running, lost := Key{Text: "done"}, Key{Text: "running"}, Key{Text: "lost"}
	r.must(r.Put(done, answered("201")))
	r.must(r.Put(running, Record{State: Running}))
	r.commit()
	r.must(r.Put(running, answered("too late")))
	r.must(r.Put(lost, answered("never committed")))
	r.failOver()

	if got := r.expect(done, Answered); string(got.Answer) != "201" || got.Fingerprint != (Fingerprint{1, 2, 3}) {
		t.Errorf("replayed %+v", got)
	}
	r.expect(running, Running)
	r.expect(lost, Absent)
}

func TestAnswersExpireBeforeKeys(t *testing.T) {
	r := newRig(t, 1<<30)
	key := Key{Text: "k"}
	r.must(r.Put(key, answered("first")))
	r.wait(15 * time.Minute)
	r.expect(key, Answered)
	r.wait(5 * time.Minute)
	r.expect(key, AnswerGone)

	r.failOver()
	r.must(r.Put(Key{Text: "other"}, answered("somebody else's")))
	r.expect(key, AnswerGone)
	r.wait(24*time.Hour - 20*time.Minute)
	r.expect(key, AnswerGone)
	r.wait(7 * time.Hour)
	r.expect(key, Absent)
}

func TestAForgottenOwnKeyCannotRunAgain(t *testing.T) {
	r := newRig(t, 1<<30)
	old := Key{Text: "old", Own: true, Born: r.head.Version()}
	r.expect(old, Absent)
	r.must(r.Put(old, answered("201")))
	r.wait(20 * time.Minute)
	r.failOver()
	r.expect(old, Stale)
	r.expect(Key{Text: "new", Own: true, Born: r.head.Version()}, Absent)
}

func TestAFullLedgerForgetsNothingEarly(t *testing.T) {
	r := newRig(t, 1<<20)
	var keys []Key
	for !r.Full() {
		keys = append(keys, Key{Text: fmt.Sprint(len(keys))})
		r.must(r.Put(keys[len(keys)-1], Record{State: AnswerGone}))
	}
	if perKey := r.Bytes() / int64(len(keys)); perKey > 50 {
		t.Errorf("%d bytes for each of %d keys", perKey, len(keys))
	}
	r.wait(24*time.Hour - time.Minute)
	for _, key := range keys {
		r.expect(key, AnswerGone)
	}
	r.wait(7 * time.Hour)
	if r.Full() {
		t.Errorf("still full with %d bytes after all keys expired", r.Bytes())
	}
}

func TestLedgerRemembersAsLongAsPromised(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type memory struct {
			record Record
			at     time.Duration
		}
		r := newRig(t, 1<<30)
		model := map[Key]memory{}
		var now time.Duration
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				first, own := rapid.IntRange(0, 2000).Draw(t, "first"), rapid.Bool().Draw(t, "own")
				for i := range rapid.IntRange(1, 300).Draw(t, "count") {
					key := Key{Text: fmt.Sprint(own, first+i), Own: own}
					record := answered(fmt.Sprint(key, now))
					r.must(r.Put(key, record))
					model[key] = memory{record, now}
				}
			},
			"pass": func(t *rapid.T) {
				d := rapid.SampledFrom([]time.Duration{time.Second, 4 * time.Minute, 5 * time.Hour}).Draw(t, "d")
				now += d
				r.pass(d)
			},
			"fail over": func(*rapid.T) { r.commit(); r.failOver() },
		})
		for key, m := range model {
			got, err := r.Lookup(key)
			r.must(err)
			age := now - m.at
			switch {
			case got.State == Answered && !bytes.Equal(got.Answer, m.record.Answer):
				t.Fatalf("%v replays %q, want %q", key, got.Answer, m.record.Answer)
			case got.State != Answered && age < r.options.KeepAnswers:
				t.Fatalf("%v lost its answer after %v", key, age)
			case got.State == Absent && (key.Own || age < r.options.KeepKeys):
				t.Fatalf("%v could run again after %v", key, age)
			}
		}
	})
}

func FuzzHeader(f *testing.F) {
	f.Add((&header{keys: series{{number: 1, closed: true}}, answers: series{{number: 2, start: 9}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var h, again header
		if h.decode(data) != nil {
			return
		}
		if err := again.decode(h.encode()); err != nil || !bytes.Equal(again.encode(), h.encode()) {
			t.Fatalf("header does not survive a round trip: %v", err)
		}
	})
}

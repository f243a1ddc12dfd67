package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

func (r *rig) keys() *bytes.Buffer {
	var keys bytes.Buffer
	r.must(WriteKeys(r.head, &keys))
	return &keys
}

func TestKeysThatRanAfterARestoredMomentAreRolledBack(t *testing.T) {
	const all = 5000
	key := func(i int) Key { return Key{Text: fmt.Sprint(i), Own: i%3 == 0, Born: 1} }
	for _, kept := range []int{0, 1, 700} {
		r := newRig(t, 1<<30)
		var restore func()
		for i := range all {
			if i == kept {
				r.commit()
				restore = r.snapshot()
			}
			r.must(r.Put(key(i), answered("201")))
		}
		later := r.keys()
		restore()
		r.must(r.RollBack(later))
		r.commit()
		r.failOver()
		for i := range all {
			if i < kept {
				r.expect(key(i), Answered)
			} else if r.expect(Key{Text: key(i).Text}, RolledBack).Fingerprint != answered("").Fingerprint {
				t.Fatal("a key has lost its fingerprint")
			}
		}
		r.expect(key(all), Absent)
	}
}

func TestAnotherServicesKeysAreCarriedOverAndHandedOn(t *testing.T) {
	r, other := newRig(t, 1<<30), newRig(t, 1<<30)
	other.options.Random = rand.NewChaCha8([32]byte{1})
	other.failOver()
	r.must(errors.Join(r.Put(Key{Text: "a"}, answered("")), other.Put(Key{Text: "b"}, answered(""))))
	r.commit()
	restore, later := r.snapshot(), other.keys()
	for range 2 {
		restore()
		r.must(r.RollBack(later))
		r.commit()
		r.failOver()
		r.expect(Key{Text: "a"}, Answered)
		r.expect(Key{Text: "b"}, RolledBack)
		r.expect(Key{Text: "c"}, Absent)
		later = r.keys()
	}
}

// The later ledger has run and forgotten keys that the restored one never had (I13).
func TestARestoredLedgerTrustsNoEarlierStamp(t *testing.T) {
	for _, hoursBefore := range []int{0, 5} {
		r := newQueueingRig(t)
		r.work(hoursBefore)
		restore, stamps := r.snapshot(), []exchange.Stamp{r.dating().Reading().Stamp}
		for range 80 {
			r.work(1)
			stamps = append(stamps, r.dating().Reading().Stamp)
		}
		restore()
		r.must(r.ExpireStamps())
		r.commit()
		r.failOver()
		for _, stamp := range stamps {
			if covers, _ := r.Covers(stamp); covers {
				t.Fatalf("a write with the stamp %+v would run", stamp)
			}
		}
		if covers, _ := r.Covers(r.dating().Reading().Stamp); !covers {
			t.Error("a new write would not run")
		}
	}
}

func TestARestoredLedgerNeedsNoMoreRoomAndForgetsNothingEarly(t *testing.T) {
	const perHour, keptHours, restoredAt = 500, 24, 70
	key := func(hour, i int) Key { return Key{Text: fmt.Sprint(hour, "/", i)} }
	for _, moment := range []int{35, 62} {
		r := newRig(t, 1<<30)
		var restore func()
		var usualBytes int64
		for hour := range restoredAt + 30 {
			switch hour {
			case moment:
				restore = r.snapshot()
			case restoredAt:
				beforeStop, afterStop := r.keys(), r.keys()
				restore()
				r.must(errors.Join(r.RollBack(beforeStop), r.RollBack(afterStop), r.ForgetExpired(), r.ExpireStamps()))
				if r.Bytes() > usualBytes*4/3 {
					t.Fatalf("it is restored with %d bytes, and had never taken over %d", r.Bytes(), usualBytes)
				}
				r.commit()
				r.failOver()
			}
			r.pass(time.Hour)
			for i := range perHour {
				r.must(r.Put(key(hour, i), Record{State: AnswerGone}))
			}
			r.commit()
			if hour < restoredAt {
				usualBytes = max(usualBytes, r.Bytes())
				continue
			}
			if r.Bytes() > usualBytes*4/3 {
				t.Fatalf("at hour %d it takes %d bytes, and it had never taken over %d", hour, r.Bytes(), usualBytes)
			}
			for sent := hour - keptHours + 1; sent < restoredAt; sent++ {
				if sent < moment {
					r.expect(key(sent, hour), AnswerGone)
				} else {
					r.expect(key(sent, hour), RolledBack)
				}
			}
		}
	}
}

// A restore adds the last keys at another node, or at least after the volume has been closed.
func TestTheLastKeysOfARestoreNeedNoTableOfTheirOwn(t *testing.T) {
	r := newRig(t, 1<<30)
	r.commit()
	restore := r.snapshot()
	run := func(from, to int) *bytes.Buffer {
		for i := from; i < to; i++ {
			r.must(r.Put(Key{Text: fmt.Sprint(i)}, Record{State: AnswerGone}))
		}
		return r.keys()
	}
	r.must(r.Put(Key{Text: "a gateway's", Own: true, Born: 1}, answered("201")))
	beforeStop, afterStop := run(0, 50), run(50, 55)
	restore()
	r.must(r.RollBack(beforeStop))
	r.commit()
	r.failOver()
	before := r.Bytes()
	r.must(r.RollBack(afterStop))
	if r.Bytes() != before {
		t.Errorf("it has grown from %d bytes to %d", before, r.Bytes())
	}
	r.expect(Key{Text: "54"}, RolledBack)
}

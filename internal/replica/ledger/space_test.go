package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOneClientsLargeAnswersDisplaceOnlyItsOwn(t *testing.T) {
	const budget = 32 << 20
	r, large := newRig(t, budget), Record{State: Answered, Answer: testkit.Noise(1 << 20)}
	key := func(client string, i int) Key { return Key{Text: fmt.Sprint(client, i), Client: client} }
	const writes = 100
	for i := range writes {
		r.pass(time.Second)
		r.must(errors.Join(r.Put(key("neighbour", i), answered("small")), r.Put(key("attacker", i), large)))
		if !r.Admits("neighbour") || r.Bytes() > budget+2<<20 {
			t.Fatalf("after %d large answers the ledger has %d bytes, and admits the neighbour: %v", i+1, r.Bytes(), r.Admits("neighbour"))
		}
	}
	r.commit()
	r.failOver()
	for i := range writes {
		r.expect(key("neighbour", i), Answered)
	}
	r.expect(key("attacker", writes/2), AnswerGone)
	r.expect(key("attacker", writes-1), Answered)
}

func TestAnswersGiveWayBeforeKeys(t *testing.T) {
	r, large := newRig(t, 1<<20), Record{State: Answered, Answer: testkit.Noise(64 << 10)}
	for i := range 100 {
		r.pass(time.Second)
		r.must(r.Put(Key{Text: fmt.Sprint(i), Client: fmt.Sprint(i)}, large))
	}
	r.expect(Key{Text: "0"}, AnswerGone)
	r.expect(Key{Text: "99"}, Answered)
	if r.Full() {
		t.Error("answers have filled the ledger")
	}
}

func TestOneClientCannotFillTheLedgerWithKeys(t *testing.T) {
	r := newRig(t, 4<<20)
	for i := 0; r.Admits("attacker"); i++ {
		r.must(r.Put(Key{Text: fmt.Sprint(i), Client: "attacker"}, Record{State: AnswerGone}))
	}
	for i := range 1000 {
		if !r.Admits("neighbour") {
			t.Fatalf("the neighbour's write %d is refused", i)
		}
		r.must(r.Put(Key{Text: fmt.Sprint("n", i), Client: "neighbour"}, answered("small")))
	}
}

func TestARestoredLedgerHoldsNoOtherFiles(t *testing.T) {
	for _, used := range []bool{false, true} {
		r := newRig(t, 1<<20)
		if used {
			r.must(r.Put(Key{Text: "key"}, answered("answer")))
		}
		r.must(Rebase(r.head))
		r.must(r.dir.replace("ledger.99", []byte("never counted, and never removed")))
		if err := Rebase(r.head); !errors.Is(err, ErrCorrupt) {
			t.Errorf("a file that the header does not list gave %v", err)
		}
	}
}

// A table counts in full from when it is begun, while a client is charged only for its keys.
func TestTablesThatOneClientLeavesEmptyShutNobodyOut(t *testing.T) {
	wasteTables(t, 3<<20, filesPerLifetime)
	wasteTables(t, 4<<20, filesPerLifetime-1)
}

func wasteTables(t *testing.T, budget int64, count int) {
	r, keys := newRig(t, budget), 0
	put := func(client string) {
		keys++
		r.must(r.Put(Key{Text: fmt.Sprint(keys), Client: client}, Record{State: AnswerGone}))
	}
	for range count {
		for before := r.Bytes(); r.Admits("attacker") && r.Bytes()-before < budget/16; {
			before = r.Bytes()
			put("attacker")
		}
		r.pass(r.options.KeepKeys / filesPerLifetime)
	}
	for r.Admits("attacker") {
		put("attacker")
	}
	for i := range 1000 {
		if !r.Admits("neighbour") {
			t.Fatalf("the neighbour's write %d is refused", i)
		}
		put("neighbour")
	}
}

package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOneClientsLargeAnswersDisplaceNone(t *testing.T) {
	const budget = 32 << 20
	r, large := newRig(t, budget), Record{State: Answered, Answer: testkit.Noise(1 << 20)}
	key := func(client string, i int) Key { return Key{Text: fmt.Sprint(client, i), Client: client} }
	const writes = 100
	admitted := 0
	for i := range writes {
		r.pass(time.Second)
		r.must(r.Put(key("neighbour", i), answered("small")))
		if r.Admits("attacker") {
			r.must(r.Put(key("attacker", admitted), large))
			admitted++
		}
		if !r.Admits("neighbour") || r.Bytes() > budget {
			t.Fatalf("after %d large answers the ledger has %d bytes, and admits the neighbour: %v", i+1, r.Bytes(), r.Admits("neighbour"))
		}
	}
	r.commit()
	r.failOver()
	for i := range writes {
		r.expect(key("neighbour", i), Answered)
	}
	for i := range max(admitted, 24) {
		r.expect(key("attacker", i), Answered)
	}
}

func TestAFullLedgerKeepsItsAnswersAndRefusesWritesUntilTheyExpire(t *testing.T) {
	r, large := newRig(t, 1<<20), Record{State: Answered, Answer: testkit.Noise(64 << 10)}
	writes := 0
	for ; r.Admits(fmt.Sprint(writes)) && writes < 100; writes++ {
		r.must(r.Put(Key{Text: fmt.Sprint(writes), Client: fmt.Sprint(writes)}, large))
	}
	r.wait(r.options.KeepAnswers - time.Minute)
	for i := range writes {
		r.expect(Key{Text: fmt.Sprint(i)}, Answered)
	}
	r.wait(r.options.KeepAnswers / 2)
	r.expect(Key{Text: "0"}, AnswerGone)
	if r.Full() {
		t.Error("answers that have expired fill the ledger")
	}
}

// overrun lets as many of 100 writes run at once as a ledger allows, and puts their answers, until it refuses the rest.
func overrun(t *testing.T) (r *rig, admitted []Key) {
	const answerBytes = 64 << 10
	r = newRig(t, 1<<20)
	r.options.AnswerBytes = answerBytes
	r.failOver()
	for len(admitted) < 100 && r.Admits(fmt.Sprint(len(admitted))) {
		for range min(max(r.RoomForAnswers(), 1), 100) {
			admitted = append(admitted, Key{Text: fmt.Sprint(len(admitted))})
			r.must(r.Put(admitted[len(admitted)-1], Record{State: Answered, Answer: testkit.Noise(answerBytes + exchange.MaxHeadBytes)}))
		}
	}
	return r, admitted
}

func TestWritesThatAreAlreadyRunningCannotTakeALedgerFarPastItsBudget(t *testing.T) {
	r, _ := overrun(t)
	r.expect(Key{Text: "0"}, Answered)
	if r.Bytes() > r.options.BudgetBytes*5/4 {
		t.Errorf("the ledger has %d bytes", r.Bytes())
	}
}

func TestEveryWriteThatWasAdmittedHasRoomForItsAnswer(t *testing.T) {
	r, admitted := overrun(t)
	for _, key := range admitted {
		r.expect(key, Answered)
	}
}

// No version of the restored service can show that a key of its source is later than those which were forgotten.
func TestARestoredLedgerKnowsThatItHasForgottenOwnKeys(t *testing.T) {
	for _, forgottenFirst := range []bool{true, false} {
		r, key := newRig(t, 1<<20), Key{Text: "inherited", Own: true}
		r.must(r.Put(key, answered("201")))
		r.wait(5 * time.Minute)
		if forgottenFirst {
			r.wait(time.Hour)
		}
		r.must(Rebase(r.head))
		r.commit()
		r.failOver()
		r.wait(time.Hour)
		r.expect(key, Stale)
		r.expect(Key{Text: "new", Own: true, Born: 1}, Absent)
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

// crowdOut has each client in turn save all the answers that it can, and demands room for a customer's writes.
func crowdOut(t *testing.T, turns int, next func(r *rig, turn int) (client string)) {
	const budget, answerBytes = 16 << 20, 4 << 10
	r, large, keys := newRig(t, budget), Record{State: Answered, Answer: testkit.Noise(answerBytes)}, 0
	for turn := range turns {
		for client := next(r, turn); r.Admits(client); keys++ {
			r.must(r.Put(Key{Text: fmt.Sprint(keys), Client: client}, large))
		}
	}
	if free := budget - r.Bytes(); free < 16*answerBytes {
		t.Errorf("customers are left %d bytes", free)
	}
}

func TestADozenAddressesCannotFillTheLedger(t *testing.T) {
	crowdOut(t, 12, func(_ *rig, turn int) string { return fmt.Sprint(turn) })
}

func TestADozenFailoversDoNotLetOneClientFillTheLedger(t *testing.T) {
	crowdOut(t, 12, func(r *rig, _ int) string {
		r.commit()
		r.failOver()
		return "stranger"
	})
}

func TestManyAddressesCannotFillTheLedger(t *testing.T) {
	if !testkit.KnownBug(t, "customers are left") {
		crowdOut(t, 1000, func(_ *rig, turn int) string { return fmt.Sprint(turn) })
	}
}

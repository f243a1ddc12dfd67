package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/grpc"
	"github.com/driftwell/driftwell/test/promises/record"
)

// soundRecord has one client make each kind of attempt in turn, three times, at a service that keeps every promise.
func soundRecord() *record.Record {
	r := &record.Record{HasLog: true, Staleness: time.Second, KeyLife: time.Hour}
	view := chain.View{Hash: chain.Origin}
	add := func(a attempt) {
		n := len(r.Attempts) + 1
		a.ID, a.Client, a.Token, a.ServedBy, a.Primary = fmt.Sprint("c.", n), "c", "token", "a", "a"
		a.Start, a.End = time.Duration(2*n)*time.Second, time.Duration(2*n+1)*time.Second
		if a.Kind == record.Write || a.Kind == record.Message || a.Kind == record.Call {
			entry := chain.Entry{Write: a.Write, Attempt: a.ID}.After(view.Hash)
			r.Log, view = append(r.Log, entry), chain.View{Length: view.Length + 1, Hash: entry.Hash}
		}
		if shown := view; a.Code == "" && !a.Queued {
			a.View = &shown
		}
		r.Attempts = append(r.Attempts, &a)
	}
	for i := range 3 {
		plain, queued := fmt.Sprint("plain", i), fmt.Sprint("queued", i)
		add(attempt{Kind: record.Write, Write: plain, Status: 200})
		add(attempt{Kind: record.Event, Stream: plain})
		add(attempt{Kind: record.Theft, Write: plain, Status: 422, Code: "key-reused", Body: `{"code": "key-reused"}`})
		add(attempt{Kind: record.Write, Write: queued, Status: 202, Queued: true, Key: queued, Location: "/there"})
		add(attempt{Kind: record.Lookup, Write: queued, Status: 200, Replayed: true})
		add(attempt{Kind: record.Message, Write: fmt.Sprint("message", i)})
		add(attempt{Kind: record.Call, Write: fmt.Sprint("call", i), CallStatus: grpc.OK})

		telling := fmt.Sprint("telling", i)
		reply := fmt.Sprintf(`{"Length": %d, "Hash": "heard"}`, len(r.Heard)+2)
		add(attempt{Kind: record.Write, Write: telling, Shape: chain.Telling, Status: 200, Body: reply})
		r.Heard = append(r.Heard, chain.Entry{Write: telling, Attempt: chain.Begins},
			chain.Entry{Write: telling, Attempt: chain.Place(view.Length, view.Hash), Hash: "heard"})

		due := time.Unix(int64(1000+i), 0)
		run := []chain.JobMark{{Due: due, At: due}, {Due: due, At: due.Add(time.Millisecond), Ends: true}}
		r.JobsSaved, r.JobsPrinted = append(r.JobsSaved, run...), append(r.JobsPrinted, run...)
		r.JobsSucceeded = append(r.JobsSucceeded, due)

		add(attempt{Kind: record.Backup})
		for _, level := range []string{record.Linearizable, record.Session, record.Bounded} {
			add(attempt{Kind: record.Read, Level: level, Status: 200})
		}
	}
	return r
}

func TestASoundRecordBreaksNoRule(t *testing.T) {
	for _, v := range Judge(soundRecord()) {
		if v.Breaches > 0 {
			t.Errorf("%s: %v", v.Name, v.Examples)
		}
	}
}

func TestEveryRuleFindsItsPlantedBreach(t *testing.T) {
	if planted, blind := Doubt(soundRecord()); planted != len(All) || len(blind) > 0 {
		t.Errorf("planted %d breaches for %d rules, and these found nothing: %q", planted, len(All), blind)
	}
}

func TestAClaimThatFailedIsABreach(t *testing.T) {
	r := soundRecord()
	r.Claims = []record.Claim{{What: "it recovers", Held: true}, {What: "it recovers"}}
	verdicts := Judge(r)
	if last := verdicts[len(verdicts)-1]; last.Judged != 2 || last.Breaches != 1 {
		t.Errorf("got %+v", last)
	}
}

func TestAWriteThatOneInstanceLosesIsABreach(t *testing.T) {
	r, lossy := soundRecord(), soundRecord()
	lossy.Log = lossy.Log[:len(lossy.Log)-1]
	r.Instances = map[string]*record.Record{"sound": soundRecord(), "lossy": lossy}
	if v := Judge(r)[0]; v.Promise != 1 || v.Breaches != 1 || !strings.Contains(v.Examples[0], "lossy") {
		t.Errorf("got %+v", v)
	}
}

func brokenPromises(r *record.Record) (numbers []int) {
	for _, v := range Judge(r) {
		if v.Breaches > 0 {
			numbers = append(numbers, v.Promise)
		}
	}
	return numbers
}

func TestOnlyAnInstanceHasAnInstancesExceptions(t *testing.T) {
	unknown := func(kind record.Kind, at time.Duration) attempt {
		return attempt{Kind: kind, Start: at, End: at, Token: "token",
			Status: 404, Code: "unknown-instance", Body: `{"code": "unknown-instance"}`}
	}
	stale := func(level, token string) attempt {
		return attempt{Kind: record.Read, Client: "new", Level: level, Start: time.Hour, End: time.Hour, Token: token,
			Status: 200, ServedBy: "a", Primary: "a", View: &chain.View{Hash: chain.Origin}}
	}
	for name, test := range map[string]struct {
		attempt               attempt
		ofService, ofInstance []int
	}{
		"no token":                        {stale(record.Eventual, ""), []int{34}, nil},
		"a stranger's stale session read": {stale(record.Session, "token"), nil, []int{16}},
		"unknown before the first answer": {unknown(record.Read, 0), []int{34}, nil},
		"unknown after it":                {unknown(record.Read, time.Hour), []int{34, 170}, []int{170}},
		"unknown to a write":              {unknown(record.Write, 0), []int{34}, []int{34}},
	} {
		for ofInstance, want := range map[bool][]int{false: test.ofService, true: test.ofInstance} {
			r := soundRecord()
			r.OfInstance, r.Attempts = ofInstance, append(r.Attempts, &test.attempt)
			if got := brokenPromises(r); !slices.Equal(got, want) {
				t.Errorf("%s (of an instance: %t) breaks %v, want %v", name, ofInstance, got, want)
			}
		}
	}
}

func TestARunThatWasRolledBackCountsForItsTime(t *testing.T) {
	r := soundRecord()
	lost := r.JobsSaved[0]
	lost.At = lost.At.Add(time.Microsecond)
	r.JobsPrinted = []chain.JobMark{lost}
	if got := brokenPromises(r); !slices.Equal(got, []int{129}) {
		t.Errorf("it breaks %v", got)
	}
}

func TestAQueuedWriteEndsOnlyForACause(t *testing.T) {
	fault := func(end time.Duration) func(*record.Record) {
		return func(r *record.Record) { r.Faults = []*record.Fault{{End: end}} }
	}
	command := func(verb string) func(*record.Record) {
		return func(r *record.Record) { r.Operations = []record.Operation{{Args: []string{verb}}} }
	}
	for state, cause := range map[string]func(*record.Record){
		"in-doubt":    fault(time.Hour + 1),
		"no-answer":   fault(0),
		"orphaned":    command("delete"),
		"rolled-back": command("restore"),
		"expired":     func(r *record.Record) { r.KeyLife = time.Second },
		"app-failed":  func(r *record.Record) { r.Attempts[len(r.Attempts)-1].Shape = chain.Busy },
	} {
		r := soundRecord()
		r.Attempts = append(r.Attempts, &attempt{Kind: record.Write, Write: "lost", Key: "lost", Token: "token",
			Status: 202, Queued: true, Location: "/there", Start: time.Hour, End: time.Hour + time.Second})
		r.Listed = map[string]string{"lost": state}
		fault(time.Second)(r)
		if got := brokenPromises(r); !slices.Equal(got, []int{43}) {
			t.Errorf("%s, long after the only fault, breaks %v", state, got)
		}
		cause(r)
		if got := brokenPromises(r); got != nil {
			t.Errorf("%s, with its cause, breaks %v", state, got)
		}
	}
}

package check_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// faultlessRecord is 6,000 requests a second, each taking up to 100 ms, in the order that they end.
func faultlessRecord(attempts int) *load.Record {
	r := &load.Record{Header: load.Header{Level: "linearizable", Gateways: []load.Gateway{{Site: "west"}}, Bare: true}, Complete: true}
	skew := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 10, 9999)
	stalls := map[int64]load.Stall{}
	for i := range attempts {
		at, id := time.Duration(i)*time.Second/6000, int64(skew.Uint64())
		a := load.Attempt{
			Request: uint32(i + 1), Client: uint32(i % 1000), Traits: load.Timed | load.InSession | load.Fits, Status: 200,
			Due: at, Sent: at, Done: at + rand.N(100*time.Millisecond),
		}
		s := stalls[id]
		s.ID = id
		if i%5 == 0 {
			a.Kind, a.Print = load.Write, rand.Uint32()
			s.Count, s.Latest = s.Count+1, append([]uint32{a.Print}, s.Latest[:min(len(s.Latest), 2)]...)
			stalls[id] = s
			r.Final = append(r.Final, load.Booking{Ticket: int64(len(r.Final) + 1), Stall: id, Sequence: s.Count, Request: a.Request, Print: a.Print})
		} else {
			a.Stalls = []load.Stall{s}
		}
		a.Ticket = int64(len(r.Final))
		r.Attempts = append(r.Attempts, a)
	}
	slices.SortFunc(r.Attempts, func(a, b load.Attempt) int { return cmp.Compare(a.Done, b.Done) })
	return r
}

func BenchmarkThreeMillionAttempts(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		r := faultlessRecord(3_000_000)
		b.StartTimer()
		report, err := check.Record(b.Context(), r, check.Options{})
		if err != nil {
			b.Fatal(err)
		}
		if err := report.Err(); err != nil {
			b.Fatal(err)
		}
	}
}

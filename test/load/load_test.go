package load

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"
)

func savedRecord(t testing.TB, attempts int) (Record, []byte) {
	t.Helper()
	want := Record{
		Header: Header{Seed: 7, Level: "session", Gateways: []Gateway{{"west", "http://w"}}},
		Notes:  []Note{{time.Second, "killed west"}}, Final: []Booking{{Ticket: 1, Stall: 2, Sequence: 3}}, Complete: true,
	}
	path := filepath.Join(t.TempDir(), "record")
	r, err := newRecorder(path, want.Header)
	if err != nil {
		t.Fatal(err)
	}
	r.note(want.Notes[0])
	for i := range attempts {
		a := Attempt{Request: uint32(i + 1), Status: 200, Stalls: []Stall{{ID: 2, Count: int64(i), Latest: []uint32{9}}}}
		want.Attempts = append(want.Attempts, a)
		r.add(a)
	}
	if err := r.close(want.Final, true); err != nil {
		t.Fatal(err)
	}
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return want, file
}

func TestRecordIsReadBackWholeOrNotAtAll(t *testing.T) {
	want, file := savedRecord(t, 2*attemptsPerPart+1)
	if got, err := readRecord(bytes.NewReader(file)); err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("the record changed (%v)", err)
	}
	for _, size := range []int{0, len(file) / 2, len(file) - 1} {
		if _, err := readRecord(bytes.NewReader(file[:size])); err == nil {
			t.Errorf("%d of %d bytes passed for a record", size, len(file))
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	_, file := savedRecord(f, 3)
	f.Add(file)
	f.Fuzz(func(_ *testing.T, file []byte) { _, _ = readRecord(bytes.NewReader(file)) })
}

func TestArrivalsFollowDemand(t *testing.T) {
	west, east := &site{name: "west"}, &site{name: "east"}
	w := newWorkload(Config{Seed: 1, Mix: DefaultMix, Demand: func(site string, at time.Duration) float64 {
		switch {
		case at < 10*time.Second:
			return 0
		case site == "west":
			return 4500
		}
		return 1500
	}}, []*site{west, east})

	var requests, writes, fromEast float64
	byStall := map[int64]float64{}
	for p := w.next(0); p.due < 30*time.Second; p = w.next(0) {
		if p.home == nil {
			continue
		}
		n := 1.0
		if p.readBackAt != nil {
			n++
		}
		if requests += n; p.write {
			writes++
		}
		byStall[p.stalls[0]] += n
		if p.home == east {
			fromEast += n
		}
	}
	for name, ratio := range map[string]float64{
		"rate": requests / (20 * 6000), "writes": writes / requests / 0.2, "east": fromEast / requests / 0.25,
	} {
		if math.Abs(ratio-1) > 0.03 {
			t.Errorf("%s is %.3f of what was asked for", name, ratio)
		}
	}
	if share := byStall[1] / requests; share < 0.01 {
		t.Errorf("the busiest stall has only %.4f of the requests", share)
	}
}

// Go's transport resends a keyed request whose reused connection breaks, unless it is kept from it.
func TestEverySendIsAnAttempt(t *testing.T) {
	var arrived atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); arrived.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	r := &Run{ctx: t.Context(), config: Config{AttemptTimeout: time.Minute, Bare: true}}
	r.addGateway(newGateway(t.Context(), 0, Gateway{URL: server.URL}))
	q := r.newRequest(plan{home: r.sites[0], stalls: []int64{1}, write: true, keyed: true})
	send := func() Fate { return r.attempt(q, r.gateways[0], http.Header{}).Fate }

	if first, second := send(), send(); first != Answered || second != Lost || arrived.Load() != 2 {
		t.Errorf("fates %d and %d, from %d sends", first, second, arrived.Load())
	}
	server.Close()
	if fate := send(); fate != NotSent {
		t.Errorf("a refused connection has fate %d", fate)
	}
}

func TestClientsPreferHealthyGatewaysAtHome(t *testing.T) {
	r := &Run{config: Config{Bare: true}}
	for i, site := range []string{"west", "west", "east"} {
		r.addGateway(newGateway(t.Context(), i, Gateway{Site: site}))
	}
	for sick, want := range r.gateways[1:] {
		r.gateways[sick].healthy = false
		for range 20 {
			if got := r.route(r.sites[0]); got != want {
				t.Fatalf("chose gateway %d, want %d", got.index, want.index)
			}
		}
	}
}

func TestAGeneratorThatHasStoodStillProbesAgainBeforeItRoutes(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	r := &Run{ctx: ctx}
	r.pulse.last = time.Now().Add(-minStandstill)
	for i, status := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(pulseInterval)
			w.WriteHeader(status)
		}))
		defer server.Close()
		r.addGateway(newGateway(ctx, i, Gateway{Site: http.StatusText(status), URL: server.URL}))
	}
	defer r.probes.Wait()
	defer cancel()
	if got := r.route(r.sites[0]); got != r.gateways[1] {
		t.Error("a request went to the gateway that began to stop while the generator stood still")
	}
}

func TestAnImpatientClientAbandonsAnAttemptAndKeepsItsKey(t *testing.T) {
	keys := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		keys <- r.Header.Get(keyHeader)
		if len(keys) == 1 {
			<-r.Context().Done()
		}
	}))
	defer server.Close()
	r := &Run{ctx: t.Context(), started: time.Now(), recorder: &recorder{}}
	r.config = Config{AttemptTimeout: time.Hour, Patience: time.Hour, Bare: true, Impatient: true}
	r.addGateway(newGateway(t.Context(), 0, Gateway{URL: server.URL}))
	q := r.newRequest(plan{home: r.sites[0], stalls: []int64{1}, write: true, keyed: true})

	if o := r.pursue(r.newClient(), q, false); o.Fate != Answered || <-keys != q.key || <-keys != q.key {
		t.Errorf("the attempts were %+v", r.recorder.part.Attempts)
	}
}

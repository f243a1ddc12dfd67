package window

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

var seeds = flag.Uint64("seeds", 2, "how many each model is run with")

var near = []time.Duration{0, 10 * ms, 20 * ms}

var services = map[string]service{
	"short of CPU": {cpu: ms, workers: 8, work: ms, trips: near},
	"far away":     {cpu: ms, workers: 8, work: ms, trips: []time.Duration{0, 80 * ms, 170 * ms}},
	"one lock":     {cpu: ms / 10, workers: 1, work: 2 * ms, trips: near},
	"a slow lock":  {cpu: ms / 10, workers: 1, work: 20 * ms, trips: near},
	"calls out":    {cpu: ms / 10, workers: 50, work: 100 * ms, trips: near},
}

func forEachModel(t *testing.T, test func(*testing.T, *model)) {
	t.Parallel()
	for name, s := range services {
		for kind, isImpatient := range map[string]bool{"patient": false, "impatient": true} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				for seed := range *seeds {
					t.Log("seed", seed)
					test(t, newStartedModel(s, seed, isImpatient))
				}
			})
		}
	}
}

func newStartedModel(s service, seed uint64, isImpatient bool) *model {
	m := newModel(s, seed)
	m.isImpatient = isImpatient
	m.lane.ExpectBacklog(0)
	return m
}

func TestAnOverloadIsRefusedPromptlyAndCostsLittle(t *testing.T) { forEachModel(t, overloadTwice) }

func overloadTwice(t *testing.T, m *model) {
	m.patience = 3 * time.Second
	m.offer(0.7, 10*time.Second)
	// At four times its capacity, a tenth of the processor goes to refusals.
	for _, phase := range []struct{ share, leastUseful float64 }{{1.5, 0.9}, {4, 0.85}} {
		began := m.offer(phase.share, 6*time.Second)
		m.refusedAfter = nil
		m.offer(phase.share, 4*time.Second)
		useful, refusedAfter := m.usefulShare(began+2*time.Second, m.Now), quantile(0.9, m.refusedAfter)
		ended := m.offer(0.7, 10*time.Second)
		m.RunUntil(m.Now + time.Second)
		after := m.wait(0.95, ended+5*time.Second, m.Now)
		t.Logf("at %g×, %.0f%% is useful, and a refusal takes %v; then p95 is %v",
			phase.share, 100*useful, refusedAfter, after)
		if useful < phase.leastUseful || len(m.refusedAfter) == 0 || max(refusedAfter, after) > time.Second {
			t.Fail()
		}
	}
}

// The service stands still for a moment in each second, as a database does for a checkpoint. Were each moment's queue
// taken for a sign that the overload goes on, requests would be refused for good.
func TestAnOverloadEndsThoughTheServiceKeepsStalling(t *testing.T) {
	forEachModel(t, overloadAmidStalls)
}

func overloadAmidStalls(t *testing.T, m *model) {
	m.patience = 3 * time.Second
	for at := time.Duration(0); at < time.Minute; at += time.Second {
		m.At(at, func() { m.compute(150*ms, func() {}) })
	}
	m.offer(0.6, 8*time.Second)
	m.offer(2, 6*time.Second)
	m.offer(0.6, 5*time.Second)
	m.refusedAfter = nil
	m.offer(0.6, 8*time.Second)
	if len(m.refusedAfter) > 0 {
		t.Errorf("%d are refused, over 5 s after the overload", len(m.refusedAfter))
	}
}

func TestAFailoverAtFourFifthsOfCapacityIsSoonOver(t *testing.T) {
	forEachModel(t, func(t *testing.T, m *model) {
		if m.work != services["a slow lock"].work { // That has a test of its own.
			failOverAtFourFifths(t, m)
		}
	})
}

func TestASlowAppsFailoverIsSoonOverThoughItsClientsLeave(t *testing.T) {
	if testkit.KnownBug(t, "waits are normal after") {
		return
	}
	for seed := range uint64(24) {
		m := newModel(services["a slow lock"], seed)
		m.isImpatient = true
		failOverAtFourFifths(t, m)
	}
}

func failOverAtFourFifths(t *testing.T, m *model) {
	m.offer(0.8, 15*time.Second)
	m.failOver(time.Second)
	fault := m.offer(0.8, 15*time.Second)
	m.RunUntil(m.Now + 5*time.Second)
	after, worst := m.normalAfter(fault, 15*time.Second, 100*ms), m.wait(1, fault, m.Now)
	t.Logf("waits are normal after %v, the worst is %v, and %d are refused", after, worst, len(m.refusedAfter))
	if after > 5*time.Second || worst > MaxWait || len(m.refusedAfter) > 0 {
		t.Fail()
	}
}

// As on real nodes of one core, the lost node's clients go to the two that are left, and the new primary begins cold.
// The retries of the backlog and the new requests are then more than it can serve for several seconds.
func TestTheRetriesOfABacklogDoNotPassForNewRequests(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		failOverToAColdPrimary(t, seed)
	}
}

// With these seeds the backlog has stood for seconds, and has only just begun to shrink when its excuse runs out.
func TestNoFailoverToAColdPrimaryEndsInRefusals(t *testing.T) {
	t.Parallel()
	failOverToAColdPrimary(t, 4)
	failOverToAColdPrimary(t, 11)
}

func failOverToAColdPrimary(t *testing.T, seed uint64) {
	m := newModel(service{cpu: ms, workers: 8, work: ms, trips: []time.Duration{0, 20 * ms}}, seed)
	m.isImpatient, m.staysHome = true, true
	m.offer(0.8, 8*time.Second)
	m.failOver(time.Second)
	m.stall = 25 * ms
	m.At(m.Now+3*time.Second, func() { m.stall = 0 })
	fault := m.offer(0.8, 15*time.Second)
	m.RunUntil(m.Now + MaxWait)
	after, worst := m.normalAfter(fault, 15*time.Second, 200*ms), m.wait(1, fault, m.Now)
	if after > 5*time.Second || worst > m.patience || len(m.refusedAfter) > 0 {
		t.Errorf("seed %d: waits are normal after %v, the worst is %v, and %d are refused",
			seed, after, worst, len(m.refusedAfter))
	}
}

func TestAHostThatWithholdsAThirdGetsNobodyRefused(t *testing.T) {
	forEachModel(t, func(t *testing.T, m *model) {
		m.offer(0.5, 10*time.Second)
		m.stall = 33 * ms
		fault := m.offer(0.5, 10*time.Second)
		m.RunUntil(m.Now + time.Second)
		if after := m.normalAfter(fault, 10*time.Second, 2*m.stall); after > 0 || len(m.refusedAfter) > 0 {
			t.Errorf("waits are normal after %v, and %d are refused", after, len(m.refusedAfter))
		}
	})
}

func TestPatientClientsAreRefusedNothingInASlowdown(t *testing.T) {
	for seed := range *seeds {
		m := newModel(services["short of CPU"], seed)
		for range 3 {
			m.offer(0.6, 8*time.Second)
			m.stall = 70 * ms
			m.offer(0.6, 3*time.Second)
			m.stall = 0
		}
		if len(m.refusedAfter) > 0 {
			t.Errorf("seed %d: %d are refused", seed, len(m.refusedAfter))
		}
	}
}

// Requests wait side by side for a processor, for a time that keeps changing, and that no window would shorten.
func TestAnAppOnACrowdedMachineIsRefusedNothing(t *testing.T) {
	for seed := range *seeds {
		for _, worstLag := range []time.Duration{150 * ms, 410 * ms} {
			m := newModel(service{cpu: 2 * ms, workers: 1000, work: 10 * ms, trips: near[:1+2*(seed%2)]}, seed)
			m.isCrowded = true
			for range 50 {
				m.work, m.upAt = 10*ms+time.Duration(m.rng.Int64N(int64(worstLag))), m.Now+time.Duration(m.rng.IntN(300))*ms
				m.offer(0.32, 2*time.Second)
			}
			t.Logf("with lags of up to %v, p99 is %v", worstLag, m.wait(0.99, 0, m.Now-MaxWait))
			if len(m.refusedAfter) > 0 {
				t.Errorf("seed %d: %d are refused", seed, len(m.refusedAfter))
			}
		}
	}
}

func TestALagOfASecondOnACrowdedMachineGetsNobodyRefused(t *testing.T) {
	for seed := range *seeds {
		lagBy(t, time.Second, seed)
	}
}

func lagBy(t *testing.T, lag time.Duration, seed uint64) {
	m := newModel(service{cpu: 2 * ms, workers: 1000, work: 10 * ms, trips: near[:1]}, seed)
	m.isCrowded = true
	m.offer(0.32, 5*time.Second)
	m.work = lag
	m.offer(0.32, 15*time.Second)
	if len(m.refusedAfter) > 0 {
		t.Errorf("seed %d: %d are refused", seed, len(m.refusedAfter))
	}
}

// The server that it calls is slower. Some clients leave, but to send fewer requests would help none of them.
func TestAnAppThatBecomesSlowerGoesOnServingThoseWhoWait(t *testing.T) {
	for seed := range *seeds {
		m := newModel(service{cpu: 2 * ms, workers: 1000, work: 20 * ms, trips: near}, seed)
		m.isImpatient = true
		m.offer(0.3, 10*time.Second)
		m.work = 400 * ms
		began := m.offer(0.3, 30*time.Second)
		m.RunUntil(m.Now + 5*time.Second)
		if wait := m.wait(0.5, began+20*time.Second, m.Now); wait > 2*m.work {
			t.Errorf("seed %d: the median wait is %v, and %d are refused", seed, wait, len(m.refusedAfter))
		}
	}
}

// The retries of those that the window refuses look like the rise in demand that began the overload.
func TestAnAppThatBecomesSlowerInAnOverloadIsNotHeldBackForGood(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *seeds {
		m := newModel(service{cpu: 2 * ms, workers: 1000, work: 20 * ms, trips: near}, seed)
		m.patience, m.isImpatient = 3*time.Second, seed%2 == 1
		m.offer(0.5, 6*time.Second)
		m.offer(2, 3*time.Second)
		m.work = 250 * ms
		m.offer(2, 4*time.Second)
		m.offer(0.5, 20*time.Second)
		m.refusedAfter = nil
		m.offer(0.5, 5*time.Second)
		if len(m.refusedAfter) > 0 {
			t.Errorf("seed %d: %d are refused, over 20 s after the overload", seed, len(m.refusedAfter))
		}
	}
}

func TestAFloodGetsOnlyItsOwnRequestsRefused(t *testing.T) { forEachModel(t, flood) }

func flood(t *testing.T, m *model) {
	expectOthersServed(t, m, floodBesideOthers(m))
}

// One address sends most of the requests, as an unnamed load balancer may, and the others alone are too many.
func TestThoseBesideAFloodCannotOverloadAServiceEither(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		m := newModel(services["short of CPU"], seed)
		m.patience, m.isImpatient = 3*time.Second, true
		m.offer(0.6, 5*time.Second)
		m.schedule(3, 10*time.Second, "flood")
		began := m.offer(1.5, 10*time.Second)
		if useful := m.usefulShare(began+4*time.Second, m.Now); useful < 0.7 {
			t.Errorf("seed %d: %.0f%% is useful", seed, 100*useful)
		}
	}
}

// floodBesideOthers returns when the flood began.
func floodBesideOthers(m *model) time.Duration {
	m.patience = 3 * time.Second
	m.offer(0.4, 5*time.Second)
	m.schedule(3, 8*time.Second, "flood")
	m.schedule(0.2, 8*time.Second, "office")
	began := m.offer(0.2, 8*time.Second)
	m.RunUntil(m.Now + 3*time.Second)
	return began
}

func expectOthersServed(t *testing.T, m *model, from time.Duration) {
	refused, worst := 0, time.Duration(0)
	for _, j := range m.jobs {
		if j.client != "flood" && j.due > from {
			refused, worst = refused+j.refusals, max(worst, j.done-j.due)
		}
	}
	if refused > 0 || worst > 3*time.Second || len(m.refusedAfter) == 0 {
		t.Errorf("%d of the %d refusals were others', whose worst wait was %v", refused, len(m.refusedAfter), worst)
	}
}

func TestDesertersWhoOverloadAnAppAreRefusedAndOneGetsNobodyElseRefused(t *testing.T) {
	t.Parallel()
	for _, deserters := range []int{1, 5, 200} {
		for seed := range *seeds {
			theirs, visitors := refusalsBesideDeserters(deserters, seed)
			if theirs == 0 || deserters == 1 && visitors > 0 {
				t.Errorf("seed %d: %d deserters had %d refusals, and the visitor %d", seed, deserters, theirs, visitors)
			}
		}
	}
}

func TestOnlyACrowdThatKeepsLeavingGetsOthersRefused(t *testing.T) {
	if testkit.KnownBug(t, "the visitor was refused") {
		return
	}
	for seed := range *seeds {
		if _, visitors := refusalsBesideDeserters(5, seed); visitors > 0 {
			t.Errorf("seed %d: beside five deserters, the visitor was refused %d times", seed, visitors)
		}
	}
}

// The deserters ask for twice what the app can do, and leave after 200 ms. Then a visitor asks for 20 files at once.
func refusalsBesideDeserters(deserters int, seed uint64) (theirs, visitors int) {
	m := newModel(services["one lock"], seed)
	m.offer(0.2, 5*time.Second)
	first := len(m.jobs)
	m.schedule(2, 20*time.Second, "")
	for i, j := range m.jobs[first:] {
		j.client, j.leavesAfter = fmt.Sprint("deserter ", i%deserters), 200*ms
	}
	m.RunUntil(m.Now + 10*time.Second)
	theirs, files := len(m.refusedAfter), make([]job, 20)
	for i := range files {
		files[i] = job{client: "visitor", due: m.Now}
		m.try(&files[i])
	}
	m.RunUntil(m.Now + 10*time.Second)
	for _, j := range files {
		visitors += j.refusals
	}
	return theirs, visitors
}

// No gateway knows how quick the service is, and its first answers have queued already.
func TestAWakeIntoThreeTimesTheCapacityRecovers(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		wakeIntoOverload(t, services["short of CPU"], seed, 200*ms, 8*time.Second)
		wakeIntoOverload(t, services["short of CPU"], seed, time.Second, 16*time.Second)
	}
}

func wakeIntoOverload(t *testing.T, s service, seed uint64, start, judgedFrom time.Duration) {
	m := newModel(s, seed)
	m.isImpatient, m.patience = true, 3*time.Second
	m.failOver(start)
	m.offer(3, judgedFrom+4*time.Second)
	if useful := m.usefulShare(judgedFrom, m.Now); useful < 0.9 {
		t.Errorf("seed %d: with a start of %v, %.0f%% is useful after %v", seed, start, 100*useful, judgedFrom)
	}
}

func TestAWindowThatOnlyPollsKeepFullIsLifted(t *testing.T) {
	w, refused := New(), new(Request)
	w.Enter(0, refused, "first")
	w.Leave(0, refused, Outcome{Fate: Refused})
	for now := time.Duration(0); w.IsOn(); now += 10 * ms {
		if now > silentAfter {
			t.Fatal("the window is still on")
		}
		poll := &Request{Tell: func(bool) {}}
		if client := fmt.Sprint(now); w.IsFull(now, client) {
			w.Refuse(now, client)
		} else {
			w.Enter(now, poll, client)
		}
		if now%(500*ms) == 0 {
			read := &Request{Tell: func(bool) {}}
			if !w.Enter(now, read, "visitor") {
				w.Pass(now, read)
			}
			w.Leave(now, read, Outcome{Fate: Answered, Took: ms})
		}
		w.Tick(now)
	}
}

// Whatever happens, each request is told once, and nothing stays counted.
func TestAWindowAccountsForEveryRequest(t *testing.T) {
	forEachModel(t, func(t *testing.T, m *model) {
		m.patience = 3 * time.Second
		for range 8 {
			m.stall = time.Duration(m.rng.IntN(2)*m.rng.IntN(90)) * ms
			m.failOver(time.Duration(m.rng.IntN(2)*m.rng.IntN(7000)) * ms)
			m.schedule(m.rng.Float64(), time.Second, "flood")
			m.offer(0.01+2*m.rng.Float64(), time.Duration(m.rng.IntN(3000))*ms)
		}
		m.RunUntil(m.Now + time.Minute)
		for m.idleAt > m.Now { // A processor that is stalled by up to 89% may be minutes behind.
			m.RunUntil(m.idleAt + time.Minute)
		}
		for _, w := range m.gateways {
			if w.IsOn() || w.Waiting() != 0 || w.InFlight() != 0 || w.counted != 0 || len(w.sent)+len(w.backlog) > 0 {
				t.Errorf("%d wait, %d are in flight, and %d are counted", w.Waiting(), w.InFlight(), w.counted)
			}
		}
	})
}

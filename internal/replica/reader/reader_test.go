package reader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
)

const (
	insert = "INSERT INTO t (v) VALUES (1)"
	// briefly is a wait that is expected to end in a refusal.
	briefly = 50 * time.Millisecond
)

var count = query("SELECT count(*) FROM t")

// startSQL returns a rig whose reader is running, and has counted no rows.
func startSQL(t *testing.T, kind spec.Readers, env ...string) *rig {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), kind, append([]string{"JOURNAL=wal"}, env...)...)
	g.wantRead(count, 0, "0")
	return g
}

func bothKinds(t *testing.T, test func(*testing.T, *rig)) {
	for _, kind := range []spec.Readers{spec.ReadersLive, spec.ReadersSnapshot} {
		t.Run(string(kind), func(t *testing.T) { test(t, startSQL(t, kind)) })
	}
}

func TestNoReaders(t *testing.T) {
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersNone, "JOURNAL=wal")
	g.wantRefusal(count, 0, patience)
	if _, ok := g.Wait(0); ok || g.Stats().Starts > 0 {
		t.Error("a reader is on offer")
	}
}

func TestContainersComeAndGoWithDemand(t *testing.T) {
	bothKinds(t, func(t *testing.T, g *rig) {
		for range 20 {
			g.wantRead(count, g.commit(true), "0")
		}
		// A live reader pauses for a moment to take each cut's report of locks, even if no file has changed.
		var wait time.Duration
		var ok bool
		eventually(t, "a live reader is between two pauses", func() bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			wait, ok = g.expectedWait(time.Now(), 0)
			return !g.current.advances() || !g.current.paused
		})
		if wait != 0 || !ok || g.Stats().Starts != 1 {
			t.Fatalf("nothing changed, yet the wait is %v, %v", wait, ok)
		}
		g.mu.Lock()
		g.stopIfIdle(time.Now().Add(2 * idleTimeout))
		g.mu.Unlock()
		version := g.write("/sql", insert)
		if g.Stats().Running {
			t.Fatal("an idle reader still runs")
		}
		g.wantRefusal(count, version, 0) // but it starts one
		eventually(t, "a reader runs", func() bool { return g.Stats().Running })
		g.wantRead(count, version, "1")
	})
}

func TestARefusalSaysThatAReaderIsOnItsWay(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersSnapshot, "JOURNAL=wal")
	_, _, err := g.read(count, 0, 0)
	if refused, ok := errors.AsType[*exchange.Refused](err); !ok || refused.Code != exchange.Starting {
		t.Errorf("before the first: got %v", err)
	}
	eventually(t, "the reader runs", func() bool { return g.Stats().Running })
	g.mu.Lock()
	g.schedule.restUntil = time.Time{} // After a slow start the next one would rightly not come soon.
	g.mu.Unlock()
	_, _, err = g.read(sneakyWrite, 0, patience)
	if refused, ok := errors.AsType[*exchange.Refused](err); !ok || refused.Code != exchange.Starting {
		t.Errorf("as it is replaced: got %v", err)
	}
}

func TestReadsThatNeedNothingStillCatchUp(t *testing.T) {
	bothKinds(t, func(t *testing.T, g *rig) {
		g.write("/sql", insert)
		eventually(t, "the write shows", func() bool {
			got, _, err := g.read(count, 0, patience)
			check(t, err)
			return got == "1"
		})
	})
}

func TestOnlyQuietCommittedVersionsAreShown(t *testing.T) {
	bothKinds(t, func(_ *testing.T, g *rig) {
		g.post("/sql", insert)
		unquiet := g.commit(false)
		g.wantRefusal(count, unquiet, briefly)
		g.wantRefusal(count, 1<<60, briefly)
		g.wantRead(count, 0, "0")
		g.wantRead(count, g.commit(true), "1")
	})
}

func TestWaitsForAVersionToArrive(t *testing.T) {
	bothKinds(t, func(t *testing.T, g *rig) {
		next, answered := g.head.Version()+1, make(chan string)
		go func() {
			got, _, _ := g.read(count, next, patience)
			answered <- got
		}()
		eventually(t, "the read waits", func() bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			return len(g.waiters) == 1
		})
		g.write("/sql", insert)
		if got := <-answered; got != "1" {
			t.Errorf("got %q", got)
		}
	})
}

func TestSlowReadHoldsUpNobodyAndIsNotDropped(t *testing.T) {
	bothKinds(t, func(t *testing.T, g *rig) {
		slow, answered := g.current.app, make(chan string)
		go func() {
			got, _, _ := g.read("/stall", 0, patience)
			answered <- got
		}()
		eventually(t, "the read stalls", func() bool {
			return slices.ContainsFunc(g.output.Lines(), func(l app.Line) bool { return l.Text == "stalled" })
		})
		version := g.write("/sql", insert)
		g.wantRead(query("SELECT 7"), 0, "7")
		g.wantRead(count, version, "1")
		_, _ = slow.Do(&exchange.Request{Method: http.MethodGet, URI: "/resume", Host: "test"})
		if got := <-answered; got != "0" {
			t.Errorf("the slow read got %q", got)
		}
		<-slow.Done()
	})
}

// Its gateway does not hear of the polls on which it hangs up.
func TestAClientWhosePollsKeepEndingReadersIsSentToThePrimary(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=delete")
	g.wantRead("/sleep?for=0s", 0, "")
	var polls sync.WaitGroup
	for range 8 {
		polls.Go(func() { _ = g.readAs("192.0.2.66", "/sleep?for=1h") })
	}
	polls.Wait()
	eventually(t, "another client is served", func() bool { return g.readAs("192.0.2.1", "/sleep?for=0s") == nil })
	if err := g.readAs("192.0.2.66", "/sleep?for=0s"); !exchange.IsEndless(err) {
		t.Errorf("the client's next read gave %v", err)
	}
	if err := g.readAs("192.0.2.66", "/sleep?for=0s", exchange.SkipsReader); exchange.IsEndless(err) {
		t.Errorf("with no primary to go to, it gave %v", err)
	}
}

// A gateway sends a reader what should skip it only if there is no primary.
func TestACutOffSiteStillAnswersTheOtherReadsOfAClientThatPolls(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=delete")
	g.wantRead("/sleep?for=0s", 0, "")
	var polls sync.WaitGroup
	for range 8 {
		polls.Go(func() { _ = g.readAs("192.0.2.66", "/sleep?for=1h", exchange.SkipsReader) })
	}
	polls.Wait()
	eventually(t, "another client is served", func() bool { return g.readAs("192.0.2.1", "/sleep?for=0s") == nil })
	if err := g.readAs("192.0.2.66", "/sleep?for=0s"); exchange.IsEndless(err) {
		t.Errorf("the client's next read gave %v", err)
	}
}

// A client's first polls are not foreseen, and nor are any from a private address.
func TestABurstOfLongPollsLeavesAReaderRoomForOthers(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `another client's read`) {
		return
	}
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=delete")
	g.wantRead("/sleep?for=0s", 0, "")
	var polls sync.WaitGroup
	var ended atomic.Int32
	for range maxRunning + 1 {
		polls.Go(func() { _ = g.readAs("10.0.0.1", "/sleep?for=1h"); ended.Add(1) })
	}
	eventually(t, "the polls have arrived", func() bool { return g.gate.hasQueue() || ended.Load() > 0 })
	err := g.readAs("192.0.2.1", "/sleep?for=0s")
	polls.Wait()
	eventually(t, "the reader serves", func() bool { return g.readAs("192.0.2.1", "/sleep?for=0s") == nil })
	if starts := g.Stats().Starts; err != nil || starts > 1 {
		t.Errorf("another client's read gave %v, and the reader was started %d times", err, starts)
	}
}

func (g *rig) readAs(client, uri string, flags ...exchange.Flag) error {
	req := &exchange.Request{Method: http.MethodGet, URI: uri, Host: "test", MaxWait: patience, Header: http.Header{"X-Forwarded-For": {client}}}
	for _, flag := range append(flags, exchange.TakesStream) {
		flag.Set(req.Header)
	}
	answer, err := g.Serve(context.Background(), req, 0)
	answer.Close()
	return err
}

func TestCrashedReaderIsReplaced(t *testing.T) {
	bothKinds(t, func(_ *testing.T, g *rig) {
		g.wantRefusal("/exit", 0, patience)
		g.wantEvent(EventFailed, "status 1")
		g.wantRead(count, 0, "0")
	})
}

var sneakyWrite = query("INSERT INTO t (v) VALUES (1) RETURNING k")

func TestSnapshotThatWritesIsReplaced(t *testing.T) {
	g := startSQL(t, spec.ReadersSnapshot)
	g.wantRefusal(sneakyWrite, 0, patience)
	g.wantEvent(EventRestarted, `wrote to "app.db-wal"`)
	g.wantRead(count, 0, "0")
}

func TestRule2WriteLockHidesACut(t *testing.T) {
	g := startSQL(t, spec.ReadersLive, "JOURNAL=delete", "SETUP=PRAGMA cache_size=5")
	half := g.write("/sql", "BEGIN; INSERT INTO t (pad) VALUES (randomblob(500000))") // spills to the file
	g.wantRefusal(count, half, briefly)
	g.wantRead(count, 0, "0")
	g.wantRead(count, g.write("/sql", "COMMIT"), "1")
}

func TestRule2ExclusiveStoresGetNoLiveReader(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *rig{
		"bbolt": func(t *testing.T) *rig { return newRig(t, imageOf(t, images.Hostile, "bolt"), spec.ReadersLive) },
		"exclusive SQLite": func(t *testing.T) *rig {
			return newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=delete", "SETUP=PRAGMA locking_mode=exclusive")
		},
	} {
		t.Run(name, func(t *testing.T) { start(t).wantRefusal("/", 0, patience) })
	}
}

func TestRule2LastingWriteLockDemotes(t *testing.T) {
	g := startSQL(t, spec.ReadersLive, "JOURNAL=delete")
	locked := g.write("/sql", "PRAGMA locking_mode=exclusive; "+insert)
	g.wantEvent(EventDemoted, "keeps a write lock")
	g.wantRead(count, locked, "1")
	g.wantRead(count, g.write("/sql", insert), "2")

	g.wantRead(count, g.write("/sql", "PRAGMA locking_mode=normal; "+insert), "3")
	g.wantRead(count, g.write("/sql", insert), "4")
	if stats := g.Stats(); stats.Kind != spec.ReadersLive || stats.Advances == 0 {
		t.Error("no live reader came back when the lock was let go")
	}
}

func TestRule2ABarTurnsToSnapshotsAtOnce(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.post("/sql", insert)
	barred := g.commit(false)
	g.Committed(barred, true, locks.Report{Barred: true}.Encode())
	eventually(t, "it is demoted", func() bool { return !g.Live() })
	g.wantRead(count, barred, "1")
	if g.Stats().Advances > 0 {
		t.Error("the live reader was shown the cut")
	}
}

func TestRule2StoreThatIsAlwaysLockedGetsSnapshots(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, images.Hostile, "bolt"), spec.ReadersLive)
	version := g.write("/stalls/1/bookings", `{"customer": "Ada"}`)
	eventually(t, "a snapshot answers", func() bool {
		got, _, err := g.read("/stalls/1", version, patience)
		return err == nil && strings.Contains(got, "Ada")
	})
	g.wantEvent(EventDemoted, "keeps a write lock")
}

func TestRule4LocksThatThePrimaryLetsGoDoNotKeepAReaderFromStarting(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=wal", "START_LOCK=1")
	g.write("/sql", insert)
	version := g.write("/flock", "")
	g.wantRefusal(count, version, 0)
	eventually(t, "a reader is starting", func() bool { return g.Stats().Starts == 1 })

	g.post("/unflock", "")
	// No file has changed, so only this makes a primary send the news.
	check(t, g.mount.Cut(t.Context(), g.primary, func() error {
		if !g.mount.LocksDue() {
			t.Error("the release is not worth a report")
		}
		return nil
	}))
	g.wantRead(count, g.commit(true), "1")
	if stats := g.Stats(); stats.Starts != 1 || stats.Demotions > 0 {
		t.Error("the reader that was starting did not go on")
	}
}

func TestRule5RestartedPrimary(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.write("/sql", insert)
	check(t, g.primary.Kill())
	g.startPrimary() // it takes the write lock under which a first user rebuilds the WAL's index
	g.wantRead(count, g.write("/sql", insert), "2")
	g.wantEvent(EventRestarted, "taken a write lock")
}

func TestRule5OldReaderAnswersUntilItsSuccessorIsReady(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	old := g.write("/sql", insert)
	g.wantRead(count, old, "1")
	check(t, g.primary.Kill())
	g.startPrimary()
	latest := g.write("/sql", insert)
	eventually(t, "the reader has been replaced", func() bool {
		got, version, err := g.read(count, old, 0) // a read that will not wait for a start
		if want := map[id.Version]string{old: "1", latest: "2"}[version]; err != nil || got != want {
			t.Fatalf("got %q at version %d, %v", got, version, err)
		}
		return version == latest
	})
	g.wantRead(count, g.write("/sql", insert), "3")
	if stats := g.Stats(); stats.Starts != 2 || stats.Restarts != 1 {
		t.Error("the successor does not advance")
	}
}

func TestRule5LostReports(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.post("/sql", insert)
	g.commit(false, func(version id.Version) { g.Committed(version, true, nil) })
	g.wantRead(count, g.commit(true), "1")
	g.wantEvent(EventRestarted, "write lock")
}

func TestRule5OpenFileReplaced(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.wantRead("/file", g.write("/file", "old"), "old")
	g.wantRead("/file", g.write("/file", "new"), "new")
	g.wantEvent(EventRestarted, "replaced")
}

func TestRule5LockHeldBetweenReads(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.wantRead("/pin", 0, "0")
	g.wantRead(count, g.write("/sql", insert), "1")
	g.wantEvent(EventRestarted, "holds a lock that the primary does not")
}

func TestRule6ReaderThatWrites(t *testing.T) {
	g := startSQL(t, spec.ReadersLive, "JOURNAL=delete")
	g.wantRefusal(sneakyWrite, 0, patience)
	g.wantEvent(EventDemoted, `wrote to "app.db-journal"`)
	// This takes the file's change counter to where the reader had taken its own.
	version := g.write("/sql", "INSERT INTO t (v) VALUES (2)")
	g.wantRead(query("SELECT group_concat(v) FROM t"), version, "2")
}

func TestRule6ReaderThatWritesAtStart(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=wal", "START=CREATE TABLE IF NOT EXISTS starts (n); INSERT INTO starts VALUES (1)")
	g.wantRefusalsUntilCaught(count, 0)
	g.wantEvent(EventDemoted, `wrote to "app.db-wal"`)
	g.wantRefusalsUntilCaught(count, g.write("/sql", insert))
	if kind := g.Stats().Kind; kind != spec.ReadersSnapshot {
		t.Errorf("its readers are %s", kind)
	}
}

// With no primary to hold locks for, a reader is the database's first user.
func TestRule6DemotionEndsWhenThePrimaryIsBack(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.post("/sql", insert)
	check(t, g.primary.Kill())
	g.wantRead(count, g.commit(true), "1")
	g.wantEvent(EventDemoted, `truncated "app.db-shm"`)
	g.startPrimary()
	g.wantRead(count, g.write("/sql", insert), "2")
	before := g.Stats()
	g.wantRead(count, g.write("/sql", insert), "3")
	if after := g.Stats(); after.Starts != before.Starts || after.Advances == before.Advances {
		t.Error("the reader is not live again")
	}
}

// A gateway goes on sending the reads that this version satisfies.
func TestARefusalSaysHowFarTheReaderIs(t *testing.T) {
	g := startSQL(t, spec.ReadersSnapshot)
	_, shown, err := g.read(count, 0, patience)
	check(t, err)
	_, _, err = g.read(count, shown+1, 0)
	if refused, ok := errors.AsType[*exchange.Refused](err); !ok || refused.Code != exchange.Behind || refused.Version != shown {
		t.Errorf("got %#v, want a refusal at version %d", err, shown)
	}
}

func TestRefusalsAreCountedByReason(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.post("/sql", insert)
	unquiet := g.commit(false)
	g.wantRefusal(count, unquiet, 0)
	g.wantRefusal(count, unquiet+1, 0)
	g.wantRefusal(sneakyWrite, 0, patience)
	want := map[string]uint64{RefusedUnquiet: 1, RefusedLagging: 1, RefusedChangedFiles: 1}
	if got := g.Stats().Refusals; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAReaderThatIsShownNoCutStopsAnswering(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	eventually(t, "reads are refused", func() bool {
		g.post("/sql", insert)
		g.commit(false)
		_, _, err := g.read(count, 0, 0)
		return err != nil && !g.Stats().Running
	})
	g.post("/sql", "DELETE FROM t")
	g.wantRead(count, g.commit(true), "0")
}

// Each read takes longer than a reader would wait for a lone slow one, and they always overlap.
func TestALiveReaderAdvancesWhenEveryReadIsSlow(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range 16 {
		clients.Go(func() {
			for ctx.Err() == nil {
				_, _, _ = g.read(fmt.Sprintf("/sleep?for=%dms", 400+13*i), 0, patience)
			}
		})
	}
	eventually(t, "the reader is used to them", func() bool { return g.Stats().Served > 100 })
	for i := 1; i <= 5; i++ {
		g.wantRead(count, g.write("/sql", insert), fmt.Sprint(i))
	}
	if starts := g.Stats().Starts; starts != 1 {
		t.Errorf("%d containers were needed", starts)
	}
}

func TestAReaderDeclinesAReadThatALostReleaseRouted(t *testing.T) {
	g := startSQL(t, spec.ReadersSnapshot)
	read := func(by spec.Spec) error {
		req := &exchange.Request{Method: http.MethodGet, URI: query("select 1"), Host: "test", Header: http.Header{}, MaxWait: patience}
		req.SetRouting(by.RoutingDigest())
		answer, err := g.Serve(t.Context(), req, 0)
		answer.Close()
		return err
	}
	own, lost := g.cfg.Launcher.Spec, g.cfg.Launcher.Spec
	lost.Staleness++
	if err := read(own); err != nil {
		t.Errorf("a read by its own spec: %v", err)
	}
	if read(lost) == nil {
		t.Error("a read by another spec was answered")
	}
}

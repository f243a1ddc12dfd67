package soak_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	moments      = flag.Int("moments", 4, "how many random moments of each run to restore")
	withSlow     = flag.Bool("slow-writes", false, "add a client whose writes outlast others, so that cuts fall amid them")
	withPostgres = flag.Bool("postgres", false, "also restore a service with PostgreSQL, whose image is slow to build")
)

// quickClients are numbered from zero. Any other is slow.
const quickClients = 4

// linger is how long a slow client's write takes.
const linger = "1500ms"

// Clients write through failovers, moves and deploys. Each restore must then match their record.
func TestRandomMomentsAreRestored(t *testing.T) {
	t.Parallel()
	base := rig.Spec{
		"name": "register", "image": images.App{Name: "register", Package: "./test/apps/register"},
		"port": 8080, "state": "/data", "reads": []any{"GET /"}, "placement": "manual",
	}
	t.Run("SQLite", func(t *testing.T) { restoreRandomMoments(t, base) })
	if *withPostgres {
		t.Run("PostgreSQL", func(t *testing.T) {
			restoreRandomMoments(t, base.With(rig.Spec{"sidecars": map[string]rig.Spec{"db": {
				"image": testkit.Must(images.Example("postgres").Archive(t.Context())), "port": 5432,
				"state": "/var/lib/postgresql/data", "env": map[string]string{"POSTGRES_PASSWORD": "secret"},
			}}}).WithEnv("DATABASE_URL", "postgres://postgres:secret@db/postgres?sslmode=disable"))
		})
	}
}

// registration is one write, as its client saw it.
type registration struct {
	key         string
	isSlow      bool
	sent, ended time.Time
	// number is the row's, or empty if the write is in doubt. build is the release that answered.
	number, build string
}

// registrar is the clients of one run, with their record.
type registrar struct {
	*rig.Service
	mu      sync.Mutex
	writes  []registration
	crashes []time.Time
}

func restoreRandomMoments(t *testing.T, spec rig.Spec) {
	t.Parallel()
	sites, rng := []string{"london", "paris", "rome", "oslo"}, testkit.NewRand(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, sites...))
	r := &registrar{Service: c.Deploy(spec.WithEnv("BUILD", "1"))}
	r.Await("a base", func(now status.Service) bool { return now.Archive != nil && !now.Archive.Incomplete })
	began := time.Now()
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer func() { stop(); clients.Wait() }()
	writers := quickClients
	if *withSlow {
		writers++
	}
	for client := range writers {
		gateways, random := c.Gateways(), rand.New(rand.NewPCG(rng.Uint64(), 0))
		clients.Go(func() { r.write(ctx, client, gateways, random) })
	}
	crash := func(strike func(context.Context, string) error) {
		primary := r.Primary()
		r.crashes = append(r.crashes, time.Now())
		c.Must(strike(t.Context(), primary))
		r.awaitWrites(20)
		c.Must(c.Start(t.Context(), primary))
	}
	for upset, release := 0, 1; upset < *perRound; upset++ {
		r.awaitWrites(100 + rng.IntN(300))
		switch upset % 3 {
		case 0:
			crash([]func(context.Context, string) error{c.Kill, c.PowerOff}[rng.IntN(2)])
		case 1:
			c.Run("move", r.Name, "--primary", sites[rng.IntN(len(sites))])
		default:
			release++
			c.Deploy(c.Rebuilt(spec, fmt.Sprint(release%2)).WithEnv("BUILD", fmt.Sprint(release)))
		}
		r.AwaitRedundant()
	}
	r.awaitWrites(100)
	length := time.Since(began)
	stop()
	clients.Wait()
	c.Run("archive", "check", r.Name)

	unquiet := 0
	for i := range *moments {
		at := began.Add(time.Duration(rng.Int64N(int64(length))))
		if i%4 == 0 { // The primary had yet to store this moment.
			at = r.crashes[rng.IntN(len(r.crashes))].Add(-time.Duration(rng.Int64N(int64(time.Second))))
			at = began.Add(max(0, at.Sub(began)))
		}
		if !r.checkRestore(fmt.Sprint("copy-", i), at).Quiet {
			unquiet++
		}
	}
	for i, crash := range r.crashes[:min(len(r.crashes), *moments/10)] { // Few random moments come this close.
		for _, before := range []time.Duration{0, 50 * time.Millisecond} {
			r.checkRestore(fmt.Sprint("crash-", i, "-", before.Milliseconds()), crash.Add(-before))
		}
	}
	t.Logf("%d writes and %d upsets in %v; %d of %d restores were amid a write",
		len(r.writes), *perRound, length.Round(time.Second), unquiet, *moments)
}

// write is one client. It repeats each write until it knows its fate, even after ctx has ended.
func (r *registrar) write(ctx context.Context, client int, gateways []load.Gateway, rng *rand.Rand) {
	sender := &http.Client{Timeout: 5 * time.Second}
	for i := 0; notify.Sleep(ctx, time.Duration(rng.IntN(30))*time.Millisecond); i++ {
		w := registration{key: fmt.Sprint(client, "-", i), isSlow: client >= quickClients, sent: time.Now()}
		for w.ended.IsZero() && notify.Sleep(r.Cluster.T.Context(), time.Millisecond) {
			if ctx.Err() != nil && r.Cluster.T.Failed() {
				return
			}
			request := testkit.Must(http.NewRequest("POST", gateways[rng.IntN(len(gateways))].URL, strings.NewReader(w.key)))
			request.Host, request.Header = r.Name, http.Header{"Idempotency-Key": {w.key}}
			if w.isSlow {
				request.Header.Set("Linger", linger)
			}
			response, err := sender.Do(request)
			if err != nil {
				continue
			}
			body, err := io.ReadAll(response.Body)
			if _ = response.Body.Close(); err == nil && response.StatusCode == http.StatusOK {
				w.ended, w.number, w.build = time.Now(), string(body), response.Header.Get("X-Build")
			} else if response.Header.Get("Driftwell-Error") == "in-doubt" {
				w.ended = time.Now()
			}
		}
		r.mu.Lock()
		r.writes = append(r.writes, w)
		r.mu.Unlock()
	}
}

func (r *registrar) awaitWrites(n int) {
	count := func() int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.writes)
	}
	wanted := count() + n
	r.Cluster.Eventually("more writes", func() error {
		if left := wanted - count(); left > 0 {
			return fmt.Errorf("%d are left", left)
		}
		return nil
	})
}

// checkRestore restores a moment under another name, and compares that service with the record.
func (r *registrar) checkRestore(name string, at time.Time) admin.Moment {
	c, t := r.Cluster, r.Cluster.T
	var restored admin.Restored
	c.Must(c.TryJSON(&restored, "restore", r.Name, "--at", at.Format(time.RFC3339Nano), "--name", name, "--live"))
	from, s := restored.From, &rig.Service{Cluster: c, Name: name}
	listing, rows := s.Expect("200", "paris-1", "GET /", ""), map[string]string{}
	for line := range strings.Lines(listing.Body) {
		number, key, _ := strings.Cut(strings.TrimSpace(line), " ")
		if rows[key] != "" {
			t.Fatalf("%s has run twice", key)
		}
		rows[key] = number
	}
	if build := listing.Header.Get("X-Build"); build != fmt.Sprint(from.Release) || from.Time.After(at) {
		t.Fatalf("the restore to %v runs release %s, and is from %+v", at, build, from)
	}

	var lastKept, firstUndone registration
	found := 0
	for _, w := range r.writes {
		number, kept := rows[w.key]
		switch {
		case kept && (w.sent.After(from.Time) || w.number != "" && w.number != number || releaseOf(w) > from.Release):
			t.Fatalf("the restore to %v, from %+v, has row %s for %+v", at, from.Point, number, w)
		case !kept && w.number != "" && w.ended.Before(at):
			t.Fatalf("the restore to %v, from %+v, lacks %+v", at, from.Point, w)
		case kept && w.number != "" && w.ended.Before(at):
			lastKept = w
		case !kept && w.number != "" && firstUndone.key == "" && (from.Quiet || w.sent.After(at)):
			firstUndone = w
		}
		if kept {
			found++
		}
	}
	if found != len(rows) {
		t.Fatalf("the restore to %v has %d rows that nobody wrote", at, len(rows)-found)
	}
	retry := func(outcome string, w registration) string {
		header := []string{"Idempotency-Key", w.key}
		if w.isSlow { // With other headers it would be another caller's request.
			header = append(header, "Linger", linger)
		}
		return s.Expect(outcome, "rome-1", "POST /", w.key, header...).Body
	}
	if w := lastKept; w.key != "" && retry("200", w) != w.number {
		t.Fatalf("%+v has run again", w)
	}
	if w := firstUndone; w.key != "" {
		retry("409 rolled-back", w)
	}
	c.Run("delete", name)
	c.Run("archive", "erase", name)
	return from
}

// releaseOf is zero for a write that is in doubt.
func releaseOf(w registration) (number id.Release) {
	_, _ = fmt.Sscan(w.build, &number)
	return number
}

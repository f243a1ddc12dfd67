package bench

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var litefsPath = flag.String("litefs", "litefs", "the LiteFS program, for the benchmark that compares with it")

// BenchmarkLiteFS plays the reference day, without its faults, against Quaystall
// on LiteFS: the primary at the best single site, and a replica on each other
// continent. Writes go to the primary, and reads to the nearest copy however stale
// it is. LiteFS promises no more, so a write is also answered before it is replicated.
func BenchmarkLiteFS(b *testing.B) {
	table, length, network := NewTable(b), Length(fullDay), newWorld(b)
	curve := demandCurve(ReferenceDay(length))
	home, _ := bestSite(curve, length)

	primary := mountLiteFS(b, "")
	primary.load(Seed(b, StateBytes()))
	apps := map[string]*bareApp{home: startAppIn(b, primary.mount)}
	for continent, sites := range Continents {
		if continent != ContinentOf(home) {
			replica := mountLiteFS(b, network.route(sites[0], home, primary.api))
			apps[sites[0]] = startAppIn(b, replica.awaitDatabase())
		}
	}
	var gateways []load.Gateway
	for _, site := range sitesInOrder() {
		nearest := Continents[ContinentOf(site)][slices.IndexFunc(Continents[ContinentOf(site)], func(s string) bool { return apps[s] != nil })]
		url := frontFor(b, network.route(site, nearest, apps[nearest].at), network.route(site, home, apps[home].at))
		gateways = append(gateways, load.Gateway{Site: site, URL: url})
	}

	path := filepath.Join(b.TempDir(), "record")
	defer CollectRarely()()
	clients, err := load.Start(b.Context(), Clients(load.Config{Gateways: gateways, Path: path, Bare: true, Level: "eventual", Demand: curve.scaled(), Mix: dayMix(), MaxInFlight: 3000}))
	must(b, err)
	Hold(b, length-clients.Elapsed())
	written := clients.Writes()
	errFinish := clients.Finish()
	record, err := load.ReadFile(path)
	must(b, err)
	report, err := check.Record(b.Context(), record, check.Options{Timeout: checkTimeout})
	must(b, err)

	waits := slices.DeleteFunc(check.Waits(record), func(w check.Wait) bool { return w.Due >= length })
	table.Notef("conditions", "%s", conditions())
	table.Notef("writes that succeeded", "%.0f a second", float64(written)/length.Seconds())
	for _, kind := range []load.Kind{load.Read, load.Write} {
		spread := span{0, length}.spread(waits, kind)
		table.Notef(kindNames[kind], "%d, %d unanswered; median %.1f ms, p99 %.1f ms", spread.Count, spread.Unanswered, finiteMillis(spread.P50), finiteMillis(spread.P99))
	}
	table.Notef("mean wait", "%.1f ms", meanWaitMillis(waits))
	table.Notef("generator's p99 lateness", "%.2f ms", finiteMillis(report.Lateness.P99))
	table.Notef("the checker, at eventual", "%.300v", cmp.Or[any](errFinish, report.Err(), "found nothing wrong"))
}

// liteFS is one of its nodes.
type liteFS struct {
	b          *testing.B
	mount, api string
}

// mountLiteFS starts a replica of the primary at that address, or else a primary.
func mountLiteFS(b *testing.B, primary string) *liteFS {
	dir := b.TempDir()
	l := &liteFS{b: b, mount: filepath.Join(dir, "mount"), api: freeAddress(b)}
	config := filepath.Join(dir, "litefs.yml")
	must(b, os.WriteFile(config, fmt.Appendf(nil, `fuse: {dir: %q}
data: {dir: %q, retention: 1m}
http: {addr: %q}
lease: {type: static, hostname: primary, candidate: %v, advertise-url: "http://%s"}
`, l.mount, filepath.Join(dir, "data"), l.api, primary == "", cmp.Or(primary, l.api)), 0o600))
	process := exec.Command(*litefsPath, "mount", "-config", config)
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	must(b, process.Start())
	b.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait() // it reports the kill
		must(b, syscall.Unmount(l.mount, syscall.MNT_DETACH))
	})
	l.await(".lag")
	return l
}

func (l *liteFS) await(name string) {
	for deadline := time.Now().Add(5 * rig.Patience); time.Now().Before(deadline); Hold(l.b, 100*time.Millisecond) {
		if info, err := os.Stat(filepath.Join(l.mount, name)); err == nil && info.Size() > 0 {
			return
		}
	}
	l.b.Fatalf("LiteFS never showed %s", name)
}

const quaystallDatabase = "quaystall.db"

func (l *liteFS) awaitDatabase() (dir string) {
	l.await(quaystallDatabase)
	return l.mount
}

func (l *liteFS) load(seed string) {
	out, err := exec.Command(*litefsPath, "import", "-url", "http://"+l.api, "-name", quaystallDatabase, filepath.Join(seed, quaystallDatabase)).CombinedOutput()
	if err != nil {
		l.b.Fatalf("litefs import: %v\n%s", err, out)
	}
}

// frontFor does for LiteFS what its host's proxy would, and returns its own URL. It
// turns writes away once many are waiting, or they would use up the sockets that reads need.
func frontFor(b *testing.B, reads, writes string) string {
	const maxWaitingWrites = 128
	waiting := make(chan struct{}, maxWaitingWrites)
	toReads, toWrites := proxyTo(reads), proxyTo(writes)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			toReads.ServeHTTP(w, r)
			return
		}
		select {
		case waiting <- struct{}{}:
			defer func() { <-waiting }()
			toWrites.ServeHTTP(w, r)
		default:
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	b.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

func proxyTo(address string) http.Handler {
	return &httputil.ReverseProxy{
		Transport: &http.Transport{MaxIdleConnsPerHost: 512},
		ErrorLog:  log.New(io.Discard, "", 0),
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", address },
	}
}

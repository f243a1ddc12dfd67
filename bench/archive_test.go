package bench

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	weedPath       = flag.String("weed", "weed", "SeaweedFS's program, for the benchmarks of the archive")
	litestreamPath = flag.String("litestream", "litestream", "Litestream's program, for the comparison with it")
)

const archiveBucket, storeSecret = "archive", "benchmark"

// BenchmarkArchive sends the main job's peak to Quaystall on the reference network: with no archive, with one in
// SeaweedFS, and then to the bare app beside Litestream. The cluster with the archive is killed under load, and a new
// one restores the service.
func BenchmarkArchive(b *testing.B) {
	var without, with, litestream archiveRun
	b.Run("off", func(b *testing.B) { without = runArchive(b, false) })
	b.Run("on", func(b *testing.B) { with = runArchive(b, true) })
	b.Run("litestream", func(b *testing.B) { litestream = runLitestream(b) })
	table := NewTable(b)
	if without.p99 > 0 && with.p99 > 0 {
		table.AtMost("the writes' p99 rises by", "%.1f ms", finiteMillis(with.p99)-finiteMillis(without.p99), 1)
	}
	if with.bytesPerWrite > 0 && litestream.bytesPerWrite > 0 {
		table.AtMost("bytes uploaded, against Litestream's", "%.2f×", with.bytesPerWrite/litestream.bytesPerWrite, 0.2)
	}
}

type archiveRun struct {
	p99           time.Duration
	bytesPerWrite float64
}

func peakOfDay() demandCurve {
	return demandCurve(func(site string, _ time.Duration) float64 { return ReferenceDay(time.Hour)(site, 0) }).scaled()
}

func runArchive(b *testing.B, on bool) (run archiveRun) {
	table, topology, spec := NewTable(b), Reference(1), Quaystall().With(rig.Spec{"archive": "none"})
	topology.LinkMbit = 10_000 // which only shortens the copying
	options, store := devcluster.Options{Topology: withRoom(topology, StateBytes())}, new(s3Server)
	if on {
		delete(spec, "archive")
		store = startSeaweedFS(b)
		options.Extra = devcluster.Extra{Flags: []string{"--archive", "s3://" + archiveBucket}, Env: store.env}
	}
	c, seed := rig.UpWith(b, options), Seed(b, StateBytes())
	s := Deploy(c, spec, seed, costSite)
	deployed := time.Now()
	s.Await("a base", func(now status.Service) bool { return !on || now.Archive != nil && !now.Archive.Incomplete })
	baseDelay, baseBytes, primary := time.Since(deployed), store.uploaded.Load(), s.Primary()
	awaitIndex(c, primary)

	loadBegan, restore := time.Now(), CollectRarely()
	clients := s.Load(Clients(load.Config{Demand: peakOfDay(), Mix: dayMix()}))
	Hold(b, usualWarmUp)
	from, before := clients.Elapsed(), c.Sample()
	run.bytesPerWrite = store.measure(b, table, clients.Run)
	measured, after := span{from, clients.Elapsed()}, c.Sample()
	restore()
	clients.Check(check.Options{Timeout: checkTimeout})
	waits := check.Waits(clients.Record())
	writes, reads := measured.spread(waits, load.Write), measured.spread(waits, load.Read)
	run.p99 = writes.P99
	table.Notef("writes' median and p99", "%.2f, %.2f ms", finiteMillis(writes.P50), finiteMillis(writes.P99))
	table.Notef("reads' median and p99", "%.2f, %.2f ms", finiteMillis(reads.P50), finiteMillis(reads.P99))
	table.Notef("the primary's node", "%.2f cores",
		(after.Nodes[primary].CPU-before.Nodes[primary].CPU).Seconds()/measured.length().Seconds())
	if on {
		table.Notef("the first base", "%d MiB, %.0f s after the deploy", baseBytes/MiB, baseDelay.Seconds())
		b.Run("lost", func(b *testing.B) { loseAndRestore(b, table, s, options, loadBegan) })
	}
	return run
}

// loseAndRestore kills every node at once, under load. A new cluster then restores the last moment.
func loseAndRestore(b *testing.B, table *Table, s *rig.Service, options devcluster.Options, loadBegan time.Time) {
	old, key := s.Cluster, filepath.Join(b.TempDir(), "key")
	must(b, os.WriteFile(key, old.Run("archive", "key"), 0o600))
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	clients, err := load.Start(ctx, load.Config{
		Gateways: old.Gateways(), Host: s.Name, Path: filepath.Join(b.TempDir(), "record"),
		Demand: peakOfDay(), Mix: dayMix(),
	})
	must(b, err)
	nodes := old.Nodes()
	Hold(b, 3*time.Second+rand.N(2*time.Second))
	lostAt := time.Now()
	for _, node := range nodes {
		must(b, syscall.Kill(node.Pid, syscall.SIGKILL))
	}
	stop()
	_ = clients.Finish() // Its closing reads have nobody to ask.
	must(b, old.Down())

	c := rig.UpWith(b, options)
	timed := func(result any, at string, flags ...string) time.Duration {
		began := time.Now()
		must(b, c.TryJSON(result, append([]string{"restore", s.Name, "--key", key, "--at", at}, flags...)...))
		return time.Since(began)
	}
	var first, last admin.Moment
	base, whole := timed(&first, loadBegan.Format(time.RFC3339Nano), "--check"), timed(&last, "now", "--check")
	table.AtMost("writes lost with the cluster", "%.1f s", lostAt.Sub(last.Time).Seconds(), 5)
	table.Notef("to rebuild the base", "%.1f s", base.Seconds())
	table.Notef("to rebuild the rest", "%.1f s, for %d MiB and %d cuts",
		(whole - base).Seconds(), (last.Bytes-first.Bytes)/MiB, last.Version-first.Version)
	table.AtMost("a restore, to full redundancy", "%.0f s", timed(new(admin.Restored), "now").Seconds(), 300)
}

// s3Server is SeaweedFS, behind a proxy that counts what is uploaded.
type s3Server struct {
	url      string
	env      []string
	uploaded atomic.Int64
	// gotWholeDatabase is set once Litestream has finished a file from the first transaction on. Those are not counted.
	gotWholeDatabase atomic.Bool
}

func (s *s3Server) Write(p []byte) (int, error) {
	s.uploaded.Add(int64(len(p)))
	return len(p), nil
}

// runBeside runs a program, with no other environment, until the benchmark ends.
func runBeside(b *testing.B, env []string, program string, args ...string) {
	process := exec.Command(program, args...)
	process.Env, process.Dir = env, b.TempDir()
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(b, process.Start())
	b.Cleanup(func() { _ = errors.Join(process.Process.Kill(), process.Wait()) }) // it reports the kill
}

func startSeaweedFS(b *testing.B) *s3Server {
	address, s := freeAddress(b), new(s3Server)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Transport: new(http.Transport), ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", address
			if strings.Contains(r.In.URL.Path, "/0000000000000001-") {
				s.gotWholeDatabase.CompareAndSwap(false, r.In.Method == "POST" && r.In.URL.Query().Has("uploadId"))
			} else if r.Out.Body != nil {
				r.Out.Body = io.NopCloser(io.TeeReader(r.Out.Body, s))
			}
		},
	})
	b.Cleanup(proxy.Close)
	s.url, s.env = proxy.URL, []string{
		"AWS_ENDPOINT_URL=" + proxy.URL, "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + storeSecret, "AWS_SECRET_ACCESS_KEY=" + storeSecret,
	}
	port := func(address string) string { return address[strings.LastIndex(address, ":")+1:] }
	args := []string{
		"server", "-dir", b.TempDir(), "-ip=127.0.0.1", "-master.telemetry=false", "-volume.max=64",
		"-s3", "-s3.port=" + port(address), "-s3.port.grpc=" + port(freeAddress(b)), "-s3.port.iceberg=0",
	}
	for _, part := range []string{"-master", "-volume", "-filer"} {
		args = append(args, part+".port="+port(freeAddress(b)), part+".port.grpc="+port(freeAddress(b)))
	}
	runBeside(b, s.env, *weedPath, args...)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(storeSecret, storeSecret, "")})
	must(b, err)
	for deadline := time.Now().Add(rig.Patience); ; Hold(b, 100*time.Millisecond) {
		_ = client.MakeBucket(b.Context(), archiveBucket, minio.MakeBucketOptions{}) // The upload shows if it is there.
		_, err := client.PutObject(b.Context(), archiveBucket, "ready", strings.NewReader("y"), 1, minio.PutObjectOptions{})
		if err == nil {
			return s
		} else if time.Now().After(deadline) {
			b.Fatal("SeaweedFS never took an object: ", err)
		}
	}
}

// measure lets the load run, and returns the bytes that were uploaded meanwhile for each write.
func (s *s3Server) measure(b *testing.B, table *Table, clients *load.Run) float64 {
	length, bytes, writes := Length(6*time.Minute), s.uploaded.Load(), clients.Writes()
	Hold(b, length)
	bytes, writes = s.uploaded.Load()-bytes, clients.Writes()-writes
	table.Notef("conditions", "%v, %s, %.0f writes a second",
		length, machineConditions(), float64(writes)/length.Seconds())
	table.Notef("uploaded for each write", "%.0f bytes", float64(bytes)/float64(writes))
	return float64(bytes) / float64(writes)
}

// runLitestream leaves Litestream at its defaults. Its first copies of the database are not counted, as no base is.
func runLitestream(b *testing.B) archiveRun {
	table, store, app := NewTable(b), startSeaweedFS(b), startBareApp(b, Seed(b, StateBytes()))
	config := filepath.Join(b.TempDir(), "litestream.yml")
	must(b, os.WriteFile(config, fmt.Appendf(nil,
		"dbs: [{path: %q, replica: {type: s3, bucket: %s, path: db, endpoint: %q, region: us-east-1}}]",
		filepath.Join(app.dir, "quaystall.db"), archiveBucket, store.url), 0o600))
	runBeside(b, store.env, *litestreamPath, "replicate", "-config", config)
	for deadline := time.Now().Add(5 * rig.Patience); !store.gotWholeDatabase.Load(); Hold(b, time.Second) {
		if time.Now().After(deadline) {
			b.Fatal("Litestream never uploaded the database")
		}
	}

	var gateways []load.Gateway
	for _, site := range sitesInOrder() {
		gateways = append(gateways, load.Gateway{Site: site, URL: "http://" + app.at})
	}
	defer CollectRarely()()
	clients, err := load.Start(b.Context(), load.Config{
		Gateways: gateways, Path: filepath.Join(b.TempDir(), "record"), Bare: true, Demand: peakOfDay(), Mix: dayMix(),
	})
	must(b, err)
	Hold(b, usualWarmUp)
	run := archiveRun{bytesPerWrite: store.measure(b, table, clients)}
	must(b, clients.Finish())
	if run.bytesPerWrite == 0 {
		b.Fatal("Litestream has uploaded nothing")
	}
	return run
}

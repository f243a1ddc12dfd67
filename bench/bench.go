// Package bench measures Driftwell against its targets, on clusters of real
// processes. The benchmarks are in its test files, and each has a make target;
// the other files hold what they share.
//
// A benchmark is one long experiment, so run it with -benchtime 1x. It fails if
// a client saw a broken promise or if a target is missed. Every function fails
// its benchmark on an error, and none starts a goroutine. To measure what nodes
// and links take, see [rig.Cluster.Sample].
package bench

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/threads"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// Units of size.
const (
	KiB = 1 << 10
	MiB = 1 << 20
	GiB = 1 << 30
)

var (
	stateMiB = flag.Int64("state-mib", 8*GiB/MiB, "the size of the state that a benchmark starts from")
	length   = flag.Duration("length", 0, "how long a benchmark's main phase lasts (default: its own choice)")
	seedsDir = flag.String("seeds", "", "where seeded states are kept between runs (default: build/seed)")
	cores    = flag.Int("cores", 0, "confine each node, with its containers, to that many cores (default: the benchmark's own choice, mostly none)")

	lossPercent  = flag.Float64("loss-percent", -1, "carry single packets between sites, and lose that share of them")
	noisePercent = flag.Float64("noise-percent", 0, "withhold every node's processors for that share of the time")
	leases       = flag.Bool("leases", false, "give each site at least two nodes, which time leases")

	keepAlive = flag.Bool("keep-alive", true, "Quaystall's spec has keep_alive")
	impatient = flag.Bool("impatient", true, "clients abandon an attempt after 0.3 to 3 s and retry, often at another site")
	browsers  = flag.Float64("browsers", 0, "the share of clients that are browsers in all that they send and keep")
)

// Clients returns config with the kind of client that -impatient and -browsers ask for.
func Clients(config load.Config) load.Config {
	config.Impatient = *impatient
	config.RealBrowsers = cmp.Or(config.RealBrowsers, *browsers)
	return config
}

// StateBytes is the size that -state-mib asks for.
func StateBytes() int64 { return *stateMiB * MiB }

// Length is what -length asks for, or else usual.
func Length(usual time.Duration) time.Duration { return cmp.Or(*length, usual) }

// Seed returns a directory that holds a Quaystall database of that size, for
// `deploy --import`. It is shared with other runs, so do not change it.
func Seed(b testing.TB, sizeBytes int64) string {
	return Cached(b, sizeName(sizeBytes), func(dir string) error {
		binary, err := images.Quaystall.Binary(b.Context())
		if err != nil {
			return err
		}
		if out, err := exec.CommandContext(b.Context(), binary, "seed", "--data", dir, "--size", sizeName(sizeBytes)).CombinedOutput(); err != nil {
			return fmt.Errorf("seed: %w\n%s", err, out)
		}
		return nil
	})
}

// Cached returns the seed of that name, and first has fill make it if no run has yet.
func Cached(b testing.TB, name string, fill func(dir string) error) string {
	b.Helper()
	root := *seedsDir
	if root == "" {
		module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
		must(b, err)
		root = filepath.Join(strings.TrimSpace(string(module)), "build", "seed")
	}
	must(b, os.MkdirAll(root, 0o755))
	dir := filepath.Join(root, name)
	lock, err := os.Create(dir + ".lock")
	must(b, err)
	defer func() { must(b, lock.Close()) }()
	must(b, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	if _, err := os.Stat(dir + ".done"); err != nil {
		Progressf("making the seed %s", dir)
		must(b, os.RemoveAll(dir))
		must(b, os.Mkdir(dir, 0o755))
		must(b, fill(dir))
		must(b, os.WriteFile(dir+".done", nil, 0o644))
	}
	return dir
}

func sizeName(bytes int64) string {
	if bytes%GiB == 0 {
		return fmt.Sprintf("%dGiB", bytes/GiB)
	}
	return fmt.Sprintf("%dMiB", bytes/MiB)
}

// Up starts a cluster whose disks, which are sparse, have ample room for a state of that size.
func Up(b testing.TB, topology devcluster.Topology, stateBytes int64) *rig.Cluster {
	b.Helper()
	return rig.Up(b, withRoom(topology, stateBytes))
}

func withRoom(topology devcluster.Topology, stateBytes int64) devcluster.Topology {
	for i := range topology.Sites {
		topology.Sites[i].Disk = sizeName(2*stateBytes + 16*GiB)
		topology.Sites[i].Cores = cmp.Or(*cores, topology.Sites[i].Cores)
		topology.Sites[i].NoisePercent = *noisePercent
	}
	if *lossPercent >= 0 {
		topology.LossPercent = lossPercent
	}
	if *leases {
		return topology.WithLeases()
	}
	return topology
}

// Quaystall is the example app as it is meant to be deployed.
func Quaystall() rig.Spec {
	return rig.Quaystall().With(rig.Spec{"consistency": "session", "readers": "live", "keep_alive": *keepAlive})
}

// Deploy deploys spec on the state in seed, with its primary at that site.
func Deploy(c *rig.Cluster, spec rig.Spec, seed, primary string) *rig.Service {
	c.T.Helper()
	began := time.Now()
	service := c.Deploy(spec, "--import", seed, "--primary", primary)
	Progressf("deployed %s in %v", service.Name, time.Since(began).Round(time.Second))
	return service
}

// CollectRarely keeps the garbage collector from making a load generator late, which
// with so small a heap it would do many times a second. It also fits the threads to the
// load, as a node does. Restore it before checking a record.
func CollectRarely() (restore func()) {
	const leastThreads = 8 // fewer would make it late
	usual, stop := debug.SetGCPercent(1000), threads.Fit(leastThreads)
	return func() {
		stop()
		debug.SetGCPercent(usual)
	}
}

// Progressf prints at once, which a benchmark's log does not.
func Progressf(format string, args ...any) {
	fmt.Printf("%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// Hold lets a phase of an experiment last for d.
func Hold(b testing.TB, d time.Duration) {
	select {
	case <-time.After(d):
	case <-b.Context().Done():
	}
}

func must(b testing.TB, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

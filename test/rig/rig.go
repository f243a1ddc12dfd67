// Package rig runs the real driftwell program as a cluster, for tests and
// benchmarks. It drives the cluster as a user would: through the commands, the
// gateways, and the faults that package devcluster injects from outside.
//
// Every method fails its test on an error, unless it returns one.
package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
)

const (
	// Patience bounds every wait. It is long because tests assert behaviour, not speed.
	Patience     = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	logTailLines = 40
	// stopLimit is far less than `dev stop` allows, since no test's app has a long stop_grace.
	stopLimit = time.Minute
)

// Binary returns the program under test: $DRIFTWELL_BINARY, or else one built from this tree.
var Binary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("DRIFTWELL_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	dir, err := os.MkdirTemp("", "driftwell-binary")
	if err != nil {
		return "", err
	}
	builtIn = dir
	path := filepath.Join(dir, "driftwell")
	if out, err := exec.Command("go", "build", "-tags", "seccomp", "-o", path, "github.com/driftwell/driftwell/cmd/driftwell").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build driftwell: %w\n%s", err, out)
	}
	return path, nil
})

var builtIn string

// Main is the TestMain of a package that uses the rig.
func Main(m *testing.M) {
	status := m.Run()
	_ = os.RemoveAll(builtIn)
	os.Exit(status)
}

// Sites returns a topology of one node at each site, all the same round trip apart.
func Sites(rtt time.Duration, names ...string) devcluster.Topology {
	topology := devcluster.Topology{RTTMillis: map[string]map[string]float64{}}
	for i, name := range names {
		topology.Sites = append(topology.Sites, devcluster.Site{Name: name, Disk: "4GiB"})
		topology.RTTMillis[name] = map[string]float64{}
		for _, other := range names[i+1:] {
			topology.RTTMillis[name][other] = float64(rtt) / float64(time.Millisecond)
		}
	}
	return topology
}

// Cluster is a development cluster that ends with its test.
type Cluster struct {
	*devcluster.Cluster
	T testing.TB
	// Env is added to the environment of its commands.
	Env            map[string]string
	binary, config string
}

// Attach uses a cluster that someone else runs, with that config.yaml. It takes
// commands and load, but it is no development cluster, so it has no Nodes and no faults.
func Attach(t testing.TB, config string) *Cluster {
	binary, err := Binary()
	c := &Cluster{T: t, binary: binary, config: config}
	c.Must(err)
	return c
}

// Up starts a cluster. If the test fails, the end of each node's log is shown,
// and all of them are kept under $DRIFTWELL_KEEP if that is set.
func Up(t testing.TB, topology devcluster.Topology) *Cluster {
	return UpWith(t, devcluster.Options{Topology: topology})
}

// UpWith is [Up] with more options. It sets the directory, and the binary if that is empty.
func UpWith(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	c := &Cluster{T: t, binary: options.Binary}
	var err error
	if c.binary == "" {
		c.binary, err = Binary()
		c.Must(err)
	}
	options.Dir, options.Binary, options.EndWithCaller = t.TempDir(), c.binary, true
	c.Cluster, err = devcluster.Up(t.Context(), options)
	c.Must(err)
	c.config = c.ConfigPath()
	t.Cleanup(func() {
		c.inspectLogs(filepath.Join(options.Dir, "logs"))
		if err := c.Down(); err != nil {
			t.Errorf("dev down: %v", err)
		}
	})
	return c
}

// inspectLogs fails a test in which a node panicked, raced or found its write log wrong, even if no client noticed.
func (c *Cluster) inspectLogs(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	logs := map[string]string{}
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		logs[path] = "\n" + string(text)
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, "write log") { // A node whose log has ended passes the test without it.
				c.T.Logf("%s: %s", filepath.Base(path), strings.TrimSpace(line))
			}
		}
		for _, sign := range []string{"\npanic: ", "\nfatal error: ", "WARNING: DATA RACE", "the write log differs"} {
			if at := strings.Index(logs[path], sign); at >= 0 && !strings.HasPrefix(filepath.Base(path), devcluster.Catalog) {
				c.T.Errorf("%s:%.6000s", filepath.Base(path), logs[path][at:])
			}
		}
	}
	if !c.T.Failed() {
		return
	}
	for _, path := range paths {
		lines := strings.Split(logs[path], "\n")
		c.T.Logf("%s ends with:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logTailLines):], "\n"))
	}
	c.Keep(paths...)
}

// Keep copies the files of a failed test under $DRIFTWELL_KEEP, if that is set.
func (c *Cluster) Keep(paths ...string) {
	root := os.Getenv("DRIFTWELL_KEEP")
	if root == "" || !c.T.Failed() {
		return
	}
	dir := filepath.Join(root, c.T.Name())
	err := os.MkdirAll(dir, 0o755)
	if err == nil {
		err = exec.Command("cp", append([]string{"-t", dir}, paths...)...).Run()
	}
	if err != nil {
		c.T.Logf("keeping %v: %v", paths, err)
	}
}

// Must fails the test if err is not nil.
func (c *Cluster) Must(err error) {
	c.T.Helper()
	if err != nil {
		c.T.Fatal(err)
	}
}

// Stop is [devcluster.Cluster.Stop], but also fails if the target takes longer than a minute.
func (c *Cluster) Stop(ctx context.Context, target string) error {
	ctx, cancel := context.WithTimeout(ctx, stopLimit)
	defer cancel()
	if err := c.Cluster.Stop(ctx, target); err != nil {
		return fmt.Errorf("stop %s: %w", target, err)
	}
	return nil
}

// Nodes describes the cluster's nodes as they are now.
func (c *Cluster) Nodes() []devcluster.Machine {
	c.T.Helper()
	status, err := c.Status(c.T.Context())
	c.Must(err)
	return status.Nodes
}

// Command returns a driftwell command that is set up to use the cluster.
func (c *Cluster) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	cmd.Env = append(os.Environ(), "DRIFTWELL_CONFIG="+c.config)
	for name, value := range c.Env {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	return cmd
}

// Try runs a driftwell command and returns its stdout. An error includes its stderr.
func (c *Cluster) Try(args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.T.Context(), 5*Patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := c.Command(ctx, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("driftwell %s: %w\n%s%s", strings.Join(args, " "), err, out, &stderr)
	}
	return out, err
}

// Run is [Cluster.Try] for a command that must succeed.
func (c *Cluster) Run(args ...string) []byte {
	c.T.Helper()
	out, err := c.Try(args...)
	c.Must(err)
	return out
}

// TryJSON runs a command with --json, and decodes its output into v.
func (c *Cluster) TryJSON(v any, args ...string) error {
	out, err := c.Try(append(args, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(out, v)
}

// Events returns the events of a service, from the nodes that are up.
func (c *Cluster) Events(service string) (events []event.Event) {
	c.T.Helper()
	c.Must(c.TryJSON(&events, "events", service))
	return events
}

// Eventually waits until check returns nil, and otherwise fails with its last error.
func (c *Cluster) Eventually(what string, check func() error) {
	c.T.Helper()
	deadline := time.Now().Add(Patience)
	for tick := time.Tick(pollInterval); ; <-tick {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.T.Fatalf("waited %v for %s: %v", Patience, what, err)
		}
	}
}

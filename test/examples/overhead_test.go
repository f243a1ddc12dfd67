//go:build examples

package examples_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/test/rig"
)

// The two sides take turns, so that whatever else the machine does slows both.
const (
	turns    = 5
	turnTime = time.Second
)

// BenchmarkOverhead compares each example with the same container on a plain
// directory, where its syncs are real. Clients are at the primary's site.
func BenchmarkOverhead(b *testing.B) {
	for _, e := range examples {
		b.Run(e.name, func(b *testing.B) {
			c := rig.Up(b, rig.Sites(time.Millisecond, "london", "paris", "amsterdam"))
			service := c.Deploy(e.spec(c), "--primary", "london")
			transport := &http.Transport{MaxIdleConnsPerHost: crowdSize}
			replicated := newSide(c, e, transport, c.Gateway(service.Primary()))
			bare := newSide(c, e, startBare(c, service.Spec), "http://container")

			table := bench.NewTable(b)
			for _, users := range []int{1, crowdSize} {
				for _, op := range []operation{{"writes", (*user).add}, {"reads", (*user).recall}} {
					var plain, ours []time.Duration
					before := c.Sample()
					for range turns {
						plain = append(plain, bare.turn(op, users)...)
						ours = append(ours, replicated.turn(op, users)...)
					}
					table.Notef(fmt.Sprintf("%s by %d", op.name, users), "bare %s; replicated %s; %d bytes each to the backup",
						describe(plain), describe(ours), mostSent(before, c.Sample())/int64(len(ours)))
				}
			}
			table.Notef("a move", "%v without a write", replicated.longestWait(func() {
				c.Run("move", e.name, "--primary", "paris")
			}).Round(10*time.Millisecond))
		})
	}
}

func describe(waits []time.Duration) string {
	slices.Sort(waits)
	return fmt.Sprintf("%.0f/s, median %.1f ms", float64(len(waits))/(turns*turnTime).Seconds(), waits[len(waits)/2].Seconds()*1000)
}

// mostSent returns the bytes on the busiest link out of the primary's site, heartbeats included.
func mostSent(before, after rig.Sample) int64 {
	sent := func(to string) int64 { return after.Link("london", to).Bytes - before.Link("london", to).Bytes }
	return max(sent("paris"), sent("amsterdam"))
}

type operation struct {
	name string
	do   func(*user, app) error
}

// side is one of the two ways to run an app, with its users.
type side struct {
	c     *rig.Cluster
	app   app
	users []*user
}

func newSide(c *rig.Cluster, e example, transport http.RoundTripper, address string) *side {
	s := &side{c: c, app: e.new()}
	s.users = signUp(c, s.app, func() *browser { return newBrowser(c.T.Context(), transport, e.name, address) })
	return s
}

// turn has each of n users repeat an operation without a pause, and returns all their waits.
func (s *side) turn(op operation, n int) []time.Duration {
	waits, end := make([][]time.Duration, n), time.Now().Add(turnTime)
	var running errgroup.Group
	for i, u := range s.users[:n] {
		running.Go(func() error {
			for began := time.Now(); began.Before(end); began = time.Now() {
				if err := op.do(u, s.app); err != nil {
					return err
				}
				waits[i] = append(waits[i], time.Since(began))
			}
			return nil
		})
	}
	s.c.Must(running.Wait())
	return slices.Concat(waits...)
}

// longestWait returns the slowest of one user's writes while upset runs, and just after.
func (s *side) longestWait(upset func()) (longest time.Duration) {
	ctx, upsetIsOver := context.WithCancel(s.c.T.Context())
	var running errgroup.Group
	running.Go(func() error {
		for last := false; !last; {
			began := time.Now()
			last = ctx.Err() != nil
			if err := s.users[0].add(s.app); err != nil {
				return err
			}
			longest = max(longest, time.Since(began))
		}
		return nil
	})
	defer func() { s.c.Must(running.Wait()) }()
	defer upsetIsOver()
	upset()
	return longest
}

// startBare runs a spec's containers by themselves, and returns the way to the app's port.
func startBare(c *rig.Cluster, declared rig.Spec) http.RoundTripper {
	text, err := os.ReadFile(c.WriteSpec(declared))
	c.Must(err)
	parsed, err := spec.Parse("driftwell.yaml", text)
	c.Must(err)
	stateDir := c.T.TempDir()
	config := bareConfig(c, stateDir, spec.Sidecar{Name: parsed.Name, Image: parsed.Image, State: parsed.State, Env: parsed.Env, Command: parsed.Command})
	for _, sidecar := range parsed.Sidecars {
		role := container.Role{Port: sidecar.Port}
		config.Sidecars = append(config.Sidecars, container.Sidecar{Config: bareConfig(c, stateDir, sidecar), Role: role})
	}
	runtime, err := container.NewRuntime(c.T.TempDir(), slog.New(slog.DiscardHandler))
	c.Must(err)
	c.T.Cleanup(func() { c.Must(runtime.Close()) })
	running, err := runtime.Start(config)
	c.Must(err)

	transport := &http.Transport{
		MaxIdleConnsPerHost: crowdSize, IdleConnTimeout: turnTime / 2,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return running.Dial(ctx, parsed.Port) },
	}
	_, err = newBrowser(c.T.Context(), transport, parsed.Name, "http://container").insist(get("%s", cmp.Or(parsed.Health, "/")))
	c.Must(err)
	return transport
}

// bareConfig gives one container plain directories, which begin as its image has them.
func bareConfig(c *rig.Cluster, stateDir string, declared spec.Sidecar) container.Config {
	img := unpack(c, declared.Image, c.T.TempDir())
	config := container.Config{Name: declared.Name, Image: img, Env: declared.Env, Command: declared.Command, StateSource: stateDir, RealSync: true}
	for i, target := range declared.State {
		dir := container.Directory{Source: declared.Name + strconv.Itoa(i), Target: target}
		config.State = append(config.State, dir)
		if seed, state := filepath.Join(img.Root, target), filepath.Join(stateDir, dir.Source); disk.Exists(seed) {
			c.Must(exec.Command("cp", "-a", seed, state).Run())
		} else {
			c.Must(os.Mkdir(state, 0o755))
			c.Must(os.Chown(state, img.User.UID, img.User.GID))
		}
	}
	return config
}

func unpack(c *rig.Cluster, archive, dir string) *image.Image {
	var packed bytes.Buffer
	digest, err := image.Pack(c.T.Context(), archive, nil, &packed)
	c.Must(err)
	store, err := image.OpenStore(dir, image.Limits{})
	c.Must(err)
	c.Must(store.Put(digest, &packed))
	img, err := store.Get(digest)
	c.Must(err)
	return img
}

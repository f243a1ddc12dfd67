package e2e_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// farFromParis deploys a service in Asia, whose state would take minutes to reach Paris.
func farFromParis(t *testing.T, more rig.Spec) (*rig.Cluster, *rig.Service) {
	topology := rig.Sites(60*time.Millisecond, "tokyo", "osaka", "seoul", "paris")
	topology.RTTMillis["tokyo"]["osaka"], topology.RTTMillis["tokyo"]["seoul"] = 5, 10
	c := rig.Up(t, topology)
	seed, ballast := t.TempDir(), make([]byte, 384<<20)
	_, _ = rand.Read(ballast) // never fails
	c.Must(os.WriteFile(filepath.Join(seed, "ballast"), ballast, 0o644))
	spec := rig.Quaystall().With(rig.Spec{"consistency": "session", "readers": "live", "archive": "none"})
	s := c.Deploy(spec.With(more), "--import", seed, "--primary", "tokyo")
	s.AwaitRedundant()
	for _, site := range []string{"tokyo", "osaka", "seoul"} {
		c.Must(c.Slow(t.Context(), site, "paris", devcluster.Slowness{Mbit: 10}))
	}
	return c, s
}

// Its partial copy begins before the image and the full copy's manifest have arrived.
func TestAPlannedCopyAnswersReadsBeforeItIsWhole(t *testing.T) {
	t.Parallel()
	_, s := farFromParis(t, rig.Spec{"placement": "auto", "copies": 3})
	clients := s.Load(load.Config{Demand: func(site string, _ time.Duration) float64 {
		return map[string]float64{"tokyo": 20, "paris": 80}[site]
	}})
	s.Cluster.Eventually("a read at Paris", func() error {
		if !servedAt(s.Send("paris-1", readStall, ""), "paris-1") {
			return errors.New("it went elsewhere")
		}
		return nil
	})
	s.Await("Paris to count as no copy", func(reported status.Service) bool {
		return memberAt(reported, "paris-1").Role == status.RoleCopying
	})
	clients.Writes(50)
	clients.Check(check.Options{})
}

func TestACopyAnswersReadsBeforeItIsWhole(t *testing.T) {
	t.Parallel()
	c, s := farFromParis(t, rig.Spec{})
	clients := s.Load(load.Config{Rate: 100})
	clients.Writes(50)
	adding := c.Command(t.Context(), "copy", "add", s.Name, "--site", "paris")
	c.Must(adding.Start())
	defer func() { _, _ = adding.Process.Kill(), adding.Wait() }() // The status says how the plan ended.

	answersEarly := func(partialCopies int) {
		c.Eventually("a partial copy", func() error {
			made := slices.DeleteFunc(c.Events(s.Name), func(e event.Event) bool {
				return e.Kind != "partial-copy" || e.Node != "paris-1"
			})
			if len(made) < partialCopies {
				return fmt.Errorf("there have been %d", len(made))
			}
			return nil
		})
		clients.Writes(50)
		token := bookOnce(s, "tokyo-1", fmt.Sprint("early-", partialCopies))
		c.Eventually("a read of that write at Paris", func() error {
			if !servedAt(s.Send("paris-1", readStall, "", tokenHeader, token), "paris-1") {
				return errors.New("it went elsewhere")
			}
			return nil
		})
		s.Await("Paris to count as no copy", func(reported status.Service) bool {
			return memberAt(reported, "paris-1").Role == status.RoleCopying
		})
	}
	answersEarly(1)
	c.Must(c.Kill(t.Context(), "osaka-1"))
	c.Must(c.Start(t.Context(), "osaka-1"))
	answersEarly(2)

	c.Must(c.Heal(t.Context()))
	s.Await("a full copy at Paris", func(reported status.Service) bool {
		return memberAt(reported, "paris-1").Role != status.RoleCopying
	})
	clients.Writes(100)
	clients.Check(check.Options{})
	s.Verify()
}

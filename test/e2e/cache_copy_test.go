package e2e_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func upWithSmallEdge(t *testing.T, disk string) *rig.Cluster {
	topology := rig.Sites(120*time.Millisecond, "tokyo", "osaka", "seoul", "paris")
	topology.RTTMillis["tokyo"]["osaka"], topology.RTTMillis["tokyo"]["seoul"] = 5, 10
	topology.RTTMillis["osaka"]["seoul"] = 10
	topology.Sites[3].Disk = disk
	return rig.Up(t, topology)
}

func TestAnEdgeThatIsTooSmallForACopyServesReadsFromACache(t *testing.T) {
	t.Parallel()
	c := upWithSmallEdge(t, "768MiB")
	seed, ballast := t.TempDir(), make([]byte, 384<<20)
	_, _ = rand.Read(ballast) // never fails
	c.Must(os.WriteFile(filepath.Join(seed, "ballast"), ballast, 0o644))
	spec := rig.Spec{"consistency": "session", "readers": "live", "archive": "none", "placement": "auto"}
	s := c.Deploy(rig.Quaystall().With(spec), "--import", seed, "--primary", "tokyo")
	s.AwaitRedundant()
	clients := s.Load(load.Config{Rate: 100})

	servesAtParis := func(when string) {
		token := bookOnce(s, "seoul-1", when)
		c.Eventually("a read of that write at Paris, "+when, func() error {
			if !servedAt(s.Send("paris-1", readStall, "", tokenHeader, token), "paris-1") {
				return errors.New("it went elsewhere")
			}
			return nil
		})
		s.Await("Paris to be a witness with a cache", func(reported status.Service) bool {
			paris := memberAt(reported, "paris-1")
			return paris.Role == status.RoleWitness && paris.CacheBytes > 0
		})
		clients.Writes(50)
	}
	servesAtParis("at-first")
	for _, node := range []string{"osaka-1", "tokyo-1", "paris-1"} { // Its source is one of the first two.
		c.Must(c.Kill(t.Context(), node))
		c.Must(c.Start(t.Context(), node))
		s.AwaitRedundant()
		servesAtParis(fmt.Sprint("after-", node))
	}
	clients.Check(check.Options{})
	s.Verify()
	c.Run("delete", s.Name, "--yes")
	s.Expect("404 unknown-service", "paris-1", readStall, "")
}

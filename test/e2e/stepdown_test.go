package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAPrimaryThatCannotMountItsStateGivesWay(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	service := c.Deploy(rig.Quaystall())
	reported := service.AwaitRedundant()
	backup := reported.Members[slices.IndexFunc(reported.Members, func(m status.MemberStatus) bool { return m.Role == status.RoleBackup })]
	old := service.Primary()

	for _, node := range c.Nodes() {
		if node.Name != string(backup.Node) {
			continue
		}
		services, err := filepath.Glob(filepath.Join(node.Dir, "services", "*"))
		if err != nil || len(services) != 1 {
			t.Fatalf("the backup's node holds %v: %v", services, err)
		}
		mounts := filepath.Join(node.Dir, "mounts", filepath.Base(services[0]))
		c.Must(os.MkdirAll(mounts, 0o700))
		c.Must(os.WriteFile(filepath.Join(mounts, "primary"), nil, 0o600))
	}
	c.Must(c.Kill(t.Context(), old))
	c.Eventually("the backup fails as the primary", func() error {
		if !slices.ContainsFunc(c.Events("quaystall"), func(e event.Event) bool { return e.Kind == "primary-restarted" }) {
			return errors.New("no event says so")
		}
		return nil
	})
	c.Must(c.Start(t.Context(), old))

	service.Await("the old primary again", func(s status.Service) bool { return s.Redundant && string(s.Primary.Node) == old })
	service.Expect("201", old, "POST /stalls/1/bookings", aBooking)
}

func TestKioskGetsItsGraceWhenItsNodeShutsDown(t *testing.T) {
	t.Parallel()
	for _, f := range []int{1, 0} { // With f = 1 it passes.
		t.Run(fmt.Sprint("f=", f), func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"f": f, "stop_grace": "20s"}).WithEnv("LINGER", "1s"), "--primary", "london")
			c.Must(c.Stop(t.Context(), "london-1"))
			c.Must(c.Start(t.Context(), "london-1"))
			s.AwaitRedundant()
			if answer := s.Send("london-1", "GET /files/farewell", ""); answer.Outcome() != "200" {
				t.Errorf("what the app writes after SIGTERM is missing: %s", answer.Outcome())
			}
		})
	}
}

// The app takes longer to stop than a node waits for a handover.
func TestKioskGetsItsGraceWhateverAShutdownInterrupts(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		spec  rig.Spec
		begin func(*rig.Service)
	}{
		"sleep": {rig.Spec{"sleep": "2s", "env": rig.Spec{"LINGER": "12s"}}, func(s *rig.Service) {
			s.Cluster.Eventually("the grace begins", func() error {
				if logs := s.Cluster.Run("logs", s.Name); !bytes.Contains(logs, []byte("stopping")) {
					return fmt.Errorf("the app has printed %q", logs)
				}
				return nil
			})
		}},
		"a write that hangs": {rig.Spec{"limits": rig.Spec{"request_timeout": "5m"}}, func(s *rig.Service) {
			request := testkit.Must(http.NewRequestWithContext(s.Cluster.T.Context(), http.MethodPost, s.Cluster.Gateway("paris-1")+"/hang", nil))
			request.Host = s.Name
			var sending sync.WaitGroup
			sending.Go(func() {
				if answer, err := http.DefaultClient.Do(request); err == nil {
					_ = answer.Body.Close() // what becomes of this write does not matter
				}
			})
			s.Cluster.T.Cleanup(sending.Wait)
			s.Cluster.Eventually("the write begins", func() error {
				if answer := s.Send("london-1", "GET /files/hanging", ""); answer.Outcome() != "200" {
					return errors.New(answer.Outcome())
				}
				return nil
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"f": 0, "stop_grace": "20s"}).With(tc.spec), "--primary", "london")
			tc.begin(s)
			c.Must(c.Stop(t.Context(), "london-1"))
			c.Must(c.Start(t.Context(), "london-1"))
			s.AwaitRedundant()
			// An export does not wake the app, which would have another chance as it fell asleep again.
			dir := filepath.Join(t.TempDir(), "state")
			c.Run("export", s.Name, dir)
			if _, err := os.Stat(filepath.Join(dir, "farewell")); err != nil {
				t.Errorf("what the app writes after SIGTERM is missing: %v", err)
			}
		})
	}
}

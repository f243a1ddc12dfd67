package e2e_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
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

// The app takes longer to save than the other nodes take to drain, and consumes its save whenever it starts.
func TestKioskKeepsItsSessionsThroughAStopOfAllNodes(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	kiosk := kioskSpec("kiosk").With(rig.Spec{"stop_grace": "20s"}).WithEnv("LOADING", "1s").WithEnv("LINGER", "4s")
	s := c.Deploy(kiosk, "--primary", "london")
	s.AwaitRedundant()
	s.Expect("200", "london-1", "PUT /files/sessions", "alice")
	nodes := []string{"london-1", "paris-1", "rome-1"}
	var stopping errgroup.Group
	for _, node := range nodes {
		stopping.Go(func() error { return c.Stop(t.Context(), node) })
	}
	c.Must(stopping.Wait())
	for _, node := range nodes {
		c.Must(c.Start(t.Context(), node))
	}
	s.AwaitRedundant()
	if answer := s.Expect("200", "london-1", "GET /sessions", ""); answer.Body != "alice" {
		t.Errorf("its sessions are %q", answer.Body)
	}
	s.Expect("200", "london-1", "GET /files/farewell", "")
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

func TestKioskKeepsItsSessionsThoughItsNodeStopsWhileItLoadsThem(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"stop_grace": "20s"}).WithEnv("LOADING", "5s"), "--primary", "london")
	s.AwaitRedundant()
	s.Expect("200", "london-1", "PUT /files/sessions", "alice")
	c.Must(c.Stop(t.Context(), "london-1"))
	c.Must(c.Start(t.Context(), "london-1"))
	second := s.Primary()
	c.Must(c.Stop(t.Context(), second))
	c.Must(c.Start(t.Context(), second))
	c.Run("nodes", "--wait")
	if s.Await("a status", func(status.Service) bool { return true }).Problem == status.AppStarting {
		t.Error("nodes --wait has not waited for the app's start")
	}
	if answer := s.Expect("200", second, "GET /sessions", ""); answer.Body != "alice" {
		t.Errorf("its sessions are %q", answer.Body)
	}
}

func TestACleanStopOfThePrimaryWaitsForASlowWrite(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	s.AwaitRedundant()
	// It outlasts all of a shutdown's tries at a handover, but not its request_timeout.
	outcome := make(chan string, 1)
	go func() { outcome <- s.Send("paris-1", "POST /halves?wait=16s&name=slow", "").Outcome() }()
	c.Eventually("the write begins", func() error {
		if tillCount(s, "paris-1", "slow") == 0 {
			return errors.New("it has saved nothing")
		}
		return nil
	})
	c.Must(c.Stop(t.Context(), "london-1"))
	if got, halves := <-outcome, tillCount(s, "paris-1", "slow"); got != "200" || halves != 2 {
		t.Errorf("the write got %s, and saved %d of its halves", got, halves)
	}
}

// The answer takes seconds to cross the link, and no retry could bring it back.
func TestACleanStopWaitsForAnAnswerToReachAnotherGateway(t *testing.T) {
	t.Parallel()
	for name, query := range map[string]string{"whole": "", "streamed": "&chunked&wait=2s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "rome", "oslo"))
			s := c.Deploy(tillSpec().With(rig.Spec{"sites": []string{"london", "paris", "rome"}}), "--primary", "london")
			s.AwaitRedundant()
			c.Must(c.Slow(t.Context(), "london", "oslo", devcluster.Slowness{Mbit: 4}))
			answered := make(chan rig.Answer, 1)
			go func() {
				defer close(answered) // even if a broken body ends this goroutine
				answered <- s.Send("oslo-1", "POST /report?name=large"+query, "")
			}()
			c.Eventually("the write has run", func() error {
				if tillCount(s, "london-1", "large") == 0 {
					return errors.New("it has saved nothing")
				}
				return nil
			})
			c.Must(c.Stop(t.Context(), "london-1"))
			if answer := <-answered; answer.Outcome() != "200" || len(answer.Body) != 3_000_000 {
				t.Errorf("the write got %s and %d bytes", answer.Outcome(), len(answer.Body))
			}
		})
	}
}

// dumpingKiosk's last cut commits through the witness, long before the backup has it.
func dumpingKiosk(t *testing.T, mbit float64) (_ *rig.Service, backup status.MemberStatus) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"stop_grace": "20s"}).WithEnv("DUMP_MIB", "20"), "--primary", "london")
	members := s.AwaitRedundant().Members
	backup = members[slices.IndexFunc(members, func(m status.MemberStatus) bool { return m.Role == status.RoleBackup })]
	c.Must(c.Slow(t.Context(), "london", string(backup.Site), devcluster.Slowness{Mbit: mbit}))
	return s, backup
}

func TestKioskMovesThoughWhatItSavesAsItStopsIsSlowToArrive(t *testing.T) {
	t.Parallel()
	s, backup := dumpingKiosk(t, 20)
	s.Cluster.Run("move", s.Name, "--primary", string(backup.Site))
	s.Expect("200", string(backup.Node), "GET /files/farewell", "")
}

// The dump would take longer to arrive than the rig waits for a stop.
func TestKioskShutsDownThoughWhatItSavesIsSlowToArrive(t *testing.T) {
	t.Parallel()
	s, backup := dumpingKiosk(t, 2)
	s.Cluster.Must(s.Cluster.Stop(t.Context(), "london-1"))
	s.Await("another primary", func(now status.Service) bool { return now.Primary.Node == backup.Node })
	s.Expect("200", string(backup.Node), "GET /files/farewell", "")
}

// DNS and TCP load balancers turn away only new connections.
func TestAStoppingNodeAsksClientsToLeaveTheirConnections(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"f": 0}), "--primary", "london")
	gateway := c.Gateway("paris-1")
	keeping := &http.Transport{}
	defer keeping.CloseIdleConnections()
	write := func(query string) (status int, closes bool) {
		request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, gateway+"/halves?"+query, nil))
		request.Host = s.Name
		answer, err := keeping.RoundTrip(request)
		if err != nil {
			t.Errorf("%s: %v", query, err)
			return 0, false
		}
		defer answer.Body.Close()
		_, _ = io.Copy(io.Discard, answer.Body) // so that the connection is used again
		return answer.StatusCode, answer.Close
	}
	if status, closes := write("name=before"); status != http.StatusOK || closes {
		t.Fatalf("before the stop a write got %d, and was asked to leave: %v", status, closes)
	}

	// The first write keeps the node for longer than it gives other requests, and the second outlasts it.
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		if status, closes := write("name=slow&wait=18s"); status != http.StatusOK || !closes {
			t.Errorf("the slow write got %d, and was asked to leave: %v", status, closes)
		}
	})
	c.Eventually("the slow write begins", func() error {
		if tillCount(s, "london-1", "slow") == 0 {
			return errors.New("it has saved nothing")
		}
		return nil
	})
	running.Go(func() {
		if err := c.Stop(t.Context(), "paris-1"); err != nil {
			t.Error(err)
		}
	})
	time.Sleep(6 * time.Second)
	if status, closes := write("name=late&wait=15s"); status != http.StatusOK || !closes {
		t.Errorf("the late write got %d, and was asked to leave: %v", status, closes)
	}
}

// A write commits through the witness. Were that then stopped, nothing more would commit until the backup had it all.
func TestAServiceIsNotRedundantWhileALargeWriteIsOnItsWayToTheBackup(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	members := s.AwaitRedundant().Members
	backup := members[slices.IndexFunc(members, func(m status.MemberStatus) bool { return m.Role == status.RoleBackup })]
	c.Must(c.Slow(t.Context(), "london", string(backup.Site), devcluster.Slowness{Mbit: 4}))
	noise := make([]byte, 10<<20) // 21 s on that link
	_, _ = rand.Read(noise)       // It cannot fail.
	if answer := s.Send("london-1", "PUT /files/large", string(noise)); answer.Status >= 300 {
		t.Fatalf("the write got %s", answer.Outcome())
	}
	written := s.Await("any status", func(status.Service) bool { return true }).Version
	lacksIt := func(now status.Service) bool { return now.Member(backup.Node).Version < written }

	var waiting sync.WaitGroup
	defer waiting.Wait()
	waiting.Go(func() {
		var now status.Service
		var nodes any
		if err := errors.Join(c.TryJSON(&nodes, "nodes", "--wait"), c.TryJSON(&now, "status", s.Name)); err != nil || lacksIt(now) {
			t.Errorf("nodes --wait returned with %v, and the status is %+v", err, now)
		}
	})
	time.Sleep(8 * time.Second)
	if now := s.Await("any status", func(status.Service) bool { return true }); now.Redundant && lacksIt(now) && now.Member(backup.Node).Lag > 0 {
		t.Errorf("the status is %+v", now)
	}
}

func TestANewCopyIsNotFetchedFromABackupThatIsFarBehind(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	s.AwaitRedundant()
	backup, witness := nodeWithRole(s, status.RoleBackup), nodeWithRole(s, status.RoleWitness)
	c.Must(c.Slow(t.Context(), "london", stateSiteOf(backup), devcluster.Slowness{Mbit: 2}))
	noise := make([]byte, 12<<20) // 50 s on that link
	_, _ = rand.Read(noise)       // It cannot fail.
	if answer := s.Send("london-1", "PUT /files/large", string(noise)); answer.Status >= 300 {
		t.Fatalf("the write got %s", answer.Outcome())
	}
	// The primary finds out within six seconds. Until then the witness could be why the service is not redundant.
	written := time.Now()
	s.Await("a backup that is behind", func(now status.Service) bool { return !now.Redundant && time.Since(written) > 8*time.Second })

	inBackground(c, "copy", "add", s.Name, "--site", stateSiteOf(witness))
	c.Eventually("a new copy", func() error {
		for _, e := range c.Events(s.Name) {
			if e.Kind == "copied" && string(e.Node) == witness {
				if !strings.Contains(e.Message, "from london-1") {
					t.Errorf("with %s behind, %s %s", backup, witness, e.Message)
				}
				return nil
			}
		}
		return errors.New("there is none")
	})
}

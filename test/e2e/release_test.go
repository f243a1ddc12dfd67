package e2e_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func threeSites() devcluster.Topology {
	return rig.Sites(10*time.Millisecond, "london", "paris", "rome")
}

func runningRelease(s *rig.Service, node string) (r apps.Release) {
	s.Cluster.T.Helper()
	s.Cluster.Must(s.Expect("200", node, "GET /release", "").Decode(&r))
	return r
}

// expectSchema demands, without waiting, that every gateway shows the release of that schema.
func expectSchema(s *rig.Service, schema string) {
	s.Cluster.T.Helper()
	for _, node := range s.Cluster.Nodes() {
		if r := runningRelease(s, node.Name); r.Code != schema || r.State != schema {
			s.Cluster.T.Errorf("%s shows %+v, and not the schema %s", node.Name, r, schema)
		}
	}
}

// expectFailure runs a command that must fail, and say all of those things.
func expectFailure(c *rig.Cluster, args []string, says ...string) {
	c.T.Helper()
	_, err := c.Try(args...)
	for _, text := range says {
		if err == nil || !strings.Contains(err.Error(), text) {
			c.T.Errorf("%v: got %v, want an error that says %q", args, err, text)
		}
	}
}

func deployArgs(c *rig.Cluster, spec rig.Spec, flags ...string) []string {
	return append([]string{"deploy", c.WriteSpec(spec)}, flags...)
}

func states(releases []admin.Release) (states []release.State) {
	for _, r := range releases {
		states = append(states, r.State)
	}
	return states
}

func TestReleasesSucceedOrLeaveTheDataAsItWas(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	first := rig.Hostile("journal").With(rig.Spec{"consistency": "session", "readers": "live"}).WithEnv(apps.EnvSchema, "1")
	s := c.Deploy(first)
	clients, judge := s.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight}), s.WatchReleases()
	clients.Writes(50)

	second := c.Rebuilt(first, "second").With(rig.Spec{"readers": "snapshot"}).WithEnv(apps.EnvSchema, "2", apps.EnvMigrationBytes, "3000000")
	c.Deploy(second)
	expectSchema(s, "2")
	clients.Writes(50)

	// The migration takes long enough for any other primary to have cut its damage many times.
	ruinous := second.WithEnv(apps.EnvSchema, "3", apps.EnvMigrationFails, "yes", apps.EnvMigrationTime, "500ms")
	began := time.Now()
	expectFailure(c, deployArgs(c, ruinous), "release 3 failed", "rehearsal", "the migration failed, as asked")
	for _, e := range c.Events(s.Name) {
		if e.Time.After(began) && e.Kind == "release-switching" {
			t.Error("a release that failed its rehearsal stopped the old one")
		}
	}
	expectFailure(c, deployArgs(c, ruinous, "--skip-rehearsal"), "release 4 failed", "release 2 goes on", "the migration failed, as asked")
	unhealthy := second.With(rig.Spec{"command": []string{"/hostile", apps.NeverHealthy}, "limits": rig.Spec{"start_timeout": "1s"}})
	expectFailure(c, deployArgs(c, unhealthy, "--skip-rehearsal"), "not healthy within 1s")
	expectFailure(c, deployArgs(c, second.With(rig.Spec{"f": 0})), "cannot be changed in place")
	expectFailure(c, []string{"rollback", s.Name, "--to", "3"}, "never served")
	expectSchema(s, "2")
	clients.Writes(50)
	if seen := judge(); len(seen) != 2 {
		t.Errorf("the schemas %v were served", seen)
	}

	// The first image has to outlive the primary that it was sent to.
	old := s.Primary()
	c.Must(c.Wipe(t.Context(), old))
	clients.Writes(50)
	c.Run("rollback", s.Name)
	c.Must(c.Start(t.Context(), old))
	s.AwaitRedundant()
	expectSchema(s, "1")
	var again admin.Deployed
	c.Must(c.TryJSON(&again, deployArgs(c, first)...))
	if !again.Unchanged || again.Release != 6 {
		t.Errorf("deploying what was rolled back to gave %+v", again)
	}
	want := []release.State{release.Superseded, release.Superseded, release.Failed, release.Failed, release.Failed, release.Current}
	if got := states(s.Releases()); !slices.Equal(got, want) {
		t.Errorf("the releases are %v", got)
	}
	clients.Writes(100)
	t.Log(clients.Check(check.Options{}).Summary)
	s.Expect("200", s.Primary(), "GET /audit", "")
	s.Verify()
}

func TestAReleaseReachesAServiceThatIsAsleepBrokenOrFull(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("renames").With(drowsy).With(rig.Spec{"resources": rig.Spec{"disk": "8MiB"}}).WithEnv(apps.EnvSchema, "1"))
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
	awaitShelved(c, s.Name)

	greedy := s.Spec.WithEnv(apps.EnvSchema, "2", apps.EnvMigrationBytes, "16000000", apps.EnvStartsOnce, "yes")
	expectFailure(c, deployArgs(c, greedy), "release 2 failed", "rehearsal")
	awaitShelved(c, s.Name)
	c.Deploy(greedy.With(rig.Spec{"resources": rig.Spec{"disk": "64MiB"}}))
	expectFailure(c, []string{"rollback", s.Name}, "resources.disk")

	// Its next start will be its second, wherever that is.
	awaitShelved(c, s.Name)
	c.Must(c.Kill(t.Context(), s.Primary()))
	mended := s.Spec.With(rig.Spec{"resources": rig.Spec{"disk": "64MiB"}}).WithEnv(apps.EnvSchema, "3")
	c.Deploy(mended)
	if node := s.Primary(); runningRelease(s, node).State != "3" || countBookings(s, node, 1) != 1 {
		t.Errorf("the releases are %+v", s.Releases())
	}
}

func TestConcurrentDeploysAreOrderedOrRefused(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("cached").WithEnv(apps.EnvSchema, "0"))
	judge := s.WatchReleases()
	var deploying sync.WaitGroup
	var outcomes [4]struct {
		admin.Deployed
		err error
	}
	for i := range outcomes {
		args := deployArgs(c, s.Spec.WithEnv(apps.EnvSchema, fmt.Sprint(i+1), apps.EnvMigrationTime, "200ms"))
		deploying.Go(func() { outcomes[i].err = c.TryJSON(&outcomes[i].Deployed, args...) })
	}
	deploying.Wait()
	releases, succeeded := s.Releases(), 0
	for i, o := range outcomes {
		if o.err == nil {
			succeeded++
			if int(o.Release) == len(releases) {
				expectSchema(s, fmt.Sprint(i+1))
			}
		} else if !strings.Contains(o.err.Error(), "is still being deployed") {
			t.Error(o.err)
		}
	}
	if succeeded == 0 || len(releases) != 1+succeeded {
		t.Errorf("%d deploys succeeded, and the releases are %+v", succeeded, releases)
	}
	judge()
}

// A gateway that is cut off from the catalog hears of a release only from the members.
func TestAGatewayThatHasNotHeardOfAReleaseGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "rome", "oslo"))
	lax := rig.Hostile("cached").With(rig.Spec{"consistency": "eventual", "sites": []string{"london", "paris", "rome"}})
	s := c.Deploy(lax, "--primary", "london")
	s.Expect("200", "oslo-1", "GET /visit", "")

	strict := lax.With(rig.Spec{"consistency": "linearizable", "writes": []string{"GET /visit"}})
	c.Must(c.Isolate(t.Context(), "oslo-1", false))
	expectFailure(c, deployArgs(c, strict), "release 2 is serving", "oslo-1")
	c.Must(c.PowerOff(t.Context(), devcluster.Catalog))
	c.Must(c.Heal(t.Context()))

	first := s.Expect("200", "oslo-1", "GET /visit", "", "Idempotency-Key", "visit")
	if again := s.Expect("200", "paris-1", "GET /visit", "", "Idempotency-Key", "visit"); again.Body != first.Body {
		t.Errorf("what had become a write ran twice: %s and %s", first.Body, again.Body)
	}
	clients := s.Load(load.Config{Rate: 300, Level: "linearizable", MaxInFlight: maxInFlight})
	clients.Writes(200)
	clients.Check(check.Options{})
	c.Must(c.Start(t.Context(), devcluster.Catalog))

	// Hosts and sites follow a release too.
	moved := strict.With(rig.Spec{"hosts": []string{"shop.example"}, "sites": []string{"paris", "rome", "oslo"}})
	c.Eventually("a deploy with the catalog back", func() error { _, err := c.Try(deployArgs(c, moved)...); return err })
	(&rig.Service{Cluster: c, Name: "shop.example"}).Expect("200", "rome-1", "GET /audit", "")
	if left := s.Await("a status", func(status.Service) bool { return true }); memberAt(left, "london-1").Role != "" {
		t.Errorf("the deploy has returned, and london is still a member: %+v", left.Members)
	}
	s.Await("the service to leave london", func(status status.Service) bool { return status.Redundant && memberAt(status, "london-1").Role == "" })
	other := c.Deploy(rig.Hostile("mmap"))
	expectFailure(c, deployArgs(c, other.Spec.With(rig.Spec{"hosts": moved["hosts"]})), "belongs to")
}

func withStdin(c *rig.Cluster, stdin string, args ...string) []byte {
	c.T.Helper()
	cmd := c.Command(c.T.Context(), args...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		c.T.Fatalf("%v: %v\n%s", args, err, out)
	}
	return out
}

func TestSecretsReachTheAppAndNothingElse(t *testing.T) {
	t.Parallel()
	const stem = "correct-horse-battery-"
	c := rig.Up(t, threeSites())
	s := &rig.Service{Cluster: c, Name: "cached", Spec: rig.Hostile("cached")}
	shown := withStdin(c, "# first\nPASSWORD="+stem+"1\nOTHER="+stem+"other\n", deployArgs(c, s.Spec, "--secrets", "-")...)
	expectPassword := func(want string) {
		t.Helper()
		if got := runningRelease(s, "rome-1").Password; got != want {
			t.Errorf("the app has the password %q, and not %q", got, want)
		}
	}
	expectPassword(stem + "1")
	c.Deploy(s.Spec.WithEnv(apps.EnvSchema, "2"))
	shown = append(shown, withStdin(c, stem+"2\n", "secrets", "set", s.Name, "PASSWORD")...)
	c.Run("rollback", s.Name)
	c.Run("move", s.Name, "--primary", "rome")
	expectPassword(stem + "2")
	if names := string(c.Run("secrets", "list", s.Name)); names != "OTHER\nPASSWORD\n" {
		t.Errorf("the secrets are %q", names)
	}

	if logs := c.Run("logs", s.Name); !bytes.Contains(logs, []byte("password=[secret]")) {
		t.Errorf("the app's output is:\n%s", logs)
	}
	for _, verb := range []string{"status", "logs", "events", "releases"} {
		shown = append(shown, c.Run(verb, s.Name, "--json")...)
	}
	if bytes.Contains(shown, []byte(stem)) {
		t.Errorf("a secret was shown:\n%s", shown)
	}
	for _, node := range c.Nodes() {
		expectNowhere(c, stem, node)
	}
	c.Run("secrets", "unset", s.Name, "PASSWORD")
	expectPassword("")
	expectFailure(c, []string{"secrets", "unset", s.Name, "PASSWORD"}, "no secret named")
}

// expectNowhere looks for text in a node's files and log, and in the arguments of its processes.
func expectNowhere(c *rig.Cluster, text string, node devcluster.Machine) {
	c.T.Helper()
	paths := []string{node.Log}
	for _, pid := range append(node.ContainerPids, node.Pid) {
		paths = append(paths, fmt.Sprintf("/proc/%d/cmdline", pid))
	}
	_ = filepath.WalkDir(node.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	if !slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, "catalog-cache") }) {
		c.T.Errorf("the files of %s were not found", node.Name)
	}
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) { // containers come and go
			c.T.Errorf("%s holds a secret", path)
		}
	}
}

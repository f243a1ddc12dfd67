package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

func expectKeys(s *rig.Service, want ...string) {
	s.Cluster.T.Helper()
	var listed []admin.Instance
	s.Cluster.Must(s.Cluster.TryJSON(&listed, "instances", s.Name))
	if !slices.EqualFunc(listed, want, func(i admin.Instance, key string) bool { return i.Key == key }) {
		s.Cluster.T.Fatalf("%s has the instances %+v, and not %v", s.Name, listed, want)
	}
}

// awaitInstances waits for a service to have that many, all redundant and on its release.
func awaitInstances(s *rig.Service, count int) {
	s.Cluster.T.Helper()
	s.Await("all instances to be sound", func(reported status.Service) bool {
		all := reported.Instances
		return all.Count == count && all.Current == count && all.Problem == ""
	})
}

func TestCommandsReachInstances(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "oslo")
	s := withInstances(c, nil)
	ada, bob, dir := atKey(s, "ada"), atKey(s, "bob"), t.TempDir()
	opsNote(ada, "london-1", "a1")
	opsNote(bob, "oslo-1", "b1")
	c.Run("create", "notes/cy")
	expectKeys(s, "ada", "bob", "cy")
	awaitInstances(s, 3)

	refused(c, "no instance named", "status", "notes/nobody")
	for _, command := range []string{"rollback", "stop", "start", "instances"} {
		refused(c, "whole service", command, "notes/ada")
	}
	for _, args := range [][]string{
		{"backup", "notes", dir + "/none"}, {"export", "notes", dir + "/none"}, {"fork", "notes", "other"},
		{"exec", "notes", "--", "/app"}, {"restore", "notes", "--at", "now", "--yes"},
		{"restore", "notes", "--at", "now", "--name", "other"},
	} {
		refused(c, "keeps its data in its instances", args...)
	}

	// This release runs on an empty state, but in no instance that has a note.
	opsNote(atKey(s, "cy"), "rome-1", "c1")
	refused(c, "halted, because it failed in 1 of", "deploy", c.WriteSpec(s.Spec.WithEnv("NOTES", "/data/notes/x")))
	expectNotes(ada, "a1")
	for _, command := range []string{"restart", "stop", "start"} { // None may give ada that release.
		c.Run(command, "notes")
	}
	expectNotes(ada, "a1")
	c.Run("rollback", "notes")
	c.Run("restart", "notes/ada")
	c.Run("stop", "notes")
	opsAwait(ada, "503 stopped", "rome-1", "GET /notes", "")
	atKey(s, "new").Expect("503 stopped", "rome-1", "POST /notes", "")
	refused(c, "is stopped", "create", "notes/new")
	c.Run("start", "notes")

	c.Run("node", "drain", "oslo-1")
	if left := instance(s, "bob").AwaitRedundant(); left.Member("oslo-1").Node != "" {
		t.Errorf("the drained node still has a member: %+v", left)
	}
	c.Run("nodes", "--wait")
	metrics := c.Metrics("rome-1")
	for series := range metrics {
		if strings.Contains(series, "notes/") {
			t.Errorf("a key has a series of its own: %s", series)
		}
	}
	if metrics[`driftwell_requests_total{error="stopped",kind="write",service="notes",status="503"}`] != 1 {
		t.Error("the request that reached no instance is not counted")
	}

	c.Run("backup", "notes/ada", dir+"/ada")
	awaitArchived(s)
	awaitArchived(instance(s, "ada"))
	awaitArchived(instance(s, "cy"))
	then := thisMoment()
	opsNote(ada, "paris-1", "a2")
	c.Run("restore", "notes/ada", "--at", then, "--yes")
	expectNotes(ada, "a1")
	opsAwait(ada, "409 rolled-back", "paris-1", "POST /notes", "a2", "Idempotency-Key", "a2")
	c.Run("delete", "notes/bob")
	c.Run("restore", "notes/bob", "--at", "now")
	expectNotes(bob, "b1")
	refused(c, "has an instance already", "restore", dir+"/ada")
	c.Run("restore", dir+"/ada", "--name", "notes/twin")
	c.Run("fork", "notes/bob", "plain", "--public")
	expectNotes(&rig.Service{Cluster: c, Name: "plain"}, "b1")
	const raisedMax = 20_000
	c.Run("deploy", c.WriteSpec(instancesSpec(rig.Spec{"max": raisedMax})))
	c.Run("restore", "notes", "--at", then, "--force", "--yes") // The directory then knows nothing of twin.
	s.Await("a count of the instances", func(reported status.Service) bool {
		all := reported.Instances
		if !all.Uncounted && (all.Current != 4 || all.Max != raisedMax) {
			t.Fatalf("the restore has ended with %+v", *all)
		}
		return !all.Uncounted
	})
	awaitInstances(s, 4)
	c.Run("delete", "notes/cy")
	awaitInstances(s, 3)

	for _, key := range []string{"ada", "bob", "twin"} {
		c.Run("archive", "check", "notes/"+key)
	}
	c.Run("delete", "notes")
	var left purge.Report
	c.Must(c.TryJSON(&left, "purge"))
	if len(left.Items) > 0 {
		t.Errorf("the deletion has left %+v", left.Items)
	}
	c.Run("restore", "notes", "--at", "now")
	expectKeys(s, "ada", "bob", "twin")
	expectNotes(bob, "b1")
	expectNotes(atKey(s, "twin"), "a1")
	c.Run("restore", "notes", "--at", then, "--missing")
	expectNotes(atKey(s, "cy"), "c1")

	c.Run("delete", "notes")
	c.Run("archive", "erase", "notes/bob")
	refused(c, "has nothing", "restore", "notes/bob", "--at", "now", "--check")
	c.Run("restore", "notes/ada", "--at", "now", "--check")
	c.Run("archive", "erase", "notes")
	refused(c, "archive", "restore", "notes/ada", "--at", "now", "--name", "late")
}

func TestAnInstanceAndItsDirectoryAreRecovered(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "oslo", "riga")
	s := withInstances(c, nil)
	opsNote(atKey(s, "ada"), "london-1", "kept")
	for _, group := range []*rig.Service{s, instance(s, "ada")} {
		group.Await("members in the nearest sites", func(reported status.Service) bool {
			return reported.Redundant && reported.Member("paris-1").Voter && reported.Member("rome-1").Voter
		})
	}
	c.Must(errors.Join(c.PowerOff(t.Context(), "paris-1"), c.PowerOff(t.Context(), "rome-1")))
	recoverFromLondon := func(name string) {
		c.Eventually("a plan", func() error { _, err := c.Try("recover", name, "--dry-run"); return err })
		c.Run("recover", name, "--yes")
	}
	recoverFromLondon("notes")
	s.Await("a sealed directory", func(reported status.Service) bool { return reported.Instances.Sealed })
	refused(c, "may go on running instances", "delete", "notes")
	c.Run("node", "revoke", "rome-1")
	s.Await("an open one", func(now status.Service) bool { return !now.Instances.Sealed && !now.Instances.Uncounted })
	recoverFromLondon("notes/ada")
	if got := opsNotes(atKey(s, "ada"), "oslo-1"); !slices.Equal(got, []string{"kept"}) {
		t.Errorf("the instance has the notes %v", got)
	}
}

func TestATenantsInstancesRunJobsAndTakeCalls(t *testing.T) {
	t.Parallel()
	cluster := opsUp(t)
	c, stranger := cluster.Tenant("acme", "--instances", "3"), cluster.Tenant("stranger")
	atMost := func(count int) rig.Spec {
		return rig.Spec{"instances": rig.Spec{"key": "header X-Room", "create": "explicit", "max": count}}
	}
	job := scheduled("tick", "* * * * * *", "write /data/key $DRIFTWELL_INSTANCE")
	s := c.Deploy(rig.Hostile("cached").With(atMost(1)).With(rig.Spec{"schedule": []any{job}}))
	ada := instance(s, "ada")
	opsAwait(s, "404 unknown-instance", "rome-1", "POST /echo", "", "X-Room", "ada")
	refused(stranger, "no service named", "create", ada.Name)
	c.Run("create", ada.Name)
	refused(c, "instances.max", "create", s.Name+"/bob")
	refused(stranger, "no instance named", "exec", ada.Name, "--", "/hostile")
	awaitRun(ada, "tick", time.Time{}, jobs.Succeeded)
	c.Run("exec", ada.Name, "--", "/hostile", apps.Shell, "read /data/key")
	dir := filepath.Join(t.TempDir(), "state")
	c.Run("export", ada.Name, dir)
	if key := testkit.Must(os.ReadFile(filepath.Join(dir, "key"))); strings.TrimSpace(string(key)) != "ada" {
		t.Errorf("the job was given the key %q", key)
	}
	var own jobs.Status
	c.Must(c.TryJSON(&own, "jobs", s.Name, "--job", "tick"))
	if own.Last != nil {
		t.Errorf("the service itself has run the job: %+v", own.Last)
	}

	image := images.App{Name: "abacus", Package: "./test/apps/abacus"}
	calls := rig.Spec{"name": "abacus", "image": image, "port": 8080, "state": "/data"}
	refused(c, "instances.max is at most 2", "deploy", c.WriteSpec(calls.With(atMost(3))))
	c.Deploy(calls.With(atMost(2)))
	c.Run("create", "abacus/ada")
	dial := func(name, key string) abacusClient {
		plain := grpc.WithTransportCredentials(insecure.NewCredentials())
		conn := testkit.Must(grpc.NewClient(c.Proxy(name, "http"), plain, grpc.WithNoProxy()))
		t.Cleanup(func() { _ = conn.Close() })
		return abacusClient{pb.NewTestServiceClient(conn), metadata.AppendToOutgoingContext(t.Context(), "x-room", key)}
	}
	for name, key := range map[string]string{"abacus": "ada", "abacus/ada": "ignored"} {
		client := dial(name, key)
		c.Eventually(fmt.Sprint("a call through a proxy to ", name), func() error { return client.add(key, key) })
	}
	lost := dial("abacus", "bob")
	c.Eventually("a refusal", func() error { return wantStatus(lost.add("", ""), codes.Unimplemented, "no instance") })
}

func TestAReleaseAllowsForEveryInstanceThatThereIs(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(instancesSpec(nil).WithEnv("WARMUP", "3s"), "--primary", "london")
	var listed []admin.Instance
	expectCurrent := func(when string) {
		c.Must(c.TryJSON(&listed, "instances", s.Name))
		if slices.ContainsFunc(listed, func(i admin.Instance) bool { return !i.Current }) {
			t.Errorf("%s, the instances are %+v", when, listed)
		}
	}
	awaitListed := func(what string, holds func() bool) {
		c.Eventually(what, func() error {
			if err := c.TryJSON(&listed, "instances", s.Name); err != nil || !holds() {
				return fmt.Errorf("the instances are %+v (%w)", listed, err)
			}
			return nil
		})
	}
	c.Run("create", "notes/ada")
	awaitListed("the first release to be current", func() bool { return listed[0].Current })

	creating := c.Command(t.Context(), "create", "notes/bob")
	c.Must(creating.Start())
	awaitListed("the second key", func() bool { return len(listed) == 2 })
	c.Run("deploy", c.WriteSpec(instancesSpec(nil)), "--force")
	expectCurrent("after a deploy that began while one was being made")
	c.Must(creating.Wait())

	refused(c, "cannot be lowered", "deploy", c.WriteSpec(instancesSpec(rig.Spec{"max": 1})))
	c.Run("deploy", c.WriteSpec(instancesSpec(rig.Spec{"max": 2})))
}

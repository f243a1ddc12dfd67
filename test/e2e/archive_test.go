package e2e_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/backup/backuptest"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func thisMoment() string { return time.Now().Format(time.RFC3339Nano) }

func archiveDir(c *rig.Cluster) string { return filepath.Join(filepath.Dir(c.ConfigPath()), "archive") }

// archived returns the objects of a development cluster's archive that match a pattern.
func archived(c *rig.Cluster, pattern string) []string {
	paths := testkit.Must(filepath.Glob(filepath.Join(archiveDir(c), "*", pattern)))
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") })
}

func awaitArchived(s *rig.Service) {
	s.Cluster.T.Helper()
	s.Await("the archive to be up to date", func(now status.Service) bool {
		return now.Archive != nil && !now.Archive.Incomplete && now.Archive.LagSeconds == 0
	})
}

func expectNotes(s *rig.Service, want ...string) {
	s.Cluster.T.Helper()
	if got := opsNotes(s, "paris-1"); !slices.Equal(got, want) {
		s.Cluster.T.Fatalf("%s has the notes %v, and not %v", s.Name, got, want)
	}
}

func awaitArchiveEvent(s *rig.Service, kind string) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("the event "+kind, func() error {
		if !slices.ContainsFunc(s.Cluster.Events(s.Name), func(e event.Event) bool { return e.Kind == kind }) {
			return errors.New("there is none")
		}
		return nil
	})
}

func TestAServiceIsRestoredInPlaceAcrossADeploy(t *testing.T) {
	t.Parallel()
	const stem = "correct-horse-battery-"
	c := rig.Up(t, threeSites())
	first := rig.Hostile("journal").WithEnv(apps.EnvSchema, "1")
	s := &rig.Service{Cluster: c, Name: "journal", Spec: first}
	withStdin(c, "PASSWORD="+stem+"1", deployArgs(c, first, "--secrets", "-", "--primary", "london")...)
	book := func(outcome, key string, headers ...string) rig.Answer {
		t.Helper()
		return s.Expect(outcome, "rome-1", "POST /stalls/1/bookings", aBooking, append(headers, "Idempotency-Key", key)...)
	}
	awaitArchived(s)
	early := book("201", "early")
	then := thisMoment()
	late := book("201", "late")
	c.Run("move", s.Name, "--primary", "rome")
	second := c.Rebuilt(first, "second").WithEnv(apps.EnvSchema, "2")
	withStdin(c, "PASSWORD="+stem+"2", deployArgs(c, second, "--secrets", "-")...)
	book("201", "later")

	expectFailure(c, []string{"restore", s.Name, "--at", then}, "release 1", "nothing was changed", "--yes")
	expectFailure(c, []string{"restore", s.Name, "--at", "24h", "--yes"}, "not in the archive", "begins at")
	expectFailure(c, []string{"restore", s.Name, "--at", "2999-01-01T00:00:00Z", "--yes"}, "future")
	expectFailure(c, []string{"restore", s.Name, "--at", "yesterday"}, "10m")
	var restored admin.Restored
	c.Must(c.TryJSON(&restored, "restore", s.Name, "--at", then, "--yes"))
	if restored.Primary.Site != "rome" || restored.From.Release != 1 || countBookings(s, "paris-1", 1) != 1 {
		t.Errorf("the restore has given %+v", restored)
	}
	var justAfter admin.Moment // It is refused until the first base has been pinned.
	err := c.TryJSON(&justAfter, "restore", s.Name, "--at", thisMoment(), "--check")
	if err == nil && justAfter.Time.Before(restored.StoppedAt) {
		t.Error("a time after the restore gives the state that it has undone")
	}
	expectSchema(s, "1")
	if runningRelease(s, "paris-1").Password != stem+"2" {
		t.Error("a secret that had been replaced has come back")
	}
	if again := book("201", "early", "Driftwell-Session", late.Header.Get("Driftwell-Session")); again.Body != early.Body {
		t.Error("a write from before the moment ran again")
	}
	book("409 rolled-back", "late")
	book("409 rolled-back", "later")
	book("201", "meanwhile")
	s.Await("the replaced state to be set aside", func(now status.Service) bool { return len(now.SetAsideAt) >= 2 })

	c.Run("restore", s.Name, "--at", restored.StoppedAt.Format(time.RFC3339Nano), "--yes")
	expectSchema(s, "2")
	if countBookings(s, "paris-1", 1) != 3 || book("201", "late").Body != late.Body {
		t.Error("the restore was not undone")
	}
	book("409 rolled-back", "meanwhile")
	clients := s.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight})
	clients.Writes(200)
	clients.Check(check.Options{})
	s.Verify()
	c.Run("archive", "check", s.Name)

	if images := archived(c, "images/*"); len(images) != 2 {
		t.Errorf("two images are stored as %v", images)
	}
	c.Must(filepath.WalkDir(archiveDir(c), func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(stem)) {
			return fmt.Errorf("%s shows a secret", path)
		}
		return nil
	}))
}

// Every write that got 200, up to the moment at which the service stopped, must be known afterwards.
func TestARestoreAmidWritesForgetsNoKey(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(opsQueued))
	awaitArchived(s)
	then := thisMoment() // The ledger does not exist yet.
	opsAwait(s, "202", "paris-1", "POST /queued", "queued", "Idempotency-Key", "queued")
	opsAwaitSettledQueue(s)
	restored := make(chan error, 1)
	go func() { _, err := c.Try("restore", s.Name, "--at", then, "--yes"); restored <- err }()
	var saved []string
	for i := 0; len(restored) == 0; i++ {
		switch key := fmt.Sprint("k", i); s.Send("paris-1", "POST /notes", key, "Idempotency-Key", key).Status {
		case 200:
			saved = append(saved, key)
		case 503, 504:
		default:
			t.Fatalf("%s got neither its answer nor a refusal", key)
		}
	}
	c.Must(<-restored)
	kept, undone := opsNotes(s, "paris-1"), 0
	for _, key := range saved {
		if !slices.Contains(kept, key) {
			undone++
			s.Expect("409 rolled-back", "paris-1", "POST /notes", key, "Idempotency-Key", key)
		}
	}
	if undone == 0 {
		t.Error("no write was undone")
	}
	for _, key := range []string{"queued", "fresh"} {
		opsAwait(s, "202", "paris-1", "POST /queued", key, "Idempotency-Key", key)
	}
	if listing := opsAwaitSettledQueue(s); len(listing.Ended) == 0 || listing.Ended[0].State != "rolled-back" {
		t.Errorf("the queue shows %+v", listing.Ended)
	}
	expectNotes(s, append(kept, "fresh")...)
}

func TestANewClusterRestoresFromTheArchiveAndItsKey(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Topology: threeSites()}
	options.Extra.Flags = []string{"--archive", backuptest.Bucket + "/all"}
	for name, value := range backuptest.Store(t) {
		options.Extra.Env = append(options.Extra.Env, name+"="+value)
	}
	old := rig.UpWith(t, options)
	s := &rig.Service{Cluster: old, Name: "journal", Spec: rig.Hostile("journal")}
	withStdin(old, "PASSWORD=kept", deployArgs(old, s.Spec, "--secrets", "-")...)
	awaitArchived(s)
	early := s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "early")
	then := thisMoment()
	late := s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "late")
	rooms := withInstances(old, nil)
	opsNote(atKey(rooms, "ada"), "rome-1", "kept")
	awaitArchived(rooms)
	awaitArchived(instance(rooms, "ada"))
	key := filepath.Join(t.TempDir(), "key")
	old.Must(os.WriteFile(key, old.Run("archive", "key"), 0o600))
	awaitArchived(s)
	for _, node := range old.Nodes() {
		old.Must(old.Wipe(t.Context(), node.Name))
	}

	c := rig.UpWith(t, options)
	s.Cluster = c
	expectFailure(c, []string{"restore", s.Name, "--at", "now"}, "has nothing of journal")
	expectFailure(c, []string{"restore", s.Name, "--at", thisMoment(), "--key", key}, "nearest time that it can prove")
	rooms.Cluster = c
	c.Run("restore", rooms.Name, "--at", "now", "--key", key)
	c.Run("restore", rooms.Name, "--at", "now", "--key", key, "--missing")
	expectNotes(atKey(rooms, "ada"), "kept")
	c.Run("archive", "check", s.Name, "--key", key)
	c.Run("restore", s.Name, "--at", "now", "--key", key, "--name", "latest")
	if n := countBookings(&rig.Service{Cluster: c, Name: "latest"}, "paris-1", 1); n != 2 {
		t.Errorf("the latest state has %d bookings", n)
	}
	c.Run("restore", s.Name, "--at", then, "--key", key)
	again := s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking,
		"Idempotency-Key", "early", "Driftwell-Session", late.Header.Get("Driftwell-Session"))
	s.Expect("409 rolled-back", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "late")
	if again.Body != early.Body || countBookings(s, "paris-1", 1) != 1 || runningRelease(s, "paris-1").Password != "kept" {
		t.Error("the service is not as it was")
	}
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "here")
	c.Run("delete", s.Name)
	c.Run("restore", s.Name, "--at", "now", "--key", key)
	s.Expect("409 rolled-back", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "here")
}

func TestAForkIsPrivateAndApart(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"hosts": []string{"notes.example"}, "outbound": true}))
	withStdin(c, "value", "secrets", "set", s.Name, "PASSWORD")
	awaitArchived(s)
	opsNote(s, "paris-1", "a")
	then := thisMoment()
	opsNote(s, "paris-1", "b")

	c.Run("fork", s.Name, "hidden")
	expectFailure(c, []string{"fork", s.Name, "hidden"}, "already exists")
	expectFailure(c, []string{"fork", s.Name, s.Name}, "already exists")
	hidden, exported := &rig.Service{Cluster: c, Name: "hidden"}, filepath.Join(t.TempDir(), "state")
	hidden.Expect("404 unknown-service", "paris-1", "GET /notes", "")
	c.Run("export", hidden.Name, exported)
	if notes := string(testkit.Must(os.ReadFile(filepath.Join(exported, "notes")))); notes != "a\nb\n" {
		t.Errorf("the fork has the notes %q", notes)
	}
	if secrets := c.Run("secrets", "list", hidden.Name); len(secrets) > 0 || hidden.AwaitRedundant().Archive != nil {
		t.Errorf("the fork has an archive, or the secrets %q", secrets)
	}

	c.Run("fork", s.Name, "past", "--at", then, "--public", "--with-secrets")
	past := &rig.Service{Cluster: c, Name: "past"}
	past.Expect("200", "paris-1", "POST /queued", "c", "Idempotency-Key", "c")
	opsNote(past, "paris-1", "b")
	expectNotes(past, "a", "c", "b")
	expectNotes(s, "a", "b")
	if secrets := string(c.Run("secrets", "list", past.Name)); secrets != "PASSWORD\n" {
		t.Errorf("the fork has the secrets %q", secrets)
	}
}

func TestADamagedArchiveFailsARestoreAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil))
	for _, text := range []string{"a", "b"} {
		awaitArchived(s)
		opsNote(s, "paris-1", text)
	}
	awaitArchived(s)
	incarnation, segments := s.AwaitRedundant().Incarnation, archived(c, "services/*/*/segments/*")
	for _, path := range []string{
		segments[0], segments[1], archived(c, "services/*/*/snapshots/*base")[0],
		archived(c, "services/*/*/releases/*")[0], archived(c, "images/*")[0],
	} {
		whole := testkit.Must(os.ReadFile(path))
		flipped := bytes.Clone(whole)
		flipped[len(whole)-1] ^= 1
		c.Must(os.WriteFile(path, flipped, 0o600))
		expectFailure(c, []string{"restore", s.Name, "--at", "now", "--yes"}, "damaged", filepath.Base(path))
		expectFailure(c, []string{"archive", "check", s.Name}, "damaged", filepath.Base(path))
		c.Must(os.Remove(path))
		expectFailure(c, []string{"restore", s.Name, "--at", "now", "--yes"}, "missing")
		expectFailure(c, []string{"archive", "check", s.Name}, "missing")
		c.Must(os.WriteFile(path, whole, 0o600))
	}
	expectNotes(s, "a", "b")
	if s.AwaitRedundant().Incarnation != incarnation {
		t.Error("the service was replaced")
	}
	for _, node := range c.Nodes() {
		if left, _ := filepath.Glob(filepath.Join(node.Dir, "staging", "*")); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	}
	c.Must(os.Remove(segments[1]))
	c.Run("archive", "renew", s.Name)
	c.Run("restore", s.Name, "--at", "now", "--check")
}

func TestTheArchiveOutlivesADeletionForItsKeep(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Topology: threeSites(), Extra: devcluster.Extra{Flags: []string{"--archive-keep", "2s"}}}
	c := rig.UpWith(t, options)
	s := c.Deploy(opsSpec(rig.Spec{"archive": rig.Spec{"keep": "7d"}}))
	brief := c.Deploy(opsSpec(rig.Spec{"name": "brief"}))
	awaitArchived(s)
	awaitArchived(brief)
	expectFailure(c, []string{"archive", "erase", s.Name}, "delete it first")
	opsNote(s, "paris-1", "last")
	if said := string(withStdin(c, "", "delete", s.Name)); !strings.Contains(said, "archive is kept for 7d") {
		t.Errorf("the deletion says: %s", said)
	}
	c.Run("delete", brief.Name)
	awaitArchiveEvent(brief, "archive-erased")
	c.Run("restore", s.Name, "--at", "now")
	expectNotes(s, "last")
	c.Run("delete", s.Name)
	c.Run("archive", "erase", s.Name)
	if left := archived(c, "*/*"); len(left) > 0 {
		t.Errorf("the archive still has %v", left)
	}
}

func TestWritesGoOnWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	awaitArchived(s)
	dir := archiveDir(c)
	c.Must(errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600)))
	opsNote(s, "paris-1", "a")
	awaitArchiveEvent(s, "archive-lagging")
	lag := c.Metrics("london-1").Sum("driftwell_archive_lag_seconds")
	if now := s.AwaitRedundant(); now.Archive.Problem == "" || len(now.Warnings) == 0 || lag == 0 {
		t.Errorf("the lag is %v, and the status %+v", lag, now)
	}
	then := thisMoment()
	opsNote(s, "paris-1", "b")
	c.Must(c.PowerOff(t.Context(), "london-1"))
	opsNote(s, "paris-1", "c")
	c.Must(errors.Join(os.Remove(dir), os.Rename(dir+".away", dir)))
	c.Must(c.Start(t.Context(), "london-1"))
	s.AwaitRedundant()
	c.Run("archive", "check", s.Name)
	c.Run("restore", s.Name, "--at", then, "--yes")
	expectNotes(s, "a")
}

func TestAServiceThatHasLostAllItsDisksIsRestoredByForce(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil))
	awaitArchived(s)
	opsNote(s, "paris-1", "a")
	then := thisMoment()
	opsNote(s, "paris-1", "b")
	awaitArchived(s)
	for _, step := range []func(context.Context, string) error{c.Wipe, c.Start} {
		for _, node := range c.Nodes() {
			c.Must(step(t.Context(), node.Name))
		}
	}
	expectFailure(c, []string{"restore", s.Name, "--at", then, "--yes"}, "--force")
	c.Run("restore", s.Name, "--at", then, "--yes", "--force")
	s.Expect("409 rolled-back", "paris-1", "POST /notes", "b", "Idempotency-Key", "b")
	expectNotes(s, "a")
}

func TestATenantReachesOnlyItsOwnArchive(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	acme, rival := c.Tenant("acme"), c.Tenant("rival")
	s := acme.Deploy(opsSpec(nil))
	awaitArchived(s)
	key := filepath.Join(t.TempDir(), "key")
	c.Must(os.WriteFile(key, c.Run("archive", "key"), 0o600))
	expectFailure(rival, []string{"fork", s.Name, "loot"}, "no service named")
	expectFailure(rival, []string{"restore", s.Name, "--at", "now", "--name", "loot"}, "no service named")
	expectFailure(acme, []string{"archive", "key"}, "only an operator")
	expectFailure(acme, []string{"archive", "list", s.Name, "--key", key}, "only an operator")
	expectFailure(acme, []string{"archive", "list", s.Name, "--from", archiveDir(c)}, "needs the secrets")
	var forked admin.Restored
	c.Must(c.TryJSON(&forked, "fork", s.Name, "copy", "--at", "now"))
	if forked.Tenant != "acme" {
		t.Errorf("an operator's fork belongs to %q", forked.Tenant)
	}

	// A tenant's store must be one that its app could reach. An operator's may be anywhere.
	store := backuptest.Store(t)
	own := opsSpec(rig.Spec{"archive": rig.Spec{"to": backuptest.Bucket, "endpoint": store["AWS_ENDPOINT_URL_S3"]}})
	secrets := spec.ArchiveKeyIDSecret + "=test\n" + spec.ArchiveKeySecret + "=test\n"
	withStdin(acme, secrets, deployArgs(acme, own, "--secrets", "-")...)
	s.Await("the store to be refused", func(now status.Service) bool {
		return now.Archive != nil && strings.Contains(now.Archive.Problem, "dial")
	})
	own["name"] = "trusted"
	withStdin(c, secrets, deployArgs(c, own, "--secrets", "-")...)
	c.Run("archive", "check", "trusted")
	if inCluster := archived(c, "services/trusted"); len(inCluster) > 0 {
		t.Error("a service with a store of its own is in the cluster's")
	}
	for _, node := range c.Nodes() {
		for _, pid := range node.ContainerPids {
			if env, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)); bytes.Contains(env, []byte(spec.ArchiveKeySecret)) {
				t.Error("an app has the store's secret")
			}
		}
	}
}

func TestARestoreWhoseNodeLosesPowerCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil))
	awaitArchived(s)
	opsNote(s, "paris-1", "kept")
	then := thisMoment()
	for _, phase := range []string{"reading", "stopping", "starting"} {
		awaitArchived(s)
		opsNote(s, "paris-1", phase)
		node, cmd := s.Primary(), c.Command(t.Context(), "restore", s.Name, "--at", then, "--yes")
		pid, lines := machineOf(c, node).Pid, bufio.NewScanner(testkit.Must(cmd.StderrPipe()))
		c.Must(cmd.Start())
		for !strings.HasPrefix(lines.Text(), phase) {
			if !lines.Scan() {
				t.Fatalf("the restore has no phase %s", phase)
			}
		}
		c.Must(errors.Join(syscall.Kill(pid, syscall.SIGSTOP), c.PowerOff(t.Context(), node), cmd.Process.Kill()))
		_ = cmd.Wait() // it reports the kill
		c.Must(c.Start(t.Context(), node))
		c.Eventually("a restore without force, once the last has finished or been dropped", func() error {
			_, err := c.Try("restore", s.Name, "--at", then, "--yes")
			return err
		})
		s.Expect("409 rolled-back", "paris-1", "POST /notes", phase, "Idempotency-Key", phase)
		expectNotes(s, "kept")
	}
}

func TestARestoreLeapsOverALongLogWithAnIncrement(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	awaitArchived(s)
	opsNote(s, "paris-1", "before")
	c.Run("move", s.Name, "--primary", "paris")
	if s.AwaitRedundant().Asleep {
		t.Error("the move to a witness has put the service to sleep")
	}
	for range 9 {
		opsAwait(s, "200", "paris-1", fmt.Sprint("POST /files/random?bytes=", 32<<20), "")
	}
	c.Eventually("an increment", func() error {
		if len(archived(c, "services/*/*/snapshots/*increment")) == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	opsNote(s, "paris-1", "after")
	var forked admin.Restored
	c.Must(c.TryJSON(&forked, "fork", s.Name, "copy", "--at", "now", "--public"))
	expectNotes(&rig.Service{Cluster: c, Name: "copy"}, "before", "after")
	exported := func(name string) []byte {
		dir := filepath.Join(t.TempDir(), "state")
		c.Run("export", name, dir)
		return testkit.Must(os.ReadFile(filepath.Join(dir, "random")))
	}
	bases := archived(c, "services/*/*/snapshots/*base")
	if !bytes.Equal(exported(s.Name), exported("copy")) || forked.From.Bytes > 128<<20 || len(bases) != 1 {
		t.Errorf("the fork differs, or took %d bytes, or the move has cost a base: %v", forked.From.Bytes, bases)
	}
}

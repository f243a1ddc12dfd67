package e2e_test

// Restores across deletions, and across changes of what protects a service.

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

func TestARestoreAcrossADeletionRunsNoUndoneWriteAgain(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil))
	awaitArchived(s)
	opsNote(s, "paris-1", "kept")
	then := thisMoment()
	opsNote(s, "paris-1", "undone")
	c.Run("delete", s.Name)
	c.Deploy(opsSpec(nil))
	c.Run("restore", s.Name, "--at", then, "--yes")
	s.Expect("409 rolled-back", "paris-1", "POST /notes", "undone", "Idempotency-Key", "undone")

	awaitArchived(s)
	c.Run("delete", s.Name)
	opsNote(c.Deploy(opsSpec(nil)), "paris-1", "unrelated")
	var restored admin.Restored
	c.Must(c.TryJSON(&restored, "restore", s.Name, "--at", then, "--yes"))
	s.Expect("409 rolled-back", "paris-1", "POST /notes", "undone", "Idempotency-Key", "undone")
	s.Expect("409 rolled-back", "paris-1", "POST /notes", "unrelated", "Idempotency-Key", "unrelated")
	expectNotes(s, "kept")
	if restored.Warning != "" || restored.Unarchived {
		t.Errorf("the restore has given %+v", restored)
	}
}

func TestAFailedDeployHidesNoArchiveOfItsName(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil))
	awaitArchived(s)
	opsNote(s, "paris-1", "kept")
	c.Run("delete", s.Name)
	expectFailure(c, deployArgs(c, opsSpec(rig.Spec{"command": []string{"/nothing"}})), "/nothing")
	c.Run("restore", s.Name, "--at", "now")
	expectNotes(s, "kept")
}

func TestAnEarlierIncarnationDoesNotPassForThePresent(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil))
	awaitArchived(s)
	then := thisMoment()
	opsNote(s, "paris-1", "old")
	c.Run("restore", s.Name, "--at", then, "--yes")
	opsNote(s, "paris-1", "new")
	awaitArchived(s)
	c.Must(os.RemoveAll(archived(c, "services/*/*")[1]))
	expectFailure(c, []string{"archive", "check", s.Name}, "missing")

	c.Run("delete", s.Name)
	c.Run("archive", "erase", s.Name)
	awaitArchived(c.Deploy(opsSpec(nil)))
	then = thisMoment()
	opsNote(s, "paris-1", "old")
	c.Run("delete", s.Name)
	c.Deploy(opsSpec(rig.Spec{"archive": "none"}))
	expectFailure(c, []string{"restore", s.Name, "--at", "now", "--yes"}, "not being archived")
	var restored admin.Restored
	c.Must(c.TryJSON(&restored, "restore", s.Name, "--at", then, "--yes"))
	if !restored.Unarchived {
		t.Error("the restore claims that the archive can undo it")
	}
}

func TestGoingBackKeepsTheLatestSecretsSitesAndPrivacy(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	open := rig.Hostile("journal").With(rig.Spec{"f": 0, "archive": rig.Spec{"keep": "1h"}})
	s := &rig.Service{Cluster: c, Name: "journal", Spec: open}
	withStdin(c, "PASSWORD=stolen", deployArgs(c, open, "--secrets", "-", "--primary", "paris")...)
	awaitArchived(s)
	then := thisMoment()
	guarded := open.With(rig.Spec{"sites": []string{"paris"}, "private": true, "archive": rig.Spec{"keep": "9h"}})
	withStdin(c, "PASSWORD=fresh", deployArgs(c, guarded, "--secrets", "-")...)

	expectFailure(c, []string{"fork", s.Name, "past", "--at", then, "--primary", "london"}, "paris")
	c.Run("restore", s.Name, "--at", then, "--yes")
	s.Expect("404 unknown-service", "paris-1", "GET /release", "")
	awaitArchived(s)
	if s.AwaitRedundant().Archive.Keep.Hours() != 9 {
		t.Error("the shorter keep has come back")
	}

	c.Run("delete", s.Name)
	expectFailure(c, []string{"restore", s.Name, "--at", then, "--primary", "london"}, "paris")
	opening := []string{"restore", s.Name, "--at", then, "--spec", c.WriteSpec(open)}
	expectFailure(c, opening, "`private: true`", "`sites: [paris]`", "--yes")
	c.Run(append(opening, "--yes")...)
	if password := runningRelease(s, "paris-1").Password; password != "fresh" {
		t.Errorf("the password is %q", password)
	}
}

func TestADeletionErasesNoWriteThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	// A development cluster's own store is at all the sites.
	s, rooms := c.Deploy(opsSpec(rig.Spec{"name": "plain", "sites": opsEurope})), withInstances(c, nil)
	opsNote(atKey(rooms, "ada"), "paris-1", "early")
	for _, each := range []*rig.Service{s, rooms, instance(rooms, "ada")} {
		awaitArchived(each)
	}
	// Only the groups that take writes find the store down.
	dirs := append(archived(c, "services/plain"), archived(c, "services/*ada")...)
	for _, dir := range dirs {
		c.Must(errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600)))
	}
	opsNote(s, "paris-1", "lost")
	expectFailure(c, []string{"delete", s.Name}, "nothing was changed", "--force")
	opsNote(atKey(rooms, "ada"), "paris-1", "late")
	expectFailure(c, []string{"delete", rooms.Name}, "nothing was changed", rooms.Name+"/ada")
	if said := string(withStdin(c, "", "delete", s.Name, "--force")); !strings.Contains(said, "may lack its last writes") {
		t.Errorf("the deletion says: %s", said)
	}
	for _, dir := range dirs {
		c.Must(errors.Join(os.Symlink(dir+".away", dir+".link"), os.Rename(dir+".link", dir)))
	}
	expectFailure(c, []string{"restore", s.Name, "--at", "now"}, "may lack writes", "deleted at version", "--force")
	opsNote(atKey(rooms, "ada"), "paris-1", "last")
	c.Run("delete", rooms.Name)
	c.Run("restore", rooms.Name, "--at", "now")
	expectNotes(atKey(rooms, "ada"), "early", "late", "last")
}

func TestAServiceIsRestoredInPlaceWithASiteDown(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	awaitArchived(s)
	opsNote(s, "paris-1", "kept")
	then := thisMoment()
	opsNote(s, "paris-1", "undone")
	awaitArchived(s) // which proves that this write came after that moment
	opsNote(s, "paris-1", "unshipped")
	c.Must(c.Kill(t.Context(), "london-1"))
	opsNote(s, "paris-1", "later")
	c.Run("restore", s.Name, "--at", then, "--yes", "--primary", "rome")
	s.Expect("409 rolled-back", "paris-1", "POST /notes", "undone", "Idempotency-Key", "undone")
	s.Expect("409 rolled-back", "paris-1", "POST /notes", "unshipped", "Idempotency-Key", "unshipped")
	s.Expect("200", "paris-1", "POST /notes", "new", "Idempotency-Key", "new")
	c.Must(c.Start(t.Context(), "london-1"))
	opsAwait(s, "409 rolled-back", "london-1", "POST /notes", "later", "Idempotency-Key", "later")
	s.AwaitRedundant()
	c.Must(c.Wipe(t.Context(), "rome-1"))
	expectNotes(s, "kept", "new")
}

func TestAServiceWithSitesIsArchivedElsewhereOnlyIfItAsks(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	options := devcluster.Options{Topology: threeSites(), Extra: devcluster.Extra{Flags: []string{"--archive", store}}}
	c := rig.UpWith(t, options)
	s := c.Deploy(opsSpec(rig.Spec{"sites": opsEurope}))
	opsNote(s, "paris-1", "confined")
	expectFailure(c, []string{"archive", "check", s.Name}, "has nothing")
	now := s.AwaitRedundant()
	if stored, _ := os.ReadDir(store); len(stored) > 0 || !strings.Contains(strings.Join(now.Warnings, ""), "no archive") {
		t.Errorf("the store has %v, and the status is %+v", stored, now)
	}
	awaitArchived(c.Deploy(opsSpec(rig.Spec{"sites": opsEurope, "archive": rig.Spec{}})))
	c.Run("archive", "check", s.Name)
	c.Deploy(opsSpec(rig.Spec{"sites": opsEurope}))
	c.Run("archive", "erase", s.Name)
}

func TestTheLastReleasesBackupAndArchiveAreRestored(t *testing.T) {
	t.Parallel()
	if runtime.GOARCH != "amd64" {
		t.Skip("their image is for amd64")
	}
	c := rig.Up(t, threeSites())
	old := testkit.Must(filepath.Abs("../../internal/archive/testdata/60fc4d91"))
	c.Run("restore", testkit.Must(filepath.Abs("testdata/60fc4d91.backup")))
	c.Run("restore", "shop", "--at", "now", "--name", "archived", "--key", old+"/key", "--from", old+"/store")
	for _, name := range []string{"shop", "archived"} {
		s, exported := &rig.Service{Cluster: c, Name: name}, filepath.Join(t.TempDir(), "state")
		s.Expect("200", "paris-1", "POST /w15", "w15", "Idempotency-Key", "key-of-line-w15") // a retry
		s.Expect("200", "paris-1", "POST /new", "")
		c.Run("export", name, exported)
		if lines := string(testkit.Must(os.ReadFile(filepath.Join(exported, "lines")))); lines != "w3\nw14\nw15\nnew\n" {
			t.Errorf("%s has the lines %q", name, lines)
		}
	}
}

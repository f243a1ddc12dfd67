package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// An app may pass resources.disk by up to 64 MiB, and that is committed.
func TestABackupThatIsSoundCanBeRestored(t *testing.T) {
	t.Parallel()
	for name, mebibytes := range map[string]int{"control": 10, "the app has passed its quota": 24} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t)
			acme := c.Tenant("acme", "--disk", "16MiB")
			s, file := acme.Deploy(opsSpec(nil), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
			opsNote(s, "london-1", "kept")
			t.Log("the large write got", s.Send("london-1", fmt.Sprint("POST /files/report?bytes=", mebibytes<<20), "").Outcome())
			acme.Run("backup", s.Name, file)
			acme.Run("restore", file, "--check")
			if _, err := acme.Try(deployArgs(acme, s.Spec.WithEnv("A", "b"))...); err != nil {
				t.Log("nor does it take a release:", err)
			}
			acme.Run("delete", s.Name, "--yes")
			if _, err := acme.Try("restore", file); err != nil {
				t.Fatalf("`backup` and `restore --check` succeeded, and then: %v", err)
			}
			if notes := opsNotes(s, "london-1"); !slices.Equal(notes, []string{"kept"}) {
				t.Errorf("the notes are %q", notes)
			}
		})
	}
}

func TestABackupOfAFullServiceCanBeRestored(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler().With(rig.Spec{"resources": map[string]any{"disk": "64MiB"}}), "--primary", "london")
	s.Expect("200", "paris-1", "PUT /files/a", "saved")
	s.Expect("200", "paris-1", fmt.Sprint("POST /fill?name=first&bytes=", 50<<20), "")
	// The spec's page says that an app may be told of its limit up to 64 MiB late.
	t.Log("the write that passes the limit got ", s.Send("paris-1", fmt.Sprint("POST /fill?name=second&bytes=", 15<<20), "").Outcome())
	file := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, file)
	c.Run("restore", file, "--check")
	c.Run("delete", s.Name, "--yes")
	c.Run("restore", file)
	stateExpectFile(t, s, "after the restore", "a", "saved")
}

func TestKioskPastItsQuotaIsRestoredFromItsBackup(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := kioskPastQuota(c, nil)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, backup)
	c.Run("restore", backup, "--check")
	if _, err := c.Try("restore", backup, "--name", "restored"); err != nil {
		t.Errorf("a backup that passed --check cannot be restored: %v", err)
	}
}

// Only the reader of an archive counts the paths of directories, so nothing is said until the backup is needed.
func TestKioskIsRestoredThoughAClientHasMadeManyDeepFolders(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	s.Expect("200", "london-1", "POST /spread", "")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, backup)
	c.Run("restore", backup, "--check")
	tail := func(err error) string { text := err.Error(); return text[max(0, len(text)-100):] }
	if _, err := c.Try("restore", backup, "--name", "restored"); err != nil {
		t.Errorf("a backup that passed --check cannot be restored: %s", tail(err))
	}
	if _, err := c.Try("export", s.Name, filepath.Join(t.TempDir(), "state")); err != nil {
		t.Errorf("the state cannot be exported: %s", tail(err))
	}
}

func TestKioskIsBackedUpThoughAClientHasNestedItsFolders(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	c.Run("backup", s.Name, filepath.Join(t.TempDir(), "backup")) // the control
	s.Expect("200", "london-1", "POST /nest", "")
	if _, err := c.Try("verify", s.Name); err != nil {
		t.Errorf("the copies cannot be compared: %.300v", err)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	if _, err := c.Try("backup", s.Name, backup); err != nil {
		t.Fatalf("no backup can be made: %.300v", err)
	}
	c.Run("restore", backup, "--name", "restored")
}

func TestADeepDirectoryDoesNotStopBackups(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler(), "--primary", "london")
	c.Run("backup", s.Name, filepath.Join(t.TempDir(), "before"))
	s.Expect("200", "paris-1", "POST /nest?depth=17", "")
	for _, command := range []string{"backup", "export"} {
		if _, err := c.Try(command, s.Name, filepath.Join(t.TempDir(), "after")); err != nil {
			text := err.Error()
			t.Errorf("%.60s ... %s", text, text[max(0, len(text)-60):])
		}
	}
}

// The state belongs to root and to the group of the app's worker, with the mode 0770.
func TestKioskKeepsTheGroupOfItsStateDirectory(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := kioskSpec("kiosk").WithEnv("WORKER_ID", "33")
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	c.Run("move", s.Name, "--primary", "paris") // The control: the app can start again on this state.
	s.Expect("200", "london-1", "GET /files/note", "")

	backup, exported := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "state")
	c.Run("backup", s.Name, backup)
	c.Run("export", s.Name, exported)
	if _, err := c.Try("restore", backup, "--name", "restored"); err != nil {
		t.Errorf("the backup of a healthy service cannot be restored: %v", err)
	}
	if _, err := c.Try("deploy", c.WriteSpec(spec.With(rig.Spec{"name": "imported"})), "--import", exported); err != nil {
		t.Errorf("the export of a healthy service cannot be imported: %v", err)
	}
}

// The checksums are right in each of these, so only unpacking shows what is wrong.
func TestACheckRefusesWhatARestoreWould(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s, file := c.Deploy(kioskSpec("kiosk"), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	s.Expect("200", "london-1", "POST /report?mib=80", "")
	c.Run("backup", s.Name, file)
	c.Run("restore", file, "--check")
	small := c.WriteSpec(kioskSpec("small").With(rig.Spec{"resources": rig.Spec{"disk": "8MiB"}}))
	expectFailure(c, []string{"restore", file, "--spec", small, "--check"}, "resources.disk")
	expectFailure(c, []string{"restore", file, "--spec", small}, "resources.disk")

	snapshot := testkit.Must(io.ReadAll(testkit.Must(backup.NewReader(bytes.NewReader(testkit.Must(os.ReadFile(file)))))))
	for want, spoiled := range map[string][]byte{
		"the image":   bytes.Replace(snapshot, []byte(`"image_digest":"sha256:`), []byte(`"image_digest":"sha256:0`), 1),
		"request IDs": snapshot[:len(snapshot)-1024],
	} {
		var packed bytes.Buffer
		w := backup.NewWriter(&packed)
		testkit.Must(w.Write(spoiled))
		c.Must(errors.Join(w.Finish(), os.WriteFile(file, packed.Bytes(), 0o600)))
		expectFailure(c, []string{"restore", file, "--check"}, want)
	}
}

// No ID is forgotten early, so a ledger can be far over its limit once that has been lowered.
func TestABackupIsRestoredThoughItsLedgerIsOverItsLimit(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s, file := c.Deploy(tillSpec().With(rig.Spec{"reads": []any{"GET /healthz"}}), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
	for range 4 {
		s.Expect("200", "london-1", "GET /picture", "")
	}
	c.Run("backup", s.Name, file)
	c.Run("restore", file, "--name", "restored", "--spec", c.WriteSpec(s.Spec.With(rig.Spec{"limits": rig.Spec{"ledger": "1MiB"}})))
}

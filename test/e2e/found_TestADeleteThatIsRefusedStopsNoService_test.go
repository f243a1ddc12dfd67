package e2e_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// `delete` goes on at its node for ten seconds, even if it is interrupted, and looks its service up by name all that time.
func TestADeleteThatIsRefusedStopsNoService(t *testing.T) {
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	primary, backup, witness := opsRoles(s)
	opsNote(s, primary, "kept")
	s.Verify()
	for _, node := range []string{primary, witness} {
		c.Must(c.Wipe(t.Context(), node))
	}
	for _, node := range []string{primary, witness} {
		c.Must(c.Start(t.Context(), node))
	}
	c.Eventually("a plan", func() error { _, err := c.Try("recover", s.Name, "--dry-run"); return err })
	deleted := make(chan error, 1)
	go func() { _, err := c.Try("delete", s.Name, "--yes"); deleted <- err }()
	time.Sleep(time.Second)
	_, recoverErr := c.Try("recover", s.Name, "--yes")
	deleteErr := <-deleted
	if deleteErr == nil {
		return // the service is gone, as one of the two asked
	}
	var last rig.Answer
	if !opsWithin(20*time.Second, func() bool { last = s.Send(backup, "GET /notes", ""); return last.Status == 200 }) {
		reported, _ := c.Try("status", s.Name)
		_, backupErr := c.Try("backup", s.Name, filepath.Join(t.TempDir(), "backup"))
		t.Errorf("the service is listed, and answers %s.\ndelete: %v\nrecover: %v\nbackup: %v\n%s", last.Outcome(), deleteErr, recoverErr, backupErr, reported)
	}
}

package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestASecretThatWasSetForReferencesNeverBecomesAVariable(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	plain := rig.Hostile("journal").With(rig.Spec{"f": 0, "archive": rig.Spec{"keep": "1h"}}).WithEnv("PASSWORD", "public")
	s, file := c.Deploy(plain), filepath.Join(t.TempDir(), "backup")
	expectPublic := func(name, after string) {
		t.Helper()
		if got := runningRelease(&rig.Service{Cluster: c, Name: name}, "paris-1").Password; got != "public" {
			t.Errorf("after %s the app's own variable is %q", after, got)
		}
	}
	awaitArchived(s)
	then := thisMoment()
	referring := plain.With(rig.Spec{"secrets": "missing.env"}).WithEnv("BILLING", "${secret:PASSWORD}")
	withStdin(c, "PASSWORD=private", deployArgs(c, referring, "--secrets", "-")...)
	c.Run("fork", s.Name, "past", "--at", then, "--with-secrets", "--public")
	expectPublic("past", "a fork")

	c.Run("rollback", s.Name)
	expectPublic(s.Name, "a rollback")
	c.Run("backup", s.Name, file)
	withStdin(c, "PASSWORD=private", "restore", file, "--name", "saved", "--live", "--secrets", "-")
	expectPublic("saved", "a backup's restore")
	c.Run("restore", s.Name, "--at", then, "--yes")
	expectPublic(s.Name, "a restore in place")

	awaitArchived(s)
	c.Run("delete", s.Name)
	c.Run("restore", s.Name, "--at", then, "--yes")
	expectPublic(s.Name, "a deleted service's restore")
}

package e2e_test

// Every way back gives what a failover would, in files and in whether the app may run, or refuses.

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// comeBack takes each way back to a service's present state, and gives check what comes of it. The last is in place.
func comeBack(s *rig.Service, check func(way string, back *rig.Service)) {
	c, backup := s.Cluster, filepath.Join(s.Cluster.T.TempDir(), "backup")
	c.Run("backup", s.Name, backup)
	at := thisMoment()
	for way, args := range map[string][]string{
		"a backup":       {"restore", backup, "--name", "copy", "--live"},
		"a fork":         {"fork", s.Name, "copy", "--public"},
		"a fork at then": {"fork", s.Name, "copy", "--public", "--at", at},
	} {
		c.Run(args...)
		check(way, &rig.Service{Cluster: c, Name: "copy"})
		c.Run("delete", "copy", "--yes", "--force")
	}
	c.Run("restore", s.Name, "--at", at, "--yes")
	check("a restore in place", s)
}

func TestEveryWayBackHasTheFilesAndTheHostName(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := c.Extended(drawerSpec(), map[string]string{"srv/removed": "image"})
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /file/uploads/old", "saved")
	c.Run("restart", s.Name, "--fresh")
	s.Expect("200", "london-1", "PUT /file/var/log/audit.lock", "saved")
	s.Expect("200", "london-1", "DELETE /file/srv/removed", "")
	want := map[string]string{
		"/var/log/audit.lock": "saved", "/uploads/old": "none", "/srv/removed": "none", "/etc/hostname": s.Name,
	}
	comeBack(s, func(way string, back *rig.Service) { expectFiles(back, way, want) })

	backup, exported := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "export")
	c.Run("fork", s.Name, "renamed", "--public")
	spec = spec.With(rig.Spec{"name": "renamed"})
	expectFiles(c.Deploy(spec.WithEnv("RELEASE", "2")), "a deploy to a fork", want)
	c.Run("backup", "renamed", backup)
	c.Run("export", "renamed", exported)
	c.Run("delete", "renamed", "--yes")
	for _, dir := range []string{"/var/log", "/srv"} {
		wider := spec.With(rig.Spec{"state": dir})
		expectRefusal(c, []string{"restore", backup, "--spec", c.WriteSpec(wider)}, "`state`")
		expectRefusal(c, deployArgs(c, wider, "--import", exported), "`state` would be mounted over", dir)
	}
	c.Run("restore", backup)
	restored := &rig.Service{Cluster: c, Name: "renamed"}
	expectFiles(restored, "a backup of a fork", want)
	c.Run("restart", restored.Name, "--fresh") // Its release has the number of the first.
	expectFiles(restored, "a second fresh start", map[string]string{"/var/log/audit.lock": "none"})
	delete(want, "/etc/hostname") // An export has only files.
	expectFiles(c.Deploy(spec.With(rig.Spec{"name": "imported"}), "--import", exported), "an import", want)
}

func TestNoWayBackStartsTheOldReleaseOnALaterOnesWrites(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(callerSpec(), "--primary", "london")
	staysStopped := func(way string, back *rig.Service) {
		t.Log("after", way)
		opsAwait(back, "503 stopped", "london-1", "GET /", "")
	}
	failing := callerSpec().WithEnv("AT_START", "add; "+tell("/charge")+"; fail")
	expectFailure(c, deployArgs(c, failing, "--skip-rehearsal"), "has stopped the service")
	comeBack(s, staysStopped)
	c.Run("fork", s.Name, "first", "--public")
	c.Run("fork", "first", "second", "--public")
	second := &rig.Service{Cluster: c, Name: "second"}
	staysStopped("a fork of a fork", second)
	c.Run("start", second.Name)
	says(t, opsAwait(second, "200", "london-1", "GET /", ""), "1")

	c.Run("start", s.Name)
	c.Run("fork", s.Name, "accepted", "--public")
	opsAwait(&rig.Service{Cluster: c, Name: "accepted"}, "200", "london-1", "GET /", "")

	hanging := callerSpec().WithEnv("AT_START", "add; "+tell("/midway"))
	hanging = hanging.With(rig.Spec{"port": 9, "limits": rig.Spec{"start_timeout": "10s"}})
	deploy := c.Command(t.Context(), deployArgs(c, hanging, "--skip-rehearsal")...)
	c.Must(deploy.Start())
	c.Eventually("the new release's call", func() error {
		if heard.of("/midway") == 0 {
			return errors.New("there has been none")
		}
		return nil
	})
	midway := thisMoment()
	_ = deploy.Wait() // It fails.
	c.Run("start", s.Name)
	c.Run("restore", s.Name, "--at", midway, "--yes")
	staysStopped("a restore to the middle of a deploy", s)
	c.Run("start", s.Name)
	opsAwait(s, "200", "london-1", "GET /", "")
}

func TestACopyOfAnInstanceKeepsItsKeyOrIsRefused(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(drawerSpec().With(rig.Spec{"state": "/data", "instances": rig.Spec{"key": "host"}}))
	opsAwait(atKey(s, "ada"), "200", "london-1", "PUT /file/data/ada.db", "saved")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", "drawer/ada", backup)
	c.Run("fork", "drawer/ada", "forked", "--public")
	c.Run("restore", backup, "--name", "restored", "--live")
	for _, name := range []string{"forked", "restored"} {
		back := &rig.Service{Cluster: c, Name: name}
		says(t, opsAwait(back, "200", "london-1", "GET /file/proc/self/environ", ""), "DRIFTWELL_INSTANCE=ada\x00")
	}
	expectRefusal(c, []string{"restore", backup, "--name", "drawer/bob"}, "named after the key ada")
	expectRefusal(c, []string{"restore", "drawer/ada", "--at", "now", "--name", "drawer/bob"}, "named after the key ada")
	c.Run("restore", backup, "--name", "drawer/bob", "--force")
	says(t, opsAwait(atKey(s, "bob"), "200", "london-1", "GET /file/proc/self/environ", ""), "INSTANCE=bob\x00")
}

func TestNoKeyBeginsEmptyWhileARestoreOwesIt(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := withInstances(c, nil)
	for _, key := range []string{"ada", "bob"} {
		opsNote(atKey(s, key), "paris-1", "kept")
	}
	c.Run("delete", s.Name)
	hide := func(key string) (reveal func()) {
		from, to := archived(c, "services/notes*"+key)[0], filepath.Join(archiveDir(c), "..", key)
		c.Must(os.Rename(from, to))
		return func() { c.Must(os.Rename(to, from)) }
	}
	revealAda, _ := hide("ada"), hide("bob")
	expectFailure(c, []string{"restore", s.Name, "--at", "now"}, "Not every instance is back")
	c.Run("start", s.Name)
	opsNote(atKey(s, "new"), "paris-1", "fresh")
	if answer := atKey(s, "ada").Send("paris-1", "POST /notes", "early"); answer.Status != http.StatusServiceUnavailable {
		t.Errorf("a write to a key that is owed gets %s", answer.Outcome())
	}
	s.Await("word of the keys", func(now status.Service) bool {
		return now.Instances != nil && strings.Contains(now.Instances.Problem, "yet to bring back 2 instances")
	})

	revealAda()
	_, _ = c.Try("restore", s.Name, "--at", "now", "--missing") // It still lacks one.
	expectNotes(atKey(s, "ada"), "kept")
	c.Run("recover", s.Name, "--yes")
	opsNote(atKey(s, "bob"), "paris-1", "fresh")
	expectNotes(atKey(s, "bob"), "fresh")
}

func TestAnInstanceWithALaterReleasesWritesComesBackOnlyByForce(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	spec := callerSpec().With(rig.Spec{"instances": rig.Spec{"key": "host"}})
	delete(spec, "ports")
	ada := atKey(c.Deploy(spec), "ada")
	opsAwait(ada, "200", "london-1", "POST /", "add")
	failing := spec.WithEnv("AT_START", "add; "+tell(failsSecond))
	expectFailure(c, deployArgs(c, failing, "--skip-rehearsal"), "does not run on its writes")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", "shop/ada", backup)
	expectRefusal(c, []string{"restore", backup, "--name", "shop/bob"}, "writes of a later release")
	expectRefusal(c, []string{"restore", "shop/ada", "--at", "now", "--yes"}, "writes of a later release")
	c.Run("fork", "shop/ada", "copy", "--public")
	opsAwait(&rig.Service{Cluster: c, Name: "copy"}, "503 stopped", "london-1", "GET /", "")
	c.Run("restore", "shop/ada", "--at", "now", "--yes", "--force")
	opsAwait(ada, "200", "london-1", "GET /", "")
}

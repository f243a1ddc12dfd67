package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// drawerSpec has no `state`.
func drawerSpec() rig.Spec {
	image := images.App{Name: "drawer", Package: "./test/apps/drawer"}
	return rig.Spec{"name": "drawer", "image": image, "port": 8080, "placement": "manual", "reads": []string{"GET /"}}
}

// expectFiles takes what each path must hold, where "none" means that it is absent.
func expectFiles(s *rig.Service, after string, want map[string]string) {
	s.Cluster.T.Helper()
	for name, text := range want {
		var answer rig.Answer
		s.Cluster.Eventually("an answer of the app's", func() error {
			if answer = s.Send("rome-1", "GET /file"+name, ""); answer.Outcome() != "200" && answer.Outcome() != "404" {
				return fmt.Errorf("%s gets %s", name, answer.Outcome())
			}
			return nil
		})
		if got := strings.TrimSpace(answer.Body); got != text {
			s.Cluster.T.Errorf("after %s, %s has %q, want %q", after, name, got, text)
		}
	}
}

func TestFilesAnywhereOutlastTheirContainerThoughTheSpecHasNoState(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	files := map[string]string{"srv/edited": "image", "srv/removed": "image", "var/log/kept": "image"}
	spec := c.Extended(drawerSpec(), files)
	spec = spec.With(drowsy).With(rig.Spec{"scratch": []string{"/var/log"}})
	s := c.Deploy(spec.WithEnv("PID_FILE", "/run/app.pid"), "--primary", "london")
	for _, name := range []string{"/uploads/a", "/tmp/b", "/srv/edited", "/var/log/c"} {
		s.Expect("200", "london-1", "PUT /file"+name, "saved")
	}
	s.Expect("200", "london-1", "DELETE /file/srv/removed", "")
	want := map[string]string{
		"/uploads/a": "saved", "/tmp/b": "saved", "/srv/edited": "saved", "/srv/removed": "none", "/var/log": "kept",
	}

	first := s.Expect("200", "london-1", "GET /pid", "").Body
	s.Expect("200", "london-1", "POST /crash", "")
	c.Eventually("another process", func() error {
		if answer := s.Send("london-1", "GET /pid", ""); answer.Outcome() != "200" || answer.Body == first {
			return fmt.Errorf("got %s %s", answer.Outcome(), answer.Body)
		}
		return nil
	})
	expectFiles(s, "a crash", want)
	s.Await("sleep", func(seen status.Service) bool { return seen.Asleep && len(seen.Warnings) == 0 })
	expectFiles(s, "sleep", want)
	c.Run("move", s.Name, "--primary", "paris")
	expectFiles(s, "a move", want)
	s.AwaitRedundant()
	s.Expect("200", "paris-1", "PUT /file/uploads/last", "saved")
	c.Must(c.PowerOff(t.Context(), "paris-1"))
	want["/uploads/last"] = "saved"
	expectFiles(s, "a power cut", want)
	c.Must(c.Start(t.Context(), "paris-1"))
	s.AwaitRedundant()
	s.Verify()

	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, backup)
	c.Run("delete", s.Name, "--yes")
	c.Run("restore", backup)
	expectFiles(s, "a restore", want)

	exported := filepath.Join(t.TempDir(), "export")
	c.Run("export", s.Name, exported)
	c.Run("delete", s.Name, "--yes")
	other := spec.With(rig.Spec{"image": c.Extended(drawerSpec(), map[string]string{"code": "2"})["image"]})
	expectRefusal(c, append(deployArgs(c, other), "--import", exported), "another image")
	expectFiles(c.Deploy(spec, "--import", exported), "an import", want)
}

func TestANewImageIsRefusedUntilTheFilesThatMatterAreInState(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := drawerSpec().With(rig.Spec{"state": "/data"}).WithEnv("SETTINGS", "/etc/app.conf", "ACCESS_LOG", "/app.log")
	build := func(spec rig.Spec, code string) rig.Spec {
		image := c.Extended(drawerSpec(), map[string]string{"code": code, "uploads/sample": "image"})["image"]
		return spec.With(rig.Spec{"image": image})
	}
	s := c.Deploy(build(spec, "1"), "--primary", "london")
	for _, name := range []string{"/data/index", "/tmp/litter", "/root/.cache/page"} {
		s.Expect("200", "london-1", "PUT /file"+name, "saved")
	}
	expectFiles(s, "a deploy", map[string]string{"/data": "index", "/data/.driftwell-layers": ""})
	second := build(spec, "2")
	expectRefusal(c, deployArgs(c, second), "see: /app.log, /root/.cache/page, /tmp/litter. Add",
		"`scratch: [/root/.cache, /tmp]` and `disposable: [app.log]`")
	spec = spec.With(rig.Spec{"scratch": []string{"/root/.cache", "/tmp"}, "disposable": []string{"app.log"}})
	second = build(spec, "2")
	c.Deploy(second)
	expectFiles(s, "a deploy beside litter", map[string]string{"/code": "2", "/tmp/litter": "none"})

	s.Expect("200", "london-1", "PUT /file/uploads/2027/photo", "saved")
	s.Expect("200", "london-1", "DELETE /file/uploads/sample", "")
	third := build(spec, "3")
	for _, flags := range [][]string{nil, {"--skip-rehearsal"}} {
		expectRefusal(c, append(deployArgs(c, third), flags...), "see: /uploads/2027/photo, /uploads/sample (removed). Add",
			"--force")
	}
	expectRefusal(c, []string{"rollback", s.Name}, "/uploads/2027/photo")
	c.Deploy(third, "--force")
	expectFiles(s, "a forced deploy", map[string]string{"/code": "3", "/uploads": "sample"})
	c.Run("rollback", s.Name)
	expectFiles(s, "a rollback", map[string]string{"/code": "2", "/uploads/2027/photo": "saved"})

	exported := filepath.Join(t.TempDir(), "export")
	c.Run("export", s.Name, exported)
	if state, _ := filepath.Glob(exported + "/*"); len(state) != 1 || filepath.Base(state[0]) != "index" {
		t.Errorf("the export's state has %q", state)
	}
	expectFiles(c.Deploy(second.With(rig.Spec{"name": "copy"}), "--import", exported), "an import", map[string]string{
		"/data": "index", "/uploads": "2027", "/uploads/2027/photo": "saved",
	})

	c.Deploy(third.With(rig.Spec{"state": []string{"/data", "/uploads"}}))
	expectFiles(s, "adding them to `state`", map[string]string{
		"/code": "3", "/uploads": "2027", "/uploads/2027/photo": "saved", "/data/index": "saved",
	})
}

func TestARollbackBringsBackNoOldCacheBesideNewerData(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	build := func(code string) rig.Spec {
		return c.Extended(drawerSpec(), map[string]string{"code": code}).With(rig.Spec{"state": "/data"})
	}
	s := c.Deploy(build("1"), "--primary", "london")
	s.Expect("200", "london-1", "PUT /file/cache/price", "10")
	c.Deploy(build("2").With(rig.Spec{"scratch": []string{"/cache"}}))
	s.Expect("200", "london-1", "PUT /file/data/price", "25")
	c.Run("rollback", s.Name)
	expectFiles(s, "a rollback", map[string]string{"/code": "1", "/cache/price": "none", "/data/price": "25"})

	s.Expect("200", "london-1", "PUT /file/cache/price", "25")
	c.Deploy(build("2"), "--force")
	s.Expect("200", "london-1", "PUT /file/data/price", "30")
	expectRefusal(c, []string{"rollback", s.Name}, "would bring back", "/cache/price")
	c.Run("rollback", s.Name, "--force")
	expectFiles(s, "a forced rollback", map[string]string{"/code": "1", "/cache/price": "25"})
}

func TestNewSettingsReachTheFilesIntoWhichAStartFillsThem(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := c.Extended(drawerSpec(), map[string]string{"etc/app.conf": "token=@TOKEN@", "etc/late.conf": ""})
	spec = spec.WithEnv("TEMPLATE", "/etc/app.conf", "STAMP", "/stamp")
	s := c.Deploy(spec.WithEnv("TOKEN", "first"), "--primary", "london")
	s.Expect("200", "london-1", "PUT /file/uploads/a", "saved")
	expect := func(after, token string) {
		t.Helper()
		expectFiles(s, after, map[string]string{"/etc/app.conf": "token=" + token, "/uploads/a": "saved"})
	}
	c.Deploy(spec.WithEnv("TOKEN", "second"))
	expect("a new variable", "second")
	c.Run("rollback", s.Name)
	expect("a rollback", "first")

	s.Expect("200", "london-1", "PUT /file/etc/app.conf-wal", "saved")
	expectRefusal(c, deployArgs(c, spec.WithEnv("TOKEN", "second")), "into /etc/app.conf, and")
	s.Expect("200", "london-1", "DELETE /file/etc/app.conf-wal", "")

	const filledInLater = "PUT /file/etc/late.conf"
	c.Deploy(spec.WithEnv("TOKEN", "second"))
	s.Expect("200", "london-1", filledInLater, "token=second")
	expectRefusal(c, deployArgs(c, spec.WithEnv("TOKEN", "another")), "into /etc/late.conf, and")
	s.Expect("200", "london-1", filledInLater, "")

	withSecret := func(spec rig.Spec, token string) []string {
		file := filepath.Join(t.TempDir(), "env")
		c.Must(os.WriteFile(file, []byte("TOKEN="+token+"\n"), 0o600))
		return append(deployArgs(c, spec), "--secrets", file)
	}
	spec = spec.WithEnv("HASH", "/auth/hash")
	c.Run(withSecret(spec, "leaked-token")...)
	expect("a new secret", "leaked-token")
	expectRefusal(c, withSecret(spec, "fresh-token"), "into /auth/hash, and", "`scratch: [/auth]`")
	spec = spec.With(rig.Spec{"scratch": []string{"/auth"}})
	c.Run(withSecret(spec, "fresh-token")...)
	expect("a changed secret", "fresh-token")

	s.Expect("200", "london-1", "PUT /file/etc/app.conf", "token=fresh-token edited")
	expectRefusal(c, withSecret(spec, "third-token"), "into /etc/app.conf, and")
	c.Run(append(withSecret(spec, "third-token"), "--force")...)
	expect("a forced secret", "fresh-token edited")
}

func TestNewSettingsReplaceNoFileThatMayBePartOfAStore(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := drawerSpec().WithEnv("SEEDED", "/store/format")
	s := c.Deploy(spec.WithEnv("TOKEN", "first"), "--primary", "london")
	c.Deploy(spec.WithEnv("TOKEN", "second"))
	expectFiles(s, "a change to an empty store", map[string]string{"/store/format": "second"})

	s.Expect("200", "london-1", "PUT /file/store/rows/a", "saved")
	spec = spec.WithEnv("TOKEN", "third")
	expectRefusal(c, deployArgs(c, spec), "into /store/format, and", "has /store/rows/a, which `scratch` would lose")
	c.Deploy(spec.With(rig.Spec{"state": "/store"}))
	expectFiles(s, "a change to a used store", map[string]string{"/store/format": "second", "/store/rows/a": "saved"})
}

func TestARestoreGivesItsSecretsToTheFilesOfALayer(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "token=leaked-token") {
		return
	}
	c := rig.Up(t, threeSites())
	spec := c.Extended(drawerSpec(), map[string]string{"etc/app.conf": "token=@TOKEN@"})
	secrets, backup := filepath.Join(t.TempDir(), "env"), filepath.Join(t.TempDir(), "backup")
	s := c.Deploy(spec.WithEnv("TEMPLATE", "/etc/app.conf", "TOKEN", "leaked-token"), "--primary", "london")
	c.Run("backup", s.Name, backup)
	c.Run("delete", s.Name, "--yes")
	c.Must(os.WriteFile(secrets, []byte("TOKEN=fresh-token\n"), 0o600))
	c.Run("restore", backup, "--secrets", secrets)
	expectFiles(s, "a restore", map[string]string{"/etc/app.conf": "token=fresh-token"})
}

func TestAFreshRestartSetsTheLayerAsideUntilACommandErasesIt(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := drawerSpec().With(rig.Spec{"state": "/data", "resources": rig.Spec{"disk": "16MiB"}})
	s := c.Deploy(spec.WithEnv("PID_FILE", "/app.pid"), "--primary", "london")
	s.Expect("200", "london-1", "PUT /file/data/index", "saved")
	s.Expect("200", "london-1", "PUT /file/app.log", strings.Repeat("x", 13<<20))
	warnsOf := func(text string) {
		t.Helper()
		s.Await("a warning of "+text, func(seen status.Service) bool {
			return strings.Contains(fmt.Sprint(seen.Warnings), text)
		})
	}
	warnsOf("/app.log (13MiB), ")
	c.Run("restart", s.Name, "--fresh")
	expectFiles(s, "a fresh restart", map[string]string{"/app.log": "none", "/data/index": "saved"})
	warnsOf("Old layers take")
	c.Run("restart", s.Name, "--fresh", "--erase-old-layers")
	s.Await("no warning", func(seen status.Service) bool { return len(seen.Warnings) == 0 })
	expectFiles(s, "the erasure", map[string]string{"/data/index": "saved"})
}

func TestAnAppThatLogsOnATimerSleeps(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := drawerSpec().With(drowsy).With(rig.Spec{"state": "/data"}).WithEnv("TIMER_LOG", "/var/log/app/timer")
	s := c.Deploy(spec, "--primary", "london")
	s.Await("sleep", func(seen status.Service) bool { return seen.Asleep })
}

func TestStatusSuggestsScratchForWhatReadsLog(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := drawerSpec().With(rig.Spec{"state": "/data"}).WithEnv("ACCESS_LOG", "/var/log/app/access")
	s := c.Deploy(spec, "--primary", "london")
	s.Await("a suggestion", func(seen status.Service) bool {
		for range 50 {
			s.Expect("200", "london-1", "GET /pid", "")
		}
		return strings.Contains(fmt.Sprint(seen.Warnings), `"/var/log/app/access"`)
	})
}

func TestACommandReachesTheFilesOfAnAppThatCannotStart(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := drawerSpec().With(rig.Spec{"state": "/data"}).WithEnv("PID_FILE", "/app.pid")
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /file/data/damaged", "x")
	c.Run("stop", s.Name)
	expectFailure(c, []string{"start", s.Name}, "file exists")

	expectFailure(c, []string{"exec", s.Name, "--", "/drawer", "remove", "/absent"}, "no such file")
	c.Run("exec", s.Name, "--", "/drawer", "remove", "/app.pid")
	c.Run("exec", s.Name, "--", "/drawer", "remove", "/data/damaged")
	s.Expect("503 stopped", "london-1", "GET /file/app.pid", "")
	c.Must(c.Kill(t.Context(), "london-1"))
	c.Run("start", s.Name)
	expectFiles(s, "a repair", map[string]string{"/data/damaged": "none"})
}

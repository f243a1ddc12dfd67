package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// Each job adds a line to a file of its own whenever it runs.
const composeWithJobs = `name: shop
x-job: &job {image: %[1]q, volumes: ["data:/data"]}
services:
  web:
    <<: *job
    entrypoint: [/hostile, renames]
    ports: ["80:8080"]
    environment: {DATABASE_URL: "db://shop:sesame@elsewhere/shop"}
    depends_on: {migrate: {condition: service_completed_successfully}}
  migrate:
    <<: *job
    entrypoint: [/hostile, shell, "append /data/migrate %[2]s-$$PASSWORD"]
    environment: {PASSWORD: sesame}
  seed: {<<: *job, entrypoint: [/hostile, shell, append /data/seed ran], depends_on: [web]}
  tables: {<<: *job, entrypoint: [/hostile, shell, append /data/tables ran], depends_on: [web]}
  worker: {<<: *job, entrypoint: [/hostile, shell, append /data/worker ran, linger], depends_on: [web]}
volumes: {data: {}}
`

func TestAComposeFilesPasswordsAndJobs(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	image := testkit.Must(images.Hostile.Archive(t.Context()))
	convert := func(name, version string) string {
		dir := t.TempDir()
		compose, spec := filepath.Join(dir, "compose.yaml"), filepath.Join(dir, "driftwell.yaml")
		c.Must(os.WriteFile(compose, fmt.Appendf(nil, composeWithJobs, image, version), 0o600))
		c.Run("init", "--compose", compose, "--name", name, "--output", spec)
		if text := testkit.Must(os.ReadFile(spec)); strings.Contains(string(text), "sesame") {
			t.Fatalf("the spec has a password:\n%s", text)
		}
		return spec
	}
	// The worker starts last, so once it has, any job that was to run has at least begun.
	expectRuns := func(name, migrations string, starts int) {
		t.Helper()
		c.Eventually("the jobs' runs", func() error {
			out, err := c.Try("exec", name, "--", "/hostile", "shell",
				"read /data/migrate", "read /data/seed", "read /data/tables", "read /data/worker",
				"env DATABASE_URL", "env PASSWORD")
			want := migrations + " ran ran" + strings.Repeat(" ran", starts) + " db://shop:sesame@elsewhere/shop"
			if got := strings.Join(strings.Fields(strings.ReplaceAll(string(out), ">", "")), " "); err == nil && got != want {
				err = fmt.Errorf("got %q, want %q", got, want)
			}
			return err
		})
	}
	first := convert("shop", "v1")
	c.Run("deploy", first, "--primary", "london")
	shop := &rig.Service{Cluster: c, Name: "shop"}
	c.Eventually("the end of the job that nothing awaits", func() error {
		events := string(c.Run("events", "shop"))
		if !strings.Contains(events, "tables has succeeded") {
			return fmt.Errorf("the events are:\n%s", events)
		}
		return nil
	})
	expectRuns("shop", "v1-sesame", 1)

	c.Must(c.PowerOff(t.Context(), "london-1"))
	expectRuns("shop", "v1-sesame", 2)
	c.Must(c.Start(t.Context(), "london-1"))
	shop.AwaitRedundant()
	c.Run("deploy", convert("shop", "v2"), "--skip-rehearsal")
	expectRuns("shop", "v1-sesame v2-sesame", 3)
	c.Run("rollback", "shop", "--skip-rehearsal")
	expectRuns("shop", "v1-sesame v2-sesame", 4)

	backup := filepath.Join(t.TempDir(), "shop.backup")
	c.Run("backup", "shop", backup)
	c.Run("restore", backup, "--name", "twin", "--secrets", filepath.Join(filepath.Dir(first), "driftwell.secrets.env"))
	expectRuns("twin", "v1-sesame v2-sesame", 5)
	expectFailure(c, []string{"fork", "shop", "forked"}, "refers to secrets")
	c.Run("fork", "shop", "forked", "--with-secrets")
	expectRuns("forked", "v1-sesame v2-sesame", 5)

	importing := []string{"deploy", convert("imported", "v3"), "--import", exported(shop)}
	if _, err := c.Try(importing...); err == nil || !strings.Contains(err.Error(), "--skip-job") {
		t.Fatalf("an import did not ask about the jobs: %v", err)
	}
	c.Run(append(importing, "--skip-job", "seed,tables", "--run-job", "migrate,worker")...)
	expectRuns("imported", "v1-sesame v2-sesame v3-sesame", 5)
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/driftwell/driftwell/internal/compose"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// inspectPopular knows what some popular images declare, and reaches no registry.
func inspectPopular(_ context.Context, ref string) (image.Declared, error) {
	script := []string{"docker-entrypoint.sh"}
	declared, ok := map[string]image.Declared{
		"gitea/gitea:1.22":       {Ports: []int{22, 3000}, Volumes: []string{"/data"}},
		"louislam/uptime-kuma:1": {Ports: []int{3001}},
		"mysql:8.0":              {Ports: []int{3306, 33060}, Volumes: []string{"/var/lib/mysql"}, Entrypoint: script},
		"phpmyadmin":             {Ports: []int{80}},
		"postgres:16":            {Ports: []int{5432}, Volumes: []string{"/var/lib/postgresql/data"}, Entrypoint: script},
		"redis:7":                {Ports: []int{6379}, Volumes: []string{"/data"}, Entrypoint: script},
		"wordpress:latest":       {Ports: []int{80}, Volumes: []string{"/var/www/html"}, Entrypoint: script},
	}[ref]
	if !ok {
		return declared, errors.New("access is denied")
	}
	return declared, nil
}

// `go test -run ComposeFiles -rewrite` writes the expected specs again.
func TestComposeFilesBecomeSpecs(t *testing.T) {
	datadriven.RunTest(t, "testdata/compose/specs", func(t *testing.T, test *datadriven.TestData) string {
		t.Helper()
		options := compose.Options{Inspect: inspectPopular}
		if test.HasArg("web") {
			test.ScanArgs(t, "web", &options.Web)
		}
		d, err := compose.Convert(t.Context(), filepath.Join("testdata", "compose", test.Cmd, "compose.yaml"), options)
		testkit.Check(t, err)
		text := composeText(d, nameOfImage(d.Project), ".")
		_, err = spec.Parse(test.Cmd, []byte(text))
		testkit.Check(t, err)
		return strings.TrimSuffix(text, readsText)
	})
}

func TestInitFromComposeFindsImagesBesideTheFile(t *testing.T) {
	sh := newShell(t)
	t.Chdir(sh.dir)
	t.Setenv("GREETING", "hello")
	sh.write("shop/compose.yaml", "services: {web: {build: ., environment: [GREETING]}, db: {image: ./db.tar}}")
	sh.writeImage("web.tar", []string{"/shop"}, []string{"8080/tcp"}, nil)
	sh.writeImage("shop/db.tar", []string{"/db"}, []string{"5432/tcp"}, []string{"/db-data"})

	sh.run("init --compose shop/compose.yaml --web web", exitUsage, "say with --port")
	sh.run("init --compose shop/compose.yaml --web www", exitUsage, "no service www, only db, web")
	sh.run("init --compose shop/compose.yaml --image www=web.tar", exitUsage, "no service www")
	sh.run("init web.tar --web web", exitUsage, "go with --compose")
	sh.run("init --compose shop/compose.yaml --web web --image web=web.tar -o shop/driftwell.yaml", exitOK, "outbound", "Wrote shop/driftwell.yaml")

	file := testkit.Must(readSpec("shop/driftwell.yaml"))
	if file.Name != "shop" || file.Image != "../web.tar" || file.Port != 8080 || file.Env["GREETING"] != "hello" || len(file.Sidecars) != 1 ||
		file.Sidecars[0].Image != "./db.tar" || file.Sidecars[0].Port != 5432 || file.Sidecars[0].State.String() != "/db-data" {
		t.Errorf("the spec is:\n%s", file.text)
	}
}

func TestInitFromComposeNeedsSomethingToReplicate(t *testing.T) {
	sh := newShell(t)
	sh.write("shop/compose.yaml", "services: {web: {build: ., ports: ['80:80']}}")
	sh.run("init --compose $DIR/shop/compose.yaml -o -", exitUsage, "say with --state")
	sh.run("init --compose $DIR/shop/compose.yaml -o - --state /data", exitOK, "build is not carried over")
}

func TestInitFromComposeKeepsATmpfsOutOfTheState(t *testing.T) {
	sh := newShell(t)
	sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], volumes: [/data, /data/run/kept], tmpfs: [/tmp, '/data/pids:size=1m', /data/pids/old, /data/run]}
  db: {build: ., hostname: store.local, volumes: [/db, {type: tmpfs, target: /db/locks}]}`)
	sh.run("init --compose $DIR/compose.yaml -o $DIR/driftwell.yaml", exitOK,
		"tmpfs at /data/run is not carried over", "tmpfs at /db/locks is not carried over", "no longer store.local")
	if file := testkit.Must(readSpec(filepath.Join(sh.dir, "driftwell.yaml"))); !slices.Equal(file.Scratch, []string{"app/data/pids"}) {
		t.Errorf("scratch is %q, from:\n%s", file.Scratch, file.text)
	}
}

// costlyComposeFiles are short, and would take a naive reader much time or memory.
func costlyComposeFiles() []string {
	const app = "services:\n  app:\n    image: app\n    volumes: [/data]\n"
	aliases, chain := "x-0: &a0 "+strings.Repeat("x", 1000)+"\n", app+"    ports: ['80']\n"
	for i := range 60 {
		aliases += fmt.Sprintf("x-%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
		chain += fmt.Sprintf("  s%d: {image: app, depends_on: [s%d, s%d]}\n", i, i+1, i+2)
	}
	ranges := app + "    ports:\n"
	for i := range 100 {
		ranges += fmt.Sprintf("      - 10.0.0.%d:1-65535:1-65535\n", i)
	}
	return []string{
		aliases + app, chain, ranges,
		app + "    command: " + strings.Repeat("${A:-", 5000) + strings.Repeat("}", 5000),
		app + "    command: " + strings.Repeat("${A:-", 60) + strings.Repeat("}", 60),
		app + "    ports: ['80']\n    extends: app",
	}
}

// A Compose file is often somebody else's text. It may only ever set the keys that it is converted to.
func FuzzCompose(f *testing.F) {
	for _, file := range testkit.Must(filepath.Glob("testdata/compose/*/compose.yaml")) {
		f.Add(string(testkit.Must(os.ReadFile(file))))
	}
	for _, text := range costlyComposeFiles() {
		f.Add(text)
	}
	f.Add(`services: {app: {image: app, ports: ["80"], volumes: [/data, "./a.b:/x\noutbound: true", "./c.d:/y\u2028outbound: true"], environment: {"a\nf": "0\noutbound: true"}}}`)
	file := filepath.Join(f.TempDir(), "compose.yaml")
	f.Fuzz(func(t *testing.T, text string) {
		testkit.Check(t, os.WriteFile(file, []byte(text), 0o644))
		testkit.Cost{CPU: 10 * time.Second, AllocatedBytes: 256 << 20}.Bound(t, func() {
			d, err := compose.Convert(t.Context(), file, compose.Options{Inspect: inspectPopular})
			if err != nil {
				return
			}
			got, err := spec.Parse("", []byte(composeText(d, "app", ".")))
			if err == nil && (got.Outbound || got.F != spec.Default().F || len(got.Env) != len(d.App.Env) || !slices.Equal(got.Command, d.App.Command)) {
				t.Errorf("the draft %+v became %+v", d, got)
			}
		})
	})
}

func TestInitFromComposeCarriesOverHowToStop(t *testing.T) {
	sh := newShell(t)
	sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], volumes: [/data], stop_signal: SIGQUIT, stop_grace_period: 0s}
  db: {build: ., stop_signal: SIGINT, stop_grace_period: 0s}`)
	sh.run("init --compose $DIR/compose.yaml -o $DIR/driftwell.yaml", exitOK)
	file := testkit.Must(readSpec(filepath.Join(sh.dir, "driftwell.yaml")))
	if file.StopSignal != "SIGQUIT" || file.Sidecars[0].StopSignal != "SIGINT" || file.Grace() != 0 {
		t.Errorf("the spec is:\n%s", file.text)
	}
}

func TestInitFromComposeRefusesASharedVolume(t *testing.T) {
	sh := newShell(t)
	convert := func(job string, exit int, says ...string) {
		sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], volumes: ['files:/data', '/srv/shop:/shop', '/srv/conf:/conf:ro']}
  job: {build: ., `+job+"}")
		sh.run("init --compose $DIR/compose.yaml --name shop -o -", exit, says...)
	}
	convert("volumes: ['files:/backup']", exitUsage, "volume files is shared by web at /data and job at /backup")
	convert("volumes: ['files:/data:ro']", exitUsage, "volume files is shared")
	convert("volumes: ['/srv/shop/inbox:/inbox']", exitUsage, "volume /srv/shop/inbox is shared")
	convert("volumes: ['own:/a', 'own:/b']", exitUsage, "shared by job at /a and job at /b")
	convert("volumes_from: [web]", exitUsage, "job takes the volumes of web")
	convert("volumes: ['own:/data', '/srv/conf:/conf:ro']", exitOK)
}

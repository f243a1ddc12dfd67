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
		d.Notes = append(d.Refusals, d.Notes...)
		text := composeText(d, nameOfImage(d.Project), ".", "./secrets.env")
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

func TestInitFromComposeNeedsNoState(t *testing.T) {
	sh := newShell(t)
	sh.write("shop/compose.yaml", "services: {web: {build: ., ports: ['80:80']}}")
	sh.run("init --compose $DIR/shop/compose.yaml -o -", exitOK, "No service has a volume")
	sh.run("init --compose $DIR/shop/compose.yaml -o - --state /data", exitOK, "build is not carried over")
}

func TestInitFromComposeKeepsATmpfsOutOfTheState(t *testing.T) {
	sh := newShell(t)
	sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], volumes: [/data, /data/run/kept], tmpfs: [/tmp, '/data/pids:size=1m', /data/pids/old, /data/run]}
  db: {build: ., hostname: store.local, volumes: [/db, {type: tmpfs, target: /db/locks}]}`)
	sh.run("init --compose $DIR/compose.yaml -o $DIR/driftwell.yaml", exitOK,
		"tmpfs at /data/run is not carried over", "no longer store.local")
	file := testkit.Must(readSpec(filepath.Join(sh.dir, "driftwell.yaml")))
	const want = "[sidecars/db/db/locks app/data/pids] [/tmp] []"
	if got := fmt.Sprint(file.Scratch, file.RootScratch, file.Sidecars[0].RootScratch); got != want {
		t.Errorf("scratch is %s, from:\n%s", got, file.text)
	}
}

func TestInitFromComposeMakesNoScratchOfWhatMayHoldData(t *testing.T) {
	sh := newShell(t)
	for job, want := range map[string]string{
		"environment: {KAFKA_LOG_DIRS: /var/log/kafka}": "[/var/cache]",
		"entrypoint: /db --dir=/var/cache/db":           "[/var/log]",
		"entrypoint: /db --log /var/log/db.log":         "[/var/log /var/cache]",
		"volumes: [/var/cache/bind]":                    "[/var/log]",
		"volumes: [/var]":                               "[]",
		"tmpfs: [/var/log, /run, /dev/shm]":             "[/var/log /var/cache]",
	} {
		besideShop(sh, job)
		sh.writeImage("job.tar", []string{"/job"}, nil, nil)
		text := sh.run("init --compose $DIR/compose.yaml --name shop -o - --image job=$DIR/job.tar", exitOK)
		if got := withAdvice(text); fmt.Sprint(got.Sidecars[0].RootScratch) != want {
			t.Errorf("%s gave:\n%s", job, text)
		}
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
	f.Add(`services: {app: {image: app, network_mode: none, ports: ["80"],
  volumes: [/data, "./a.b:/x\noutbound: true", "./c.d:/y\u2028outbound: true"],
  environment: {"a\nf": "0\noutbound: true"}}}`)
	file := filepath.Join(f.TempDir(), "compose.yaml")
	f.Fuzz(func(t *testing.T, text string) {
		testkit.Check(t, os.WriteFile(file, []byte(text), 0o644))
		testkit.Cost{CPU: 10 * time.Second, AllocatedBytes: 256 << 20}.Bound(t, func() {
			d, err := compose.Convert(t.Context(), file, compose.Options{Inspect: inspectPopular})
			if err != nil {
				return
			}
			got, err := spec.Parse("", []byte(composeText(d, "app", ".", "a.env")))
			injected := got.Outbound != d.Outbound || got.F != spec.Default().F
			if err == nil && (injected || len(got.Env) != len(d.App.Env) || !slices.Equal(got.Command, d.App.Command)) {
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

// besideShop writes a Compose file with a web service, and a job that has the given keys.
func besideShop(sh shell, job string) {
	sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], volumes: ['files:/data', '/srv/shop:/shop']}
  job: {build: ., `+job+"}")
}

func TestInitFromComposeSharesAVolume(t *testing.T) {
	sh := newShell(t)
	for job, want := range map[string]string{
		"volumes: ['files:/backup']":    "[{/backup  /data false}]",
		"volumes: ['files:/data:ro']":   "[{/data  /data true}]",
		"volumes: ['own:/a', 'own:/b']": "[{/b job /a false}]",
		"volumes_from: ['web:ro']":      "[{/data  /data true} {/shop  /shop true}]",
		"volumes: ['own:/data']":        "[]",
	} {
		besideShop(sh, job)
		d := testkit.Must(compose.Convert(t.Context(), sh.path("compose.yaml"), compose.Options{}))
		if s := testkit.Must(spec.Parse("", []byte(composeText(d, "a", ".", "")))); fmt.Sprint(s.Sidecars[0].Shares) != want {
			t.Errorf("%s gave %v", job, s.Sidecars[0].Shares)
		}
	}
}

func TestInitFromComposeRefusesByNameWhatAContainerNeeds(t *testing.T) {
	sh := newShell(t)
	for job, want := range map[string]string{
		"volumes: ['/srv/shop/inbox:/inbox']":  "/inbox shows a part of what web has at /shop",
		"volumes: ['/var/run/docker.sock:/d']": "mounts /var/run/docker.sock",
		"volumes: ['./a.db:/a.db']":            "single file /a.db",
		"volumes_from: ['container:x']":        "volumes_from names container:x",
		"expose: ['80']":                       "web listens on port 80 too",
		"cap_add: [NET_ADMIN]":                 "NET_ADMIN",
		"privileged: true":                     "privileged",
		"secrets: [key]":                       "content of key",
	} {
		besideShop(sh, job)
		sh.run("init --compose $DIR/compose.yaml --name shop -o -", exitUsage, want, "no spec was written")
		sh.run("init --compose $DIR/compose.yaml --name shop -o - --force", exitOK, want)
	}
}

func TestInitFromComposeMergesOverrideFiles(t *testing.T) {
	sh := newShell(t)
	besideShop(sh, "user: nobody")
	sh.write("compose.override.yml", "\uFEFFservices:\r\n  job: {user: beside}\r\n")
	sh.write("live.yaml", "services: {job: {user: named}}")
	for user, flags := range map[string]string{"beside": "", "named": " --compose $DIR/live.yaml"} {
		sh.run("init --compose $DIR/compose.yaml --name shop -o $DIR/"+user+flags, exitOK, "is merged in")
		if file := testkit.Must(readSpec(sh.path(user))); file.Sidecars[0].User != user {
			t.Errorf("the spec is:\n%s", file.text)
		}
	}
}

func TestInitFromComposeNamesAWrongEncoding(t *testing.T) {
	sh := newShell(t)
	besideShop(sh, "env_file: job.env")
	for text, want := range map[string]string{"A=caf\xe9": "A is not UTF-8", "\xff\xfeA\x00=\x00": "is in UTF-16"} {
		sh.write("job.env", text)
		sh.run("init --compose $DIR/compose.yaml --name shop -o -", exitUsage, want)
	}
}

func TestInitFromComposeSeedsADirectoryWithTheHostsFiles(t *testing.T) {
	sh := newShell(t)
	besideShop(sh, "volumes: ['./config:/config', './new:/new']")
	sh.write("config/settings.json", "{}")
	sh.run("init --compose $DIR/compose.yaml --name shop -o $DIR/driftwell.yaml", exitOK, "/config begins as a copy")
	file := testkit.Must(readSpec(sh.path("driftwell.yaml")))
	if !slices.Equal(file.Sidecars[0].Seeds, []spec.File{{Path: "/config", Source: "./config"}}) {
		t.Errorf("the spec is:\n%s", file.text)
	}
}

func TestInitFromComposeKeepsPasswordsFromOtherAccounts(t *testing.T) {
	sh := newShell(t)
	besideShop(sh, "environment: {DB: 'postgres://shop:sesame@db/shop'}, volumes: ['./a.key:/a.key:ro']")
	testkit.Check(t, os.WriteFile(sh.path("a.key"), []byte("key"), 0o600))
	sh.run("init --compose $DIR/compose.yaml --name shop -o $DIR/shop.yaml", exitOK,
		"secrets: DB_PASSWORD.", "/a.key loses its mode 0600")
	for _, name := range []string{"shop.yaml", "shop.secrets.env"} {
		if mode := testkit.Must(os.Stat(sh.path(name))).Mode(); mode != 0o600 {
			t.Errorf("%s has the mode %v", name, mode)
		}
	}
}

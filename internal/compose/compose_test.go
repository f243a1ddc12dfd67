package compose_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/driftwell/driftwell/internal/compose"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/testkit"
)

const shop = "web: {image: shop, ports: ['80:8080'], volumes: ['data:/data']}\n"

// example is a project, and what must become of it.
type example struct {
	// services has a line for each, and rest the file's other keys.
	services, rest string
	// files are beside compose.yaml. One that begins with an arrow is a link.
	files   map[string]string
	options compose.Options
	// refusal is empty if the project must convert. Want is a part of its [summary].
	refusal, want string
}

func inspect(_ context.Context, ref string) (image.Declared, error) {
	if ref == "unknown" {
		return image.Declared{}, os.ErrPermission
	}
	ports := map[string][]int{"shop": {8080}, "postgres": {5432}, "tools": {7000}}
	commands := map[string][]string{
		"shop-migrations": {"rails", "db:migrate"}, "old-migrations": {"/load"}, "loader": {"/load"},
		"postgres": {"postgres"},
	}
	entrypoints := map[string][]string{"loader": {"/load"}}
	return image.Declared{Ports: ports[ref], Entrypoint: entrypoints[ref], Command: commands[ref]}, nil
}

func (e example) convert(t *testing.T) (compose.Draft, error) {
	text := "services:\n  " + strings.ReplaceAll(e.services, "\n", "\n  ") + "\n" + e.rest
	dir, files := t.TempDir(), fstest.MapFS{"compose.yaml": {Data: []byte(text)}}
	for name, content := range e.files {
		if target, isLink := strings.CutPrefix(content, "-> "); isLink {
			testkit.Check(t, os.Symlink(target, filepath.Join(dir, name)))
		} else {
			files[name] = &fstest.MapFile{Data: []byte(content)}
		}
	}
	testkit.Check(t, os.CopyFS(dir, files))
	e.options.Inspect = inspect
	return compose.Convert(t.Context(), filepath.Join(dir, "compose.yaml"), e.options)
}

func summary(d compose.Draft) string {
	text := fmt.Sprintf("port %d state %v env %v order", d.App.Port, d.App.State, d.App.Env)
	for _, s := range d.Sidecars {
		text += " " + s.Name
	}
	for _, s := range d.Sidecars {
		text += fmt.Sprintf("\n%s runs %s at %d, %[1]s shares %[4]v", s.Name, s.Run, s.Port, s.Shares)
		if s.AtDeploy {
			text += "\n" + s.Name + " runs at deploys"
		}
	}
	for _, s := range append(d.Sidecars, d.App) {
		text += fmt.Sprintf("\n%s makes %v, has scratch %v, may have %v", s.Name, s.MadeDirs, d.Scratch[s.Name],
			d.UsualScratch[s.Name])
	}
	return text + "\n" + strings.Join(d.Notes, "\n")
}

func try(t *testing.T, examples map[string]example) {
	for name, e := range examples {
		t.Run(name, func(t *testing.T) {
			d, err := e.convert(t)
			testkit.Check(t, err)
			if got := strings.Join(d.Refusals, "\n"); (got == "") != (e.refusal == "") || !strings.Contains(got, e.refusal) {
				t.Errorf("the refusals are %q, want %q", got, e.refusal)
			}
			if got := summary(d); !strings.Contains(got, e.want) {
				t.Errorf("want %q in:\n%s", e.want, got)
			}
		})
	}
}

func TestAPortThatIsNotPublicStaysSo(t *testing.T) {
	web := func(ports string) string { return "web: {image: shop, volumes: [/data], ports: [" + ports + "]}" }
	chosen := compose.Options{Web: "web"}
	try(t, map[string]example{
		"another service's": {services: shop + "console: {image: plain, ports: ['127.0.0.1:9000:9000'], depends_on: [web]}",
			want: "port 8080 state"},
		"the same service's": {services: web("'127.0.0.1:81:80', '80:8080'"), want: "only on 127.0.0.1, and stays closed"},
		"the only one":       {services: web("'[::1]:80:8080'"), refusal: "--web web --port 8080"},
		"a private network":  {services: web("{target: 8080, host_ip: 10.0.0.5}"), refusal: "only on 10.0.0.5"},
		"beside HTTPS":       {services: web("'443:443', '127.0.0.1:81:81'"), options: chosen, refusal: "Port 81"},
		"every address":      {services: web("'0.0.0.0:80:8080'"), want: "port 8080 is public."},
		"chosen":             {services: web("'127.0.0.1:80:8080'"), options: chosen, want: "is public, though"},
	})
}

func TestTheFilesThatComposeWouldMergeAreMerged(t *testing.T) {
	const more, merged = "services: {web: {volumes: ['uploads:/uploads']}}", "state [/data, /uploads]"
	try(t, map[string]example{
		"by another name": {services: shop, files: map[string]string{"docker-compose.override.yml": more}, want: merged},
		"the first of two": {services: shop, want: merged,
			files: map[string]string{"compose.override.yml": more, "compose.override.yaml": "services: {}"}},
		"in .env": {services: shop, want: merged,
			files: map[string]string{".env": "\uFEFFCOMPOSE_FILE=compose.yaml:live.yaml\r\n", "live.yaml": more}},
		"in the environment": {services: shop, files: map[string]string{"live.yaml": more}, want: merged,
			options: compose.Options{Environ: []string{"COMPOSE_FILE=./compose.yaml,live.yaml", "COMPOSE_PATH_SEPARATOR=,"}}},
		"but no other": {services: shop, want: "compose.override.yml is not read",
			files: map[string]string{".env": "COMPOSE_FILE=compose.yaml", "compose.override.yml": more}},
	})
}

func webWith(volumes string) string {
	return "web: {image: shop, ports: ['80:8080'], volumes: [" + volumes + "]}\n"
}

func otherWith(volumes string) string {
	return "other: {image: plain, restart: always, volumes: [" + volumes + "]}"
}

func TestANestedVolumeIsFoldedOnlyIfThatChangesNothing(t *testing.T) {
	source := map[string]string{"src/index.js": "code"}
	try(t, map[string]example{
		"in a shared one": {services: webWith("'one:/data', 'two:/data/db'") + otherWith("'one:/a'"), refusal: "/data/db"},
		"in a seeded one": {services: webWith("'./src:/app', /app/modules"), files: source, refusal: "/app/modules"},
		"read-only":       {services: webWith("'one:/data', 'two:/data/old:ro'"), refusal: "not be read-only"},
		"in its own":      {services: webWith("'one:/data', 'two:/data/db'"), want: "state /data env"},
		"where it is":     {services: webWith("'./src:/app', './src/db:/app/db'"), files: source, want: "state /app env"},
		"owned elsewhere": {services: webWith("'one:/data', 'two:/data/db'") + otherWith("'one:/a', 'two:/b'")},
	})
}

func TestOneDirectoryIsNeverSplit(t *testing.T) {
	files := map[string]string{"data/shop.db": "rows", "data/dumps/a.sql": "rows", "data/a.conf": "on", "link": "-> data"}
	beside := func(volumes string) string { return webWith("'./data:/data'") + otherWith(volumes) }
	const frozen, shared = "never changes", "other shares [{/in  /data true}]"
	try(t, map[string]example{
		"a file of it":   {services: beside("'./data/shop.db:/shop.db:ro'"), files: files, refusal: frozen},
		"through a link": {services: beside("'./link/later.json:/a.json:ro'"), files: files, refusal: frozen},
		"its dumps":      {services: beside("'./data/dumps:/in:ro'"), files: files, refusal: frozen},
		"settings in it": {services: beside("'./data/a.conf:/a.conf:ro'"), files: files, want: "/a.conf is now a copy"},
		"a link to it":   {services: beside("'./link:/in:ro'"), files: files, want: shared},
		"two keys for it": {services: webWith("'one:/data'") + otherWith("'two:/in:ro'"), want: shared,
			rest: "volumes: {one: {name: same}, two: {name: same}}"},
	})
}

func TestASharedEnvFileDoesNotUpsetTheOrder(t *testing.T) {
	const services = `web: {image: shop, env_file: all.env, ports: ['80:8080'], depends_on: [api]}
api: {image: plain, env_file: all.env, depends_on: {migrate: {condition: service_completed_successfully}}}
db: {image: postgres, env_file: all.env, volumes: [/db]}
migrate: {image: shop-migrations, env_file: all.env, depends_on: [%s]}`
	examples := map[string]example{}
	for _, name := range []string{"api", "server"} { // one on each side of "db"
		for _, needed := range []string{"db", ""} {
			examples[name+" "+needed] = example{
				services: strings.ReplaceAll(fmt.Sprintf(services, needed), "api", name), want: "order db migrate " + name,
				files: map[string]string{"all.env": "DB=postgres://db/shop\nAPI=http://" + name + ":3000"},
			}
		}
	}
	try(t, examples)
}

func TestSmallDifferencesAreKeptOrNamed(t *testing.T) {
	web := func(keys string) string { return "web: {image: shop, volumes: [/data], " + keys + "}" }
	try(t, map[string]example{
		"a range": {services: web("ports: ['80-82:80-82']"), want: "80-82:80-82, all but the first"},
		"nocopy":  {services: webWith("'one:/data:nocopy'"), want: "nocopy is not carried over"},
		"a raw env_file": {services: web("ports: [80], env_file: [{path: a.env, format: raw}]"), want: `map[A:"$b" # c]`,
			files: map[string]string{"a.env": "\uFEFFA=\"$b\" # c\r\n"}},
		"passwords": {want: "become secrets: A_PASSWORD, B_PASSWORD, C_PASSWORD, DB_PWD, WEB_PASSWORD.",
			services: web("ports: [80], command: [--requirepass, x], " +
				"environment: {A: 'redis://:x@a', B: 'Host=a;Password=x', C: 'u:x@tcp(a)/b', D: 'http://u@a:80/', DB_PWD: x}")},
	})
}

func TestEveryMountHasItsDirectory(t *testing.T) {
	const web = "web: {image: shop, ports: ['80:8080'], "
	try(t, map[string]example{
		"a volume in another": {
			services: web + "volumes: ['data:/data', 'uploads:/data/uploads']}", want: " makes [/data/uploads]",
		},
		"a tmpfs": {
			services: web + "volumes: [/data], tmpfs: [/cache, /tmp, /data/run]}", want: "scratch [/cache /data/run /tmp]",
		},
		"a sidecar's": {
			services: shop + "db: {image: postgres, volumes: [/db], tmpfs: [/db/run]}",
			want:     "db makes [], has scratch [/db/run]",
		},
		"in a read-only share": {
			services: shop + "db: {image: postgres, volumes: ['data:/web:ro', /web/own]}", want: "db makes [/web/own]",
		},
	})
}

func TestAServiceThatIsNotPublishedIsOpenedOnlyByName(t *testing.T) {
	const closed = "console: {image: tools, volumes: [/data]}\n"
	const refusal = "Port 7000 is not published"
	try(t, map[string]example{
		"alone":          {services: closed, refusal: refusal},
		"behind a proxy": {services: closed + "proxy: {image: plain, ports: ['443:443']}", refusal: refusal},
		"beside another": {services: closed + "web: {image: shop}", refusal: "(compose.yaml:2)"},
		"by a port alone": {
			services: closed + "web: {image: shop}", options: compose.Options{Port: 7000}, refusal: refusal,
		},
		"by name":     {services: closed, options: compose.Options{Web: "console"}, want: "does not publish"},
		"beside 80":   {services: closed + "web: {image: plain, ports: ['80:443'], expose: [81]}", want: "port 443 state"},
		"beside 8443": {services: closed + "web: {image: plain, ports: ['8443:8443']}", want: "port 8443 state"},
		"on the host": {services: "web: {image: shop, volumes: [/data], network_mode: host}", want: "8080 is public."},
	})
}

func TestVariablesComeFromTheFilesThatTheEnvironmentNames(t *testing.T) {
	try(t, map[string]example{"an address": {
		services: "web: {image: shop, volumes: [/data], ports: ['${AT:-0.0.0.0}:80:8080']}",
		files:    map[string]string{"a.env": "AT=10.0.0.1", "b.env": "AT=127.0.0.1"},
		options:  compose.Options{Environ: []string{"COMPOSE_ENV_FILES=a.env,b.env"}}, refusal: "only on 127.0.0.1",
	}})
}

func TestAMountIsJudgedByWhoCanWriteItsSource(t *testing.T) {
	files := map[string]string{"data/a.json": "{}", "data/themes/a.css": "p", "pg/.gitkeep": ""}
	protected := webWith("'./data:/data', './data/a.json:/data/a.json:ro'")
	const bound = "volumes: {one: {driver_opts: {type: none, o: 'rw,bind', device: ./data}}}"
	try(t, map[string]example{
		"a file over itself":      {services: protected, files: files},
		"that another can write":  {services: protected + otherWith("'./data:/in'"), files: files, refusal: "never changes"},
		"a directory over itself": {services: webWith("'./data:/data', './data/themes:/data/themes:ro'"), files: files},
		"a bound volume": {services: webWith("'one:/data'") + otherWith("'./data:/in:ro'"), files: files, rest: bound,
			want: "other shares [{/in  /data true}]"},
		"an empty directory in Git": {services: webWith("'./pg:/pg', /pg/data"), files: files, want: "state /pg env"},
	})
}

func TestATmpfsOutsideTheStateIsNamed(t *testing.T) {
	try(t, map[string]example{"with options": {
		services: "web: {image: shop, ports: [80], volumes: [/data], tmpfs: ['/spool:uid=7']}", want: "tmpfs at /spool",
	}})
}

func TestAPortForHTTPSDoesNotMakeADependencyTheApp(t *testing.T) {
	try(t, map[string]example{"a login server": {want: "web: It is the app", services: `web:
  {image: shop, volumes: [/data], ports: ['80:8080'], depends_on: [login]}
login: {image: plain, ports: ['8081:8081', '8443:8443']}`}})
}

func TestABoundVolumeWithOnlyDumpsStaysWritable(t *testing.T) {
	try(t, map[string]example{"dumps": {
		services: webWith("'one:/data'"), files: map[string]string{"dumps/monday.sql": "--"}, want: "/data begins as a copy",
		rest: "volumes: {one: {driver_opts: {type: none, o: bind, device: ./dumps}}}",
	}})
}

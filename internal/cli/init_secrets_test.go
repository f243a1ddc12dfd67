package cli

import (
	"encoding/json"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestInitFromComposeLeavesNoPasswordInTheSpec(t *testing.T) {
	type env = map[string]string
	for name, job := range map[string]struct {
		env     env
		command []string
	}{
		"a variable":        {env: env{"DB_PASSWORD": "sesame"}},
		"a key":             {env: env{"SECRET_KEY_BASE": "sesame", "apiKey": "sesame2", "db.pwd": "sesame3"}},
		"odd bytes":         {env: env{"PASS": "se'sa\"me \\ $x #\nsesame\nEND\r", "TOKEN": " $sesame # "}},
		"like a variable":   {env: env{"DB_PASSWORD": "$sesame"}},
		"a short name":      {env: env{"DBPWD": "sesame", "LDAP_ROOTPW": "sesame2", "ERLANG_COOKIE": "sesame3"}},
		"a random text":     {env: env{"STRIPE": "sk_live_4eC39sesame7HqLyjW1Darjt"}},
		"a URL":             {env: env{"A": "postgres://shop:sesame@db/shop", "B": "redis://:a@sesame/b@cache"}},
		"a query":           {env: env{"A": "jdbc:mysql://db/shop?user=shop&password=sesame&ssl=1"}},
		"a DSN":             {env: env{"A": "shop:sesame@tcp(db)/shop", "B": "Host=db;Password=open sesame;A=1"}},
		"JSON":              {env: env{"A": `{"password": "open sesame"}`}},
		"flags":             {command: []string{"/db", "--requirepass", "open sesame", "--admin-token=sesame"}},
		"a script":          {command: []string{"sh", "-c", "PGPASSWORD='a sesame' psql; curl -u ada:sesame2 x"}},
		"clients":           {command: []string{"sh", "-c", "mysql -h db -psesame; redis-cli -a sesame2 ping"}},
		"seen elsewhere":    {env: env{"PASS": "sesame-1"}, command: []string{"/add-user", "ada", "sesame-1"}},
		"in a program":      {env: env{"PASS": "redis"}, command: []string{"/bin/redis-server"}},
		"known from .env":   {command: []string{"/add-user", "ada", "sesame-from-dotenv"}},
		"like a reference":  {env: env{"A": "${secret:sesame}"}},
		"one name, and two": {env: env{"WEB_PASSWORD": "sesame-of-the-job"}},
	} {
		t.Run(name, func(t *testing.T) {
			sh := newShell(t)
			keys := testkit.Must(json.Marshal(map[string]any{
				"build": ".", "restart": "always", "environment": job.env, "entrypoint": job.command,
			}))
			sh.write(".env", "ADMIN_PASSWORD=sesame-from-dotenv")
			sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], volumes: [/data], environment: {WEB_PASSWORD: sesame-of-the-web}}
  job: `+strings.NewReplacer("$", "$$", `"environment":null,`, "").Replace(string(keys)))
			sh.run("init --compose $DIR/compose.yaml --name shop -o $DIR/shop.yaml", exitOK)

			file, cmd := testkit.Must(readSpec(sh.path("shop.yaml"))), new(cobra.Command)
			if strings.Contains(file.text, "sesame") {
				t.Errorf("the spec is:\n%s", file.text)
			}
			cmd.SetErr(io.Discard)
			secrets := testkit.Must(file.secrets(cmd, nil))
			got := testkit.Must(file.WithSecrets(file.Container("job"), secrets))
			if !maps.Equal(got.Env, job.env) || !slices.Equal(got.Command, job.command) {
				t.Errorf("the job runs %q with %q", got.Command, got.Env)
			}
			web := testkit.Must(file.WithSecrets(file.Container(""), secrets))
			if !maps.Equal(web.Env, env{"WEB_PASSWORD": "sesame-of-the-web"}) {
				t.Errorf("the app has %q", web.Env)
			}
		})
	}
}

func TestInitFromComposeWritesNoPasswordAsAFilesText(t *testing.T) {
	sh := newShell(t)
	t.Setenv("WORD", "sesame")
	sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], volumes: [/data], secrets: [a], configs: [b, c]}
secrets: {a: {environment: WORD}}
configs: {b: {content: "password: sesame"}, c: {content: "colour: blue"}}`)
	sh.run("init --compose $DIR/compose.yaml --name shop -o $DIR/shop.yaml", exitOK)
	file := testkit.Must(readSpec(sh.path("shop.yaml")))
	got := map[string]string{}
	for _, f := range file.Files {
		got[f.Path] = f.Text
		if f.Source != "" {
			got[f.Path] = string(testkit.Must(os.ReadFile(sh.path(f.Source))))
		}
	}
	want := map[string]string{"/run/secrets/a": "sesame", "/b": "password: sesame", "/c": "colour: blue"}
	if strings.Contains(file.text, "sesame") || !maps.Equal(got, want) {
		t.Errorf("the files are %q, from:\n%s", got, file.text)
	}
}

func TestInitFromComposeReplacesNoSecrets(t *testing.T) {
	sh := newShell(t)
	besideShop(sh, "environment: {PASSWORD: new}")
	sh.write("shop.secrets.env", "PASSWORD=old")
	sh.run("init --compose $DIR/compose.yaml --name shop -o $DIR/shop.yaml", exitFailed, "with other passwords")
	if text := testkit.Must(os.ReadFile(sh.path("shop.secrets.env"))); string(text) != "PASSWORD=old" {
		t.Errorf("the file has %s", text)
	}
}

func TestInitFromComposeWritesNoPasswordAsAHealthPath(t *testing.T) {
	sh := newShell(t)
	sh.write("compose.yaml", `services:
  web: {build: ., ports: ['80:80'], healthcheck: {test: [CMD, curl, -f, 'http://localhost/up?token=sesame']}}`)
	sh.run("init --compose $DIR/compose.yaml --name shop -o $DIR/shop.yaml", exitOK)
	file := testkit.Must(readSpec(sh.path("shop.yaml")))
	if strings.Contains(file.text, "sesame") || len(file.Container("").HealthCheck.Command) == 0 {
		t.Errorf("the spec is:\n%s", file.text)
	}
}

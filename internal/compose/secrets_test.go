package compose_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// expectTexts converts a project, and looks for texts among its containers' settings, with <NAME> for a reference.
func expectTexts(t *testing.T, e example, wanted ...string) {
	t.Helper()
	d, err := e.convert(t)
	testkit.Check(t, err)
	got := strings.Join(d.Notes, "\n")
	for _, c := range append(d.Sidecars, d.App) {
		got += fmt.Sprintf("\n%v %v %v", c.Env, c.Command, c.HealthCheck.Command)
	}
	got = strings.NewReplacer("${secret:", "<", "}", ">").Replace(got)
	for _, want := range wanted {
		if !strings.Contains(got, want) {
			t.Errorf("want %q in:\n%s", want, got)
		}
	}
}

func TestOnlyAPasswordsOwnPlaceBecomesAReference(t *testing.T) {
	for given, secret := range map[string]string{"postgres": "<POSTGRES_PASSWORD>", "${DB_PW:-postgres}": "<DB_PW>"} {
		services := strings.ReplaceAll(`web:
  image: shop
  ports: ['80:8080']
  environment:
    URL: "postgres://postgres:GIVEN@db/postgres"
    QUERY: "jdbc:postgresql://db/postgres?password=other&ssl=1"
    LOGIN: http://auth:8080/in
db:
  image: postgres
  environment: {POSTGRES_PASSWORD: "GIVEN", PGDATA: /var/lib/postgresql/data}
  command: [docker-entrypoint.sh, postgres, -D, /srv/postgres]
  healthcheck: {test: [CMD, pg_isready, -U, postgres]}`, "GIVEN", given)
		expectTexts(t, example{services: services},
			"URL:postgres://postgres:"+secret+"@db/postgres", "POSTGRES_PASSWORD:"+secret,
			"QUERY:jdbc:postgresql://db/postgres?password=<QUERY_PASSWORD>&ssl=1", "LOGIN:http://auth:8080/in",
			"PGDATA:/var/lib/postgresql/data", "[docker-entrypoint.sh postgres -D /srv/postgres]",
			"[pg_isready -U postgres]", "left as they are: PGDATA, command, healthcheck.")
	}
}

func TestPlacesShareASecretOnlyIfTheFileTiesThem(t *testing.T) {
	const services = `web:
  image: shop
  ports: ['80:8080']
  environment:
    ADMIN_PASSWORD: changeme
    ENCRYPTION_KEY: changeme
    SMTP_PASSWORD: ${SMTP_PW:-changeme}
    SHOP_DB_PASSWORD: ${DB_PW}
    CACHE: redis://:changeme@cache
    MAIL: smtp://shop:changeme@mail.example
  command: sh -c 'serve --first-token changeme --second-token changeme; add ada ${DB_PW}'
db: {image: postgres, environment: {POSTGRES_PASSWORD: $DB_PW, ENCRYPTION_KEY: changeme, ADMIN_PASSWORD: other}}
cache:
  image: tools
  command: [redis-server, --requirepass, changeme]
  healthcheck: {test: [CMD, redis-cli, -a, changeme, ping]}`
	expectTexts(t, example{services: services, files: map[string]string{".env": "DB_PW=changeme"}},
		"ADMIN_PASSWORD:<WEB_ADMIN_PASSWORD>", "ADMIN_PASSWORD:<ADMIN_PASSWORD>", "SMTP_PASSWORD:<SMTP_PW>",
		"MAIL:smtp://shop:<MAIL_PASSWORD>@", "--first-token <WEB_PASSWORD> --second-token <WEB_PASSWORD_2>",
		"ENCRYPTION_KEY changes all of these: db's ENCRYPTION_KEY, web's ENCRYPTION_KEY.",
		"DB_PW changes all of these: db's POSTGRES_PASSWORD, web's SHOP_DB_PASSWORD, web's command.",
		"CACHE_PASSWORD changes all of these: cache's command, cache's healthcheck, web's CACHE.")
}

func TestAPasswordInsideALongerTextBecomesAReference(t *testing.T) {
	if testkit.KnownBug(t, `LOGIN:app/Zx81kqP0aa`) {
		return
	}
	const services = `web:
  image: shop
  ports: ['80:8080']
  environment: {DB_PASSWORD: Zx81kqP0aa, LOGIN: app/Zx81kqP0aa}`
	expectTexts(t, example{services: services}, "LOGIN:app/<DB_PASSWORD>")
}

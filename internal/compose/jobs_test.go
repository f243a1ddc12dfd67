package compose_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// tryJobs gives a job each set of keys, beside a shop and its database.
func tryJobs(t *testing.T, refusal string, jobs ...string) {
	examples := map[string]example{}
	for _, keys := range jobs {
		examples[keys] = example{services: shop + "db-server: {image: postgres}\nworker: {" + keys + "}", refusal: refusal}
	}
	try(t, examples)
}

func TestNoWordVouchesForAJob(t *testing.T) {
	tryJobs(t, "only once",
		"image: plain, command: /wait-for-db.sh db-server python3 /tables.py",
		"image: plain, command: 'wait-for-it db-server:5432 /tables'",
		"image: plain, restart: 'no', command: /tables --host db-server",
		"image: plain, command: psql -h db-server -f /demo.sql",
		"image: plain, command: /tables --then migrate",
		"image: plain, command: manage.py migrate shop zero",
		"image: plain, command: node migrate.js --force",
		"image: plain, command: sh -c '/tables & celery worker'",
		"image: plain, command: sh -c 'echo $$(/tables)'",
		"image: plain, command: sh -c 'echo /tables | sh'",
		"image: plain, command: sh -c 'echo flushall | nc cache 6379'",
		"image: plain, command: sh -c '/tables; sleep 1d', healthcheck: {test: 'true'}",
		"image: plain, entrypoint: /entrypoint.sh",
		"image: plain, environment: {TARGET: db-server}",
		"image: plain, restart: on-failure",
		"image: flyway, command: -q clean migrate",
		"image: loader, command: migrate",
		"image: old-migrations, depends_on: [db-server]")
}

func TestAJobIsNotTakenForAServerBecauseItsImageIsUnread(t *testing.T) {
	try(t, map[string]example{"never restarted": {refusal: "only once", services: shop +
		"tables: {build: ., restart: 'no'}\nfront: {image: plain, restart: always, depends_on: [tables]}"}})
}

func TestAJobThatRunsOnlyKnownCommandsIsKept(t *testing.T) {
	tryJobs(t, "",
		"image: plain, restart: 'no', command: python manage.py migrate --noinput",
		"image: plain, command: 'wait-for-it.sh db-server:5432 -- bundle exec bin/rails db:create db:migrate'",
		"image: plain, command: sh -c 'until pg_isready >/dev/null 2>&1; do sleep 1; done; npx prisma migrate deploy'",
		"image: plain, command: chown -R 7 /data, volumes: ['data:/data']",
		"image: plain, command: celery -A shop worker -l info, depends_on: [db-server]",
		"image: plain, command: /consume, healthcheck: {test: /alive}",
		"image: migrate/migrate, command: '-path /m -database postgres://db-server/shop up'",
		"image: shop-migrations, depends_on: [db-server]")
}

func TestALoaderThatOnlyItsCodeGivesAwayIsRefused(t *testing.T) {
	if testkit.KnownBug(t, `the refusals are ""`) {
		return
	}
	tryJobs(t, "only once", "image: loader", "image: plain, command: /migrate.sh")
}

func TestAHarmlessJobOfAProjectsOwnIsKept(t *testing.T) {
	if testkit.KnownBug(t, `only once`) {
		return
	}
	tryJobs(t, "", "image: plain, command: /warm-cache, depends_on: [web]")
}

func TestNothingVouchesForAJobThatIsNamedLikeASeed(t *testing.T) {
	const checked = "healthcheck: {test: test -f /done}"
	tryJobs(t, "only once", "image: plain, command: python3 /seed.py, "+checked)
	try(t, map[string]example{
		"a health check": {refusal: "only once", services: shop + "seed: {image: plain, command: /tables, " + checked + "}"},
		"an entrypoint": {
			refusal: "only once", services: shop + "dbSeed: {image: plain, entrypoint: /entrypoint.sh, command: echo done}",
		},
	})
}

package compose_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	atDeploys = "job runs at deploys"
	awaitsJob = "web: {image: shop, ports: ['80:8080'], volumes: [/data], depends_on: {job: {condition: service_%s}}}\n" +
		"job: {image: tools, command: %s}"
)

// tryJobs gives a job each set of keys, beside a shop and its database.
func tryJobs(t *testing.T, jobs ...string) {
	examples := map[string]example{}
	for _, keys := range jobs {
		examples[keys] = example{services: shop + "db-server: {image: postgres}\njob: {" + keys + "}", want: atDeploys}
	}
	try(t, examples)
}

func TestALoaderThatOnlyItsCodeGivesAwayRunsOnlyAtDeploys(t *testing.T) {
	tryJobs(t, "image: loader", "image: plain, command: /migrate.sh", "image: plain, command: node worker.js")
}

func TestAHarmlessJobOfAProjectsOwnIsKept(t *testing.T) {
	tryJobs(t, "image: plain, command: /warm-cache, depends_on: [web]")
}

func TestNothingMakesAJobRunAtEveryStart(t *testing.T) {
	tryJobs(t,
		"image: plain, restart: 'no'",
		"image: plain, restart: 'on-failure:3'",
		"image: shop, command: [/job], volumes: ['data:/data']",
		"image: plain, command: 'wait-for-it db-server:5432 /tables'",
		"image: plain, command: /tables, healthcheck: {test: test -f /done}",
		"image: plain, restart: 'no', command: python manage.py migrate --noinput",
		"image: plain, environment: {TARGET: db-server}",
		"image: old-migrations, depends_on: [db-server]")
	for _, command := range []string{"cp /empty.db /data/shop.db", "/migrate-from-scratch.sh", "alembic upgrade head"} {
		awaited := example{services: fmt.Sprintf(awaitsJob, "completed_successfully", command), want: atDeploys}
		try(t, map[string]example{command: awaited})
	}
	const needsJob = "\nfront: {image: plain, restart: always, depends_on: [job]}"
	try(t, map[string]example{
		"an awaited seed":    {services: fmt.Sprintf(awaitsJob, "completed_successfully", "rake db:seed"), want: atDeploys},
		"which is awaited":   {services: fmt.Sprintf(awaitsJob, "completed_successfully", "/job"), want: "job runs once"},
		"a plain depends_on": {services: fmt.Sprintf(awaitsJob, "started", "setup"), want: "job runs once at 0"},
		"an unread image":    {services: shop + "job: {build: .}" + needsJob, want: atDeploys},
		"no known port":      {services: shop + "job: {image: shop, command: [/job]}" + needsJob, want: atDeploys},
	})
}

func TestAServerIsNoJob(t *testing.T) {
	for services, want := range map[string]string{
		fmt.Sprintf(awaitsJob, "started", "sh -c 'migrate && puma'"):             "job runs  at 7000",
		fmt.Sprintf(awaitsJob, "started", "dumb-init -- puma"):                   "job runs  at 7000",
		shop + "job: {image: plain, deploy: {restart_policy: {condition: any}}}": "job runs  at 0",
	} {
		got := summary(testkit.Must(example{services: services}.convert(t)))
		if !strings.Contains(got, want) || strings.Contains(got, atDeploys) {
			t.Errorf("want %q in:\n%s", want, got)
		}
	}
}

// Clients can write while a job that nothing awaits is running, and a failover would then start it again.
func TestNoRequestIsServedBeforeAJobHasEnded(t *testing.T) {
	examples := map[string]example{}
	for line, want := range map[string]string{
		"seed: {image: plain, depends_on: [web]}":                             "seed runs once",
		"dbSeed: {image: plain, entrypoint: /entrypoint.sh}":                  "dbseed runs once",
		"fixtures: {image: postgres}":                                         "fixtures runs once at 0",
		"job: {image: plain, command: /seed.py db-server}":                    "job runs once",
		"job: {image: plain, command: manage.py loaddata shop}":               "job runs once",
		"job: {image: plain, command: sh -c '/seed.py && echo done'}":         "job runs once",
		"job: {image: plain, command: /migrate.sh, restart: on-failure}":      "job runs once",
		"job: {image: plain, command: /tables, restart: 'no'}":                "job runs once",
		"job: {image: plain, command: /seed.py, healthcheck: {test: /done}}":  "job runs once",
		"job: {image: plain, command: celery -A shop worker, restart: 'no'}":  "job runs until-done",
		"job: {image: plain, command: sh -c 'manage.py migrate && /consume'}": "job runs until-done",
		"password-reset-worker: {image: plain}":                               "worker runs until-done",
		"seed: {image: plain, restart: always}":                               "seed runs  at 0",
	} {
		examples[line] = example{services: shop + line, want: want}
	}
	examples["a policy that all share"] = example{want: "job runs once",
		services: "web: {image: shop, ports: ['80:8080'], restart: 'no'}\njob: {image: plain, restart: 'no'}"}
	try(t, examples)
}

func TestAJobThatCallsTheAppStartsAfterIt(t *testing.T) {
	d := testkit.Must(example{services: shop + "seed: {image: plain, command: curl http://web:8080/fill}"}.convert(t))
	if job := d.Sidecars[0]; !job.AfterApp || job.Run != spec.RunOnce {
		t.Errorf("it runs %q, and after the app: %v", job.Run, job.AfterApp)
	}
}

// It never counts as done, so each failover would run it again.
func TestAJobThatIdlesAfterItsWorkIsRefused(t *testing.T) {
	const neverExits = "does not exit"
	job := func(keys string) string { return shop + "job: {image: plain, " + keys + "}" }
	try(t, map[string]example{
		"a sleep": {services: job("command: sh -c '/tables; sleep 1d'"), refusal: neverExits},
		"a tail":  {services: job("command: sh -c '/tables && exec tail -f /dev/null'"), refusal: neverExits},
		"a health check": {refusal: neverExits,
			services: job("command: /seed.py, healthcheck: {test: test -f /done}") +
				"\nfront: {image: plain, restart: always, depends_on: {job: {condition: service_healthy}}}"},
		"a worker":        {services: job("command: sh -c '/seed.py && celery worker'"), refusal: neverExits},
		"a pause":         {services: job("command: sh -c '/tables; sleep 5'"), want: atDeploys},
		"an unread image": {services: shop + "job: {image: unknown}", refusal: "a server or a job"},
		"no work":         {services: job("command: sleep infinity")},
		"the user's word": {services: job("restart: always, command: sh -c 'cron; sleep infinity'")},
	})
}

func TestASlowJobThatLooksLikeAWorkerEndsBeforeAnyRequest(t *testing.T) {
	slow := example{services: shop + "job: {image: plain, command: /tables}"}
	if got := summary(testkit.Must(slow.convert(t))); !strings.Contains(got, "job runs once") {
		t.Error(got)
	}
}

// The app may have its host in its code, so nothing in the file need refer to it.
func TestADatabaseWithSettingsOfItsOwnIsNoJob(t *testing.T) {
	examples := map[string]example{}
	for command, want := range map[string]string{
		"postgres -c max_connections=200": "db runs until-done",
		"-c max_connections=200":          "db runs until-done",
		"psql -f /tables.sql":             "db runs once",
	} {
		examples[command] = example{services: shop + "db: {image: postgres, command: " + command + "}", want: want}
	}
	try(t, examples)
}

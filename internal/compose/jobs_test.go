package compose_test

import (
	"fmt"
	"strings"
	"testing"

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
		"a plain depends_on": {services: fmt.Sprintf(awaitsJob, "started", "setup"), want: "job runs until-done at 0"},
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

//go:build examples

package examples_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/test/promises/wallclock"
)

const (
	addUserAndExpiredSession = `User.objects.create(username="user-%[1]d")
Session.objects.create(session_key="old-%[1]d", expire_date="2001-01-01T00:00Z")`
	countWelcomedAndSessions = `print(User.objects.filter(groups__name="welcomed").count(), Session.objects.count())`
)

// The nodes' clocks are stepped to each night's three o'clock.
func TestDjangosWorkerAndNightlyJobGoOnThroughAPowerLossAndAMove(t *testing.T) {
	t.Parallel()
	c := threeSites(t)
	service := deployInLondon(c, example{name: "django"}.spec(c))
	python := func(code string) string {
		const imports = "from django.contrib.auth.models import User\nfrom django.contrib.sessions.models import Session\n"
		out := c.Run("exec", service.Name, "--", "python3", "/app/manage.py", "shell", "-c", imports+code)
		return strings.TrimSpace(string(out))
	}
	const day = 24 * time.Hour
	users, night := 1, time.Now().Truncate(day).Add(3*time.Hour)
	use := func() {
		users, night = users+1, night.Add(day)
		python(fmt.Sprintf(addUserAndExpiredSession, users))
		for _, node := range c.Nodes() {
			if node.Up {
				c.Must(wallclock.Skew(node.Pid, time.Until(night)))
			}
		}
		c.Eventually("the night's job", func() error {
			var job jobs.Status
			err := c.TryJSON(&job, "jobs", service.Name, "--job", "clear-sessions")
			if job.Last != nil && job.Last.Time.Equal(night) && job.Last.State == jobs.Succeeded {
				return nil
			}
			return fmt.Errorf("its last run is %+v: %w", job.Last, err)
		})
		c.Eventually("every user to be welcomed, and no session to be left", func() error {
			if counts := python(countWelcomedAndSessions); counts != fmt.Sprint(users, 0) {
				return fmt.Errorf("the counts are %s", counts)
			}
			return nil
		})
	}
	use()
	losePowerAndMove(service, &power{}, use)
	service.Verify()
}

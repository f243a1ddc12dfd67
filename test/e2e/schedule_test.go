package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

func scheduled(name, cron string, script ...string) map[string]any {
	return map[string]any{"name": name, "cron": cron, "command": append([]string{"/hostile", apps.Shell}, script...)}
}

// awaitRun waits for a job's last run to be for a later time than after, and in that state.
func awaitRun(s *rig.Service, name string, after time.Time, state jobs.State) *jobs.Run {
	var job jobs.Status
	s.Cluster.Eventually(fmt.Sprintf("a run of %s that is %s", name, state), func() error {
		job = jobs.Status{}
		if err := s.Cluster.TryJSON(&job, "jobs", s.Name, "--job", name); err != nil {
			return err
		}
		if job.Last == nil || !job.Last.Time.After(after) || job.Last.State != state {
			return fmt.Errorf("the last is %+v", job.Last)
		}
		return nil
	})
	return job.Last
}

func TestAScheduledJobRunsAtMostOnceForEachTime(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("cached").With(rig.Spec{"schedule": []any{
		scheduled("tick", "*/2 * * * * *", "append /data/times $DRIFTWELL_SCHEDULED_TIME", "warn tidied", "exit 3"),
		scheduled("endless", "* * * * * *", "linger"),
		map[string]any{"name": "absent", "cron": "*/2 * * * * *", "command": []string{"/absent"}},
	}}), "--primary", "london")
	runsOnAndNeverTwice := func() {
		run := awaitRun(s, "tick", time.Now(), jobs.Failed)
		if *run.ExitStatus != 3 || !slices.Contains(run.Output, "tidied") {
			t.Errorf("the run is reported as %+v", run)
		}
		dir := filepath.Join(t.TempDir(), "state")
		c.Run("export", s.Name, dir)
		times := strings.Fields(string(testkit.Must(os.ReadFile(filepath.Join(dir, "times")))))
		distinct := slices.Compact(slices.Sorted(slices.Values(times)))
		if len(distinct) != len(times) || !slices.Contains(times, run.Time.Format(time.RFC3339)) {
			t.Fatalf("the last run was for %v, and the job has seen %v", run.Time, times)
		}
	}
	awaitRun(s, "absent", time.Time{}, jobs.NotStarted)
	awaitRun(s, "endless", time.Time{}, jobs.Running)
	calmer := []any{s.Spec["schedule"].([]any)[0], scheduled("absent", "0 0 29 2 *")}
	c.Run("deploy", c.WriteSpec(s.Spec.With(rig.Spec{"schedule": calmer})))
	runsOnAndNeverTwice()
	if logs := string(c.Run("logs", s.Name)); !strings.Contains(logs, "job:tick") {
		t.Errorf("the job's output is not in the log:\n%s", logs)
	}

	c.Must(c.PowerOff(t.Context(), "london-1"))
	runsOnAndNeverTwice()
	c.Must(c.Start(t.Context(), "london-1"))
	s.AwaitRedundant()

	c.Run("stop", s.Name)
	s.Expect("503 stopped", "london-1", "POST /echo", "")
	c.Run("exec", s.Name, "--", "/hostile", apps.Shell)
	s.Expect("503 stopped", "london-1", "POST /echo", "")
	c.Run("start", s.Name)
	c.Run("restart", s.Name)
	runsOnAndNeverTwice()

	c.Run("fork", s.Name, "copy")
	var inFork []jobs.Status
	c.Must(c.TryJSON(&inFork, "jobs", "copy"))
	if len(inFork) > 0 {
		t.Errorf("a fork has jobs: %+v", inFork)
	}

	c.Eventually("the archive to reach the present", func() error {
		_, err := c.Try("restore", s.Name, "--at", "now", "--check")
		return err
	})
	c.Run("restore", s.Name, "--at", "now", "--yes")
	runsOnAndNeverTwice()
	// A restored state has no record of jobs, so this one can only have come from the group that was replaced.
	var rare jobs.Status
	c.Must(c.TryJSON(&rare, "jobs", s.Name, "--job", "absent"))
	if rare.Last == nil {
		t.Error("the restore has not carried over the claims")
	}
}

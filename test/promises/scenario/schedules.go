package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	jobsGoOn = Promise{"after healing, a scheduled job runs again", 48}
	logLasts = Promise{"what a job printed before a storm is in the log after it", 132}
)

var markingJob = map[string]any{"name": "mark", "cron": "* * * * * *", "command": []string{"/app", "job"}}

func scheduleScenarios() []Scenario {
	return []Scenario{{Name: "storm-schedule", Nodes: 4, Play: stormOfJobs,
		About:   "every fault, with a job for each second that sometimes takes longer",
		Service: Service{F: 1, Level: record.Linearizable, More: map[string]any{"schedule": []any{markingJob}}}}}
}

func stormOfJobs(s *Stage) {
	s.Murmur()
	// A run that is rolled back leaves nothing in the state, but may in the log.
	printed, succeeded := map[chain.JobMark]bool{}, map[time.Time]bool{}
	stop := s.Play(1, 700*ms, func(context.Context, *load.Client) {
		for _, mark := range marksIn(s.Run("logs", serviceName).Stdout) {
			printed[mark] = true
		}
		if run, err := s.lastRun(); err == nil && run.State == "succeeded" {
			succeeded[run.Time] = true
		}
	})
	s.awaitRun()
	s.awaitRun() // by when the first has printed
	early := marksIn(s.Run("logs", serviceName).Stdout)
	s.interruptRun()
	s.Storm(s.awaitRun)
	s.Recover()
	s.awaitRun()
	stop()

	late := marksIn(s.Run("logs", serviceName).Stdout)
	for _, mark := range early {
		s.Claim(logLasts, slices.Contains(late, mark), "%+v is not among its %d marks", mark, len(late))
	}
	saved := marksIn(string(s.exported(serviceName, chain.JobsFile)))
	s.recorder.With(func(r *record.Record) {
		r.JobsSaved, r.JobsPrinted = saved, slices.Collect(maps.Keys(printed))
		r.JobsSucceeded = slices.Collect(maps.Keys(succeeded))
	})
	begun := len(slices.DeleteFunc(slices.Clone(saved), func(mark chain.JobMark) bool { return mark.Ends }))
	finished := len(saved) - begun
	s.Logf("%d runs began, %d ended, %d were seen to succeed, and %d marks were printed",
		begun, finished, len(succeeded), len(printed))
	s.Meets(len(early) > 0 && len(succeeded) > 0, "a run that printed, and one that was said to have succeeded")
	s.Meets(finished < begun, "a run that was interrupted")
}

// interruptRun cuts the primary's power in a long run, once its first mark has had the time to commit.
func (s *Stage) interruptRun() {
	primary := s.Primary()
	s.Must(s.Poll(redundancyBound, func() error {
		run, err := s.lastRun()
		if age := time.Since(run.Time); run.State != "running" || !chain.IsLongRun(run.Time) || age < 2*time.Second {
			return errors.Join(errors.New("no long run was seen"), err)
		}
		return nil
	}))
	s.Strike("power-off", primary)
	s.Recover()
	s.awaitRun()
}

var jobMark = regexp.MustCompile(`\{"Due".*?\}`)

func marksIn(text string) (marks []chain.JobMark) {
	for _, found := range jobMark.FindAllString(text, -1) {
		var mark chain.JobMark
		if json.Unmarshal([]byte(found), &mark) == nil {
			marks = append(marks, mark)
		}
	}
	return marks
}

type jobRun struct {
	Time  time.Time
	State string
}

func (s *Stage) lastRun() (jobRun, error) {
	var jobs [1]struct{ Last jobRun }
	err := s.Run("jobs", serviceName, "--json").Decode(&jobs)
	return jobs[0].Last, err
}

// awaitRun claims that the job runs for a time that is yet to come.
func (s *Stage) awaitRun() {
	now := time.Now()
	s.Await(jobsGoOn, recoveryBound, func() error {
		if run, err := s.lastRun(); !run.Time.After(now) {
			return errors.Join(errors.New("its last run is for "+run.Time.String()), err)
		}
		return nil
	})
}

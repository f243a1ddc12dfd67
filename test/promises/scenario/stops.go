package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
)

var jobsEnd = Promise{"sleep waits for a job that is still working, and saves what it writes", 98}

func stopScenarios() []Scenario {
	farewell := Service{F: 1, Level: record.Session, Readers: "live", Env: map[string]string{"FAREWELL": "1"}}
	sleepy := Service{F: 1, Level: record.Linearizable, More: map[string]any{"sleep": "2s"}}
	return []Scenario{
		{
			Name: "stop-default", Nodes: 3, Service: farewell, Play: stopGrace,
			About: "as stop-grace, with a spec that says nothing of stopping",
		},
		{
			Name: "sleep-jobs", Nodes: 3, Service: sleepy, Play: sleepJobs,
			About: "the clients fall silent while a job computes, or runs as a program, and the sleeper's disk is lost",
		},
	}
}

func sleepJobs(s *Stage) {
	s.Murmur()
	for _, how := range []string{"compute", "program"} {
		s.Recover()
		s.Resting.Store(false)
		s.Wait(2 * time.Second)
		s.Resting.Store(true)
		if a := s.askOf(serviceName, "POST", "/toil/"+how, ""); a.Status != 200 {
			s.Must(fmt.Errorf("(%v) %s", a, a.Body))
		}
		s.Await(jobsEnd, recoveryBound, func() error {
			if status, err := s.Status(serviceName); !status.Asleep {
				return errors.Join(errors.New("the service is awake"), err)
			}
			return nil
		})
		primary := s.Primary()
		s.Strike("wipe", primary)
		s.GoesOn(primary)
		dir := s.path("toil-" + how)
		s.Must(s.Poll(recoveryBound, func() error { return s.Operate("export", serviceName, dir) }))
		_, err := os.Stat(filepath.Join(dir, "toil-"+how))
		s.Claim(jobsEnd, err == nil, "the job did not reach its end: %v", err)
	}
	s.Resting.Store(false)
}

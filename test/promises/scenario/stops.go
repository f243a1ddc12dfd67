package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	jobsEnd      = Promise{"sleep waits for a job that is still working, and saves what it writes", 98}
	staysStopped = Promise{"after a fault, a stopped service is redundant again, and every gateway says stopped", 130}
)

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
		{
			Name: "stopped", Nodes: 4, Service: Service{F: 1, Level: record.Session, Readers: "live", Locks: true},
			About: "the owner stops a service under load, its primary is wiped, cut off or blacked out, and it is started",
			Play:  stopped,
		},
	}
}

func stopped(s *Stage) {
	s.Bustle()
	for _, strike := range []func(*Stage, []string){plainly("wipe"), wakeAlone, everywhere("power-off", "restore-disk")} {
		s.Do("save-disk", s.Names()...) // of a service that runs
		s.Wait(2 * time.Second)
		s.Must(s.Operate("stop", serviceName))
		strike(s, []string{s.Primary()})
		s.Wait(2 * time.Second)
		s.Heal()
		s.Await(staysStopped, redundancyBound, func() error {
			for _, node := range s.Names() {
				if a := s.NewClient(node).Read(record.Linearizable); a.Code != "stopped" {
					return s.explain(fmt.Errorf("(%v)", a))
				}
			}
			return s.redundancy()
		})
		s.Must(s.Operate("start", serviceName))
		s.Recover()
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

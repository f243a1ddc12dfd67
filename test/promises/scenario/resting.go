package scenario

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	dozes          = Promise{"a sleeping app is started again beforehand", 304}
	majorityGoesOn = Promise{"after a clean stop of all voters, any majority goes on", 305}
)

func restingScenarios() []Scenario {
	dozing := Service{F: 1, Level: record.Linearizable, More: map[string]any{"sleep": "10s"},
		Env: map[string]string{"CACHE": "1", "PIDFILE": "1", "FAREWELL": "1"}}
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	wider := live
	wider.F = 2
	return []Scenario{
		{Name: "dozing", Nodes: 3, Service: dozing, Play: doze,
			About: "an app dozes with what it has loaded in memory, while its node is struck or the service changes"},
		{Name: "clean-stops", Nodes: 3, Service: live, Play: cleanStops,
			About: "all voters stop cleanly and one stays away, and later meets an old disk from that same stop"},
		{Name: "clean-stops-f2", Nodes: 5, Service: wider, Play: cleanStops, About: "the same, with two of five away"},
	}
}

// doze reads first at each wake, since a write would refresh the app's cache.
func doze(s *Stage) {
	s.Murmur()
	writeWithout := func(dozer string) { s.GoesOn(dozer) }
	for _, meanwhile := range []func(dozer string){
		func(string) {},
		func(dozer string) { s.Isolate([]string{dozer}); writeWithout(dozer) },
		func(dozer string) { s.Strike("pause", dozer); writeWithout(dozer); s.Heal() },
		func(dozer string) { s.MoveCalmly(s.Others(dozer)[0]); writeWithout(dozer); s.MoveCalmly(dozer) },
		func(dozer string) { s.Strike("wipe", dozer); writeWithout(dozer) },
		func(string) { s.Must(errors.Join(s.DeployBadly(), s.Deploy())) },
		func(dozer string) { // The woken app's first writes have only just been saved.
			s.Resting.Store(false)
			s.Wait(s.Between(20*ms, 200*ms))
			everywhere("power-off", "wipe")(s, []string{dozer})
			s.Heal()
		},
	} {
		s.Resting.Store(false)
		s.Wait(time.Second)
		s.Resting.Store(true)
		if !s.Await(dozes, recoveryBound, func() error {
			if status, err := s.Status(serviceName); !status.Dozing {
				return errors.Join(fmt.Errorf("status: %+v", status), err)
			}
			return nil
		}) {
			return
		}
		dozer := s.Primary()
		meanwhile(dozer)
		for _, node := range append([]string{dozer}, s.Others(dozer)...) {
			s.NewClient(node).Read(record.Linearizable)
		}
		s.Resting.Store(false)
		s.Wait(time.Second)
		s.Recover()
	}
}

func cleanStops(s *Stage) {
	s.Bustle()
	for i, role := range s.Shuffled([]string{"primary", "backup", "witness"}) {
		s.Recover()
		s.Wait(time.Second)
		away := s.someVoters(role)
		rest := s.Shuffled(s.Others(away...))
		old, last := rest[:s.Service.F], rest[s.Service.F]
		s.Strike("stop", append(s.Names(), cluster.Catalog)...)
		s.Do("save-disk", old...)
		s.Do("start", append(rest, cluster.Catalog)...)
		s.Await(majorityGoesOn, failoverBound, func() error { return s.explain(s.Probe(rest...)) })
		s.Wait(2 * time.Second)

		// Only the last node has what was written since, and all the others have seen the first clean stop.
		s.Do("stop", rest...)
		if i > 0 { // an orderly reboot
			s.Do("power-off", s.Names()...)
		}
		s.Do("restore-disk", old...)
		s.Do("start", s.Others(last)...)
		s.claimSilent(oldDiskIsMute, s.Others(last)...)
		s.Do("start", last)
		s.mended()
	}
}

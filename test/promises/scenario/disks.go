package scenario

import (
	"time"

	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var hangIsNoticed = Promise{"a node whose disk hangs fails its health check", 52}

func diskScenarios() []Scenario {
	scenario := func(name, about string, play func(*Stage)) Scenario {
		service := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
		return Scenario{Name: "disk-" + name, About: about, Nodes: 4, Service: service, Play: func(s *Stage) {
			s.Bustle()
			s.Play(2, 200*ms, load.Uploader)
			play(s)
		}}
	}
	return []Scenario{
		scenario("hung", "the disk of each kind of member hangs", func(s *Stage) {
			s.eachRole(func(node string) {
				s.Strike("hang-disk", node)
				s.Await(hangIsNoticed, 20*time.Second, func() error {
					return s.expect([]string{node}, "GET", "/.driftwell/health", 503, "disk-hung", nil)
				})
				s.GoesOn(node)
			})
			s.leanOn("hang-disk")
		}),
		scenario("slow", "the disk of each kind of member takes 7 s for every write", func(s *Stage) {
			s.eachRole(func(node string) {
				s.Strike("hang-disk", node)
				stop, stopped := make(chan struct{}), make(chan struct{})
				go func() {
					defer close(stopped)
					for {
						select {
						case <-stop:
							return
						case <-time.After(7 * time.Second):
							_ = s.Dev("hang-disk", node) // which first lets the waiting writes through
						}
					}
				}()
				defer func() { close(stop); <-stopped }()
				s.Wait(15 * time.Second)
				s.GoesOn(node)
			})
		}),
		scenario("full", "the disk of each kind of member fills, and then all do", func(s *Stage) {
			s.eachRole(func(node string) {
				s.Strike("fill-disk", node)
				s.Wait(7 * time.Second)
				s.GoesOn(node)
				s.Strike("power-off", node)
				s.Do("start", node)
				s.Wait(2 * time.Second)
			})
			s.leanOn("fill-disk")
			s.Strike("fill-disk", s.Names()...)
			s.Wait(8 * time.Second)
		}),
		scenario("failing", "the disk of each kind of member fails its writes, and then all do", func(s *Stage) {
			s.eachRole(func(node string) {
				s.Strike("fail-disk", node)
				s.Wait(5 * time.Second)
				s.GoesOn(node)
			})
			s.leanOn("fail-disk")
			s.Strike("fail-disk", s.Names()...)
			s.Wait(5 * time.Second)
		}),
	}
}

// eachRole has the primary, a backup and a witness struck in turn, and the service recover after each.
func (s *Stage) eachRole(strike func(node string)) {
	for _, role := range []string{"primary", "backup", "witness"} {
		s.Wait(2 * time.Second)
		if nodes := s.Members().Voters(role); len(nodes) > 0 {
			strike(nodes[0])
			s.Recover()
		}
	}
}

// leanOn leaves the primary in touch with only a backup whose disk is bad. Then the primary's disk is lost,
// and the backup's power. Any write that was answered on the word of the bad disk is gone.
func (s *Stage) leanOn(verb string) {
	status := s.Members()
	primary, backup := status.Primary.Node, status.Voters("backup")[0]
	s.Isolate(s.Others(primary, backup))
	s.Strike(verb, backup)
	s.Wait(3 * time.Second)
	s.Strike("wipe", primary)
	s.Strike("power-off", backup)
	s.Recover()
}

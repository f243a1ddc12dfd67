package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
)

// lastingScenarios strike faults that are not healed until the service has shown that it can do without.
func lastingScenarios() []Scenario {
	one, two := Service{F: 1, Level: record.Linearizable}, Service{F: 2, Level: record.Linearizable}
	return []Scenario{
		{Name: "lasting-outage", About: "one of three sites stays down, and the others restart cleanly on a network that is slow to come up", Nodes: 3, Service: one, Play: lastingOutage},
		{Name: "lasting-faults", About: "members in turn stay paused, mute, and on a failing disk", Nodes: 6, Service: one, Play: lastingFaults},
		{Name: "lasting-f2", About: "two of five sites stay down, and the primary moves among the rest", Nodes: 5, Service: two, Play: func(s *Stage) {
			s.Murmur()
			s.Wait(2 * time.Second)
			status := s.Members()
			lost := []string{status.Primary.Node, status.Voters("backup")[0]}
			s.Strike("power-off", lost[0])
			s.Strike("wipe", lost[1])
			s.GoesOn(lost...)
			for _, node := range s.Others(lost...) {
				_ = s.Move(node)
				s.GoesOn(lost...)
			}
		}},
	}
}

func lastingOutage(s *Stage) {
	s.Murmur()
	s.Wait(2 * time.Second)
	lost := s.Shuffled(s.Names())[0]
	s.Strike("power-off", lost)
	s.GoesOn(lost)
	for _, node := range s.Others(lost) {
		s.Strike("stop", node)
		s.Cut([]string{node}, s.Others(node, lost))
		s.Do("start", node)
		s.Wait(4 * time.Second)
		s.mendLinks()
		s.GoesOn(lost)
	}
}

func lastingFaults(s *Stage) {
	s.Murmur()
	var lost []string
	for _, fault := range []struct {
		role   string
		strike func(node string)
	}{
		{"primary", func(node string) { s.Strike("pause", node) }},
		{"backup", func(node string) { s.Strike("fail-disk", node) }},
		{"primary", func(node string) { s.Isolate([]string{node}, "--outbound") }},
	} {
		s.Wait(2 * time.Second)
		node := s.Members().Voters(fault.role)[0]
		lost = append(lost, node)
		fault.strike(node)
		s.GoesOn(lost...)
		if !s.Await(repairs, redundancyBound, func() error {
			if status, _ := s.Status(serviceName); slices.Contains(status.Voters(), node) {
				return fmt.Errorf("%s still votes: %+v", node, status)
			}
			return s.redundancy()
		}) {
			return
		}
	}
}

package scenario

import (
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/record"
)

// lendingBound is how long a round waits for a vote to pass. Where all nodes are under strain, none may.
const lendingBound = 20 * time.Second

func noiseScenarios() []Scenario {
	// A vote is lent only if every commit waits for its site. Those of a wait for b.
	trips := map[string]map[string]int{"a": {"b": 4, "c": 60}, "b": {"c": 60}}
	return []Scenario{{Name: "noisy-hosts", Nodes: 6, NodesAtSite: 2, Play: noisyHosts,
		Topology: map[string]any{"rtt_ms": trips},
		About:    "a host stalls a voter until its neighbour votes, and then the primary, that one or all are struck",
		Service:  Service{F: 1, Level: record.Session, Readers: "live", Locks: true, More: map[string]any{"copies": 3}}}}
}

// stall withholds a node's processors for half of the time.
func (s *Stage) stall(node string) {
	s.begin("noise", []string{node}, func() { s.Must(s.Dev("noise", "0", "--at", node)) })
	s.Must(s.Dev("noise", "50", "--at", node))
}

func noisyHosts(s *Stage) {
	s.AddCopies(s.Members().Voters("witness")...) // With only f+1 copies, none lends its vote.
	s.Bustle()
	lent := 0
	strikePrimary := func(strike func(*Stage, []string)) func(string) {
		return func(string) {
			primary := s.Primary()
			strike(s, []string{primary})
			s.GoesOn(primary)
		}
	}
	for _, strike := range []func(neighbour string){
		strikePrimary(plainly("power-off")),
		func(neighbour string) { s.Strike("wipe", neighbour); s.GoesOn(neighbour) },
		func(neighbour string) { everywhere("power-off", "wipe")(s, []string{neighbour}) },
		strikePrimary(func(s *Stage, primary []string) { s.stall(primary[0]); s.Isolate(primary) }),
	} {
		s.Must(s.Poll(recoveryBound, func() error { return s.Move("a-1") }))
		voters := s.Members().Voters()
		voter := voters[slices.IndexFunc(voters, func(node string) bool { return cluster.Site(node) == "b" })]
		neighbour := s.atSitesOf(voter)[1]
		s.stall(voter)
		if s.Poll(lendingBound, func() error {
			if !slices.Contains(s.Members().Voters(), neighbour) {
				return errors.New("the neighbour has no vote")
			}
			return nil
		}) == nil {
			lent++
			s.Logf("%s votes in place of %s", neighbour, voter)
		}
		s.Wait(s.Between(0, time.Second))
		strike(neighbour)
		s.Recover()
	}
	s.Meets(lent > 0, "a vote that passed from a stalled node to its neighbour")
}

package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	sheds          = Promise{"a node whose disk is nearly full sheds work", 306}
	siteStaysOpen  = Promise{"while its nodes are up and in touch, one at each site passes its health check", 307}
	strainedServes = Promise{"a strained gateway serves what it is sent", 307}
)

// crowdingScenarios take work from one node to another.
func crowdingScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	large := live
	large.BallastMiB, large.More = 128, map[string]any{"placement": "auto", "archive": "none"}
	return []Scenario{
		{Name: "shedding", Nodes: 6, NodesAtSite: 2, Service: large, Play: shedding,
			About: "the primary's disk is nearly full, and the power fails as it sheds the service"},
		{Name: "node-moves", Nodes: 6, NodesAtSite: 2, Service: live, Play: nodeMoves,
			About: "the primary is moved between the nodes of one site, while either of them is struck"},
		{Name: "strained", Nodes: 6, NodesAtSite: 2, Service: live, Play: strained, NeedsSpareCPU: true,
			About: "a stalled gateway leaves its clients to a neighbour, which then stalls too, or loses power"},
	}
}

func shedding(s *Stage) {
	// A service that is nearly all of its node's load would stay. So it has a busy neighbour, which may not move.
	const other = "other"
	full := s.Primary()
	s.Must(s.Operate("deploy", s.specFile(map[string]any{"name": other, "placement": "manual"}), "--primary", "a"))
	s.Must(s.Operate("move", other, "--primary", full))
	neighbours := load.NewCrowd(other, s.gateways(), s.recorder.Beside())
	defer neighbours.Stop()
	for _, crowd := range []*load.Crowd{s.Crowd, neighbours} {
		crowd.Play(6, 60*ms, load.Writer(record.Session, chain.Order{}), s.atSitesOf(full)...)
		crowd.Play(4, 100*ms, load.Awkward(record.Session))
		crowd.Play(4, 60*ms, load.Reader(allLevels...))
	}
	s.Must(s.Dev("fill-disk", full, "--leave", "400MiB"))
	defer func() { s.Must(s.Dev("free-disk", full)) }()
	if !s.Await(sheds, 2*redundancyBound, func() error {
		if s.countEvents("shed", serviceName) == 0 {
			return errors.New(s.Run("nodes").Stdout)
		}
		return nil
	}) {
		return
	}
	s.Wait(s.Between(0, 1500*ms))
	victim := s.Shuffled(s.atSitesOf(full))[0]
	s.Strike("power-off", victim)
	s.GoesOn(victim)
	s.Recover()
	s.Wait(5 * time.Second)
	primary := s.Primary()
	s.Strike("power-off", primary)
	s.GoesOn(primary)
	s.Recover()
}

func nodeMoves(s *Stage) {
	s.Bustle()
	move := func(node string) error { return s.Operate("move", serviceName, "--primary", node) }
	for _, strike := range []func(*Stage, []string){
		plainly("power-off"), plainly("wipe"), wakeAlone, plainly("kill"), isolate, plainly("power-off"),
	} {
		target := s.atSitesOf(s.Primary())[1]
		err := move(target)
		s.Claim(movesAreTrue, err == nil && s.Primary() == target, "a move to %s: %v, and then %+v", target, err, s.Members())
		s.Recover()

		pair, done := s.atSitesOf(s.Primary()), make(chan struct{})
		go func() { defer close(done); _ = move(pair[1]) }() // It may fail.
		s.Wait(s.Between(0, 600*ms))
		victim := s.Shuffled(pair)[0]
		strike(s, []string{victim})
		s.GoesOn(victim)
		s.Recover()
		<-done
		s.Recover()
	}
}

// health returns the code with which a node fails its health check, if it does.
func (s *Stage) health(node string) string {
	a := s.askOf(serviceName, "GET", "/.driftwell/health", "", node)
	return a.Code + a.Failure
}

func strained(s *Stage) {
	s.Murmur()
	pair := []string{"c-1", "c-2"}
	await := func(code string) error {
		return s.Poll(recoveryBound, func() error {
			if codes := []string{s.health(pair[1]), s.health(pair[0])}; codes[1] != code {
				return fmt.Errorf("%v say %q", pair, codes)
			}
			return nil
		})
	}
	s.stall(pair[0])
	if await("strained") != nil {
		s.Meets(false, "a gateway that left its clients to a neighbour, which needs spare CPU")
		return
	}
	s.Await(strainedServes, failoverBound, func() error { return s.Probe(pair[0]) })

	s.stall(pair[1])
	for range 50 {
		// Neither changes its mind twice so quickly, so both then failed at the middle check.
		codes := []string{s.health(pair[0]), s.health(pair[1]), s.health(pair[0])}
		s.Claim(siteStaysOpen, slices.ContainsFunc(codes, func(code string) bool { return code != "strained" }), "%q", codes)
		s.Wait(200 * ms)
	}
	s.heal(s.faults[len(s.faults)-1])
	_ = await("strained") // The neighbour may take a while to count as calm.
	s.Strike("power-off", pair[1])
	s.Await(siteStaysOpen, failoverBound, func() error { return await("") })
}

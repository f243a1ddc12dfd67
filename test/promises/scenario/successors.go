package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	startsEarly     = Promise{"a slow app is started early at some successor", 124}
	limperGivesWay  = Promise{"a primary that loses packets gives way", 52}
	slowWriteGoesOn = Promise{"a write that outlasts request_timeout ends, and its retry gets the response", 127}
	partServes      = Promise{"a large copy serves reads before it is whole", 128}
)

func successorScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	slowStart, large, patient := live, live, plain
	large.BallastMiB, large.More = 320, map[string]any{"copies": 3}
	slowStart.Env, slowStart.More = map[string]string{"SLOW_START": "1"}, map[string]any{"early_start": true}
	caching := slowStart
	caching.Readers, caching.Level = "none", record.Linearizable
	caching.Env = map[string]string{"SLOW_START": "1", "CACHE": "1"}
	patient.More = map[string]any{"limits": nil}
	return []Scenario{
		{Name: "leases", About: "a site whose primary holds leases is cut off or paused, under linearizable reads",
			Nodes: 6, NodesAtSite: 2, Topology: map[string]any{"leases": true}, Service: plain, Play: leases},
		{Name: "early-start", About: "an app that was started beforehand takes over, at failovers and deploys",
			Nodes: 4, Service: slowStart, Play: earlyStart},
		{Name: "early-start-cached", About: "the same, with an app that answers from what it saw as it started",
			Nodes: 4, Service: caching, Play: earlyStartWithCache},
		{Name: "limping", About: "the primary's node loses a tenth of its packets",
			Nodes: 5, Topology: map[string]any{"loss_percent": 0}, Service: live, Play: limping},
		{Name: "slow-write", About: "a write takes 40 s, and is retried everywhere while a backup loses power",
			Nodes: 3, Service: patient, Play: slowWrite},
		{Name: "partial-copy", About: "a copy serves reads before it is whole, and the primary then loses power",
			Nodes: 4, Topology: map[string]any{"link_mbit": 150}, Service: large, Play: partialCopy},
	}
}

func earlyStart(s *Stage) {
	s.Murmur()
	s.failovers()
	events := s.Run("events", serviceName).Stdout
	s.Claim(startsEarly, strings.Contains(events, "started-early"), "the events are %s", events)
}

// earlyStartWithCache makes no write between a failover and the next read, since that would refresh the cache.
func earlyStartWithCache(s *Stage) {
	s.Play(6, 20*ms, load.Reader(record.Linearizable))
	for range 3 {
		stop := s.Play(4, 50*ms, load.Patiently(load.Writer(record.Linearizable, chain.Order{})))
		s.Wait(8 * time.Second) // for the backup's app to get as far as its state
		stop()
		primary, before := s.Primary(), s.countEvents("started-early", serviceName)
		s.Strike("power-off", primary)
		s.Await(goesOn, failoverBound, func() error {
			if a := s.NewClient(s.Others(primary)...).Read(record.Linearizable); a.View == nil {
				return fmt.Errorf("(%v)", a)
			}
			return nil
		})
		s.Recover()
		s.Claim(startsEarly, s.countEvents("started-early", serviceName) > before, "%s's successor was not", primary)
	}
}

func limping(s *Stage) {
	s.Murmur()
	s.Wait(3 * time.Second)
	limper := s.Primary()
	s.begin("lose", []string{limper}, func() { s.Must(s.Dev("lose", "0", "--at", limper)) })
	s.Must(s.Dev("lose", "10", "--at", limper))
	s.Await(limperGivesWay, recoveryBound, func() error {
		if s.Primary() == limper {
			return fmt.Errorf("%s is still the primary", limper)
		}
		return nil
	})
	s.GoesOn(limper)
}

func slowWrite(s *Stage) {
	c := s.NewClient("a-1")
	r := c.NewRequest(chain.Order{PauseMillis: 40_000})
	c.Send(r)
	s.Play(3, 500*ms, load.Reader(record.Linearizable))
	s.Bounce("power-off", s.Members().Voters("backup")...)
	c.Nodes = s.Names()
	s.Await(slowWriteGoesOn, 40*time.Second+failoverBound, func() error {
		if a := c.Send(r); !a.Saved() {
			return fmt.Errorf("(%v)", a)
		}
		return nil
	})
	s.Murmur()
	s.Wait(5 * time.Second)
}

func partialCopy(s *Stage) {
	s.Murmur()
	done := make(chan struct{})
	go func() { defer close(done); _ = s.Operate("copy", "add", serviceName, "--site", "d") }()
	defer func() { <-done }()
	s.Await(partServes, recoveryBound, func() error {
		a := s.NewClient("d-1").Read(record.Session)
		if a.ServedBy != "d" {
			return fmt.Errorf("(%v)", a)
		}
		return nil
	})
	events := s.Run("events", serviceName).Stdout
	s.Claim(partServes, slices.Contains(strings.Fields(events), "partial-copy"), "the events are %s", events)
	s.Meets(s.Members().Role("d-1") == "copying", "a read at a copy that was still partial")
	s.Wait(3 * time.Second)
	status := s.Members()
	s.Meets(status.Role("d-1") == "copying", "a failover while the copy was still partial")
	primary := status.Primary.Node
	s.Strike("power-off", primary)
	s.GoesOn(primary)
	s.Heal()
}

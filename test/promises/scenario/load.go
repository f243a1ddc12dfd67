package scenario

import (
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	refusesPromptly = Promise{"most of an overload's refusals come within two seconds", 57}
	outlivesFlood   = Promise{"the service answers again after an overload", 57}
	noChurn         = Promise{"swinging demand does not make replicas churn", 58}
	fewCopies       = Promise{"there are never more full copies than the spec allows", 58}
)

func loadScenarios() []Scenario {
	auto := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, BallastMiB: 16, More: map[string]any{"placement": "auto", "copies": 3}}
	return []Scenario{
		{Name: "overload", About: "four times the writes that the app can take, whatever it answers", Nodes: 3, Service: Service{F: 1, Level: record.Linearizable}, Play: overload},
		{Name: "swing", About: "all demand crosses an ocean every five seconds, and an operator asks for too many copies", Nodes: 6, Service: auto, Play: swing},
	}
}

func overload(s *Stage) {
	s.Murmur()
	s.Wait(5 * time.Second)
	s.begin("overload", nil, func() {})
	attempts := make([]*record.Attempt, 3000)
	var wg sync.WaitGroup
	for i := range attempts {
		wg.Go(func() {
			c := s.NewClient()
			c.Patience = load.Patient
			r := c.NewRequest(chain.Order{PauseMillis: 20})
			r.Keyless = true
			attempts[i] = c.Send(r)
		})
		s.Wait(5 * ms)
	}
	wg.Wait()
	var refused, prompt int
	for _, a := range attempts {
		if a.Code == "overloaded" {
			if refused++; a.End-a.Start < 2*time.Second {
				prompt++
			}
		}
	}
	s.Claim(refusesPromptly, prompt > refused/2, "%d of %d did", prompt, refused)
	s.Await(outlivesFlood, failoverBound, func() error { return s.Probe() })
}

func swing(s *Stage) {
	const swings = 16
	var before []string
	changes := 0
	look := func() {
		status := s.Members()
		var copies []string
		for _, m := range status.Members {
			if m.Role != "witness" {
				copies = append(copies, m.Node)
			}
		}
		s.Claim(fewCopies, len(copies) <= 3, "status: %+v", status)
		now := append(copies, "the primary at "+status.Primary.Node)
		if before != nil && slices.ContainsFunc(now, func(part string) bool { return !slices.Contains(before, part) }) {
			changes++
			s.Logf("now %v", now)
		}
		before = now
	}
	for i := range swings {
		stop := s.Play(16, 20*ms, load.Writer(record.Session, chain.Order{}), []string{"f-1", "a-1"}[i%2])
		for range 10 {
			s.Wait(500 * ms)
			look()
		}
		stop()
	}
	s.Claim(noChurn, changes <= swings/4, "%d moves and new copies in %d swings", changes, swings)
	for _, node := range s.Names() {
		_ = s.Operate("copy", "add", serviceName, "--site", cluster.Site(node))
		look()
	}
}

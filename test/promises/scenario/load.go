package scenario

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	refusesMostSoon = Promise{"most of all an overload's refusals come within two seconds", 57}
	refusesPromptly = Promise{"once an overload is established, 99% of its refusals come within two seconds", 57}
	servesItsShare  = Promise{"an overloaded service serves half of what its app can", 57}
	followsDemand   = Promise{"the primary follows demand that stays in one place", 250}
	outlivesFlood   = Promise{"the service answers again after an overload", 57}
	noChurn         = Promise{"swinging demand does not make replicas churn", 58}
	fewCopies       = Promise{"there are never more full copies than the spec allows", 58}
)

func loadScenarios() []Scenario {
	auto := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, BallastMiB: 16, More: map[string]any{"placement": "auto", "copies": 3}}
	return []Scenario{
		{Name: "overload", About: "four times the writes that the app can take, whatever it answers", Nodes: 3,
			Service: Service{F: 1, Level: record.Linearizable}, Play: overload, NeedsSpareCPU: true},
		{Name: "swing", About: "all demand crosses an ocean every five seconds, and an operator asks for too many copies", Nodes: 6, Service: auto, Play: swing},
		{Name: "swing-slow", About: "two services' demand crosses it every two minutes, in turn, and a primary fails",
			Nodes: 6, Service: auto, Play: slowSwing},
	}
}

// refusals counts those for an overload.
type refusals struct{ total, prompt int }

func (r *refusals) count(a *record.Attempt) {
	if a.Code != "overloaded" {
		return
	}
	r.total++
	if a.End-a.Start < 2*time.Second {
		r.prompt++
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
	var all, established refusals
	served := 0
	began, ended := attempts[0].Start, attempts[len(attempts)-1].Start
	for _, a := range attempts {
		if a.Saved() && a.End < ended {
			served++
		}
		all.count(a)
		if a.Start > began+5*time.Second {
			established.count(a)
		}
	}
	s.Claim(refusesMostSoon, all.prompt > all.total/2, "%d of %d did", all.prompt, all.total)
	s.Claim(refusesPromptly, 100*established.prompt > 99*established.total,
		"%d of %d did", established.prompt, established.total)
	capacity := int((ended - began) / (20 * ms))
	s.Logf("%d of %d refusals were prompt, and %d writes of a possible %d were served",
		all.prompt, all.total, served, capacity)
	s.Claim(servesItsShare, served > capacity/2, "it served %d of %d", served, capacity)
	s.Await(outlivesFlood, failoverBound, func() error { return s.Probe() })
}

// shores are two nodes with an ocean between them.
var shores = []string{"f-1", "a-1"}

// follows claims that a service's primary comes to the three sites among which a node is.
func (s *Stage) follows(service, node string, bound time.Duration) {
	region := func(node string) int { return slices.Index(s.Names(), node) / 3 }
	if !s.Await(followsDemand, bound, func() error {
		status, err := s.Status(service)
		if err == nil && (status.Primary.Node == "" || region(status.Primary.Node) != region(node)) {
			err = fmt.Errorf("the demand is at %s: %s", node, s.Run("plan", service).Stdout)
		}
		return err
	}) {
		panic(ended{})
	}
}

func (s *Stage) claimFewCopies(service string) {
	status, _ := s.Status(service)
	copies := 0
	for _, m := range status.Members {
		if m.Role != "witness" {
			copies++
		}
	}
	s.Claim(fewCopies, copies <= 3, "status: %+v", status)
}

// steps counts the moves that the planner has begun, and the copies that it has added or dropped.
func (s *Stage) steps(service string) (moves, copies int) {
	return s.countEvents("planned-move", service), s.countEvents("planned-(add|drop)-copy", service)
}

func swing(s *Stage) {
	const swings = 16
	demand := func(node string) func() { return s.Play(16, 20*ms, load.Writer(record.Session, chain.Order{}), node) }
	for i := range swings {
		stop := demand(shores[i%2])
		for range 10 {
			s.Wait(500 * ms)
			s.claimFewCopies(serviceName)
		}
		stop()
	}
	moves, copies := s.steps(serviceName)
	s.Logf("%d moves and %d copies", moves, copies)
	s.Claim(noChurn, moves+copies <= swings/4, "%d moves and %d copies in %d swings", moves, copies, swings)

	far := shores[slices.Index(s.Names(), s.Primary())/3]
	stop := demand(far)
	s.follows(serviceName, far, 5*time.Minute) // It may have to forget a regret first.
	stop()
	for _, node := range s.Names() {
		_ = s.Operate("copy", "add", serviceName, "--site", cluster.Site(node))
		s.claimFewCopies(serviceName)
	}
}

func slowSwing(s *Stage) {
	const other, swings, period = "other", 3, 2 * time.Minute
	services := []string{serviceName, other}
	s.Must(s.Operate("deploy", s.specFile(map[string]any{"name": other}), "--primary", "f"))
	crowds := []*load.Crowd{s.Crowd, load.NewCrowd(other, s.gateways(), s.recorder.Beside())}
	defer crowds[1].Stop()
	settled := map[string]int{}
	for i := range swings {
		end := time.Now().Add(period)
		var stops []func()
		for j, crowd := range crowds {
			stops = append(stops, crowd.Play(8, 100*ms, load.Writer(record.Session, chain.Order{}), shores[(i+j)%2]))
		}
		for j, service := range services {
			s.follows(service, shores[(i+j)%2], time.Until(end))
		}
		if i == 1 {
			s.Bounce("power-off", s.Primary())
		}
		for ; time.Now().Before(end); s.Wait(time.Second) {
			s.claimFewCopies(serviceName)
			s.claimFewCopies(other)
		}
		for j, service := range services {
			stops[j]()
			if i == 0 {
				settled[service] = s.countEvents("planned-add-copy", service)
			}
		}
	}
	for _, service := range services {
		moves, copies := s.countEvents("planned-move", service), s.countEvents("planned-add-copy", service)-settled[service]
		s.Logf("%s made %d moves, and %d copies after the first swing", service, moves, copies)
		s.Claim(noChurn, moves <= 2*swings && copies <= 1, "%s made %d moves and %d copies", service, moves, copies)
	}
}

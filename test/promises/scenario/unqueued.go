package scenario

import (
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	queueIsGone  = Promise{"once a deploy has made a queued route an ordinary one, no gateway queues its writes", 22}
	queueIsMoved = Promise{"once a deploy has given up sites, no new write is queued at them", 15}
)

// unqueuedScenarios deploy a spec under which some sites may no longer queue a write.
func unqueuedScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	deaf := func(s *Stage) { s.Cut(holders, []string{cluster.Catalog}) }
	return []Scenario{
		{Name: "unqueued-cut-off", About: "a deploy makes a queued route an ordinary one, while two sites are cut off", Nodes: 5, Service: plain, Play: unqueued((*Stage).cutOffHolders)},
		{Name: "unqueued-deaf", About: "the same, while they have lost only the catalog", Nodes: 5, Service: plain, Play: unqueued(deaf)},
		{Name: "control-unqueued", About: "the same, with no fault", Nodes: 5, Service: plain, Play: unqueued(func(*Stage) {})},
		{Name: "sites-narrowed", About: "a deploy gives up two sites that are cut off, and clients there go on queueing writes", Nodes: 5, Service: plain, Play: sitesNarrowed((*Stage).cutOffHolders)},
		{Name: "control-sites-narrowed", About: "the same, with no fault", Nodes: 5, Service: plain, Play: sitesNarrowed(func(*Stage) {})},
	}
}

// deployPast strikes, deploys a spec with more keys, and waits a little. It reports whether the deploy succeeded.
func (s *Stage) deployPast(strike func(*Stage), more map[string]any) bool {
	s.Play(4, 20*ms, load.Writer(s.Service.Level, chain.Order{}), s.Others(holders...)...)
	s.Wait(2 * time.Second)
	strike(s)
	s.Service.More = more
	defer s.Wait(3 * time.Second)
	return s.Deploy() == nil
}

func unqueued(strike func(*Stage)) func(*Stage) {
	return func(s *Stage) {
		if !s.deployPast(strike, map[string]any{"writes": []string{"GET /socket", "GET /order"}}) {
			return
		}
		for range 5 {
			for _, node := range holders {
				c := s.NewClient(node)
				r := c.NewRequest(chain.Order{})
				r.Path = "/queue/always"
				a := c.Send(r)
				s.Claim(queueIsGone, !a.Queued, "(%v)", a)
			}
			s.Wait(time.Second)
		}
	}
}

func sitesNarrowed(strike func(*Stage)) func(*Stage) {
	return func(s *Stage) {
		if !s.deployPast(strike, map[string]any{"sites": []string{"a", "b", "c"}}) {
			return
		}
		order, mark := marked()
		c := s.NewClient(holders...)
		r := c.NewRequest(order)
		r.Path = "/queue/always"
		a := c.Send(r)
		s.Claim(queueIsMoved, !s.hasMark(mark, holders...), "(%v) is on the disk of one of %v", a, holders)
	}
}

package scenario

import (
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	queueIsGone  = Promise{"once a deploy has made a queued route an ordinary one, no gateway queues its writes", 22}
	queueIsMoved = Promise{"once a deploy has given up sites, no new write is queued at them", 15}

	unheardAreNamed = Promise{"a deploy that a node must hear of, and cannot, exits 4 and names it", 263}
	repeatSucceeds  = Promise{"such a deploy succeeds once all nodes can hear of it", 263}
)

// unqueuedScenarios deploy a spec under which some sites may no longer queue a write.
func unqueuedScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	deaf := func(s *Stage) { s.Cut(holders, []string{cluster.Catalog}) }
	return []Scenario{
		{Name: "unqueued-cut-off", About: "a deploy makes a queued route an ordinary one, while two sites are cut off",
			Nodes: 5, Service: plain, Play: unqueued((*Stage).cutOffHolders, holders...)},
		{Name: "unqueued-deaf", About: "the same, while they have lost only the catalog", Nodes: 5, Service: plain, Play: unqueued(deaf)},
		{Name: "control-unqueued", About: "the same, with no fault", Nodes: 5, Service: plain, Play: unqueued(func(*Stage) {})},
		{Name: "sites-narrowed", Nodes: 5, Service: plain, Play: sitesNarrowed((*Stage).cutOffHolders, holders...),
			About: "a deploy gives up two sites that are cut off, and clients there go on queueing writes"},
		{Name: "control-sites-narrowed", About: "the same, with no fault", Nodes: 5, Service: plain, Play: sitesNarrowed(func(*Stage) {})},
	}
}

// bind makes a deploy whose success says that all nodes keep to it, and calls check under the fault after each success.
// If the fault leaves some nodes no way to hear of it, the deploy must say so, and succeed only once that is healed.
func (s *Stage) bind(strike func(), unheard []string, deploy func() error, check func()) {
	strike()
	if deploy() == nil {
		check()
	}
	op := s.lastOperation()
	for _, node := range unheard {
		named := op.Exit == 4 && strings.Contains(op.Said, node)
		s.Claim(unheardAreNamed, named, "with %s cut off, it exited %d: %s", node, op.Exit, op.Said)
	}
	s.Recover()
	if s.Await(repeatSucceeds, recoveryBound, deploy) {
		strike()
		check()
	}
}

// deployPast binds the holders to a spec with more keys.
func (s *Stage) deployPast(strike func(*Stage), unheard []string, more map[string]any, check func()) {
	s.Play(4, 20*ms, load.Writer(s.Service.Level, chain.Order{}), s.Others(holders...)...)
	s.Wait(2 * time.Second)
	s.Service.More = more
	s.bind(func() {
		strike(s)
		strike = func(s *Stage) { s.cutOff(holders...) }
	}, unheard, s.Deploy, func() { s.Wait(3 * time.Second); check() })
}

func unqueued(strike func(*Stage), unheard ...string) func(*Stage) {
	return func(s *Stage) {
		s.deployPast(strike, unheard, map[string]any{"writes": []string{"GET /socket", "GET /order"}}, func() {
			for range 5 {
				for _, node := range holders {
					a := s.sendQueued(node)
					s.Claim(queueIsGone, !a.Queued, "(%v)", a)
				}
				s.Wait(time.Second)
			}
		})
	}
}

func sitesNarrowed(strike func(*Stage), unheard ...string) func(*Stage) {
	return func(s *Stage) {
		s.deployPast(strike, unheard, map[string]any{"sites": []string{"a", "b", "c"}}, func() {
			order, mark := marked()
			c := s.NewClient(holders...)
			r := c.NewRequest(order)
			r.Path = "/queue/always"
			a := c.Send(r)
			s.Claim(queueIsMoved, !s.hasMark(mark, holders...), "(%v) is on the disk of one of %v", a, holders)
		})
	}
}

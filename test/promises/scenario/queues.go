package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
	"github.com/driftwell/driftwell/test/promises/wallclock"
)

var (
	holders = []string{"d-1", "e-1"}

	outlivesAHolder = Promise{"a fresh queued write is delivered, though one holder is lost", 42}
	holdersAccept   = Promise{"two sites that are cut off take queued writes", 46}
	expiredCanRun   = Promise{"an owner can run the writes that have expired", 97}
	holdersRefuse   = Promise{"sites that are long cut off refuse writes that could expire early", 46}
)

func queueScenarios() []Scenario {
	service := Service{F: 1, Level: record.Linearizable}
	brief := Service{F: 1, Level: record.Linearizable, KeyLife: 30 * time.Second}
	return []Scenario{
		{Name: "queue-holders", About: "writes wait at two distant sites, of which one is lost in each way", Nodes: 5, Service: service, Play: func(s *Stage) {
			s.Play(3, 50*ms, load.Writer(record.Linearizable, chain.Order{}), s.Others(holders...)...)
			s.Do("save-disk", holders...)
			for _, lose := range []func(){
				func() { s.Strike("wipe", "d-1") },
				func() { s.Strike("restore-disk", "e-1"); s.Do("start", "e-1") },
				func() { s.Strike("power-off", holders...); s.Do("wipe", "e-1"); s.Do("start", holders...) },
				func() { // One is paused as it delivers, and wakes after a failover.
					s.mendLinks()
					s.Wait(s.Between(300*ms, 900*ms))
					s.Strike("pause", "d-1")
					s.Wait(4 * time.Second)
					s.Strike("power-off", s.Primary())
				},
			} {
				s.cutOffHolders()
				stop := s.Play(6, 40*ms, load.Queuer(chain.Order{}, "always", "always", "fallback"), holders...)
				s.Wait(3 * time.Second)
				lose()
				stop()
				s.mendLinks()
				s.Wait(5 * time.Second)
				s.Recover()
				s.Await(everythingEnds, recoveryBound, s.readQueue)
			}
		}},
		{Name: "queue-events", About: "queued writes that the app answers with events, with moves and no fault", Nodes: 3, Service: service, Play: func(s *Stage) {
			s.Play(1, 600*ms, load.Queuer(chain.Order{Shape: chain.Events, PauseMillis: 300}, "always"))
			s.keepMoving()
		}},
		{Name: "queue-crashes", About: "queued writes, among them some at which the app dies, with moves", Nodes: 3, Service: service, Play: func(s *Stage) {
			s.begin("the app fails", nil, func() {})
			s.Play(2, 50*ms, load.Queuer(chain.Order{PauseMillis: 5}, "always", "fallback"))
			s.Play(1, 500*ms, load.Queuer(chain.Order{Shape: chain.Failing}, "always"))
			stopCrashes := s.Play(1, 5*time.Second, load.Queuer(chain.Order{Shape: chain.Crash}, "always"))
			s.Play(2, 20*ms, load.Reader(record.Linearizable))
			for range 8 {
				s.Wait(3 * time.Second)
				_ = s.Move(s.Shuffled(s.Names())[0])
			}
			stopCrashes() // The fault is recorded as over when this returns.
			s.Wait(2 * time.Second)
		}},
		{Name: "queue-refused", About: "queued writes that the app turns away with 503", Nodes: 3, Service: service, Play: func(s *Stage) {
			s.Murmur()
			s.Play(2, 100*ms, load.Queuer(chain.Order{Shape: chain.Busy}, "always"))
			s.Wait(4 * time.Second)
			s.Strike("power-off", s.Primary())
			s.Wait(3 * time.Second)
		}},
		{Name: "queue-restored", About: "two sites that are cut off take writes after the service has been deleted and restored", Nodes: 5, Service: service, Play: func(s *Stage) {
			s.rest()
			s.cutOffHolders()
			s.mendLinks()
			s.Await(everythingEnds, recoveryBound, s.readQueue)
			s.Cut(holders, append(s.Others(holders...), cluster.Catalog))
			s.Wait(3 * time.Second)
			file := s.path("chain.backup")
			s.Must(s.Operate("backup", serviceName, file))
			s.Must(s.Operate("delete", serviceName, "--yes"))
			err := s.Operate("restore", file, "--primary", "a")
			if err != nil && !strings.Contains(err.Error(), "is serving, but these nodes have not heard") {
				s.Must(err)
			}
			s.Resting.Store(false)
			stop := s.Play(2, 100*ms, load.Queuer(chain.Order{}, "always"), holders...)
			s.Wait(2 * time.Second)
			stop()
			s.Recover()
			s.resume()
		}},
		{Name: "queue-clocks", About: "wall clocks are stepped by hours and years while writes wait, and keys are short", Nodes: 5, Service: brief, Play: queueClocks},
		{
			Name: "queue-expiry", Nodes: 5, Service: brief, Play: queueExpiry,
			About: "two sites take writes until they have been cut off for too long, and an owner runs those that expire",
		},
	}
}

// queueExpiry cuts the holders off twice. The first time, they take writes for as long as they will, and one is lost.
// The second time, they stay away until their writes have expired.
func queueExpiry(s *Stage) {
	s.Play(3, 50*ms, load.Writer(record.Linearizable, chain.Order{}), s.Others(holders...)...)
	s.Wait(90 * time.Second) // The ledger has begun to forget.
	since := s.recorder.Now()
	s.cutOffHolders()
	stop := s.Play(4, 50*ms, load.Queuer(chain.Order{}, "always"), holders...)
	s.Await(holdersRefuse, failoverBound, func() error {
		for _, node := range holders {
			if a := s.sendQueued(node); a.Code != "unavailable" {
				return fmt.Errorf("%v", a)
			}
		}
		return nil
	})
	stop()
	s.Strike("wipe", "d-1")
	s.mendLinks()
	s.Wait(25 * time.Second)
	s.Must(s.Poll(failoverBound, func() error { _, err := s.listQueue(); return err }))
	s.claimDelivered(since)

	s.Recover()
	since = s.recorder.Now()
	s.cutOffHolders()
	stop = s.Play(4, 50*ms, load.Queuer(chain.Order{}, "always"), holders...)
	s.Wait(3 * time.Second)
	stop()
	s.Wait(87 * time.Second)
	s.mendLinks()
	s.Await(everythingEnds, recoveryBound, s.readQueue)
	if queue, _ := s.listQueue(); len(queue.Ended) == 0 {
		s.Must(errors.New("no write has expired"))
	}
	s.runExpired()
	s.claimDelivered(since)
}

// runExpired gives the command twice at once, while a holder loses power, and then again until it succeeds.
func (s *Stage) runExpired() {
	run := func() error { return s.Operate("queue", serviceName, "--run-all") }
	var owners sync.WaitGroup
	for range 2 {
		owners.Go(func() { _ = run() })
	}
	s.Wait(s.Between(0, 400*ms))
	s.Strike("power-off", s.Shuffled(holders)[0])
	owners.Wait()
	s.Recover()
	s.Await(expiredCanRun, recoveryBound, func() error { return errors.Join(s.readQueue(), run()) })
	s.Await(expiredCanRun, recoveryBound, s.readQueue)
}

func (s *Stage) sendQueued(nodes ...string) *record.Attempt {
	c := s.NewClient(nodes...)
	r := c.NewRequest(chain.Order{})
	r.Path = "/queue/always"
	return c.Send(r)
}

func queueClocks(s *Stage) {
	const year = 365 * 24 * time.Hour
	step := func(by time.Duration, nodes []string) {
		machines, err := s.Look()
		s.Must(err)
		for _, node := range nodes {
			s.Logf("the clock of %s is off by %v", node, by)
			s.Must(wallclock.Skew(machines.Node(node).Pid, by))
		}
	}
	s.Play(3, 50*ms, load.Writer(record.Linearizable, chain.Order{}), s.Others(holders...)...)
	since := s.recorder.Now()
	for _, round := range []struct {
		by    time.Duration
		nodes []string
	}{
		{5 * time.Hour, holders}, {-5 * time.Hour, holders}, {year / 2, s.Names()}, {-year / 2, holders},
		{3 * year, s.Others(holders...)}, {-3 * year, s.Others(holders...)}, {30 * year, s.Names()}, {-30 * year, s.Names()},
	} {
		s.cutOffHolders()
		stop := s.Play(4, 50*ms, load.Queuer(chain.Order{}, "always", "fallback"), holders...)
		s.Wait(time.Second)
		step(round.by, round.nodes)
		s.Wait(2 * time.Second)
		stop()
		s.mendLinks()
		target := s.Shuffled(s.Others(append([]string{s.Primary()}, holders...)...))[0]
		if round.by == 3*year {
			// A first copy needs a new connection, and this is the last round within the certificates' life.
			status, err := s.Status(serviceName)
			s.Must(err)
			for _, member := range status.Members {
				if member.Role == "witness" && !slices.Contains(holders, member.Node) {
					target = member.Node
				}
			}
		}
		s.MoveCalmly(target)
		if round.by.Abs() > year { // A node whose clock is outside its peers' certificates' life need not connect.
			step(0, round.nodes)
		}
		s.Await(everythingEnds, recoveryBound, s.readQueue)
		step(0, round.nodes)
	}
	s.claimDelivered(since)
}

func (s *Stage) cutOffHolders() {
	s.cutOff(holders...)
	s.Await(holdersAccept, failoverBound, func() error {
		if a := s.sendQueued(holders...); !a.Queued {
			return fmt.Errorf("%v", a)
		}
		return nil
	})
}

// claimDelivered claims that no write which was queued since then still waits, or has ended without running.
func (s *Stage) claimDelivered(since time.Duration) {
	var queued []*record.Attempt
	var listed map[string]string
	s.recorder.With(func(r *record.Record) {
		listed = r.Listed
		queued = slices.DeleteFunc(slices.Clone(r.Attempts), func(a *record.Attempt) bool { return a.Kind != record.Write || !a.Queued || a.Start < since })
	})
	for _, a := range queued {
		s.Claim(outlivesAHolder, listed[a.Write] == "", "(%v) is listed as %s", a, listed[a.Write])
	}
}

package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
	"github.com/driftwell/driftwell/test/promises/wallclock"
)

const day = 24 * time.Hour

var (
	deletedIsSilent = Promise{"once a name has been deployed again, the deleted service answers nowhere", 64}
	keptUntilPurged = Promise{"a node that misses a forced deletion keeps its data until a purge", 64}
	nothingIsLeft   = Promise{"a service's data leaves a node that is drained, and all nodes once it is deleted", 91}
	clocksKeepAll   = Promise{"no step of the wall clocks forgets a key, an answer, a release or a queued write", 23}
)

// operatorScenarios strike while an operator is at work, or while the clocks are wrong.
func operatorScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	return []Scenario{
		{Name: "storm-operators", About: "every fault, with drains, rollbacks and copies that come and go, and all wall clocks stepped before each", Nodes: 5, Service: live, Play: stormOfOperators},
		{Name: "drain-struck", About: "the power fails during drains, and each drained node is then lost together with another", Nodes: 5, Service: live, Play: drainStruck},
		{Name: "restore-struck", About: "the power fails during a backup, a delete and a restore, and old writes are then sent again", Nodes: 4, Service: live, Play: restoreStruck},
		{Name: "recover-busy", About: "as recover-struck, with queued writes and streams", Nodes: 4, Service: live, Play: func(s *Stage) {
			s.Bustle()
			recoverStruck(s)
		}},
		{Name: "queue-recovered", About: "writes wait at two sites that are cut off through a recovery and a blackout", Nodes: 5, Service: plain, Play: queueRecovered},
		{Name: "keys-shortened", About: "retries of writes that have run wait at two sites that are cut off, while a deploy shortens the keys' life", Nodes: 5, Service: plain, Play: keysShortened},
		{Name: "clocks-kept", About: "wall clocks leap by months while writes wait, and then all is sent again and a release is rolled back", Nodes: 5, Service: plain, Play: clocksKept},
		{Name: "queue-rot", About: "one holder's queue rots while both are cut off, and once it has restarted the other is lost", Nodes: 5, Service: plain, Play: queueRot},
		{Name: "full-targets", About: "a move and a drain meet a copy whose disk is full, and a restore a moment in which all are", Nodes: 4, Service: live, Play: fullTargets},
		{Name: "erasure", About: "a neighbour's node is drained, and the neighbour is deleted while another node is down", Nodes: 4, Service: plain, Play: erasure},
		{
			Name: "forced-erasure", Nodes: 6, Service: plain, Play: forcedErasure,
			About: "a neighbour is deleted by force while its quorum is down, and purged when that is back",
		},
		{Name: "name-reused", About: "a service is deleted and its name used again, while a site with its reader is cut off", Nodes: 4, Service: live, Play: nameReused},
	}
}

// stepClocks sets the wall clock of each machine off by what skew draws. All must be up.
func (s *Stage) stepClocks(skew func() time.Duration) {
	machines, err := s.Look()
	s.Must(err)
	for _, machine := range slices.Concat(machines.Nodes, machines.Catalog) {
		by := skew()
		s.Logf("the clock of %s is off by %v", machine.Name, by)
		s.Must(wallclock.Skew(machine.Pid, by))
	}
}

// amidBlackout runs a command, at some moment of which the machines lose power. They start again at once.
func (s *Stage) amidBlackout(within time.Duration, machines []string, args ...string) error {
	done := make(chan error, 1)
	go func() { done <- s.Operate(args...) }()
	s.Wait(s.Between(20*ms, within))
	s.Strike("power-off", machines...)
	s.Heal()
	return <-done
}

// stormOfOperators rolls back only to releases that have the same number in their environment, since the rules go by that.
func stormOfOperators(s *Stage) {
	s.Bustle()
	drained, served := "", 0
	s.operation = func(victims []string) func() error {
		if drained != "" {
			s.Must(s.Poll(recoveryBound, func() error { return s.Operate("node", "drain", "--undo", drained) }))
			drained = ""
		}
		if served == 0 {
			s.release-- // The last one was bad.
			s.Must(s.Operate("deploy", s.specFile(map[string]any{"stop_grace": "1s"})))
			served = s.Members().Release
			s.release++
		}
		node := s.Shuffled(slices.Concat(victims, s.Members().Voters()))[0]
		var args []string
		switch s.Rand.IntN(5) {
		case 0, 1:
			args, drained = []string{"node", "drain", node}, node
		case 2:
			args = []string{"rollback", serviceName, "--to", fmt.Sprint([]int{2, served}[s.Rand.IntN(2)])}
		case 3:
			args = []string{"copy", "add", serviceName, "--site", cluster.Site(s.Shuffled(s.Names())[0])}
		case 4:
			args = []string{"copy", "remove", serviceName, "--site", cluster.Site(node)}
		}
		return func() error { return s.Operate(args...) }
	}
	s.Storm(func() { s.stepClocks(func() time.Duration { return s.Between(-100*day, 100*day) }) })
}

func drainStruck(s *Stage) {
	s.Bustle()
	for _, others := range [][]string{nil, append(s.Names(), cluster.Catalog)} {
		s.Wait(time.Second)
		node := s.Primary()
		machines := append(slices.DeleteFunc(others, func(other string) bool { return other == node }), node)
		err := s.amidBlackout(600*ms, machines, "node", "drain", node)
		if err != nil && !s.Await(drainEmpties, recoveryBound, func() error { return s.Operate("node", "drain", node) }) {
			return
		}
		lost := []string{node, s.Primary()}
		s.Claim(drainEmpties, !slices.Contains(s.Members().Voters(), node), "%s still votes", node)
		s.Strike("wipe", lost...)
		s.GoesOn(lost...)
		s.Heal()
		s.Must(s.Poll(recoveryBound, func() error { return s.Operate("node", "drain", "--undo", node) }))
		s.Recover()
	}
}

// restoreStruck takes each command at its word, and repeats it only if it has failed.
func restoreStruck(s *Stage) {
	s.Bustle()
	s.rest()
	s.Await(everythingEnds, recoveryBound, func() error {
		if open, waiting := s.Settle(); open+waiting > 0 {
			return fmt.Errorf("%d writes are open, and %d wait in a queue", open, waiting)
		}
		return s.readQueue()
	})
	file, all := s.path("struck.backup"), append(s.Names(), cluster.Catalog)
	if s.amidBlackout(120*ms, all, "backup", serviceName, file) != nil {
		s.Await(restores, recoveryBound, func() error { return s.Operate("backup", serviceName, file) })
	}
	s.Await(isRedundant, redundancyBound, s.redundancy) // and no probe, whose write the backup would lack
	// A command that was cut off cannot know whether it took effect, so its repetition may find nothing to do.
	if s.amidBlackout(100*ms, all, "delete", serviceName, "--yes") != nil {
		s.Await(deleteErases, recoveryBound, func() error {
			_ = s.Operate("delete", serviceName, "--yes")
			return s.expect(s.Names(), "GET", "/read/eventual", 404, "unknown-service", nil)
		})
	}
	s.Must(s.Poll(recoveryBound, func() error { return s.Run("nodes", "--wait").Err() }))
	if s.amidBlackout(600*ms, all, "restore", file) != nil {
		s.Await(restores, redundancyBound, func() error {
			if s.Operate("restore", file) == nil {
				return nil
			}
			return s.redundancy()
		})
	}
	s.Recover()
	s.resume()
	s.Bustle()
	s.Wait(2 * time.Second)
}

// queueAtHolders cuts them off, and has them take some writes.
func (s *Stage) queueAtHolders() {
	s.cutOffHolders()
	stop := s.Play(4, 50*ms, load.Queuer(chain.Order{}, "always", "fallback"), holders...)
	s.Wait(3 * time.Second)
	stop()
}

func queueRecovered(s *Stage) {
	near := s.Others(holders...)
	s.Play(3, 50*ms, load.Awkward(record.Linearizable), near...)
	s.Play(2, 20*ms, load.Reader(record.Linearizable), near...)
	s.queueAtHolders()
	lost := s.Others(append([]string{s.Primary()}, holders...)...)
	s.Strike("wipe", lost...)
	s.Do("start", lost...)
	s.Wait(5 * time.Second)
	s.Await(recovers, recoveryBound, func() error { return s.Operate("recover", serviceName, "--yes") })
	s.Await(recovers, recoveryBound, func() error { return s.Probe(near...) })
	s.queueAtHolders()
	s.Strike("power-off", s.Names()...)
	s.Recover()
	s.Await(everythingEnds, recoveryBound, s.readQueue)
	s.claimDelivered(0)
}

func keysShortened(s *Stage) {
	near := s.Others(holders...)
	s.Play(3, 50*ms, load.Patiently(load.Writer(record.Linearizable, chain.Order{})), near...)
	c := s.NewClient(near...)
	c.Patience = load.Patient
	var requests []*load.Request
	for range 10 {
		r := c.NewRequest(chain.Order{})
		r.Path = "/queue/fallback"
		c.Write(r)
		requests = append(requests, r)
	}
	s.cutOffHolders()
	c.Nodes = holders
	for _, r := range requests {
		a := c.Write(r)
		s.Claim(holdersAccept, a.Queued, "(%v)", a)
	}
	s.Service.KeyLife = 4 * time.Second
	s.recorder.With(func(r *record.Record) { r.KeyLife = s.Service.KeyLife })
	s.Must(s.Deploy())
	s.Wait(15 * time.Second)
}

func clocksKept(s *Stage) {
	near := s.Others(holders...)
	s.Must(s.Operate("deploy", s.specFile(map[string]any{"stop_grace": "1s"})))
	c := s.NewClient(near...)
	c.Patience = load.Patient
	early := c.NewRequest(chain.Order{})
	c.Write(early)
	s.Play(4, 50*ms, load.Awkward(record.Linearizable), near...)
	s.Play(2, 20*ms, load.Reader(record.Linearizable), near...)
	for _, skew := range []time.Duration{150 * day, -150 * day} {
		s.queueAtHolders()
		s.stepClocks(func() time.Duration { return skew })
		s.queueAtHolders()
		s.Strike("power-off", s.Primary(), "d-1") // They return to the true time.
		s.Recover()
		s.Await(everythingEnds, recoveryBound, s.readQueue)
		s.claimDelivered(0)
		a := c.Write(early)
		s.Claim(clocksKeepAll, a.Replayed, "(%v)", a)
		s.Await(clocksKeepAll, failoverBound, func() error { return s.Operate("rollback", serviceName) })
	}
}

func nameReused(s *Stage) {
	const name = "shop"
	s.Murmur()
	s.Must(s.Operate("deploy", s.specFile(map[string]any{"name": name}), "--primary", "a"))
	status, err := s.Status(name)
	s.Must(err)
	backup := status.Voters("backup")[:1]
	s.askOf(name, "POST", "/write", `{"Write": "deleted"}`)
	s.Must(s.Poll(recoveryBound, func() error {
		if a := s.askOf(name, "GET", "/read/eventual", "", backup...); a.ServedBy == a.Primary || !strings.Contains(a.Body, `"Length":1`) {
			return errors.Join(errNoControl, fmt.Errorf("(%v)", a))
		}
		return nil
	}))
	s.cutOff(backup...)
	s.Must(s.Operate("delete", name, "--yes", "--force"))
	s.bind(func() { s.cutOff(backup...) }, backup, func() error {
		return s.Operate("deploy", s.specFile(map[string]any{"name": name}), "--primary", "a")
	}, func() {
		a := s.askOf(name, "GET", "/read/eventual", "", backup...)
		s.Claim(deletedIsSilent, !a.FromApp() || strings.Contains(a.Body, chain.Origin), "(%v) %s", a, a.Body)
	})
	s.Recover()
	s.Await(deletedIsSilent, recoveryBound, func() error {
		if a := s.askOf(name, "GET", "/read/eventual", "", backup...); !strings.Contains(a.Body, chain.Origin) {
			return fmt.Errorf("(%v) %s", a, a.Body)
		}
		return nil
	})
}

func erasure(s *Stage) {
	const name = "doomed"
	s.Murmur()
	s.Must(s.Operate("deploy", s.specFile(map[string]any{"name": name}), "--primary", "a"))
	_, mark := marked()
	for _, node := range []string{"a-1", "b-1"} {
		for _, path := range []string{"/write", "/queue/always"} {
			s.askOf(name, "POST", path, fmt.Sprintf(`{"Write": "w", "Padding": %q}`, mark), node)
		}
	}
	s.Wait(2 * time.Second)
	if !s.hasMark(mark, "a-1") {
		s.Must(errNoControl)
	}
	s.Must(s.Operate("node", "drain", "a-1"))
	s.awaitErased(mark, "a-1")
	s.Must(s.Operate("node", "drain", "--undo", "a-1"))
	s.Strike("power-off", "b-1")
	s.Await(nothingIsLeft, recoveryBound, func() error { return s.Operate("delete", name, "--yes") })
	s.Recover()
	s.awaitErased(mark, s.Others("b-1")...)
	s.Await(nothingIsLeft, recoveryBound, func() error { return s.keepsOnlyListedWrites(mark, name, "b-1") })
	s.Await(nothingIsLeft, recoveryBound, func() error { return s.Operate("purge", name, "--yes") })
	s.awaitErased(mark, s.Names()...)
}

// keepsOnlyListedWrites fails if a node that has missed a deletion has the text anywhere but in queued writes that
// `purge` lists. The loss of power may have made a write that was delivered wait again.
func (s *Stage) keepsOnlyListedWrites(mark, service, node string) error {
	var listed struct{ Items []struct{ Writes int } }
	if err := s.Run("purge", service, "--node", node, "--dry-run", "--json").Decode(&listed); err != nil {
		return err
	}
	listsWrites := len(listed.Items) == 1 && listed.Items[0].Writes > 0
	for _, path := range cluster.Holding(s.Node(node).Dir, mark) {
		if !listsWrites || filepath.Base(filepath.Dir(path)) != "queue" {
			return fmt.Errorf("it is in %s, and `purge` lists %+v", path, listed.Items)
		}
	}
	return nil
}

func (s *Stage) awaitErased(mark string, nodes ...string) {
	s.Await(nothingIsLeft, recoveryBound, func() (err error) {
		for _, node := range nodes {
			if paths := cluster.Holding(s.Node(node).Dir, mark); len(paths) > 0 {
				err = errors.Join(err, fmt.Errorf("it is in %v", paths))
			}
		}
		return err
	})
}

func forcedErasure(s *Stage) {
	const name = "doomed"
	s.Murmur()
	spec := s.specFile(map[string]any{"name": name, "sites": []string{"d", "e", "f"}})
	s.Must(s.Operate("deploy", spec, "--primary", "d"))
	status, err := s.Status(name)
	s.Must(err)
	primary, backup, witness := status.Primary.Node, status.Voters("backup")[0], status.Voters("witness")[0]
	_, mark := marked()
	s.askOf(name, "POST", "/write", fmt.Sprintf(`{"Write": "w", "Padding": %q}`, mark), primary)
	s.Wait(2 * time.Second)
	if !s.hasMark(mark, backup) {
		s.Must(errNoControl)
	}
	s.Strike("power-off", primary, witness)
	s.Await(nothingIsLeft, recoveryBound, func() error { return s.Operate("delete", name, "--yes", "--force") })
	s.awaitErased(mark, backup)
	s.Do("start", primary, witness)
	s.mended()
	s.Await(keptUntilPurged, recoveryBound, func() error {
		if len(cluster.Holding(filepath.Join(s.Node(primary).Dir, "set-aside"), mark)) == 0 {
			return fmt.Errorf("%s has not set the write aside", primary)
		}
		return nil
	})
	s.Await(nothingIsLeft, recoveryBound, func() error { return s.Operate("purge", name, "--yes") })
	s.awaitErased(mark, s.Names()...)
}

func queueRot(s *Stage) {
	s.Play(3, 20*ms, load.Writer(record.Linearizable, chain.Order{}), s.Others(holders...)...)
	s.queueAtHolders()
	paths := cluster.Files(filepath.Join(s.Node("d-1").Dir, "queue"))
	if len(paths) == 0 {
		s.Must(errNoControl)
	}
	for _, path := range paths {
		s.Must(cluster.Rot(path))
	}
	s.Strike("power-off", "d-1")
	s.Do("start", "d-1")
	s.Wait(15 * time.Second) // Nothing says when its writes have been sent to it again. The documents give 3 s.
	s.Strike("wipe", "e-1")
	s.Recover()
	s.Await(everythingEnds, recoveryBound, s.readQueue)
	s.claimDelivered(0)
}

func fullTargets(s *Stage) {
	s.Bustle()
	status, file := s.Members(), s.path("full.backup")
	primary, backup := status.Primary.Node, status.Voters("backup")[0]
	s.Must(s.Operate("backup", serviceName, file))
	s.begin("fill-disk", []string{backup}, func() { s.Do("free-disk", backup) })
	s.Must(s.Dev("fill-disk", backup, "--leave", "200MiB"))
	s.Wait(3 * time.Second)
	_ = s.Move(backup) // It may be refused.
	s.GoesOn(backup)
	_ = s.Operate("node", "drain", primary)
	s.GoesOn(backup)
	s.Must(s.Operate("node", "drain", "--undo", primary))
	s.Recover()

	restored := make(chan error, 1)
	go func() { restored <- s.Operate("restore", file, "--name", "second") }()
	s.Wait(s.Between(200*ms, 1500*ms))
	s.Strike("fill-disk", s.Names()...)
	s.Wait(3 * time.Second)
	s.Heal()
	if <-restored != nil { // One that fails must leave nothing behind.
		s.Await(restores, recoveryBound, func() error { return s.Operate("restore", file, "--name", "second") })
	}
}

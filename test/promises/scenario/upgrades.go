package scenario

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

const installed = "driftwell"

var (
	upgrades     = Promise{"after each node's upgrade, all nodes are up and the service is redundant", 84}
	finishIsTrue = Promise{"an upgrade finishes only with every node, and then shuts the old program out", 99}
)

func upgradeScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	return []Scenario{
		{Name: "upgrade-moves", About: "each node is upgraded in turn, and the primary goes back and forth between old and new", Nodes: 4, Service: live, Old: true, Play: func(s *Stage) {
			s.upgrade(func(upgraded, rest []string) {
				s.MoveCalmly(upgraded[len(upgraded)-1])
				s.Recover()
				if len(rest) > 0 {
					s.MoveCalmly(rest[0])
				}
			})
		}},
		{Name: "upgrade-faults", About: "the same, with a failover, a lost disk and a blackout in the middle", Nodes: 3, Service: live, Old: true, Play: func(s *Stage) {
			s.Do("save-disk", s.Names()...)
			s.upgrade(func(upgraded, rest []string) {
				s.MoveCalmly(upgraded[0])
				for _, verb := range []string{"power-off", "restore-disk"} { // Its old disk is of the old program.
					s.Recover()
					s.Strike(verb, upgraded[0])
					s.GoesOn(upgraded[0])
				}
				s.Recover()
				s.Strike("power-off", append(s.Names(), cluster.Catalog)...)
				s.Install(s.setting.Old)
				s.Do("start", rest...)
				s.Install(s.setting.Driftwell)
				s.Do("start", append([]string{cluster.Catalog}, upgraded...)...)
				s.mended()
			})
		}},
		{
			Name: "upgrade-back", Nodes: 4, Service: live, Old: true, Play: upgradeAndGoBack,
			About: "all nodes are upgraded, crash, go back to the old program, and are upgraded again for good",
		},
	}
}

// restartAllWith takes each machine in turn to a program, and has each node lead.
func (s *Stage) restartAllWith(program string) {
	s.Install(program)
	for i, node := range s.Shuffled(s.Names()) {
		s.restartMachine(i, node)
		s.Recover()
		s.MoveCalmly(node)
	}
}

// restartMachine restarts a node, and the i-th member of the catalog if there is one.
func (s *Stage) restartMachine(i int, node string) {
	machines := []string{node}
	if i < len(s.Catalog) {
		machines = append(machines, s.Catalog[i].Name)
	}
	s.Strike("stop", machines...)
	s.Heal()
	err := s.Operate("nodes", "--wait")
	s.Claim(upgrades, err == nil, "%v", err)
}

// upgradeAndGoBack has the new program write all that it can before the old one must read it.
func upgradeAndGoBack(s *Stage) {
	s.Bustle()
	s.restartAllWith(s.setting.Driftwell)
	shake := func() {
		s.Await(deploysAreTrue, recoveryBound, s.Deploy)
		s.Strike("kill", s.Primary())
		s.Recover()
		s.Strike("power-off", append(s.Names(), cluster.Catalog)...)
		s.Recover()
	}
	shake()
	s.restartAllWith(s.setting.Old)
	shake()

	s.Install(s.setting.Driftwell)
	s.Claim(finishIsTrue, s.Operate("upgrade", "finish") != nil, "it finished, though all nodes run the old program")
	s.restartAllWith(s.setting.Driftwell)
	s.Await(finishIsTrue, recoveryBound, func() error { return s.Operate("upgrade", "finish") })
	shake()

	node := s.Primary()
	s.Strike("stop", node)
	s.Install(s.setting.Old)
	_ = s.Dev("start", node) // It must exit, which the command may or may not see.
	s.Install(s.setting.Driftwell)
	s.Await(finishIsTrue, failoverBound, func() error {
		if machines, err := s.Look(); err != nil || machines.Node(node).Up {
			return errors.Join(errors.New("the old program runs after the upgrade has finished"), err)
		}
		return nil
	})
}

// install replaces a program as a package manager would, so that running processes keep theirs.
func install(program, path string) error {
	data, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path+".new", data, 0o755), os.Rename(path+".new", path))
}

// Install changes the program that commands and restarted machines run, in a scenario that began with the old one.
func (s *Stage) Install(program string) { s.Must(install(program, s.path(installed))) }

// upgrade takes the machines through the loop of docs/upgrading.md under load, and calls between after each node.
func (s *Stage) upgrade(between func(upgraded, rest []string)) {
	s.Bustle()
	s.Play(1, 200*ms, load.Queuer(chain.Order{PauseMillis: 20}, "always"))
	s.Wait(3 * time.Second)
	s.Install(s.setting.Driftwell)
	nodes := s.Shuffled(s.Names())
	for i, node := range nodes {
		s.restartMachine(i, node)
		between(slices.Clone(nodes[:i+1]), nodes[i+1:])
		s.Recover()
	}
	err := s.Operate("upgrade", "finish")
	s.Claim(upgrades, err == nil, "%v", err)
	s.Await(deploysAreTrue, recoveryBound, s.Deploy)
	err = s.Backup()
	s.Claim(restores, err == nil, "%v", err)
}

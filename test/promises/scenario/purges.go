package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var lateWritesAreKept = Promise{"writes that a cut-off quorum takes after a forced deletion are kept until a purge", 96}

func purgeScenarios() []Scenario {
	confined := Service{F: 1, Level: record.Linearizable, More: map[string]any{"sites": []string{"a", "b", "c"}}}
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	return []Scenario{
		{
			Name: "forced-cut-off", Nodes: 6, Service: confined, Play: forcedCutOff,
			About: "the service is deleted by force while its members are cut off and serve on, and is then salvaged",
		},
		{
			Name: "storm-purges", Nodes: 4, Service: live, Play: stormWithPurges,
			About: "every fault, with moves and deploys, while an operator keeps purging the service's name",
		},
	}
}

// forcedCutOff deploys what was salvaged under the same name, so the rules demand every write that was saved.
func forcedCutOff(s *Stage) {
	// The other gateways will rightly deny the service.
	s.Play(6, 60*ms, load.Writer(record.Linearizable, chain.Order{}), former...)
	s.Play(6, 30*ms, load.Reader(record.Linearizable), former...)
	s.Wait(2 * time.Second)
	s.Cut(former, append(s.Others(former...), cluster.Catalog))
	deleter := s.Others(former...)[0]
	s.Await(nothingIsLeft, recoveryBound, func() error {
		return s.Operate("delete", serviceName, "--yes", "--force", "--trust", deleter)
	})
	s.Wait(3 * time.Second)
	order, mark := marked()
	c := s.NewClient(former...)
	late := c.Write(c.NewRequest(order))
	if !late.Saved() {
		s.Must(errors.New("the members that are cut off take no write"))
	}
	s.Stop()
	s.Settle(former...) // An import has no keys, so no write may stay open.
	primary := late.Primary + "-1"
	s.Heal()
	s.begin("the service is deleted", nil, func() {})

	salvaged := s.path("salvaged")
	defer os.RemoveAll(salvaged)
	s.Await(lateWritesAreKept, recoveryBound, func() error {
		copies, _ := filepath.Glob(filepath.Join(s.Node(primary).Dir, "set-aside", "*", "*"))
		if len(copies) == 0 {
			return errors.New("the primary has set nothing aside")
		}
		return nil
	})
	s.Strike("power-off", former...)
	s.Do("start", former...)
	if !s.Await(lateWritesAreKept, failoverBound, func() error {
		copies, _ := filepath.Glob(filepath.Join(s.Node(primary).Dir, "set-aside", "*", "*"))
		if len(copies) == 0 {
			return errors.New("a restart has erased what the primary had set aside")
		}
		return s.Operate("salvage", copies[0], salvaged)
	}) {
		panic(ended{})
	}
	s.Await(nothingIsLeft, recoveryBound, func() error { return s.Operate("purge", serviceName, "--yes") })
	s.awaitErased(mark, s.Names()...)
	s.Must(s.deploy(false, "--import", salvaged))
	s.Recover()
	s.Play(4, 10*ms, load.Reader(record.Linearizable))
	s.Resting.Store(false)
	s.Wait(2 * time.Second)
}

func stormWithPurges(s *Stage) {
	s.Bustle()
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(time.Second):
				s.Run("purge", serviceName, "--yes") // It fails while a node is down, and erases at the others.
			}
		}
	}()
	defer func() { close(stop); <-stopped }()
	s.Storm(func() {})
}

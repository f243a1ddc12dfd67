package scenario

import (
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/record"
)

type fault struct {
	*record.Fault
	undo func() // nil once it is healed
}

// cures gives the `dev` commands that undo each which strikes a machine.
var cures = map[string][]string{
	"kill": {"start"}, "power-off": {"start"}, "stop": {"start"}, "wipe": {"start"}, "restore-disk": {"start"},
	"pause": {"resume"}, "hang-disk": {"thaw-disk"}, "fill-disk": {"free-disk"}, "fail-disk": {"kill", "start"},
}

var stopsCleanly = Promise{"a node that is asked to stop does so cleanly", 49}

func (s *Stage) begin(what string, nodes []string, undo func()) {
	f := &fault{&record.Fault{What: what, Nodes: nodes, Start: s.recorder.Now()}, undo}
	s.recorder.With(func(r *record.Record) { r.Faults = append(r.Faults, f.Fault) })
	s.faults = append(s.faults, f)
	s.Logf("%s %v", what, nodes)
}

func (s *Stage) lastFault() string {
	if len(s.faults) == 0 {
		return "none"
	}
	last := s.faults[len(s.faults)-1]
	return fmt.Sprint(last.What, " ", last.Nodes)
}

// Strike runs one of the `dev` commands in cures on several machines at once.
func (s *Stage) Strike(verb string, machines ...string) {
	if len(machines) == 0 {
		return
	}
	s.begin(verb, machines, func() {
		for _, cure := range cures[verb] {
			s.Do(cure, machines...)
		}
	})
	s.Do(verb, machines...)
}

// Do runs a `dev` command on several machines at once. It is not recorded as a fault, and is not undone.
func (s *Stage) Do(verb string, machines ...string) {
	isFatal := slices.Equal(cures[verb], []string{"start"})
	if isFatal || verb == "start" {
		s.checkNodes()
	}
	err := s.DevAll(verb, machines...)
	switch verb {
	case "stop":
		s.Claim(stopsCleanly, err == nil, "%v", err)
	case "start":
		s.Claim(nodesLive, err == nil, "%v", err)
		if err != nil {
			panic(ended{})
		}
	default:
		s.Must(err)
	}
	for _, machine := range machines {
		s.down[machine] = isFatal || s.down[machine] && verb != "start"
	}
}

// Isolate cuts nodes off from all others, with the flags of `dev isolate`.
func (s *Stage) Isolate(nodes []string, flags ...string) {
	s.begin(fmt.Sprint("isolate", flags), nodes, s.mendLinks)
	for _, node := range nodes {
		s.Must(s.Dev("isolate", append(flags, node)...))
	}
}

// Cut cuts the links from some nodes to others or to the catalog, with the flags of `dev cut`.
func (s *Stage) Cut(nodes, from []string, flags ...string) {
	s.begin(fmt.Sprint("cut", flags, " ", from, " from"), nodes, s.mendLinks)
	for _, node := range nodes {
		for _, other := range from {
			s.Must(s.Dev("cut", append(flags, node, other)...))
		}
	}
}

// cutOff leaves nodes in touch only with each other.
func (s *Stage) cutOff(nodes ...string) { s.Cut(nodes, append(s.Others(nodes...), cluster.Catalog)) }

func (s *Stage) mendLinks() { s.Must(s.Dev("heal")) }

// Heal undoes every fault, the latest first.
func (s *Stage) Heal() {
	for _, f := range slices.Backward(s.faults) {
		s.heal(f)
	}
}

// Bounce strikes machines and cures them at once, while other faults go on.
func (s *Stage) Bounce(verb string, machines ...string) {
	s.Strike(verb, machines...)
	s.heal(s.faults[len(s.faults)-1])
}

func (s *Stage) heal(f *fault) {
	if undo := f.undo; undo != nil {
		f.undo = nil
		undo()
		s.recorder.With(func(*record.Record) { f.End = s.recorder.Now() })
		s.Logf("healed %s %v", f.What, f.Nodes)
	}
}

// mended notes that the scenario has itself undone every fault.
func (s *Stage) mended() {
	for _, f := range s.faults {
		if f.undo != nil {
			f.undo = func() {}
		}
	}
	s.Heal()
}

// Members returns the service's status, once it has a primary.
func (s *Stage) Members() (status cluster.Service) {
	s.Must(s.Poll(recoveryBound, func() (err error) {
		if status, err = s.Status(serviceName); err == nil && status.Primary.Node == "" {
			err = fmt.Errorf("no primary: %+v", status)
		}
		return err
	}))
	return status
}

// Primary returns the primary's node.
func (s *Stage) Primary() string { return s.Members().Primary.Node }

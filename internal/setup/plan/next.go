package plan

// Action is what a [Step] does.
type Action string

// The actions, in the order in which a run comes to them.
const (
	// Examine runs doctor, and tries the machines' ways to each other and to the archive.
	Examine Action = "examine"
	// Survey fills in [State.Cluster], if the cluster answers at once.
	Survey Action = "survey"
	// Begin makes the operator's directory, with the founders' credentials.
	Begin Action = "begin"
	// Install gives machines the program, the units and [State.FilesFor]. It starts and stops nothing.
	Install Action = "install"
	// Entrust gives founders their credentials.
	Entrust Action = "entrust"
	// Commit ends [Home.Founding], for good.
	Commit Action = "commit"
	// Start enables a member's units, and starts those that are not running.
	Start Action = "start"
	// Await waits until the members serve and the catalog answers, and fills in [State.Cluster].
	Await Action = "await"
	// Join invites machines, and has them join.
	Join Action = "join"
	// List adds machines to the client's configuration.
	List Action = "list"
	// Settle waits until the loss of any one node would not be felt.
	Settle Action = "settle"
	// Restart restarts one machine's stale units.
	Restart Action = "restart"
	// Finish means that nothing is left to do.
	Finish Action = "finish"
)

// Step is an action on some machines, which may all take it at once.
type Step struct {
	Action Action
	// Machines are indexes into [State.Machines].
	Machines []int
}

// Next returns the step to take, or every reason for which the run must end. The caller takes the step, brings
// [State.Home] and each [Machine.Found] up to date, and calls [State.Took].
func (s *State) Next() (Step, error) {
	if err := s.refusals(); err != nil {
		return Step{}, err
	}
	for _, stage := range []func() (Step, bool){s.look, s.found, s.revive, s.grow, s.roll} {
		if step, isDue := stage(); isDue {
			return step, nil
		}
	}
	return Step{Action: Finish}, nil
}

// Took records that a step has succeeded.
func (s *State) Took(step Step) {
	switch step.Action {
	case Examine:
		s.examined = true
	case Survey:
		s.surveyed = true
	case Start, Restart:
		s.awaited, s.settled = false, false
	case Install: // It can take long, and a restart must go by how the cluster stands then.
		s.settled = false
	case Await:
		s.awaited = true
	case Settle:
		s.settled = true
	}
}

// on returns a step for the machines that need it, and whether there are any.
func (s *State) on(action Action, needs func(Machine) bool) (Step, bool) {
	step := Step{Action: action}
	for i, m := range s.Machines {
		if needs(m) {
			step.Machines = append(step.Machines, i)
		}
	}
	return step, len(step.Machines) > 0
}

// installThen returns the action for the machines that need it, but first has those install what they lack.
func (s *State) installThen(action Action, needs func(Machine) bool) (Step, bool) {
	if step, isDue := s.on(Install, func(m Machine) bool { return needs(m) && !s.isInstalled(m) }); isDue {
		return step, true
	}
	return s.on(action, needs)
}

func (s *State) isInstalled(m Machine) bool {
	return m.Program.SHA256 == s.Wish.Program.SHA256 && m.HasUnits && m.Files == s.FilesFor(m)
}

// look learns all that could end the run, before anything changes.
func (s *State) look() (Step, bool) {
	if !s.examined {
		return s.on(Examine, func(Machine) bool { return true })
	}
	if s.surveyed || s.isNew() || s.Cluster != nil {
		return Step{}, false
	}
	return s.on(Survey, func(m Machine) bool { return m.NodeUnit.Running })
}

// found takes a new cluster to the point at which its first processes may start.
func (s *State) found() (Step, bool) {
	if s.Home.Authority == "" {
		return Step{Action: Begin}, true
	}
	if !s.Home.Founding {
		return Step{}, false
	}
	if step, isDue := s.installThen(Entrust, func(m Machine) bool { return s.isFounder(m) && !m.IsMember() }); isDue {
		return step, true
	}
	return Step{Action: Commit}, true
}

// revive starts what is down, which can disturb nothing. That includes a node which an earlier run has left with a
// program or flags that it fails with, so this installs first.
func (s *State) revive() (Step, bool) {
	isUp := func(u Unit) bool { return u.Enabled && u.Running }
	isDown := func(m Machine) bool {
		lacksCatalog := m.Files.Catalog != "" && !isUp(m.CatalogUnit)
		return m.IsMember() && (!isUp(m.NodeUnit) || lacksCatalog)
	}
	if step, isDue := s.installThen(Start, isDown); isDue || s.awaited {
		return step, isDue
	}
	return s.on(Await, Machine.IsMember)
}

// grow comes before any restart, since the cluster cannot settle while a machine that lost its disk is away.
func (s *State) grow() (Step, bool) {
	if step, isDue := s.installThen(Join, func(m Machine) bool { return !m.IsMember() }); isDue {
		return step, true
	}
	return s.on(List, func(m Machine) bool { return !s.Home.lists(m.Node) })
}

// roll brings one running machine after another up to date. A machine gets a new program only just before its restart,
// so one that fails to run has reached no other.
func (s *State) roll() (Step, bool) {
	isStale := func(m Machine) bool { return m.NodeUnit.Stale || m.CatalogUnit.Stale }
	step, isDue := s.on(Restart, func(m Machine) bool { return isStale(m) && s.isInstalled(m) })
	if !isDue {
		step, isDue = s.on(Install, func(m Machine) bool { return !s.isInstalled(m) })
	}
	if !isDue {
		return Step{}, false
	}
	if !s.settled {
		return Step{Action: Settle}, true
	}
	return Step{step.Action, step.Machines[:1]}, true
}

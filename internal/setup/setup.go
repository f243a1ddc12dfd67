// Package setup carries out `driftwell cluster create`: it takes machines from however they stand to a running cluster.
//
// Package plan decides each step, remote reaches the machines, and agent takes the steps there. This package joins
// them, and keeps the operator's directory. It shows no secret in its progress or its errors.
// All goroutines and processes have ended when [Run] returns.
package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/setup/agent"
	"github.com/driftwell/driftwell/internal/setup/plan"
	"github.com/driftwell/driftwell/internal/setup/remote"
	"github.com/driftwell/driftwell/packaging"
)

// maxAtOnce bounds the machines that take a step together. A jump host's sshd drops logins beyond ten.
const maxAtOnce = 8

// Config is what the operator has asked for.
type Config struct {
	// Dir is the operator's directory.
	Dir     string
	Program *remote.Program
	// Wish needs no program.
	Wish     plan.Wish
	Machines []Machine
	// MayAsk lets ssh ask questions on the terminal. Machines are then dialled one after another.
	MayAsk bool
	// Say reports progress. Meter does so for a transfer, whose bytes are written to its result.
	Say   func(format string, args ...any)
	Meter func(title string, total int64) io.Writer
	// Settle waits until the loss of any one node would not be felt.
	Settle func(context.Context, *admin.Client) error
}

// Machine has the operator's choices for one: its name and site, and perhaps its address.
type Machine struct {
	Target remote.Target
	plan.Machine
}

// Result is the cluster as a run leaves it.
type Result struct {
	ConfigPath string             `json:"config"`
	Domain     string             `json:"domain"`
	Nodes      []admin.NodeStatus `json:"nodes"`
	// MayFinishUpgrade is set if every node is ready for a higher cluster version.
	MayFinishUpgrade bool `json:"may_finish_upgrade"`
}

type run struct {
	Config
	home     *home
	state    plan.State
	sessions []*remote.Session
	result   Result
	// hasChanged is set once a step may have changed something.
	hasChanged bool
}

// Run can be repeated after any failure.
func Run(ctx context.Context, config Config) (Result, error) {
	home, err := openHome(config.Dir)
	if err != nil {
		return Result{}, err
	}
	defer home.close()
	r := &run{Config: config, home: home, sessions: make([]*remote.Session, len(config.Machines))}
	defer r.hangUp()
	r.state.Wish = config.Wish
	for _, m := range config.Machines {
		m.Destination = m.Target.String()
		r.state.Machines = append(r.state.Machines, m.Machine)
	}
	r.state.Home, err = home.read()
	if err == nil {
		err = r.connect(ctx)
	}
	if err == nil {
		err = r.follow(ctx)
	}
	switch err = cmp.Or(ctx.Err(), err); {
	case err == nil:
		r.result.ConfigPath, r.result.Domain = home.ConfigPath(), r.state.Domain()
		return r.result, nil
	case r.hasChanged:
		return Result{}, fmt.Errorf("%w\nRun the same command again to go on from here", err)
	}
	return Result{}, fmt.Errorf("%w\nNothing has been changed", err)
}

func (r *run) hangUp() {
	_ = r.each(r.all(), len(r.sessions), func(i int) error {
		if r.sessions[i] != nil {
			r.sessions[i].Close()
		}
		return nil
	})
}

func (r *run) all() (machines []int) {
	for i := range r.state.Machines {
		machines = append(machines, i)
	}
	return machines
}

// each lets all the machines finish, and returns every failure with its machine's name.
func (r *run) each(machines []int, atOnce int, do func(i int) error) error {
	failures := make([]error, len(r.state.Machines))
	var doing errgroup.Group
	doing.SetLimit(atOnce)
	for _, i := range machines {
		doing.Go(func() error {
			if err := do(i); err != nil {
				failures[i] = fmt.Errorf("%s: %w", r.state.Machines[i].Destination, err)
			}
			return nil
		})
	}
	return errors.Join(doing.Wait(), errors.Join(failures...))
}

// connect starts the agent on every machine, and learns what each holds.
func (r *run) connect(ctx context.Context) error {
	r.Say("Connecting to %s", r.names(r.all(), func(m plan.Machine) string { return m.Destination }))
	atOnce := maxAtOnce
	if r.MayAsk {
		atOnce = 1
	}
	if err := r.each(r.all(), atOnce, func(i int) error { return r.dial(ctx, i) }); err != nil {
		return err
	}
	for i, s := range r.sessions {
		for _, earlier := range r.sessions[:i] {
			if s.Boot == earlier.Boot {
				return fmt.Errorf("%s and %s are the same machine: name each machine once", earlier.Target, s.Target)
			}
		}
	}
	programs := make([]plan.Build, len(r.sessions))
	err := r.each(r.all(), maxAtOnce, func(i int) (err error) {
		programs[i], err = r.startAgent(i)
		return err
	})
	r.state.Wish.Program = programs[0]
	return err
}

func (r *run) dial(ctx context.Context, i int) error {
	s, err := remote.Dial(ctx, r.Machines[i].Target, r.MayAsk)
	if err != nil {
		return err
	}
	r.sessions[i] = s
	if s.CPU != r.Program.CPU {
		return fmt.Errorf("its CPU is %s, and the program is for %s. All of a cluster's machines need one kind of CPU, "+
			"and --program a build for it", s.CPU, r.Program.CPU)
	}
	m := &r.state.Machines[i]
	if !m.Address.IsValid() {
		m.Address = s.Address(ctx)
	}
	if !m.Address.IsValid() {
		return fmt.Errorf("its address cannot be told from how ssh reaches it: pass --address %s=IP", m.Name)
	}
	m.Local = s.Local
	return nil
}

func (r *run) startAgent(i int) (plan.Build, error) {
	s, m := r.sessions[i], &r.state.Machines[i]
	meter := func(total int64) io.Writer { return r.Meter("Sending the program to "+m.Destination, total) }
	if err := s.StartAgent(r.Program, meter); err != nil {
		return plan.Build{}, err
	}
	reply, err := s.Ask(agent.Request{Action: agent.Inspect})
	release, _, _ := strings.Cut(reply.Program.Version, "+")
	switch {
	case err != nil && release == "":
		return plan.Build{}, fmt.Errorf("the program does not run there. It must be Driftwell %s, built on a Linux no "+
			"newer than the machine's, which needs libseccomp2: %w", packaging.Version(), err)
	case err != nil:
		return plan.Build{}, err
	case release != packaging.Version():
		return plan.Build{}, fmt.Errorf("--program is Driftwell %s, and this command %s: use both of one release",
			release, packaging.Version())
	case reply.Program.SHA256 != r.Program.SHA256:
		return plan.Build{}, errors.New("the program's file has changed while it was sent")
	}
	m.Found = reply.Found
	for _, listed := range r.state.Home.Listed { // An earlier run's --address still counts.
		if listed.Node == m.Node && listed.Address.IsValid() && !r.Machines[i].Address.IsValid() {
			m.Address = listed.Address
		}
	}
	m.Local = ownAddress(reply.Addresses, m.Address, m.Local)
	return reply.Program, nil
}

// ownAddress returns the first of the candidates that one of a machine's interfaces has.
func ownAddress(interfaces []netip.Addr, candidates ...netip.Addr) netip.Addr {
	for _, candidate := range slices.Concat(candidates, interfaces) {
		if slices.Contains(interfaces, candidate) && candidate.Is4() == candidates[0].Is4() {
			return candidate
		}
	}
	return candidates[0]
}

// follow takes the plan's steps until none is left.
func (r *run) follow(ctx context.Context) error {
	// A step comes up again only if it has not lasted, as when a node fails soon after each start.
	const maxRepeats = 3
	taken := map[string]int{}
	for {
		step, err := r.state.Next()
		if err != nil || step.Action == plan.Finish {
			return err
		}
		key := fmt.Sprint(step)
		taken[key]++
		if isWait := step.Action == plan.Await || step.Action == plan.Settle; !isWait && taken[key] > maxRepeats {
			return fmt.Errorf("the step %q has no lasting effect on %s: see `journalctl -u 'driftwell-*'` there",
				step.Action, r.nodeNames(step.Machines))
		}
		if err := r.take(ctx, step); err != nil {
			return err
		}
		r.state.Home, err = r.home.read()
		if err != nil {
			return err
		}
		r.state.Took(step)
	}
}

func (r *run) names(machines []int, name func(plan.Machine) string) string {
	var names []string
	for _, i := range machines {
		names = append(names, name(r.state.Machines[i]))
	}
	return strings.Join(names, ", ")
}

func (r *run) nodeNames(machines []int) string {
	return r.names(machines, func(m plan.Machine) string { return string(m.NodeName()) })
}

// Package scenario has the scenarios, and the stage on which they are played.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

// Scenario is one run on a cluster of its own.
type Scenario struct {
	Name, About string
	Nodes       int
	Service     Service
	// NodesAtSite is one by default.
	NodesAtSite int
	// Topology is added to that of the cluster.
	Topology map[string]any
	// NodeEnv is added to the nodes' environment.
	NodeEnv []string
	// SlowerCommands is added to the time that any command may take, for a state of gigabytes.
	SlowerCommands time.Duration
	// Play starts the clients and strikes the faults. The service has been deployed, with its
	// primary at a. Afterwards every fault is healed, and the service must recover.
	Play func(*Stage)
	// Old starts the cluster on the last release. See [Stage.Install].
	Old bool
	// CallsOut plays it in a network of its own, whose only outside is a server at [chain.Outside].
	CallsOut bool
	// NeedsSpareCPU plays it last, when the others are ending.
	NeedsSpareCPU bool
	// MustBreak lists promises that the scenario breaks on purpose, to show that the check sees it.
	MustBreak []int
}

// All lists the scenarios.
func All() []Scenario {
	return slices.Concat(storms(), requestScenarios(), formerScenarios(), queueScenarios(), diskScenarios(), lossScenarios(),
		answerScenarios(), lastingScenarios(), loadScenarios(), commandScenarios(), securityScenarios(), otherScenarios(),
		upgradeScenarios(), mixedScenarios(), edgeScenarios(), appScenarios(), intruderScenarios(), operatorScenarios(),
		fleetScenarios(), adviceScenarios(), unqueuedScenarios(), crashScenarios(), catalogScenarios(), purgeScenarios(),
		stopScenarios(), gatewayScenarios(), undoScenarios(), successorScenarios(), instanceScenarios(), portScenarios(),
		noiseScenarios(), callScenarios(), grpcScenarios(), scheduleScenarios(), layerScenarios(), outsideScenarios(),
		readingScenarios(), restingScenarios(), crowdingScenarios(), requestRecordScenarios())
}

// Setting is what a run needs.
type Setting struct {
	Driftwell, Old, App string // programs
	Dir                 string
	Seed                uint64
	Logf                func(format string, args ...any) `json:"-"`
}

// Stage is a scenario's cluster, service and clients. Its methods end the scenario if they fail.
type Stage struct {
	*cluster.Cluster
	*load.Crowd
	Service Service
	// Rand draws the faults. Clients' choices and timing are not repeatable.
	Rand *rand.Rand

	ctx      context.Context
	setting  Setting
	recorder *record.Recorder
	release  int
	down     map[string]bool // nodes that the scenario has taken down
	faults   []*fault
	unmet    error // see [Stage.Meets]
	outside  *outside
	// operation draws what a storm does beside a blow.
	operation func(victims []string) func() error
}

// ended is the panic that ends a scenario early. It has no error if a claim has failed.
type ended struct{ err error }

// Must ends the scenario, with no verdict, if the check itself has failed.
func (s *Stage) Must(err error) {
	if err != nil {
		panic(ended{err})
	}
}

// Meets makes the run inconclusive unless it has met the mechanism at which it aims. The scenario goes on.
func (s *Stage) Meets(met bool, mechanism string) {
	if !met {
		s.Logf("NOT MET: %s", mechanism)
		s.unmet = errors.Join(s.unmet, fmt.Errorf("it never met %s", mechanism))
	}
}

func try(f func()) (err error) {
	defer func() {
		if thrown := recover(); thrown != nil {
			end, ok := thrown.(ended)
			if !ok {
				panic(thrown)
			}
			err = end.err
		}
	}()
	f()
	return nil
}

// Run plays a scenario, and returns its record, even with an error.
func Run(ctx context.Context, scenario Scenario, setting Setting) (result *record.Record, err error) {
	if scenario.CallsOut && !IsApart() {
		return runApart(ctx, scenario, setting)
	}
	s := &Stage{Service: scenario.Service, Rand: rand.New(rand.NewPCG(setting.Seed, 0)),
		ctx: ctx, setting: setting, recorder: record.NewRecorder(), down: map[string]bool{}}
	s.operation = s.drawOperation
	s.recorder.With(func(r *record.Record) { r.Staleness, r.KeyLife, result = staleness, s.Service.keyLife(), r })

	program := setting.Driftwell
	if scenario.Old {
		if program = s.path(installed); setting.Old == "" {
			return result, errors.New("it needs the last release: see -old")
		}
		if err := install(setting.Old, program); err != nil {
			return result, err
		}
	}
	var flags []string
	if scenario.CallsOut {
		s.outside, err = serveOutside()
		if err != nil {
			return result, err
		}
		defer s.recordOutside()
		flags = []string{"--node-flag", "--outbound-dns=" + chain.Outside}
	}
	s.Cluster, err = cluster.Up(program, setting.Dir, scenario.Nodes, max(1, scenario.NodesAtSite),
		scenario.Topology, scenario.NodeEnv, flags)
	defer func() { err = errors.Join(err, s.Down()) }()
	if err != nil {
		return result, err
	}
	s.CommandTimeout += scenario.SlowerCommands
	s.Crowd = load.NewCrowd(serviceName, s.gateways(), s.recorder)
	err = try(func() {
		s.Must(cluster.WriteImage(s.path(imageFile), setting.App))
		s.deployFirst()
		scenario.Play(s)
		s.finish()
	})
	s.Stop()
	return result, errors.Join(err, s.unmet, try(s.checkNodes), try(s.checkLogs))
}

func (s *Stage) gateways() map[string]string {
	gateways := map[string]string{}
	for _, node := range s.Nodes {
		gateways[node.Name] = node.Gateway
	}
	return gateways
}

func (s *Stage) path(name string) string { return filepath.Join(s.setting.Dir, name) }

// Logf tells the story of the run.
func (s *Stage) Logf(format string, args ...any) {
	s.setting.Logf("%6.1fs %s", s.recorder.Now().Seconds(), fmt.Sprintf(format, args...))
}

// Wait lets the clients play for a while.
func (s *Stage) Wait(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
		s.Must(s.ctx.Err())
	}
}

// Between draws a time.
func (s *Stage) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.Rand.Int64N(int64(most-least)))
}

// Shuffled returns the nodes in a drawn order.
func (s *Stage) Shuffled(nodes []string) []string {
	nodes = slices.Clone(nodes)
	s.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// Others lists the nodes that are not among these.
func (s *Stage) Others(nodes ...string) []string {
	return slices.DeleteFunc(s.Names(), func(node string) bool { return slices.Contains(nodes, node) })
}

package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

const (
	ms          = time.Millisecond
	stormLength = 80 * time.Second
)

func storms() []Scenario {
	storm := func(name string, nodes int, service Service) Scenario {
		service.Locks, service.KeepAlive = true, service.F == 1
		about := fmt.Sprintf("every fault, with moves and deploys, at %s, f=%d, readers: %s", service.Level, service.F, service.Readers)
		return Scenario{Name: "storm-" + name, About: about, Nodes: nodes, Service: service, Play: func(s *Stage) {
			s.Bustle()
			s.Storm(func() {})
		}}
	}
	auto := map[string]any{"placement": "auto"}
	sleepy := storm("sleep", 4, Service{F: 1, Level: record.Session, Readers: "live", More: map[string]any{"sleep": "1s"}})
	sleepy.About += ", each as the service falls asleep or wakes"
	sleepy.Play = func(s *Stage) {
		s.Murmur()
		s.Storm(func() {
			s.Resting.Store(true)
			s.Wait(s.Between(1000*ms, 3500*ms))
			time.AfterFunc(s.Between(0, 800*ms), func() { s.Resting.Store(false) })
		})
	}
	sidecar := storm("sidecar", 4, Service{F: 1, Level: record.Session, Readers: "snapshot", Command: []string{"proxy"}, More: map[string]any{
		"state": nil, "stop_grace": "1s",
		"sidecars": map[string]map[string]any{"db": {"image": "./" + imageFile, "state": "/data", "port": 8081, "command": []string{"/app", "serve", "8081"}}},
	}})
	sidecar.About += ", with the server as a sidecar"
	sidecar.Play = func(s *Stage) {
		s.Murmur()
		s.Storm(func() {})
	}
	large := storm("large", 4, Service{F: 1, Level: record.Session, Readers: "live", BallastMiB: 96, More: map[string]any{"copies": 3}})
	large.About += ", with a state that takes a second to copy"
	attributes := storm("attributes", 4, Service{F: 1, Level: record.Session, Readers: "live",
		Env: map[string]string{"ATTRIBUTE": "1"}})
	attributes.About += ", with a part of each write in an extended attribute"
	logging := func(mode string) Scenario {
		sc := storm("log-"+mode, 4, Service{F: 1, Level: record.Session, Readers: "live",
			Env: map[string]string{"KEEP_OPEN": "1"}})
		sc.About += ", with a file that stays open, and --write-log " + mode
		sc.NodeEnv = []string{"DRIFTWELL_WRITE_LOG=" + mode}
		sc.Play = func(s *Stage) {
			s.Bustle()
			var logged float64
			s.Storm(func() { logged += s.metric(s.Primary(), "driftwell_logged_writes_total") })
			s.Meets((logged == 0) == (mode == "off"), fmt.Sprintf("its way of capture: %v calls were logged", logged))
		}
		return sc
	}
	return []Scenario{
		storm("lin-f0", 3, Service{F: 0, Level: record.Linearizable, Readers: "none"}),
		storm("lin-f1", 5, Service{F: 1, Level: record.Linearizable, Readers: "live", More: auto}),
		storm("lin-f2", 6, Service{F: 2, Level: record.Linearizable, Readers: "none"}),
		storm("session-f0", 3, Service{F: 0, Level: record.Session, Readers: "live"}),
		storm("session-f1", 5, Service{F: 1, Level: record.Session, Readers: "live", More: auto}),
		storm("session-f2", 6, Service{F: 2, Level: record.Session, Readers: "snapshot"}),
		sleepy, sidecar, large, attributes, logging("always"), logging("compare"), logging("off"),
	}
}

// Murmur starts clients that make ordinary requests. Each node has its own, who stay with it through any fault.
func (s *Stage) Murmur() {
	level := s.Service.Level
	levels := []string{level}
	if level != record.Linearizable {
		levels = []string{level, level, record.Bounded, record.Eventual, record.Linearizable}
	}
	for _, node := range s.Names() {
		s.Play(1, 100*ms, load.Writer(level, chain.Order{}), node)
		s.Play(2, 40*ms, load.Reader(levels...), node)
	}
	s.Play(6, 60*ms, load.Awkward(level))
	s.Play(4, 100*ms, load.Patiently(load.Writer(level, chain.Order{})))
	s.Play(4, 30*ms, load.Reader(level))
}

// Bustle adds queued writes and streams to [Stage.Murmur].
func (s *Stage) Bustle() {
	s.Murmur()
	s.Play(3, 150*ms, load.Queuer(chain.Order{}, "always", "fallback"))
	s.Play(2, 200*ms, load.Talker(s.Service.Level))
	s.Play(1, 200*ms, load.Watcher(s.Service.Level))
}

// blow is one kind of fault in a storm.
type blow struct {
	strike func(s *Stage, victims []string)
	// A blow that loses disks is not struck with f=0, and one that stops everything promises no service meanwhile.
	losesDisks, stopsEverything bool
}

func plainly(verb string) func(*Stage, []string) {
	return func(s *Stage, victims []string) { s.Strike(verb, victims...) }
}

func isolate(s *Stage, victims []string) { s.Isolate(victims) }

// everywhere strikes all machines, and then perhaps the victims' disks.
func everywhere(verb, thenVerb string) func(*Stage, []string) {
	return func(s *Stage, victims []string) {
		s.Strike(verb, append(s.Names(), cluster.Catalog)...)
		if thenVerb != "" {
			s.Do(thenVerb, victims...)
			s.Logf("%s %v", thenVerb, victims)
		}
	}
}

// wakeAlone pauses the victims. When they wake, nobody tells them what has happened.
func wakeAlone(s *Stage, victims []string) {
	s.Strike("pause", victims...)
	s.Isolate(victims)
	s.Wait(s.Between(1500*ms, 3000*ms))
	s.Do("resume", victims...)
}

var blows = []blow{
	{strike: plainly("kill")},
	{strike: plainly("power-off")},
	{strike: plainly("stop")},
	{strike: plainly("pause")},
	{strike: plainly("wipe"), losesDisks: true},
	{strike: plainly("restore-disk"), losesDisks: true},
	{strike: isolate},
	{strike: func(s *Stage, victims []string) { s.Isolate(victims, "--outbound") }},
	{strike: func(s *Stage, victims []string) { // only some of their links
		s.Cut(victims, s.Shuffled(s.Others(victims...))[:1+s.Rand.IntN(len(s.Nodes)-len(victims)-1)], []string{"--one-way"}[:s.Rand.IntN(2)]...)
	}},
	{strike: wakeAlone},
	{strike: func(s *Stage, victims []string) {
		s.Strike("kill", cluster.Catalog)
		s.Strike("power-off", victims...)
	}},
	{strike: everywhere("power-off", ""), stopsEverything: true},
	{strike: everywhere("power-off", "wipe"), stopsEverything: true, losesDisks: true},
	{strike: everywhere("power-off", "restore-disk"), stopsEverything: true, losesDisks: true},
	{strike: everywhere("stop", "restore-disk"), stopsEverything: true, losesDisks: true},
}

// Storm deals each blow at least once, in a drawn order and often during an operation. Each hits f nodes, or
// one with f=0. The next comes as soon as `status` says that the service is redundant. Before each it calls lull.
func (s *Stage) Storm(lull func()) {
	s.Wait(2 * time.Second)
	s.Do("save-disk", s.Names()...)
	s.MoveCalmly(s.Shuffled(s.Others(s.atSitesOf(s.Primary())...))[0])
	err := s.Deploy()
	s.Claim(deploysAreTrue, err == nil, "a deploy without a fault: %v", err)
	s.Must(s.DeployBadly())

	order, until := s.Rand.Perm(len(blows)), time.Now().Add(stormLength)
	for i := 0; i < len(order) || time.Now().Before(until); i++ {
		if blow := blows[order[i%len(order)]]; s.Service.F > 0 || !blow.losesDisks {
			s.deal(blow, lull)
		}
	}
}

func (s *Stage) deal(blow blow, lull func()) {
	s.Recover()
	victims := s.drawVictims()
	if blow.losesDisks && s.Rand.IntN(2) == 0 { // Not every old disk is as old, and some have the proof of a clean stop.
		if s.Rand.IntN(2) == 0 {
			s.Strike("stop", victims...)
		}
		s.Do("save-disk", victims...)
		s.Recover()
	}
	operation := s.operation(victims)
	lull()
	done := make(chan struct{})
	go func() { defer close(done); _ = operation() }() // It may fail. The rules judge what it says.
	defer func() { <-done }()
	s.Wait(s.Between(0, 500*ms))
	blow.strike(s, victims)
	if s.Service.F > 0 && !blow.stopsEverything && s.Rand.IntN(4) > 0 {
		s.GoesOn(victims...)
	}
	s.Wait(s.Between(0, 2500*ms))
	s.Heal()
}

// drawVictims draws whole sites among the voters', and takes the primary's two times in three.
func (s *Stage) drawVictims() []string {
	status := s.Members()
	victims := s.Shuffled(status.Voters())
	if i := slices.Index(victims, status.Primary.Node); i >= 0 && s.Rand.IntN(3) > 0 {
		victims[0], victims[i] = victims[i], victims[0]
	}
	return s.atSitesOf(victims[:max(1, s.Service.F)]...)
}

func (s *Stage) drawOperation(victims []string) func() error {
	target := s.Shuffled(slices.Concat(s.Names(), victims))[0]
	move, nothing := func() error { return s.Move(target) }, func() error { return nil }
	operations := []func() error{move, move, move, s.Deploy, s.Deploy, s.DeployBadly, s.Export, s.Backup, nothing}
	if s.Service.Level == record.Linearizable {
		operations = append(operations, s.Exec, s.Exec)
	}
	return operations[s.Rand.IntN(len(operations))]
}

package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var oneCut = Promise{"the directories of the app and its sidecar are of one moment", 8}

// mixedScenarios put awkward requests together with the faults that other scenarios strike only at ordinary ones.
func mixedScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	unlocked := Service{F: 1, Level: record.Session, Readers: "live", MayLoseReaders: true}
	dawdling := unlocked
	dawdling.Env = map[string]string{"DAWDLE": "1"}
	small := Service{F: 1, Level: record.Linearizable, More: map[string]any{"resources": map[string]string{"disk": "64MiB"}}}
	split := Service{F: 1, Level: record.Linearizable, Command: []string{"tally"}, Env: map[string]string{"SPLIT": "1"}, More: map[string]any{
		"state":    "/front",
		"sidecars": map[string]map[string]any{"db": {"image": "./" + imageFile, "state": []string{"/data", "/journal"}, "port": 8081, "command": []string{"/app", "serve", "8081"}}},
	}}
	return []Scenario{
		{Name: "storm-shapes", About: "every fault, with writes that stream, drop their connection or come by GET, and browsers", Nodes: 4, Service: unlocked, Play: stormOfShapes},
		{Name: "directories", About: "each write changes three directories of two containers, through power losses and moves", Nodes: 3, Service: split, Play: directories},
		{Name: "socket-halves", About: "slow writes on WebSockets that hold no file lock, under live readers", Nodes: 3, Service: dawdling, Play: func(s *Stage) {
			s.Murmur()
			s.Play(2, 200*ms, load.Talker(record.Session))
			s.Wait(8 * time.Second)
			s.Strike("power-off", s.Primary())
			s.Wait(3 * time.Second)
		}},
		{Name: "blackouts", About: "the power fails again and again as the group restarts, and one disk goes back each time", Nodes: 4, Service: live, Play: blackouts},
		{Name: "fork", About: "a second group forms with the catalog and most nodes, meets the first, and an operator chooses the first", Nodes: 7, Service: plain, Play: fork},
		{Name: "recover-struck", About: "as recover-witness, and all lose power during the recovery, and its founder its disk after it", Nodes: 4, Service: live, Play: func(s *Stage) {
			s.Murmur()
			recoverStruck(s)
		}},
		{Name: "quota-queued", About: "writes are queued while the state is full, through a failover", Nodes: 3, Service: small, Play: func(s *Stage) {
			s.Bustle()
			s.Wait(2 * time.Second)
			s.overfill()
			s.Wait(2 * time.Second)
			s.Strike("power-off", s.Primary())
			s.Heal()
			if !s.answers(fullGoesOn, "DELETE", "/fill") {
				panic(ended{})
			}
		}},
	}
}

func stormOfShapes(s *Stage) {
	level := s.Service.Level
	s.Murmur()
	s.Play(1, time.Second, load.Patiently(load.Writer(level, chain.Order{Shape: chain.Events, PauseMillis: 100}, chain.Order{Shape: chain.Chunked, PauseMillis: 100})))
	s.Play(1, 15*time.Second, load.Patiently(load.Writer(record.Linearizable, chain.Order{Shape: chain.Drop, PauseMillis: 100})))
	s.Play(1, 3*time.Second, load.Patiently(func(_ context.Context, c *load.Client) {
		r := c.NewRequest(chain.Order{PauseMillis: 100})
		r.Method, r.Path = "GET", "/order"
		c.Write(r)
	}))
	s.Play(1, time.Second, load.Queuer(chain.Order{Shape: chain.Events, PauseMillis: 50}, "always", "fallback"))
	s.Play(2, 200*ms, load.Browser)
	s.Storm(func() {})
}

func directories(s *Stage) {
	s.Murmur()
	for _, verb := range []string{"power-off", "kill", "wipe", "power-off", "pause"} {
		s.Wait(s.Between(time.Second, 2*time.Second))
		primary := s.Primary()
		s.Strike(verb, primary)
		s.GoesOn(primary)
		s.Recover()
		s.MoveCalmly(primary)
	}
	dir := s.path("all")
	defer os.RemoveAll(dir)
	s.Must(s.Operate("export", serviceName, dir))
	read := func(path string) []byte {
		data, err := os.ReadFile(filepath.Join(dir, path))
		s.Must(err)
		return data
	}
	log, err := chain.Decode(read("sidecars/db/journal/log"))
	s.Must(err)
	sent, made := strings.Fields(string(read("app/front/sent"))), map[string]bool{}
	for _, entry := range log {
		made[entry.Attempt] = true
		s.Claim(oneCut, slices.Contains(sent, entry.Attempt), "the sidecar has %+v, which the app never sent", entry)
	}
	for attempt := range strings.FieldsSeq(string(read("app/front/done"))) {
		s.Claim(oneCut, made[attempt], "the app has seen %s made, and the sidecar lacks it", attempt)
	}
}

// blackouts must never be taken for a fork, though each restart may get as far as only some disks.
func blackouts(s *Stage) {
	s.Bustle()
	for range 2 {
		s.Wait(time.Second)
		victim := s.Shuffled(s.Members().Voters())[0]
		s.Do("save-disk", victim)
		for range 4 {
			s.Strike([]string{"power-off", "kill", "stop"}[s.Rand.IntN(3)], s.Names()...)
			if s.Rand.IntN(3) == 0 {
				s.Do("restore-disk", victim)
			}
			s.Heal()
			s.Wait(s.Between(0, 1500*ms))
			if s.Rand.IntN(2) == 0 {
				_ = s.Poll(15*time.Second, func() error { return s.Probe() }) // It only times the next blow.
			}
		}
		s.Recover()
	}
}

// fork records only the clients of the first group's sites. They must never be shown the second's history.
func fork(s *Stage) {
	restored := append([]string{"g-1"}, former...)
	s.Must(s.Operate("node", "drain", "g-1"))
	s.Do("save-disk", "g-1")
	s.leaveFormer(false)
	s.Stop()
	s.Settle()
	if voters := s.Members().Voters(); slices.ContainsFunc(voters, func(node string) bool { return slices.Contains(restored, node) }) {
		s.Must(fmt.Errorf("the voters are %v", voters))
	}
	s.Resting.Store(false)
	s.Play(6, 60*ms, load.Patiently(load.Writer(record.Linearizable, chain.Order{})), present...)
	s.Play(2, 100*ms, load.Queuer(chain.Order{}, "always", "fallback"), present...)
	s.Play(4, 30*ms, load.Reader(record.Linearizable), present...)
	s.Strike("restore-disk", restored...)
	s.Strike("kill", cluster.Catalog)
	s.Must(s.RestoreCatalog())
	s.Cut(present, append([]string{cluster.Catalog}, restored...))
	s.Do("start", append([]string{cluster.Catalog}, restored...)...)
	order, mark := marked()
	if s.Poll(failoverBound, func() error {
		if a := s.askOf(serviceName, "POST", "/write", fmt.Sprintf(`{"Write": "second", "Padding": %q}`, order.Padding), former...); a.Status != 200 {
			return fmt.Errorf("%v", a)
		}
		return nil
	}) != nil {
		s.Must(errors.New("no second group formed"))
	}
	s.Wait(2 * time.Second)
	s.Heal()
	s.Wait(10 * time.Second)
	for _, node := range []string{"a-1", "d-1"} {
		err := s.expect([]string{node}, "GET", "/.driftwell/health", 200, "", nil)
		a := s.askOf(serviceName, "GET", "/read/linearizable", "", node)
		s.Claim(bothStop, err == nil && !a.FromApp(), "%v, (%v) %s", err, a, a.Body)
	}
	if !s.Await(bothStop, failoverBound, func() error { return s.Operate("recover", serviceName, "--from", "d-1", "--yes") }) {
		panic(ended{})
	}
	s.GoesOn(restored...)
	s.Wait(5 * time.Second)
	s.Must(s.Operate("node", "drain", "--undo", "g-1"))
	s.Recover()
	s.Claim(bothAreKept, s.hasMark(mark, former...), "the second group's write is on no disk")
}

// recoverStruck loses one disk before a recovery, and one as soon as a write has been saved after it. So the rules demand every write.
func recoverStruck(s *Stage) {
	s.Wait(2 * time.Second)
	status := s.Members()
	backup, rest := status.Voters("backup")[0], s.Others(status.Primary.Node)
	s.Strike("power-off", backup)
	s.GoesOn(backup)
	s.Wait(time.Second)
	s.Strike("wipe", status.Primary.Node)
	s.Do("start", backup)
	s.Wait(5 * time.Second)
	recoverIfDown := func() error {
		if s.Poll(12*time.Second, func() error { return s.Probe(rest...) }) == nil {
			return nil
		}
		return cmp.Or(s.Operate("recover", serviceName, "--yes"), errors.New("it has been recovered, and has yet to answer"))
	}
	for _, delay := range []time.Duration{s.Between(50*ms, 400*ms), s.Between(400*ms, 1500*ms)} {
		done := make(chan struct{})
		go func() { defer close(done); _ = s.Operate("recover", serviceName, "--yes") }()
		s.Wait(delay)
		s.Strike("power-off", rest...)
		s.Do("start", rest...)
		<-done
		s.Wait(5 * time.Second)
	}
	s.Await(recovers, recoveryBound, recoverIfDown)
	second := s.Primary()
	s.Strike("wipe", second)
	s.Do("start", second)
	s.Await(recovers, recoveryBound, recoverIfDown)
	s.Do("start", status.Primary.Node)
	s.mended()
}

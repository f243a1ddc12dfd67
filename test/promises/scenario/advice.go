package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	clearedIsPrinted = Promise{"every queued write that the app failed is printed before it is cleared", 43}
	salvageHasAll    = Promise{"salvage gives every write that a copy or a log which was set aside had acknowledged", 14}
)

// adviceScenarios do what Driftwell's answers and documents advise after a fault.
func adviceScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	return []Scenario{
		{Name: "named-keys", About: "writes without a key are sent again with the one that a 504 or a 202 names, through partitions and failovers", Nodes: 4, Service: plain, Play: namedKeys},
		{Name: "queue-cleared", About: "an owner keeps clearing the queued writes that have failed, while holders come and go", Nodes: 4, Service: plain, Play: queueCleared},
		{Name: "salvage", About: "a neighbour is recovered without its last writes, which are then salvaged from what was set aside", Nodes: 6, Service: plain, Play: salvage},
	}
}

func namedKeys(s *Stage) {
	var unknown atomic.Int64
	s.Murmur()
	for _, path := range []string{"/write", "/write", "/write", "/queue/fallback", "/queue/always"} {
		s.Play(2, 20*ms, load.Patiently(func(_ context.Context, c *load.Client) {
			r := c.NewRequest(chain.Order{})
			r.Path, r.Keyless = path, true
			a := c.Send(r)
			if a.Code == "outcome-unknown" {
				unknown.Add(1)
			} else if !a.Queued {
				return
			}
			r.Key, r.Keyless = a.Key, false
			c.Write(r)
		}))
	}
	for i := range 8 {
		s.Wait(time.Second)
		node := []string{s.Primary(), s.Shuffled(s.Names())[0]}[i%2]
		s.Isolate([]string{node}, []string{"--outbound"}[:s.Rand.IntN(2)]...)
		s.Wait(3 * time.Second)
		s.Recover()
	}
	s.Logf("%d writes got 504", unknown.Load())
	if unknown.Load() == 0 {
		s.Must(errNoControl)
	}
}

func queueCleared(s *Stage) {
	var accepted, printed sync.Map
	clearEnded := func() error {
		var queue queueListing
		err := json.Unmarshal([]byte(s.Run("queue", serviceName, "--json", "--clear").Stdout), &queue)
		for _, write := range queue.Ended {
			printed.Store(write.Key, write.State)
		}
		if err == nil && len(queue.Waiting)+len(queue.Unreachable) > 0 {
			err = errors.New("some may still wait")
		}
		return err
	}
	s.Murmur()
	// Nobody else hears of these writes, since the rules know nothing of clearing.
	var names atomic.Int64
	stop := s.Play(4, 40*ms, func(_ context.Context, c *load.Client) {
		a := c.Begin(record.Other)
		req := c.Request(a, "POST", "/queue/always", fmt.Appendf(nil, `{"Write": "failing-%d", "Shape": %q}`, names.Add(1), chain.Throttled))
		c.Fetch(a, req)
		if a.Queued {
			accepted.Store(a.Key, a)
		}
	})
	s.Play(1, 200*ms, func(context.Context, *load.Client) { _ = clearEnded() })
	for _, verb := range []string{"power-off", "pause", "wipe", "kill", "power-off", "wipe"} {
		s.Wait(4 * time.Second)
		s.Strike(verb, s.Shuffled(s.Names())[0])
		s.Wait(s.Between(0, 5*time.Second))
		s.Recover()
	}
	stop()
	s.Await(everythingEnds, recoveryBound, clearEnded)
	s.Stop()
	accepted.Range(func(key, a any) bool {
		_, ok := printed.Load(key)
		s.Claim(clearedIsPrinted, ok, "%v, of (%v)", key, a)
		return true
	})
}

func salvage(s *Stage) {
	const name = "lossy"
	s.Murmur()
	s.Must(s.Operate("deploy", s.specFile(map[string]any{"name": name, "sites": []string{"d", "e", "f"}}), "--primary", "d"))
	status, err := s.Status(name)
	s.Must(err)
	primary, backup, witness := status.Primary.Node, status.Voters("backup")[0], status.Voters("witness")[0]
	var saved []string
	write := func() {
		for range 50 {
			write := fmt.Sprintf("w%d-%s", len(saved), name)
			if a := s.askOf(name, "POST", "/write", fmt.Sprintf(`{"Write": %q}`, write), primary); a.Status != 200 {
				s.Must(fmt.Errorf("(%v) %s", a, a.Body))
			}
			saved = append(saved, write)
		}
	}
	write()
	s.Strike("power-off", backup)
	write()
	s.Strike("power-off", primary, witness)
	s.Do("start", backup)
	s.Await(recovers, recoveryBound, func() error { return s.Operate("recover", name, "--yes") })
	s.Do("start", primary, witness)
	s.mended()

	asideAt := func(node string) (dir string) {
		if !s.Await(salvageHasAll, redundancyBound, func() error {
			logs := slices.DeleteFunc(cluster.Files(filepath.Join(s.Node(node).Dir, "set-aside")), func(path string) bool { return filepath.Base(path) != "log" })
			if len(logs) == 0 {
				return fmt.Errorf("%s has set nothing aside", node)
			}
			dir = filepath.Dir(logs[0])
			return nil
		}) {
			panic(ended{})
		}
		return dir
	}
	for i, flags := range [][]string{nil, {"--log", filepath.Join(asideAt(witness), "log")}} {
		out := s.path(fmt.Sprint("salvaged-", i))
		err := s.Operate(append([]string{"salvage", asideAt(primary), out}, flags...)...)
		log, _ := os.ReadFile(filepath.Join(out, "log"))
		missing := slices.DeleteFunc(slices.Clone(saved), func(write string) bool { return strings.Contains(string(log), write) })
		s.Claim(salvageHasAll, err == nil && len(missing) == 0, "%v, and it lacks %v", err, missing)
	}
}

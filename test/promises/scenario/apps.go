package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	givesWay     = Promise{"a primary that cannot run the app gives way", 56}
	outsideStays = Promise{"data outside the state outlasts a rest, a move, a drain and a deploy", 83}
	newestCounts = Promise{"of several tokens, whoever was given them, the newest counts", 88}
	withOutbound = Promise{"readers answer for an app that may call the outside, and does not", 90}

	sessionLevels = []string{"sequential", "causal", "read-your-writes", "monotonic-reads", "monotonic-writes", "writes-follow-reads"}
)

// appScenarios are about what an app may do, and what its spec may leave unsaid or get wrong.
func appScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	bare := Service{F: 1, Level: record.Linearizable, Env: map[string]string{"MEANS": "1", "CACHE": "1", "PIDFILE": "1"},
		More: map[string]any{"f": nil, "consistency": nil, "readers": nil, "health": nil, "placement": nil}}
	varied := Service{F: 1, Level: record.Session, Readers: "live", Env: map[string]string{"MEANS": "1"}, MayLoseReaders: true}
	posing := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, Env: map[string]string{"POSE": "1"}}
	named := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, Levels: sessionLevels}
	return []Scenario{
		{Name: "levels", About: "the other names of the session level, and several tokens at once, at a site that is cut off", Nodes: 3, Service: named, Play: levels},
		{Name: "callers", About: "deploys change what tells callers apart, amid retries and failovers", Nodes: 3, Service: plain, Play: callers},
		{Name: "outbound", About: "a release may call the outside, while the last one's readers still run", Nodes: 3, Service: named, Play: func(s *Stage) {
			s.Murmur()
			s.Wait(2 * time.Second)
			s.Service.More, s.Service.MayLoseReaders = map[string]any{"outbound": true}, true
			if s.Deploy() == nil { // To refuse such a spec is safe too.
				s.Claim(withOutbound, s.Poll(20*time.Second, s.askReaders) == nil, "none did")
			}
		}},
		{Name: "defaults", About: "an app with a cache stores by ten means, under a spec that leaves all it can unsaid", Nodes: 3, Service: bare, Play: loseEachWay},
		{Name: "means", About: "the same means with no cache, under live readers", Nodes: 3, Service: varied, Play: loseEachWay},
		{Name: "posing", About: "every answer poses as Driftwell's, and every request has its fields, through a partition and a lost disk", Nodes: 3, Service: posing, Play: pose},
		{Name: "unfit-primary", About: "the app dies at a primary that can start no container", Nodes: 3, Service: plain, Play: unfitPrimary},
		{Name: "outside-state", About: "two apps keep all or some of their data outside the state, and are idle, moved, drained and deployed", Nodes: 4, Service: plain, Play: outsideState},
	}
}

func loseEachWay(s *Stage) {
	s.Murmur()
	for _, verb := range []string{"power-off", "wipe", "kill"} {
		s.Wait(s.Between(time.Second, 2*time.Second))
		s.Strike(verb, s.Primary())
		s.Wait(2 * time.Second)
		s.Recover()
		s.MoveCalmly(s.Shuffled(s.Others(s.Primary()))[0])
	}
	s.Strike("power-off", s.Names()...)
}

// pose leaves most of its verdict to the rules, which a false token, replay or refusal would break.
func pose(s *Stage) {
	header := http.Header{"Cache-Control": {"max-stale"}, "Prefer": {"respond-async"}, "X-Http-Method-Override": {"GET"}, "X-Original-Url": {"/read/eventual"}}
	for _, name := range []string{"Consistency", "Replication", "Asks-Streams", "No-Streams", "Inherited-Key", "Opens-Websocket", "Outcome", "Proposal", "Queued", "Runs-Alone", "Skips-Reader", "Takes-Stream"} {
		header["Driftwell-"+name] = []string{"1", "eventual", "off"}
	}
	s.WriteHeader = header // A retry without them would be another caller's.
	heard := func(a *record.Attempt, h http.Header) {
		s.Claim(cannotPose, !strings.Contains(fmt.Sprint(h), chain.Posed), "(%v) has %v", a, h)
	}
	for _, role := range []load.Role{
		load.Awkward(record.Session), load.Writer(record.Linearizable, chain.Order{}, chain.Order{Shape: chain.Events}), load.Browser,
		load.Reader(record.Linearizable, record.Session, record.Bounded), load.Queuer(chain.Order{}, "always", "fallback"),
		load.Talker(record.Session), load.Watcher(record.Session),
	} {
		s.Play(3, 80*ms, func(ctx context.Context, c *load.Client) {
			c.Header, c.Heard = header, heard
			role(ctx, c)
		})
	}
	s.Wait(2 * time.Second)
	s.Isolate(s.Members().Voters("backup"))
	s.Wait(3 * time.Second)
	s.Recover()
	s.Wait(time.Second)
	s.Strike("wipe", s.Primary())
	s.Wait(2 * time.Second)
}

func unfitPrimary(s *Stage) {
	s.Bustle()
	s.Wait(2 * time.Second)
	old := s.Primary()
	dir := filepath.Join(s.Node(old).Dir, "containers")
	s.begin("no container can start", nil, func() { s.Must(errors.Join(os.Remove(dir), os.Rename(dir+".gone", dir))) })
	s.Must(errors.Join(os.Rename(dir, dir+".gone"), os.WriteFile(dir, nil, 0o600)))
	c := s.NewClient()
	c.Send(c.NewRequest(chain.Order{Shape: chain.Crash}))
	s.Await(givesWay, recoveryBound, func() error {
		if s.Primary() == old {
			return s.explain(errors.New("it is still the primary"))
		}
		return s.Probe()
	})
}

// outsideState demands that the files outlast a rest, a move, a drain and a deploy of the same image.
func outsideState(s *Stage) {
	s.Murmur()
	for name, state := range map[string]string{"all": "/elsewhere", "some": "/data"} {
		spec := map[string]any{"name": name, "state": state, "sleep": "1s", "placement": "auto"}
		s.Must(s.Operate("deploy", s.specFile(spec), "--primary", "d"))
		saved := s.askOf(name, "POST", "/stray", "")
		isKept := func(after string) {
			a := s.askOf(name, "GET", "/stray", "")
			isThere := saved.Status == 200 && a.Status == 200
			s.Claim(outsideStays, isThere, "%s, after %s: (%v) (%v)", name, after, saved, a)
		}
		s.Wait(5 * time.Second)
		isKept("a rest")
		s.Must(s.Operate("move", name, "--primary", "a"))
		isKept("a move")
		spec["staleness"] = "3s"
		s.Must(s.Operate("deploy", s.specFile(spec)))
		isKept("a deploy")
		s.Must(s.Operate("node", "drain", "a-1"))
		isKept("a drain")
		s.Must(s.Operate("node", "drain", "--undo", "a-1"))
		s.Must(s.Operate("delete", name, "--yes"))
	}
}

// levels reads under each other name of the session level, and with tokens that another client has handed over.
func levels(s *Stage) {
	s.Murmur()
	s.Play(6, 50*ms, func(_ context.Context, c *load.Client) {
		c.Write(c.NewRequest(chain.Order{}))
		c.ReadPath(record.Session, "/read/"+sessionLevels[rand.N(len(sessionLevels))])
	})
	backup := s.Members().Voters("backup")
	c := s.NewClient(s.Others(backup...)...)
	c.Patience = load.Patient
	older := c.Write(c.NewRequest(chain.Order{}))
	s.Wait(2 * time.Second)
	s.Isolate(backup)
	s.GoesOn(backup...)
	newer := c.Write(c.NewRequest(chain.Order{}))
	for _, level := range sessionLevels {
		ask := func(tokens ...string) *record.Attempt {
			c := s.NewClient(backup...)
			c.Patience, c.Header = time.Second, http.Header{"Driftwell-Session": tokens}
			return c.ReadPath(record.Session, "/read/"+level)
		}
		s.Await(servesLocally, 10*time.Second, func() error {
			if a := ask(older.Token); a.View == nil {
				return fmt.Errorf("%s: (%v)", level, a)
			}
			return nil
		})
		for _, tokens := range [][]string{{older.Token + ", " + newer.Token}, {newer.Token + "," + older.Token}, {older.Token, newer.Token}} {
			a := ask(tokens...)
			s.Claim(newestCounts, a.View == nil || a.View.Length >= newer.View.Length, "%s: (%v) misses (%v)", level, a, newer)
		}
	}
}

// callers leaves its verdict to the rules on retries, and on keys that are another's.
func callers(s *Stage) {
	s.Murmur()
	for _, caller := range [][]string{{"cookie:login"}, {"X-Account", "cookie:other"}, nil} {
		s.Wait(2 * time.Second)
		s.Service.More = nil
		if caller != nil {
			s.Service.More = map[string]any{"idempotency": map[string]any{"caller": caller}}
		}
		s.Await(deploysAreTrue, recoveryBound, s.Deploy)
		s.Wait(time.Second)
		s.Strike("power-off", s.Primary())
		s.Recover()
	}
}

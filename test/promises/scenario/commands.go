package scenario

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	staysHome    = Promise{"data and log stay within the spec's sites", 15}
	checkIsTrue  = Promise{"check passes a fit app, and turns down a cache under live readers", 64}
	deployKeeps  = Promise{"no deploy deletes data", 64}
	drainShows   = Promise{"the health check of a node that is drained fails", 35}
	drainEmpties = Promise{"a node that has been drained is no member", 85}
	rollsBack    = Promise{"rollback succeeds", 82}
)

func commandScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	confined := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, More: map[string]any{"sites": []string{"a", "b", "c"}, "placement": "auto"}}
	return []Scenario{
		{Name: "sites", About: "demand, queued writes, commands and a lost member all pull the data out of its sites", Nodes: 5, Service: confined, Play: sites},
		{Name: "drain", About: "the primary's node is drained, and then lost together with another", Nodes: 5, Service: plain, Play: drainNode},
		{Name: "commands", About: "check, rollback, and deploys with a wrong state", Nodes: 3, Service: plain, Play: commands},
	}
}

func sites(s *Stage) {
	outside := []string{"d-1", "e-1"}
	order, mark := marked()
	s.Bustle()
	s.Play(4, 50*ms, load.Writer(record.Session, order), outside...)
	s.Play(2, 50*ms, load.Queuer(order, "always", "fallback"), outside...)
	look := func() {
		for _, m := range s.Members().Members {
			s.Claim(staysHome, !slices.Contains(outside, m.Node), "%s is a %s", m.Node, m.Role)
		}
		s.Claim(staysHome, !s.hasMark(mark, outside...), "a write's body is on a disk outside")
	}
	s.Claim(staysHome, s.Move("d-1") != nil, "a move to d succeeded")
	s.Claim(staysHome, s.Operate("copy", "add", serviceName, "--site", "e") != nil, "a copy was added at e")
	s.Cut(outside, s.Others(outside...))
	s.Wait(5 * time.Second)
	look()
	s.Recover()
	s.Strike("wipe", s.Primary())
	for range 9 { // for longer than a repair waits
		s.Wait(5 * time.Second)
		look()
	}
	if !s.hasMark(mark, s.Others(outside...)...) {
		s.Must(fmt.Errorf("%s is on no disk at all, so its absence outside proves nothing", mark))
	}
}

func drainNode(s *Stage) {
	s.Bustle()
	s.Wait(2 * time.Second)
	node := s.Primary()
	drained := make(chan error, 1)
	go func() { drained <- s.Operate("node", "drain", node) }()
	s.Await(drainShows, 3*time.Second, func() error { return s.expect([]string{node}, "GET", "/.driftwell/health", 503, "draining", nil) })
	err := <-drained
	status := s.Members()
	s.Claim(drainEmpties, err == nil && !slices.Contains(status.Voters(), node), "%v, and then %+v", err, status)
	s.Strike("wipe", node, status.Primary.Node)
	s.GoesOn(node, status.Primary.Node)
}

func commands(s *Stage) {
	requests := s.path("requests.yaml")
	s.Must(os.WriteFile(requests, []byte(`[{request: POST /write, headers: {X-Attempt: "a{n}"}, body: '{"Write": "w{n}"}'}, {request: GET /read/eventual}]`), 0o644))
	for readers, exit := range map[string]int{"none": 0, "live": 1} {
		result := s.Run("check", s.specFile(map[string]any{"readers": readers, "env": map[string]string{"CACHE": "1"}}), "--requests", requests)
		s.Claim(checkIsTrue, result.Exit == exit, "with readers: %s it exits %d: %s%s", readers, result.Exit, result.Stdout, result.Stderr)
	}

	s.Murmur()
	s.Must(s.Operate("deploy", s.specFile(map[string]any{"staleness": "500ms"})))
	err := s.Operate("rollback", serviceName)
	s.Claim(rollsBack, err == nil, "%v", err)
	s.Claim(deployKeeps, s.Operate("deploy", s.specFile(map[string]any{"state": "/elsewhere"})) != nil, "a release was started on an empty store")
	s.Claim(deployKeeps, s.Operate("deploy", s.specFile(nil), "--import", s.path("cluster/logs")) != nil, "an import was taken over the state")

}

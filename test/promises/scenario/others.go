package scenario

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	healthFails      = Promise{"the health check of a node that is cut off fails", 35}
	servesLocally    = Promise{"a site that is cut off serves the weak levels", 50}
	relays           = Promise{"a gateway that has lost only the primary goes round", 55}
	catalogMends     = Promise{"a catalog that has lost its data is rebuilt", 51}
	repairs          = Promise{"a member that is lost for good is replaced", 48}
	stopIsUnseen     = Promise{"a clean stop fails no client that follows the health check", 54}
	waitsForOperator = Promise{"with more than f disks lost, the service refuses", 11}
	recovers         = Promise{"recover succeeds", 64}
	refusesBadly     = Promise{"bad requests get their documented errors", 34}
	cannotPose       = Promise{"an app cannot pose as Driftwell", 36}
)

func otherScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	return []Scenario{
		{Name: "catalog-lost", About: "the catalog loses all its data, amid failovers and a blackout", Nodes: 4, Service: live, Play: catalogLost},
		{Name: "repair", About: "two primaries in turn are lost for good", Nodes: 5, Service: live, Play: repair},
		{Name: "rolling-restart", About: "each node is stopped and started, as for an upgrade", Nodes: 3, Service: live, Play: rollingRestart},
		{Name: "recover", About: "two of three disks are lost, and an operator recovers from the primary's", Nodes: 3, Service: live, Play: recoverFromPrimary},
		{Name: "cut-off", About: "a site with a copy loses the primary, and then everybody", Nodes: 3, Service: live, Play: cutOff},
		{Name: "http", About: "forged tokens, unknown hosts, large bodies, and an app that poses as Driftwell", Nodes: 3, Service: live, Play: badRequests},
		{Name: "beyond-f", About: "all disks go back in time, which the check must notice", Nodes: 3, Service: live, MustBreak: []int{1, 3, 16}, Play: func(s *Stage) {
			s.Murmur()
			s.Do("save-disk", s.Names()...)
			s.Wait(3 * time.Second)
			s.Strike("restore-disk", s.Names()...)
		}},
	}
}

func catalogLost(s *Stage) {
	s.Bustle()
	for _, victims := range []func() []string{func() []string { return []string{s.Primary()} }, s.Names} {
		s.Wait(2 * time.Second)
		victims := victims()
		s.Strike("kill", cluster.Catalog)
		s.Must(s.WipeCatalog())
		s.Strike("power-off", victims...)
		s.Do("start", victims...)
		if len(victims) > 1 { // A whole group that restarts may wait for a catalog, but an empty one must do.
			s.Do("start", cluster.Catalog)
		}
		s.GoesOn()
		s.Recover()
		s.Await(catalogMends, recoveryBound, s.Deploy)
		s.MoveCalmly(s.Shuffled(s.Others(s.Primary()))[0])
	}
}

func repair(s *Stage) {
	s.Murmur()
	var lost []string
	for range 2 {
		s.Wait(2 * time.Second)
		lost = append(lost, s.Primary())
		s.Strike("wipe", lost[len(lost)-1])
		s.GoesOn(lost...)
		if !s.Await(repairs, redundancyBound, s.redundancy) {
			return
		}
	}
}

func rollingRestart(s *Stage) {
	for _, node := range slices.Concat(s.Names(), s.Names(), s.Names()) {
		stop := s.Play(12, 20*ms, func(_ context.Context, c *load.Client) {
			c.Patience = load.Patient
			r := c.NewRequest(chain.Order{PauseMillis: 2})
			r.Keyless = true
			for _, a := range []*record.Attempt{c.Send(r), c.Read(record.Session), c.Read(record.Linearizable)} {
				s.Claim(stopIsUnseen, a.View != nil, "(%v) %s", a, a.Body)
			}
		}, s.Others(node)...)
		stopNear := s.Play(4, 20*ms, func(_ context.Context, c *load.Client) {
			asked := s.recorder.Now()
			if s.expect(c.Nodes, "GET", "/.driftwell/health", 200, "", nil) != nil {
				return
			}
			c.Patience = load.Patient
			r := c.NewRequest(chain.Order{PauseMillis: 2})
			r.Keyless = true
			// A client that is slower than half of the node's --drain has not followed the health check.
			if a := c.Send(r); a.Start-asked < 500*ms {
				s.Claim(stopIsUnseen, a.View != nil, "(%v) %s", a, a.Body)
			}
		}, node)
		s.Wait(500 * ms)
		s.Strike("stop", node)
		stopNear()
		s.Heal()
		err := s.Operate("nodes", "--wait")
		s.Claim(isRedundant, err == nil, "%v", err)
		stop()
	}
}

func recoverFromPrimary(s *Stage) {
	s.Murmur()
	s.Wait(3 * time.Second)
	s.Strike("wipe", s.Others(s.Primary())...)
	s.Heal()
	s.Wait(5 * time.Second)
	s.Claim(waitsForOperator, s.Probe() != nil, "it went on by itself")
	s.Await(recovers, recoveryBound, func() error { return s.Operate("recover", serviceName, "--yes") })
}

func cutOff(s *Stage) {
	s.Murmur()
	s.Wait(3 * time.Second)
	status := s.Members()
	backup := status.Voters("backup")[:1]
	s.Cut(backup, []string{status.Primary.Node})
	s.Await(relays, failoverBound, func() error { return s.Probe(backup...) })
	s.Wait(3 * time.Second)
	s.Recover()

	for _, role := range []string{"backup", "primary"} {
		s.Wait(3 * time.Second)
		node := s.Members().Voters(role)[:1]
		s.Isolate(node)
		s.Await(healthFails, 1500*ms, func() error { return s.expect(node, "GET", "/.driftwell/health", 503, "isolated", nil) })
		s.Wait(3 * time.Second)
		for range 5 {
			for _, level := range []string{record.Eventual, record.Session} {
				c := s.NewClient(node...)
				c.Patience = load.Patient
				a := c.Read(level)
				s.Claim(servesLocally, a.View != nil, "(%v), at the %s's site", a, role)
			}
			s.Wait(time.Second)
		}
		s.Recover()
	}
}

// expect sends a request that is not recorded, after change has had it, and fails unless it gets the status and code.
func (s *Stage) expect(nodes []string, method, path string, status int, code string, change func(*http.Request)) error {
	c := s.NewClient(nodes...)
	c.Patience = 10 * time.Second
	a := c.Begin(record.Read)
	var body []byte
	if status == http.StatusRequestEntityTooLarge {
		body = bytes.Repeat([]byte{' '}, 17<<20)
	}
	req := c.Request(a, method, path, body)
	if change != nil {
		change(req)
	}
	c.Fetch(a, req)
	if a.Status != status || a.Code != code || a.Replayed {
		return fmt.Errorf("%s %s: want %d %q, got (%v)", method, path, status, code, a)
	}
	return nil
}

func badRequests(s *Stage) {
	s.Murmur()
	c := s.NewClient()
	token := c.Write(c.NewRequest(chain.Order{})).Token
	header := func(pairs ...string) func(*http.Request) {
		return func(r *http.Request) {
			for i := 0; i < len(pairs); i += 2 {
				r.Header.Add(pairs[i], pairs[i+1])
			}
		}
	}
	for _, node := range s.Names() {
		check := func(p Promise, method, path string, status int, code string, change func(*http.Request)) {
			err := s.expect([]string{node}, method, path, status, code, change)
			s.Claim(p, err == nil, "%v", err)
		}
		for i := range len(token) - 1 { // The last character may have bits that mean nothing.
			forged := []byte(token)
			forged[i] = 'A'
			if token[i] == 'A' {
				forged[i] = 'B'
			}
			check(refusesBadly, "GET", "/read/session", 400, "forged-token", header("Driftwell-Session", string(forged)))
		}
		check(refusesBadly, "GET", "/read/session", 404, "unknown-service", func(r *http.Request) { r.Host = "nobody" })
		check(refusesBadly, "POST", "/write", 413, "body-too-large", nil)
		check(refusesBadly, "POST", "/write", 400, "bad-request", header("Idempotency-Key", "one", "Idempotency-Key", "two"))
		check(refusesBadly, "CONNECT", "/socket", 501, "unsupported-protocol", nil)
		check(cannotPose, "GET", "/pose", 503, "", nil)
	}
	s.Wait(3 * time.Second)
}

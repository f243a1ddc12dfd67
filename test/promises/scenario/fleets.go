package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	votersAreApart  = Promise{"no two voters are at one site", 92}
	redundantIsTrue = Promise{"a service that is said to be redundant outlives the loss of a member", 60}
)

// fleetScenarios have what a real cluster has and the other storms lack: sites of several nodes, neighbours,
// tenants, releases that differ, and faults that do not wait for each other.
func fleetScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	tenant, shortLog := live, live
	tenant.Tenant = "acme"
	shortLog.More = map[string]any{"limits": map[string]string{"request_timeout": "10s", "body": "16MiB", "log": "16MiB"}}
	linearizable := Service{F: 1, Level: record.Linearizable, Readers: "live", Locks: true, More: map[string]any{"placement": "auto"}}
	plain := Service{F: 1, Level: record.Linearizable}
	twoLost := live
	twoLost.F = 2
	return []Scenario{
		{Name: "storm-sites", About: "every fault at a whole site of two nodes, often while one of them is drained", Nodes: 8, NodesAtSite: 2, Service: live, Play: stormOfSites},
		{Name: "vote-passes", About: "a site is lost at the moment when a drain has given it two voters",
			Nodes: 6, NodesAtSite: 2, Topology: map[string]any{"rtt_ms": farApart}, Service: plain, Play: votePasses},
		{Name: "queue-sites", About: "a holder is lost or drained beside another node at its site, and then a whole site loses its disks", Nodes: 10, NodesAtSite: 2, Service: plain, Play: queueSites},
		{Name: "recover-site", About: "as recover-alone, with two nodes at the site that is left", Nodes: 6, NodesAtSite: 2, Service: plain, Play: recoverAlone},
		{Name: "extra-voter", About: "without the catalog two voters in turn are lost, and then a third if status says redundant", Nodes: 5, Service: plain, Play: extraVoter},
		{Name: "storm-neighbours", About: "every fault at a tenant's service, while neighbours are deployed, written to and deleted", Nodes: 4, Service: tenant, Play: stormOfNeighbours},
		{Name: "storm-releases", About: "every fault, with releases that change the readers, the grace, sleep and the rest", Nodes: 4, Service: live, Play: stormOfReleases},
		{Name: "overlaps", About: "faults that lose no disk overlap at any number of nodes, amid moves, on uneven links and with a short log", Nodes: 5, Service: shortLog, Play: func(s *Stage) {
			overlaps(s, s.Names(), "kill", "power-off", "power-off", "pause")
		}},
		{Name: "overlaps-wide", About: "the same at linearizable, and disks and single members of the catalog fail too", Nodes: 5, Service: linearizable, Play: wideOverlaps},
		{Name: "overlaps-f2", About: "the same with f=2", Nodes: 6, Service: twoLost, Play: wideOverlaps},
	}
}

// atSitesOf lists the nodes, and then the others at their sites.
func (s *Stage) atSitesOf(nodes ...string) []string {
	return slices.Concat(nodes, slices.DeleteFunc(s.Others(nodes...), func(other string) bool {
		return !slices.ContainsFunc(nodes, func(node string) bool { return cluster.Site(node) == cluster.Site(other) })
	}))
}

func stormOfSites(s *Stage) {
	s.Bustle()
	drained := ""
	s.operation = func(victims []string) func() error {
		voters := s.Members().Voters()
		for _, voter := range voters {
			s.Claim(votersAreApart, !slices.ContainsFunc(s.atSitesOf(voter)[1:], func(node string) bool { return slices.Contains(voters, node) }), "the voters are %v", voters)
		}
		if drained != "" {
			s.Must(s.Poll(recoveryBound, func() error { return s.Operate("node", "drain", "--undo", drained) }))
			drained = ""
		}
		if s.Rand.IntN(2) == 0 {
			return s.drawOperation(victims)
		}
		node := s.Shuffled(append(voters, victims[0]))[0]
		drained = node
		return func() error { return s.Operate("node", "drain", node) }
	}
	s.Storm(func() {})
}

func votePasses(s *Stage) {
	const unvoted = "(demoted|removed)"
	s.Murmur()
	met := false
	for _, role := range []string{"witness", "backup", "primary"} {
		node := s.Members().Voters(role)[0]
		site := s.atSitesOf(node)
		machines, err := s.Look()
		s.Must(err)
		promoted, demoted := s.countEvents("promoted", serviceName), s.countEvents(unvoted, serviceName)
		drained := make(chan bool, 1)
		go func() { drained <- s.Operate("node", "drain", node) == nil }()
		for len(drained) == 0 && s.countEvents("promoted", serviceName) == promoted {
			s.Wait(5 * ms)
		}
		for _, name := range site { // A command would be too late.
			s.Must(machines.Node(name).Freeze())
		}
		met = met || len(drained) == 0 && s.countEvents(unvoted, serviceName) == demoted
		s.Strike("power-off", site...)
		s.GoesOn(site...)
		s.Heal()
		<-drained
		s.Must(s.Poll(recoveryBound, func() error { return s.Operate("node", "drain", "--undo", node) }))
		s.Recover()
	}
	s.Meets(met, "a site that had two voters")
}

func queueSites(s *Stage) {
	for _, round := range []struct {
		first func()
		lost  string
	}{
		{func() { s.Must(s.Operate("node", "drain", "d-1")) }, "e-1"},
		{func() { s.Strike("wipe", "d-1") }, "e-1"},
		{func() { s.Strike("wipe", s.holderAt("e-1")) }, "d-1"},
	} {
		s.rest()
		s.Strike("power-off", s.atSitesOf("a-1", "b-1", "c-1")...)
		s.Wait(2 * time.Second)
		c := s.NewClient("d-1")
		c.Patience = load.Patient
		for range 30 {
			r := c.NewRequest(chain.Order{})
			r.Path = "/queue/always"
			a := c.Write(r)
			s.Claim(holdersAccept, a.Queued, "(%v)", a)
		}
		round.first()
		s.Wait(15 * time.Second) // The documents give 3 s for a repair.
		s.Strike("wipe", s.atSitesOf(round.lost)...)
		s.Heal()
		s.Must(s.Poll(recoveryBound, func() error { return s.Operate("node", "drain", "--undo", "d-1") }))
		s.Recover()
		s.resume()
		s.Await(everythingEnds, recoveryBound, s.readQueue)
		s.claimDelivered(0)
	}
}

// holderAt returns one of the nodes at a node's site at which writes wait.
func (s *Stage) holderAt(node string) string {
	var queue struct{ Waiting []struct{ Holders []string } }
	s.Must(json.Unmarshal([]byte(s.Run("queue", serviceName, "--json").Stdout), &queue))
	for _, write := range queue.Waiting {
		if i := slices.IndexFunc(write.Holders, func(holder string) bool { return cluster.Site(holder) == cluster.Site(node) }); i >= 0 {
			return write.Holders[i]
		}
	}
	panic(ended{errNoControl})
}

func extraVoter(s *Stage) {
	s.Murmur()
	s.Wait(3 * time.Second)
	status := s.Members()
	lost := slices.Concat(status.Voters("witness"), status.Voters("backup"))
	s.Strike("kill", cluster.Catalog)
	for _, node := range lost {
		s.Strike("power-off", node)
		s.Wait(5 * time.Second)
		if s.Poll(redundancyBound, s.redundancy) != nil {
			return // A repair may wait for the catalog.
		}
		s.Wait(5 * time.Second)
	}
	third := slices.DeleteFunc(s.Members().Voters("witness", "backup"), func(node string) bool { return slices.Contains(lost, node) })[0]
	s.Strike("power-off", third)
	s.Await(redundantIsTrue, failoverBound, func() error { return s.explain(s.Probe(s.Others(append(lost, third)...)...)) })
}

// stormOfNeighbours has the nodes purge the log and the queue that the service shares with those which are deleted.
func stormOfNeighbours(s *Stage) {
	s.Bustle()
	spec := s.specFile(map[string]any{"name": "neighbour"})
	order := fmt.Sprintf(`{"Write": "w", "Padding": %q}`, strings.Repeat("x", 50<<10))
	s.Play(1, 500*ms, func(_ context.Context, c *load.Client) {
		s.Run("deploy", spec, "--primary", cluster.Site(c.Nodes[rand.N(len(c.Nodes))]))
		for _, path := range []string{"/write", "/queue/always", "/write", "/queue/always"} {
			a := c.Begin(record.Other)
			req := c.Request(a, "POST", path, []byte(order))
			req.Host = "neighbour"
			req.Header.Del("Driftwell-Session")
			c.Fetch(a, req)
		}
		s.Run("delete", "neighbour", "--yes", "--force")
	})
	s.Storm(func() {})
}

func stormOfReleases(s *Stage) {
	s.Bustle()
	s.operation = func([]string) func() error {
		s.Service.More = map[string]any{}
		for _, key := range []struct {
			name   string
			values []any
		}{
			{"readers", []any{"none", "snapshot", "live"}}, {"stop_grace", []any{nil, "1s"}}, {"sleep", []any{"never", "1s"}}, {"keep_alive", []any{false, true}},
			{"placement", []any{"auto", "manual"}}, {"copies", []any{2, 4}}, {"scratch", []any{nil, nil, []string{"tmp"}}},
			{"sites", []any{nil, []string{"a", "b", "c", "d"}}}, {"idempotency", []any{nil, map[string]string{"keys": "48h", "answers": "1h"}}},
		} {
			s.Service.More[key.name] = key.values[s.Rand.IntN(len(key.values))]
		}
		return s.Deploy
	}
	s.Storm(func() {})
	s.Recover()
	s.Service.More = nil
	s.Await(deploysAreTrue, recoveryBound, s.Deploy)
}

func wideOverlaps(s *Stage) {
	machines := s.Names()
	for _, member := range s.Catalog {
		machines = append(machines, member.Name)
	}
	overlaps(s, machines, "kill", "power-off", "power-off", "pause", "hang-disk", "fail-disk")
}

// overlaps keeps up to three of the machines struck, for two minutes. It claims no service meanwhile.
func overlaps(s *Stage, machines []string, blows ...string) {
	s.Bustle()
	s.Play(1, 200*ms, load.Uploader)
	s.Play(1, 3*time.Second, func(_ context.Context, c *load.Client) { _ = s.Move(c.Nodes[rand.N(len(c.Nodes))]) })
	s.begin("overlapping faults", s.Names(), s.mendLinks)
	var struck []string
	verbs := map[string]string{}
	cure := func() {
		s.Logf("cured %s", struck[0])
		for _, verb := range cures[verbs[struck[0]]] {
			s.Do(verb, struck[0])
		}
		struck = struck[1:]
	}
	for until := time.Now().Add(2 * time.Minute); time.Now().Before(until); s.Wait(s.Between(0, 1500*ms)) {
		pair := s.Shuffled(s.Names())
		switch s.Rand.IntN(8) {
		case 0:
			s.Logf("slow %v", pair[:2])
			s.Must(s.Dev("slow", pair[0], pair[1], "--delay", s.Between(0, 150*ms).String(), "--jitter", s.Between(0, 300*ms).String()))
		case 1:
			s.Logf("cut %v", pair[:2])
			s.Must(s.Dev("cut", append([]string{"--one-way"}[:s.Rand.IntN(2)], pair[:2]...)...))
		case 2:
			s.Logf("links mended")
			s.mendLinks()
		case 3, 4:
			if len(struck) < 3 {
				node := slices.DeleteFunc(s.Shuffled(machines), func(machine string) bool { return slices.Contains(struck, machine) })[0]
				verbs[node], struck = blows[s.Rand.IntN(len(blows))], append(struck, node)
				if strings.HasSuffix(verbs[node], "-disk") && !slices.Contains(s.Names(), node) { // The catalog has no disks of its own.
					verbs[node] = "power-off"
				}
				s.Logf("%s %s", verbs[node], node)
				s.Do(verbs[node], node)
				break
			}
			fallthrough
		default:
			if len(struck) > 0 {
				cure()
			}
		}
	}
	for len(struck) > 0 {
		cure()
	}
}

package scenario

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	clientsAreApart = Promise{"one service's clients do not shut out another's", 66}
	tenantsAreApart = Promise{"a tenant cannot see or change another's service", 67}
	roomIsLeft      = Promise{"a tenant that fills a disk stops no other's writes", 68}
	tokenIsVoid     = Promise{"a token that is revoked or made up is refused", 69}
	machineIsOut    = Promise{"a revoked machine takes no further part", 69}
	secretIsKept    = Promise{"no command, log, backup or record has a secret", 70}
	namesStay       = Promise{"a name and a host stay with their owner", 87}
)

func securityScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	large := Service{F: 1, Level: record.Linearizable, BallastMiB: 256}
	hosted := Service{F: 1, Level: record.Linearizable, Tenant: victim,
		More: map[string]any{"hosts": []string{"chain.example"}}}
	return []Scenario{
		{Name: "hostile-client", About: "another service's clients send garbage, and thousands of requests that never end", Nodes: 3, Service: plain, Play: hostileClient},
		{Name: "hostile-tenant", About: "a tenant tries each command on another's service, and its token is revoked before the catalog is restored", Nodes: 3, Service: hosted, Play: hostileTenant},
		{Name: "greedy-tenant", About: "a tenant's small services grow beside a larger one, until the nodes' disks take no more", Nodes: 3, Service: large, Play: greedyTenant},
		{Name: "revoked-node", About: "the primary's machine is revoked, and goes on running", Nodes: 4, Service: plain, Play: revokedNode},
		{Name: "secrets", About: "an app prints its secret, and fails", Nodes: 3, Service: plain, Play: secrets},
	}
}

// tenant creates one, deploys a service of its name for it, and returns the flag that makes a command the tenant's.
func (s *Stage) tenant(name string, terms ...string) (as string) {
	config := s.path(name + ".config")
	s.Must(s.Run(append([]string{"tenant", "create", name}, terms...)...).Err())
	s.Must(s.Run("token", "create", name, "--output", config).Err())
	as = "--config=" + config
	s.Must(s.Run("deploy", s.specFile(map[string]any{"name": name, "hosts": []string{}}), "--primary", "a", as).Err())
	return as
}

func hostileClient(s *Stage) {
	s.tenant("other")
	s.Murmur()
	var conns []net.Conn
	defer func() {
		for _, conn := range conns {
			_ = conn.Close()
		}
	}()
	for range 500 {
		for _, text := range []string{
			"", "GET / HTTP/1.1\r\nHost: oth", "\x16\x03\x01" + rand.Text() + "\r\n\r\n",
			"POST /write HTTP/1.1\r\nHost: other\r\nContent-Length: 16000000\r\n\r\n{",
			"POST /write HTTP/1.1\r\nHost: other\r\nTransfer-Encoding: chunked\r\n\r\nffffffffffffffff\r\n",
			"GET / HTTP/1.1\r\nHost: other\r\n" + strings.Repeat("X: y\r\n", 1000),
		} {
			conns = append(conns, s.dial("a-1", text))
		}
	}
	for range 10 {
		s.Await(clientsAreApart, 10*time.Second, func() error { return s.Probe("a-1") })
		s.Wait(500 * ms)
	}
}

func hostileTenant(s *Stage) {
	as := s.tenant("evil")
	s.Murmur()
	s.tryEveryCommand(as)
	claimNames := func() {
		for _, name := range []string{serviceName, "evil"} { // The spec has the other's host.
			s.Claim(namesStay, s.Run(as, "deploy", s.specFile(map[string]any{"name": name})).Exit != 0, "the tenant deployed %s, with the other's host", name)
		}
	}
	claimNames()

	config, err := os.ReadFile(s.Config())
	s.Must(errors.Join(err, os.WriteFile(s.path("forged.config"), regexp.MustCompile(`(?m)^token: `).ReplaceAll(config, []byte("token: A")), 0o600)))
	s.Claim(tokenIsVoid, s.Run("--config", s.path("forged.config"), "list").Exit != 0, "a token that was made up works")

	s.Do("stop", cluster.Catalog)
	s.Must(s.SaveCatalog())
	s.Do("start", cluster.Catalog)
	var tokens []struct{ ID string }
	s.Must(s.Poll(recoveryBound, func() error { return s.Run("token", "list", "evil", "--json").Decode(&tokens) }))
	config, err = os.ReadFile(s.path("evil.config")) // From here on it asks only a-1.
	s.Must(errors.Join(err, os.WriteFile(s.path("evil.config"), regexp.MustCompile(`(?m)^ *- node: [^a].*\n *address: .*\n`).ReplaceAll(config, nil), 0o600)))
	works := func() error { return s.Run(as, "status", "evil", "--trust", "a-1").Err() }
	s.Must(s.Poll(recoveryBound, works))
	s.Must(s.Poll(recoveryBound, func() error { return s.Run("token", "revoke", "evil", tokens[0].ID).Err() }))
	s.Claim(tokenIsVoid, works() != nil, "a revoked token works")
	s.Strike("kill", cluster.Catalog)
	s.Must(s.RestoreCatalog())
	s.Recover()
	s.Wait(10 * time.Second)
	s.Strike("wipe", "a-1") // It must now learn of the revocation from the others.
	s.Recover()
	s.Claim(tokenIsVoid, s.Poll(5*time.Second, works) != nil, "a revoked token works again after the catalog was restored")
	claimed := s.Run("deploy", s.specFile(map[string]any{"name": "third"}))
	s.Claim(namesStay, claimed.Exit != 0, "another service took the host after the catalog was restored")
}

func greedyTenant(s *Stage) {
	as, services := s.tenant("greedy"), []string{"greedy"}
	for i := range 4 {
		services = append(services, fmt.Sprint("greedy-", i))
		s.Must(s.Run(as, "deploy", s.specFile(map[string]any{"name": services[i+1]}), "--primary", "a").Err())
	}
	s.Murmur()
	for _, node := range s.Names() { // so that little need be written
		s.Must(s.Dev("fill-disk", node, "--leave", "440MiB"))
	}
	s.begin("a tenant fills the disks", nil, func() { s.Do("free-disk", s.Names()...) })
	for turn, refused := 0, 0; turn < 15 && refused < len(services); turn++ {
		refused = 0
		for _, service := range services {
			if s.askOf(service, "POST", "/fill?mib=6", "").Status != 200 {
				refused++
			}
		}
		s.Logf("%d of the tenant's services are refused", refused)
		s.Wait(1200 * ms)
	}
	s.Wait(3 * time.Second)
	s.Await(roomIsLeft, failoverBound, func() error { return s.explain(s.Probe()) })
}

func revokedNode(s *Stage) {
	node := s.Primary()
	stop := s.Play(8, 30*ms, load.Awkward(record.Linearizable))
	s.Wait(3 * time.Second)
	s.begin("revoke", []string{node}, func() {})
	s.down[node] = true // It may end.
	s.Must(s.Operate("node", "revoke", node, "--yes"))
	s.GoesOn(node)
	s.Claim(machineIsOut, s.Poll(5*time.Second, func() error { return s.Probe(node) }) != nil, "its gateway still serves")
	order, mark := marked()
	c := s.NewClient(s.Others(node)...)
	c.Write(c.NewRequest(order))
	s.Await(repairs, redundancyBound, s.redundancy)
	s.Claim(machineIsOut, !s.hasMark(mark, node) && s.hasMark(mark, s.Others(node)...), "a later write is on its disk, or on no other")
	s.Claim(machineIsOut, !slices.Contains(s.Members().Voters(), node), "it still votes")
	stop()
	s.Forget(node)
	s.Nodes = slices.DeleteFunc(s.Nodes, func(m cluster.Machine) bool { return m.Name == node })
}

func secrets(s *Stage) {
	secret, file, backup := rand.Text(), s.path("secrets.env"), s.path("secret.backup")
	s.Must(os.WriteFile(file, []byte("SECRET="+secret+"\n"), 0o600))
	s.Murmur()
	planted := strings.Repeat(rand.Text(), 4) // so that it compresses
	s.Service.Env = map[string]string{"PLANTED": planted}
	s.Must(s.deploy(false, "--secrets", file))
	s.Strike("power-off", s.Primary())
	s.Recover()
	s.Must(s.Operate("backup", serviceName, backup))
	printed := ""
	for _, args := range [][]string{
		{"deploy", s.specFile(map[string]any{"port": 9, "limits": map[string]string{"start_timeout": "2s"}})}, // It fails, with the app's last output.
		{"logs", serviceName}, {"status", serviceName}, {"releases", serviceName}, {"secrets", "list", serviceName}, {"events"}, {"list"}, {"restore", backup, "--check"},
		{"export", serviceName, s.path("exported")},
	} {
		for _, flags := range [][]string{nil, {"--json"}} {
			result := s.Run(append(args, flags...)...)
			printed += result.Stdout + result.Stderr
			s.Claim(secretIsKept, !strings.Contains(result.Stdout+result.Stderr, secret), "%v shows it", args)
		}
	}
	if !strings.Contains(printed, "the secret is ") {
		s.Must(fmt.Errorf("no command showed the app's output: %.300s", printed))
	}
	holding := func(place, text string) []string {
		return slices.DeleteFunc(cluster.Files(place), func(path string) bool {
			return cluster.Holding(path, text) == nil && !strings.Contains(string(cluster.Unpacked(path)), text)
		})
	}
	archive := s.path("cluster/archive")
	s.Meets(len(holding(backup, planted)) > 0, "a value of the spec in the backup")
	s.Meets(len(cluster.Files(archive)) > 0, "an archive")
	places := []string{backup, s.path("exported"), archive}
	for _, machine := range slices.Concat(s.Nodes, s.Catalog) {
		places = append(places, machine.Dir, machine.Log)
	}
	for _, place := range places {
		found := holding(place, secret)
		s.Claim(secretIsKept, len(found) == 0, "it is in %v", found)
	}
}

package e2e_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// balanced is the clients of a load balancer, none of whom ignores the health check.
func balanced() load.Mix {
	mix := load.DefaultMix
	mix.Reckless = 0
	return mix
}

// expectNoFailure demands the app's answer, at the first attempt, for every ordinary request.
func expectNoFailure(t *testing.T, clients *rig.Load) {
	t.Helper()
	t.Log(clients.Check(check.Options{}).Summary)
	record, err := load.ReadFile(clients.Path)
	if err != nil {
		t.Fatal(err)
	}
	failed := slices.DeleteFunc(record.Attempts, func(a load.Attempt) bool { return !a.Traits.Has(load.Timed) || a.Succeeded() })
	if len(failed) > 0 {
		t.Errorf("%d attempts failed, beginning with %+v", len(failed), failed[:min(len(failed), 5)])
	}
}

func TestARollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	restartInTurn(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
}

func TestARollingRestartOnBusyHostsFailsNoRequest(t *testing.T) {
	t.Parallel()
	restartInTurn(t, onBusyHosts(rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo")))
}

func onBusyHosts(topology devcluster.Topology) devcluster.Topology {
	for i := range topology.Sites {
		topology.Sites[i].NoisePercent = 35
	}
	return topology
}

func restartInTurn(t *testing.T, topology devcluster.Topology) {
	c := rig.Up(t, topology)
	services := []*rig.Service{
		c.Deploy(rig.Quaystall(), "--primary", "london"),
		c.Deploy(rig.Quaystall().With(rig.Spec{"name": "sessions", "consistency": "session", "readers": "live", "placement": "auto"}), "--primary", "tokyo"),
	}
	var runs []*rig.Load
	for _, service := range services {
		runs = append(runs, service.Load(load.Config{Rate: 300, Mix: balanced()}))
	}
	for range 2 {
		for _, node := range c.Nodes() {
			for _, clients := range runs {
				clients.Writes(50)
				clients.Notef("restart %s", node.Name)
			}
			c.Must(c.Stop(t.Context(), node.Name))
			runs[0].Writes(50)
			c.Must(c.Start(t.Context(), node.Name))
			c.Run("nodes", "--wait")
		}
	}
	for i, clients := range runs {
		expectNoFailure(t, clients)
		services[i].Verify()
	}
}

func machineOf(c *rig.Cluster, name string) devcluster.Machine {
	nodes := c.Nodes()
	return nodes[slices.IndexFunc(nodes, func(m devcluster.Machine) bool { return m.Name == name })]
}

func listed(c *rig.Cluster, name string) bool {
	var nodes []admin.NodeStatus
	c.Must(c.TryJSON(&nodes, "nodes"))
	return slices.ContainsFunc(nodes, func(n admin.NodeStatus) bool { return n.Name == id.Node(name) })
}

func TestANodeJoinsRenewsAndIsRemoved(t *testing.T) {
	t.Parallel()
	c := rig.UpWith(t, devcluster.Options{
		Topology: rig.Sites(10*time.Millisecond, "london", "paris", "dublin", "oslo"),
		Extra:    devcluster.Extra{Flags: []string{"--certificate-lifetime", "15s"}},
	})
	oslo := machineOf(c, "oslo-1")
	c.Must(c.Wipe(t.Context(), oslo.Name))
	c.Must(os.RemoveAll(oslo.Credentials))
	line := strings.Fields(string(c.Run("node", "invite", oslo.Name, "--site", oslo.Site)))
	c.Run(append(line[1:], "--credentials", oslo.Credentials)...)
	if _, err := c.Try(append(line[1:], "--credentials", t.TempDir())...); err == nil || !strings.Contains(err.Error(), "has used the token") {
		t.Errorf("a second machine got %v", err)
	}
	first, err := pki.Load(oslo.Credentials)
	c.Must(err)
	c.Must(c.Start(t.Context(), oslo.Name))
	c.Run("nodes", "--wait")

	service := c.Deploy(rig.Quaystall(), "--primary", "oslo")
	clients := service.Load(load.Config{Rate: 200, Mix: balanced()})
	for time.Now().Before(first.Certificate().NotAfter) {
		clients.Writes(20)
	}
	// The restarted node shakes hands anew, which the first certificate could not.
	c.Must(c.Stop(t.Context(), "london-1"))
	c.Must(c.Start(t.Context(), "london-1"))
	c.Run("nodes", "--wait")

	c.Run("node", "remove", oslo.Name)
	clients.Writes(100)
	reported := service.AwaitRedundant()
	if listed(c, oslo.Name) || slices.ContainsFunc(reported.Members, func(m status.MemberStatus) bool { return m.Site == "oslo" }) {
		t.Errorf("the node is still listed, or a member: %+v", reported)
	}
	expectNoFailure(t, clients)
}

// admits reports whether a node's peer port takes a client, which in TLS 1.3 only a read shows.
func admits(address string, security *tls.Config) error {
	security.NextProtos = []string{"h2"}
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(rig.Patience)); err != nil {
		return err
	}
	if _, err := bufio.NewReader(conn).ReadString('\n'); err != nil { // the greeting
		return err
	}
	_, err = tls.Client(conn, security).Read(make([]byte, 1))
	return err
}

func TestARevokedPrimaryIsShutOutWithTheCatalogDown(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin", "oslo"))
	service := c.Deploy(rig.Quaystall(), "--primary", "oslo")
	clients := service.Load(load.Config{Rate: 300})
	stolen, err := credentials.LoadNode(machineOf(c, "oslo-1").Credentials)
	c.Must(err)
	others := c.Nodes()[:3]
	expectRefusals := func() {
		t.Helper()
		for _, node := range others {
			anonymous := stolen.ClientTLS(pki.Node, "")
			anonymous.GetClientCertificate = nil
			if err := admits(node.Peer, anonymous); err == nil || !strings.Contains(err.Error(), "certificate required") {
				t.Errorf("%s answered a peer without a certificate with %v", node.Name, err)
			}
			if err := admits(node.Peer, stolen.ClientTLS(pki.Node, "")); err == nil || !strings.Contains(err.Error(), "bad certificate") {
				t.Errorf("%s answered the revoked with %v", node.Name, err)
			}
		}
	}
	c.Must(admits(others[0].Peer, stolen.ClientTLS(pki.Node, "")))
	clients.Writes(100)

	c.Must(c.Kill(t.Context(), devcluster.Catalog))
	clients.Notef("revoke oslo-1")
	c.Run("node", "revoke", "oslo-1")
	expectRefusals()
	service.Await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && s.Primary.Node != "oslo-1" })
	clients.Writes(100)
	for _, node := range others {
		c.Must(c.PowerOff(t.Context(), node.Name))
		c.Must(c.Start(t.Context(), node.Name))
		c.Eventually(node.Name+" to be in touch", func() error { return expectPeers(c, node.Name, 2) })
	}
	expectRefusals()

	c.Must(c.Start(t.Context(), devcluster.Catalog))
	service.AwaitRedundant()
	c.Eventually("the catalog to turn the revoked node away", func() error {
		if log, err := os.ReadFile(machineOf(c, "oslo-1").Log); err != nil || !strings.Contains(string(log), "oslo-1 has been revoked") {
			return errors.New("its log does not say so")
		}
		return nil
	})
	clients.Writes(100)
	t.Log(clients.Check(check.Options{}).Summary)
	service.Verify()
}

func expectPeers(c *rig.Cluster, node string, want float64) error {
	if up := c.Metrics(node).Sum("driftwell_peer_up"); up != want {
		return fmt.Errorf("%v peers are up", up)
	}
	return nil
}

func TestANodeWhoseCertificateHasExpiredIsInvitedAgain(t *testing.T) {
	t.Parallel()
	c := rig.UpWith(t, devcluster.Options{
		Topology: rig.Sites(10*time.Millisecond, "london", "paris", "dublin", "oslo"),
		Extra:    devcluster.Extra{Flags: []string{"--certificate-lifetime", "15s"}},
	})
	oslo := machineOf(c, "oslo-1")
	join := func() {
		line := strings.Fields(string(c.Run("node", "invite", oslo.Name, "--site", oslo.Site)))
		c.Run(append(line[1:], "--credentials", oslo.Credentials)...)
		c.Must(c.Start(t.Context(), oslo.Name))
		c.Run("nodes", "--wait")
	}
	c.Must(c.Stop(t.Context(), oslo.Name))
	c.Must(os.RemoveAll(oslo.Credentials))
	join()
	service := c.Deploy(rig.Quaystall(), "--primary", "oslo")
	clients := service.Load(load.Config{Rate: 100, Mix: balanced()})
	clients.Writes(20)

	c.Must(c.Stop(t.Context(), oslo.Name))
	last, err := pki.Load(oslo.Credentials)
	c.Must(err)
	for time.Now().Before(last.Certificate().NotAfter.Add(time.Second)) {
		clients.Writes(20)
	}
	// Nobody admits it now, and it must do no harm meanwhile.
	c.Must(c.Start(t.Context(), oslo.Name))
	clients.Writes(50)
	c.Must(c.Stop(t.Context(), oslo.Name))
	join()
	c.Run("move", service.Name, "--primary", "oslo")
	clients.Writes(20)
	c.Must(clients.Finish())
	service.Verify()
}

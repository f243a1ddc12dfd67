package peer_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

// restingCluster is large enough for heartbeats to rest, and has waited until they do.
// Its tests are not parallel, because its hundreds of handshakes would starve the heartbeats of others.
func restingCluster(t *testing.T) (*peertest.Cluster, []id.Node) {
	var nodes []id.Node
	for i := range 12 {
		nodes = append(nodes, id.Node(fmt.Sprint("n", i+10)))
	}
	c := peertest.New(t, nodes...)
	self := c.Mesh(nodes[0])
	connected := self.Stats()
	sent := func(peerIndex int) uint64 { return self.Stats()[peerIndex].SentBytes }
	// Heartbeats to a peer that is monitored are the clock by which those to another are counted.
	var monitored, other uint64
	peertest.Until(t, "heartbeats to rest", func() bool {
		self.Monitor(nodes[1])
		const span = 600 // bytes, or some twenty heartbeats
		if sent(0)-monitored < span {
			return false
		}
		rested := sent(1)-other < span/3
		monitored, other = sent(0), sent(1)
		return rested
	})
	for i, stats := range self.Stats() {
		if stats.Downs > connected[i].Downs {
			t.Errorf("going to rest took %s down: %+v", stats.Node, stats)
		}
	}
	return c, nodes
}

func TestANodeThatIsCutOffWhileHeartbeatsRestIsDownAtBothEnds(t *testing.T) {
	c, nodes := restingCluster(t)
	lost, others := nodes[len(nodes)-1], nodes[:len(nodes)-1]
	before := c.Mesh(others[0]).Stats() // on a starved machine, the handshakes of the start can take a peer down
	c.Isolate(lost)
	for _, node := range others {
		c.Await(node, lost, false)
		c.Await(lost, node, false)
		if c.Mesh(lost).Answers(node) {
			t.Errorf("%s answers, though it is down", node)
		}
	}
	c.Heal()
	for _, node := range others {
		c.Await(node, lost, true)
		peertest.Until(t, "it to answer again", func() bool { return c.Mesh(lost).Answers(node) })
	}
	for i, stats := range c.Mesh(others[0]).Stats() {
		if stats.Node != lost && stats.Downs > before[i].Downs {
			t.Errorf("the alarm took %s down: %+v", stats.Node, stats)
		}
	}
}

func TestADistantPeerIsNotDownAfterARest(t *testing.T) {
	c, nodes := restingCluster(t)
	self, far := c.Mesh(nodes[0]), nodes[2]
	downsBefore := self.Stats()[1].Downs // The handshakes of a whole cluster can starve heartbeats.
	_ = c.Mesh(far).Close()
	c.Await(nodes[0], far, false)
	c.SetRTT(nodes[0], far, peer.MonitorFor/3) // longer than the timeout
	c.Start(far).Handle("echo", echo)
	c.Await(nodes[0], far, true)
	for range 8 { // which outlasts the monitoring of a new session
		if _, err := self.Call(t.Context(), far, "echo", nil); err != nil {
			t.Fatal(err)
		}
	}
	if stats := self.Stats()[1]; stats.Downs != downsBefore+1 {
		t.Errorf("it went down after its restart: %+v", stats)
	}
}

// Heartbeats to a peer that is monitored are again the clock. A try that a starved machine spoils is repeated.
func TestAnAlarmAsksADistantPeerOnlyOnce(t *testing.T) {
	c, nodes := restingCluster(t)
	self, far := c.Mesh(nodes[0]), nodes[2]
	_ = c.Mesh(far).Close()
	c.Await(nodes[0], far, false)
	c.SetRTT(nodes[0], far, peer.MonitorFor/3)
	c.Start(far)
	c.Await(nodes[0], far, true)
	sent := func(peerIndex int) uint64 { return self.Stats()[peerIndex].SentBytes }
	monitored, other := sent(0), sent(1)
	peertest.Until(t, "heartbeats to be few, for all the alarms", func() bool {
		self.Monitor(nodes[1])
		self.Alarm()
		const span = 900 // bytes, or some thirty heartbeats
		if sent(0)-monitored < span {
			return false
		}
		few := sent(1)-other < span*2/3 // That includes the pongs.
		monitored, other = sent(0), sent(1)
		return few && self.Alive(far)
	})
}

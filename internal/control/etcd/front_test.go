package etcd_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAStrangersSilentConnectionsDoNotUseUpACatalogsDescriptors(t *testing.T) {
	t.Parallel()
	const limit = 16
	c := controltest.NewCluster(t, 1)
	connect(t, c, "node")
	c.Stop(0)
	c.Members[0].MaxConnections = limit
	c.Start(0)
	node := connect(t, c, "another")
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)}}
	for _, port := range []string{c.Members[0].Listen, c.Members[0].Peer} {
		var open atomic.Int32
		for range 4 * limit {
			conn, err := stranger.Dial("tcp", port)
			if err != nil { // It may be closed that soon.
				continue
			}
			t.Cleanup(func() { _ = conn.Close() })
			open.Add(1)
			go func() { _, _ = conn.Read(make([]byte, 1)); open.Add(-1) }()
		}
		testkit.Await(t, "the stranger has lost most of its connections", func() bool { return open.Load() <= limit })
		if !reaches(port, c.Members[0].Credentials.CatalogTLS()) {
			t.Errorf("a member cannot reach %s", port)
		}
	}
	check(t, read(t, node))
}

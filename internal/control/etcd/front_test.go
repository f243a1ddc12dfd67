package etcd_test

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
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
		var shed atomic.Int32 // etcd too closes a silent connection in the end, but does not reset it.
		for range 4 * limit {
			conn, err := stranger.Dial("tcp", port)
			if err != nil { // It may be closed that soon.
				shed.Add(1)
				continue
			}
			t.Cleanup(func() { _ = conn.Close() })
			go func() {
				if _, err := conn.Read(make([]byte, 1)); errors.Is(err, syscall.ECONNRESET) {
					shed.Add(1)
				}
			}()
		}
		testkit.Await(t, "the stranger has lost most of its connections", func() bool { return shed.Load() >= 3*limit })
		if !reaches(port, c.Members[0].Credentials.CatalogTLS()) {
			t.Errorf("a member cannot reach %s", port)
		}
	}
	check(t, read(t, node))
}

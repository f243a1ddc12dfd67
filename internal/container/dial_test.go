package container

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

// dialUntilHeld makes at most so many connections to port 81, and stops at the first that has to wait.
func dialUntilHeld(t *testing.T, c *Container, most int) (conns []net.Conn) {
	for range most {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		conn, err := c.Dial(ctx, 81)
		cancel()
		if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
			break
		}
		check(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		conns = append(conns, conn)
	}
	return conns
}

func TestOneServicesConnectionsLeaveTheNodeDescriptorsForOthers(t *testing.T) {
	const descriptors = 100
	s := newStreet(t, func(rt *Runtime) { rt.descriptors = socket.NewDescriptors(descriptors) })
	neighbour, flooded := s.settle(holder("alice", 0)), s.settle(of("mallory", "ignore", ":81", "echo", ":80"))
	conns := dialUntilHeld(t, flooded, 2*descriptors)
	if len(conns) > descriptors*4/5 {
		t.Errorf("one service took %d of %d descriptors", len(conns), descriptors)
	}
	s.wentOn(neighbour)
	if _, err := flooded.Dial(t.Context(), 82); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a port at which nothing listens gave %v", err)
	}
	for _, conn := range conns {
		check(t, conn.Close())
	}
	s.wentOn(flooded)
}

func TestStrangersConnectionsDoNotGetAnAppStoppedThatIsSlowToAccept(t *testing.T) {
	s := newStreet(t, smallSocketShares)
	sibling, slow := s.settle(holder("alice", 0)), s.settle(of("alice", "listen", ":81", "echo", ":80"))
	share := s.Shares.Sockets.Each
	dialUntilHeld(t, slow, int(3*share/BufferBytes))
	if bytes := slow.unaccepted(1 << 30).bytes(); bytes > share/2 {
		t.Errorf("its queue counts as %s, of a share of %s", mebibytes(bytes), mebibytes(share))
	}
	s.wentOn(sibling)
}

func TestAnAppsOwnCallsCountAgainstItsShareOfDescriptors(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.descriptors = socket.NewDescriptors(20) })
	config, log := of("mallory", "end", strings.Repeat("call ", 20)+"live"), filepath.Join(t.TempDir(), "log")
	output := testkit.Must(os.Create(log))
	defer output.Close()
	config.Output, config.Internal.Hosts = output, []string{"sink.internal"}
	config.Internal.Carry = func(_ context.Context, call stream.Conn, _ string, _ int) error {
		<-t.Context().Done()
		return call.Close()
	}
	testkit.Must(s.Start(config))
	eventually(t, "a call is refused", func() bool {
		return strings.Contains(string(testkit.Must(os.ReadFile(log))), "its share of the node's file descriptors")
	})
}

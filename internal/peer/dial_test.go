package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/version"
)

func TestABusyPeerIsNotFloodedWithHandshakes(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	attempts := make(chan int)
	go func() {
		n := 0
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close() // and never answer
			n++
		}
		attempts <- n
	}()
	d := &dialer{network: tcpNetwork{}, addr: listener.Addr().String(), tls: &tls.Config{ServerName: "busy"}}
	if h := d.dial(t.Context(), heartbeatProtocol, redialInterval); h.err == nil {
		t.Error("a silent peer was connected to")
	}
	_ = listener.Close()
	if n, steady := <-attempts, int(handshakeTimeout/redialInterval); n < 2 || n > steady/2 {
		t.Errorf("%d attempts, where one at every interval would be %d", n, steady)
	}
}

// serve runs handle for each connection to the address of the dialer that it returns.
func serve(t *testing.T, handle func(conn net.Conn, secure *tls.Config)) *dialer {
	authority, authorityErr := pki.NewAuthority()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(authorityErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	creds, err := authority.Issue(pki.Node, "a")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
			go handle(conn, creds.ServerTLS(pki.Node))
		}
	}()
	return &dialer{network: tcpNetwork{}, addr: listener.Addr().String(), tls: creds.ClientTLS(pki.Node, "a")}
}

func TestAPeerThatIsSlowerThanTheTimeoutIsReached(t *testing.T) {
	t.Parallel()
	var handshakes atomic.Int32
	d := serve(t, func(conn net.Conn, secure *tls.Config) {
		secure.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			handshakes.Add(1)
			<-time.After(handshakeTimeout + 2*maxStagger) // its wait for a core
			return nil, nil
		}
		if spoken.greet(conn) == nil {
			_ = tls.Server(conn, secure).Handshake()
		}
	})
	if h := d.dial(t.Context(), heartbeatProtocol, redialInterval); h.err != nil || handshakes.Load() > 3 {
		t.Errorf("after %d handshakes: %v", handshakes.Load(), h.err)
	}
}

func TestAHandshakeThatStallsIsOvertaken(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	d := serve(t, func(conn net.Conn, secure *tls.Config) {
		if spoken.greet(conn) == nil && stalled.Swap(true) {
			_ = tls.Server(conn, secure).Handshake()
		}
	})
	if h := d.dial(t.Context(), heartbeatProtocol, redialInterval); h.err != nil {
		t.Error(h.err)
	}
}

func TestPeersNeedAVersionInCommon(t *testing.T) {
	t.Parallel()
	for theirs, want := range map[versions]string{
		{spoken.newest, spoken.newest + 1}:     "<nil>",
		{version.Oldest, version.Newest}:       "<nil>",
		{version.Oldest, version.Oldest}:       "upgrade that one",
		{spoken.newest + 1, spoken.newest + 2}: "upgrade this one",
		{0, version.Oldest - 1}:                "stop all nodes",
		{1e9, 1e9}:                             "not the peer port",
	} {
		d := serve(t, func(conn net.Conn, secure *tls.Config) {
			if theirs.greet(conn) == nil {
				_ = tls.Server(conn, secure).Handshake()
			}
		})
		if h := d.dial(t.Context(), heartbeatProtocol, redialInterval); !strings.Contains(fmt.Sprint(h.err), want) {
			t.Errorf("%v: got %v, want %s", theirs, h.err, want)
		}
	}
}

func FuzzGreeting(f *testing.F) {
	f.Add([]byte("driftwell peer 0001-0002\n"))
	f.Fuzz(func(t *testing.T, line []byte) {
		if _, err := spoken.hear(bytes.NewReader(line)); err == nil && !bytes.HasPrefix(line, []byte("driftwell")) {
			t.Errorf("%q was taken for a greeting", line)
		}
	})
}

func TestAnIdleConnectionOutlastsSeveralLostProbes(t *testing.T) {
	if probes := (stalledAfter - keepAlive.Idle) / keepAlive.Interval; probes < 4 {
		t.Errorf("%d probes fit before the kernel gives up", probes)
	}
}

func TestANodeOfTheFirstProtocolIsRefused(t *testing.T) {
	t.Parallel()
	d := serve(t, func(conn net.Conn, secure *tls.Config) {
		if (versions{1, 1}).greet(conn) == nil {
			_ = tls.Server(conn, secure).Handshake()
		}
	})
	d.gate = version.NewGate(version.Oldest)
	if h := d.dial(t.Context(), heartbeatProtocol, redialInterval); !strings.Contains(fmt.Sprint(h.err), "stop all") {
		t.Errorf("got %v", h.err)
	}
}

// spoken is the range of a node whose cluster is at the newest version.
var spoken = versionsAt(nil)

func TestThePreviousReleaseIsRefusedOnlyOnceTheUpgradeHasFinished(t *testing.T) {
	t.Parallel()
	d := serve(t, func(conn net.Conn, secure *tls.Config) {
		if (versions{version.Oldest, version.Oldest}).greet(conn) == nil {
			_ = tls.Server(conn, secure).Handshake()
		}
	})
	d.gate = version.NewGate(version.Oldest)
	h := d.dial(t.Context(), heartbeatProtocol, redialInterval)
	if h.err != nil || d.heard.Load() != int64(version.Oldest) {
		t.Errorf("during the upgrade: heard version %d, and %v", d.heard.Load(), h.err)
	}
	d.gate.Raise(version.Newest)
	if h := d.dial(t.Context(), heartbeatProtocol, redialInterval); !strings.Contains(fmt.Sprint(h.err), "upgrade that") {
		t.Errorf("after the upgrade: %v", h.err)
	}
}

package tunnel_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/tunnel"
)

// pair returns the two ends of a TCP connection: a program's, and a tunnel's.
func pair(t testing.TB) (*net.TCPConn, stream.Conn) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = listener.Close() }()
	program := testkit.Must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	t.Cleanup(func() { _ = program.Close() })
	return program, stream.Socket(socket.New(testkit.Must(listener.AcceptTCP())))
}

// route is a gateway, a follower and a primary. The gateway's record names only the follower.
type route struct {
	*peertest.Cluster
	t       testing.TB
	dialers map[id.Node]*tunnel.Dialer
	apps    chan *net.TCPConn
	refusal error
}

func newRoute(t testing.TB) *route {
	r := &route{
		Cluster: peertest.New(t, "gateway", "follower", "primary"), t: t,
		dialers: map[id.Node]*tunnel.Dialer{}, apps: make(chan *net.TCPConn, 1),
	}
	for node, local := range map[id.Node]tunnel.Opener{
		"gateway": nil,
		"follower": func(_ context.Context, request tunnel.Request) (stream.Conn, error) {
			if request.Unreachable == "primary" {
				return nil, &exchange.Refused{Code: exchange.CanRelay}
			}
			return nil, &exchange.Refused{Code: exchange.NotPrimary, Primary: "primary"}
		},
		"primary": func(context.Context, tunnel.Request) (stream.Conn, error) {
			if r.refusal != nil {
				return nil, r.refusal
			}
			app, conn := pair(t)
			r.apps <- app
			return conn, nil
		},
	} {
		r.dialers[node] = tunnel.NewDialer(tunnel.Config{
			Peers: r.Mesh(node), Local: local, Deadline: time.Minute,
			Nodes: func(string) []id.Node { return []id.Node{"gateway", "follower", "primary"} },
		})
	}
	return r
}

func staleRecord() (tunnel.Target, error) {
	return tunnel.Target{Service: id.Service{Name: "shop"}, Primary: "gone", Members: []id.Node{"gone", "follower"}}, nil
}

func (r *route) connect(at id.Node) (client, app *net.TCPConn) {
	client, conn := pair(r.t)
	far := testkit.Must(r.dialers[at].Dial(r.t.Context(), "client", staleRecord))
	go func() { _ = stream.Join(context.Background(), conn, far) }()
	return client, <-r.apps
}

func expectAll(t *testing.T, from io.Reader, want string, wantErr error) {
	t.Helper()
	if got, err := io.ReadAll(from); string(got) != want || !errors.Is(err, wantErr) {
		t.Errorf("read %q and %v, want %q and %v", got, err, want, wantErr)
	}
}

func TestEachDirectionOfAConnectionEndsByItself(t *testing.T) {
	r := newRoute(t)
	for _, clientFirst := range []bool{true, false} {
		first, second := r.connect("gateway")
		if !clientFirst {
			first, second = second, first
		}
		testkit.Must(io.WriteString(first, "question"))
		testkit.Check(t, first.CloseWrite())
		expectAll(t, second, "question", nil)
		testkit.Must(io.WriteString(second, "reply"))
		testkit.Check(t, second.Close())
		expectAll(t, first, "reply", nil)
	}
}

func TestAnInterruptionReachesTheOtherEndAsAReset(t *testing.T) {
	r := newRoute(t)
	client, app := r.connect("gateway")
	testkit.Check(t, client.SetLinger(0), client.Close())
	expectAll(t, app, "", syscall.ECONNRESET)

	client, app = r.connect("gateway")
	r.Isolate("primary")
	expectAll(t, client, "", syscall.ECONNRESET)
	expectAll(t, app, "", syscall.ECONNRESET)
}

func TestAGatewayThatCannotReachThePrimaryGoesThroughAMember(t *testing.T) {
	r := newRoute(t)
	r.Cut("gateway", "primary")
	r.Await("gateway", "primary", false)
	client, app := r.connect("gateway")
	testkit.Must(io.WriteString(app, "hello"))
	testkit.Check(t, app.Close())
	expectAll(t, client, "hello", nil)
}

func TestAGatewayThatReachesNoMemberGoesThroughAnyNode(t *testing.T) {
	t.Parallel()
	r := newRoute(t)
	r.Cut("gateway", "primary")
	r.Await("gateway", "primary", false)
	conn := testkit.Must(r.dialers["gateway"].Dial(t.Context(), "client", func() (tunnel.Target, error) {
		return tunnel.Target{Service: id.Service{Name: "shop"}, Members: []id.Node{"primary"}}, nil
	}))
	defer conn.Close()
	app := <-r.apps
	testkit.Must(io.WriteString(app, "hello"))
	testkit.Check(t, app.Close())
	expectAll(t, conn, "hello", nil)
}

func TestAPortThatIsShutResetsItsClientWithoutAnotherTry(t *testing.T) {
	r := newRoute(t)
	r.refusal = &exchange.Refused{Code: exchange.AppFailed, Reason: "nothing listens"}
	client, conn := pair(t)
	err := r.dialers["gateway"].Serve(t.Context(), conn, "client", staleRecord)
	if _, isRefusal := errors.AsType[*exchange.Refused](err); !isRefusal || !strings.Contains(err.Error(), "listens") {
		t.Errorf("the error is %v", err)
	}
	expectAll(t, client, "", syscall.ECONNRESET)
}

func TestAStaleRecordOpensNoPortThatADeployHasShut(t *testing.T) {
	parse := func(text string) *spec.Spec {
		return new(testkit.Must(spec.Parse("", []byte("name: shop\nimage: a\nstate: /a\n"+text))))
	}
	const before = "ports: [{name: db, port: 5432, expose: tcp}]"
	for now, want := range map[string]struct{ public, tenant bool }{
		before:                            {true, true},
		before + "\nprivate: true":        {false, true},
		"ports: [{name: db, port: 5432}]": {false, true},
		"ports: [{name: db, port: 5432, expose: tls}]":               {false, true},
		"ports: [{name: db, port: 5432, expose: tcp, public: 6000}]": {false, true},
		"ports: [{name: other, port: 5432, expose: tcp}]":            {false, false},
		"port: 5432": {false, false},
	} {
		_, tenantErr := tunnel.Request{Port: parse(before).Ports[0]}.PortIn(parse(now))
		_, publicErr := tunnel.Request{Port: parse(before).Ports[0], Public: true}.PortIn(parse(now))
		if (publicErr == nil) != want.public || (tenantErr == nil) != want.tenant {
			t.Errorf("with %s, the public gets %v and the tenant %v", now, publicErr, tenantErr)
		}
	}
	if _, err := (tunnel.Request{Port: parse("port: 80").AllPorts()[0]}).PortIn(parse("port: 80")); err == nil {
		t.Error("a raw connection reached the HTTP port")
	}
}

// BenchmarkTurn times a small message and its echo, which nothing holds.
func BenchmarkTurn(b *testing.B) {
	r := newRoute(b)
	for _, at := range []id.Node{"", "primary", "gateway"} {
		b.Run("through="+string(at), func(b *testing.B) {
			var client, app io.ReadWriter
			if client, app = pair(b); at != "" {
				client, app = r.connect(at)
			}
			go func() { _ = stream.Copy(app, app) }()
			for message := make([]byte, 64); b.Loop(); {
				testkit.Must(client.Write(message))
				testkit.Must(io.ReadFull(client, message))
			}
		})
	}
}

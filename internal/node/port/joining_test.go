package port

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestASmallHTTP2ResponseTakesFewerPacketsThanItHasFrames(t *testing.T) {
	var conn atomic.Pointer[socket.Conn]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn.Store(socket.Under(connOf(r).conn))
		w.Header().Set("Content-Length", "2")
		_, _ = io.WriteString(w, "ok")
	}))
	server.Listener = LimitClients(server.Config, server.Listener, ample)
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2"}}
	server.StartTLS()
	defer server.Close()
	const requests, frames = 200, 3
	for range requests {
		answer := testkit.Must(server.Client().Get(server.URL))
		if body := testkit.Must(io.ReadAll(answer.Body)); string(body) != "ok" || answer.ProtoMajor != 2 {
			t.Fatalf("got %q over %s", body, answer.Proto)
		}
		check(t, answer.Body.Close())
	}
	raw := testkit.Must(conn.Load().Conn.(syscall.Conn).SyscallConn())
	check(t, raw.Control(func(fd uintptr) {
		info := testkit.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
		if info.Data_segs_out > requests*(frames-1) {
			t.Errorf("%d responses took %d packets", requests, info.Data_segs_out)
		}
		t.Log(info.Data_segs_out)
	}))
}

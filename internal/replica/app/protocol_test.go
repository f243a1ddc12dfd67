package app

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestADeployTellsAPortThatIsNotHTTPWithoutRunningARequest(t *testing.T) {
	const waits, ok, settings = "waits", "HTTP/1.1 200 OK\r\n\r\n", "\x00\x00\x06\x04\x00\x00\x00\x00\x00"
	// Each server's replies to a part of a request, a whole one, and the preface of HTTP/2. It then hangs up.
	for name, server := range map[string]struct {
		part, whole, preface string
		isHTTP               bool
	}{
		"a web server":         {waits, "a handler ran", "", true},
		"one that reads once":  {"", ok, "", true},
		"one that never reads": {ok, "a handler ran", ok, true},
		"gRPC that greets":     {settings, settings, settings, true},
		"gRPC that hangs up":   {"", "", settings, true},
		"a server that greets": {"SSH-2.0", "SSH-2.0", "SSH-2.0", false},
		"one that hangs up":    {"", "", "", false},
		"one that says a byte": {"E", "E", "E", false},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			serve := func(conn net.Conn) {
				defer func() { _ = conn.Close() }()
				text := make([]byte, 1024)
				n, _ := conn.Read(text)
				reply := server.part
				if got := string(text[:n]); strings.HasPrefix(got, "PRI") {
					reply = server.preface
				} else if strings.HasSuffix(got, "\r\n\r\n") {
					reply = server.whole
				}
				switch reply {
				case waits:
					_, _ = conn.Read(text)
				case "a handler ran":
					t.Errorf("%s was sent a whole request", name)
				default:
					_, _ = io.WriteString(conn, reply)
				}
			}
			check := protocolCheck{spec: new(spec.Default())}
			check.spec.Port, check.parser.dial = 5432, func(context.Context) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go serve(theirs)
				return ours, nil
			}
			if err := check.probe(); (err == nil) != server.isHTTP || check.isFinal(err) {
				t.Fatalf("%s: the first probe gave %v", name, err)
			}
			<-time.After(wrongPortPatience)
			err := check.probe()
			if !server.isHTTP && (!check.isFinal(err) || !strings.Contains(err.Error(), "[{name: postgres, port: 5432}]")) {
				t.Errorf("%s: a later probe gave %v", name, err)
			}
		})
	}
}

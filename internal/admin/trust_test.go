package admin_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/execution"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

// agreeable is a machine with a valid certificate, which knows of no revocation, and counts the calls with a body.
func (f fixture) agreeable(name string, told *atomic.Int32) string {
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/revocations":
			_, _ = io.WriteString(w, "[]")
		case r.Method == http.MethodGet:
			_, _ = fmt.Fprintf(w, `{"in_touch": true, "catalog": true, "protocol": %d}`, version.Newest)
		default:
			told.Add(1)
			w.WriteHeader(http.StatusTeapot)
		}
	})
	server := &http.Server{TLSConfig: f.Etcd.Load(id.Node(name)).OpenTLS(), Handler: handler}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	testkit.Run(f.t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = server.Close() })
		_ = server.ServeTLS(listener, "", "") // it ends only by being closed
	})
	return listener.Addr().String()
}

// hangsUp is the address of a node that cannot be reached.
func hangsUp(t *testing.T) string {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	testkit.Run(t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	})
	return listener.Addr().String()
}

func commandsWithSecrets(ctx context.Context) map[string]func(*admin.Client) error {
	secrets, quiet := map[string]string{"KEY": "private"}, func(operator.Progress) {}
	return map[string]func(*admin.Client) error{
		"token create": func(c *admin.Client) error {
			_, _, err := c.CreateToken(ctx, "alice", admin.TokenRequest{Note: "private"})
			return err
		},
		"secrets set": func(c *admin.Client) error {
			_, err := c.ChangeSecrets(ctx, "shop", admin.SecretsChange{Rollout: admin.Rollout{Secrets: secrets}}, quiet)
			return err
		},
		"deploy": func(c *admin.Client) error {
			image := io.NewSectionReader(strings.NewReader(""), 0, 0)
			_, err := c.Deploy(ctx, "shop", admin.Deployment{Rollout: admin.Rollout{Secrets: secrets}}, image, nil, quiet)
			return err
		},
		"exec": func(c *admin.Client) error {
			_, err := c.Exec(ctx, "shop", execution.Request{}, execution.Stdio{})
			return err
		},
	}
}

func TestACommandTellsARevokedMachineNothingThoughNoOtherAnswers(t *testing.T) {
	f := start(t)
	var told atomic.Int32
	x, y, old := f.agreeable("x", &told), f.agreeable("y", &told), f.agreeable("old", &told)
	down := hangsUp(t)
	for name, test := range map[string]struct {
		x, y    string
		trusted []id.Node
		sent    bool
	}{
		"only it answers":                 {x: x, y: down},
		"it answers at another's address": {x: x, y: x},
		"an unlisted machine joins in":    {x: x, y: old},
		"another node is trusted":         {x: x, y: down, trusted: []id.Node{"y"}},
		"it poses as the trusted node":    {x: down, y: x, trusted: []id.Node{"y"}},
		"control, it is trusted":          {x: x, y: down, trusted: []id.Node{"x"}, sent: true},
		"control, most answer":            {x: x, y: y, sent: true},
	} {
		config := f.Config
		config.Trusted = test.trusted
		config.Endpoints = []credentials.Endpoint{
			{Node: "x", Address: test.x}, {Node: "y", Address: test.y}, {Node: "z", Address: down},
		}
		for command, give := range commandsWithSecrets(t.Context()) {
			told.Store(0)
			client := admin.NewClient(config)
			_, _ = client.Status(t.Context(), "shop") // An earlier survey, which needs only one node, must not do.
			err := give(client)
			client.Close()
			if sent := told.Load() > 0; sent != test.sent || !sent && !strings.Contains(err.Error(), "node") {
				t.Errorf("%s: `%s` was sent: %v, and gives %v", name, command, sent, err)
			}
		}
	}
}

func TestARecoveryNeedsOnlyOneNodeToAnswer(t *testing.T) {
	f := start(t)
	var told atomic.Int32
	config, down := f.Config, hangsUp(t)
	config.Endpoints = []credentials.Endpoint{
		{Node: "x", Address: f.agreeable("x", &told)}, {Node: "y", Address: down}, {Node: "z", Address: down},
	}
	client := admin.NewClient(config)
	defer client.Close()
	if _, err := client.Recover(t.Context(), "shop", operator.Recovery{}); told.Load() != 1 {
		t.Errorf("it was not sent: %v", err)
	}
}

func TestARevokedMachineIsNotBelievedThoughNoOtherAnswers(t *testing.T) {
	if testkit.KnownBug(t, "its answer was believed") {
		return
	}
	f := start(t)
	config := f.Config
	config.Endpoints = []credentials.Endpoint{
		{Node: "x", Address: f.agreeable("x", new(atomic.Int32))}, {Node: "y", Address: hangsUp(t)},
	}
	testkit.Must(f.Etcd.Authority.Issuer.Revoke("x"))
	client := admin.NewClient(config)
	defer client.Close()
	if _, err := client.Status(t.Context(), "shop"); err == nil {
		t.Error("its answer was believed")
	}
}

package admin_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/tenant"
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

func TestARecoveryNeedsOnlyOneTrustedNodeToAnswer(t *testing.T) {
	f := start(t)
	var told atomic.Int32
	config, down := f.Config, hangsUp(t)
	config.KnowsRevocations, config.Trusted = false, []id.Node{"x"}
	config.Endpoints = []credentials.Endpoint{
		{Node: "x", Address: f.agreeable("x", &told)}, {Node: "y", Address: down}, {Node: "z", Address: down},
	}
	client := admin.NewClient(config)
	defer client.Close()
	_, err := client.Recover(t.Context(), "shop", operator.Recovery{})
	if told.Load() != 1 {
		t.Errorf("it was not sent: %v", err)
	}
}

func TestARevokedMachineIsNotBelievedThoughNoOtherAnswers(t *testing.T) {
	f := start(t)
	var told atomic.Int32
	x := credentials.Endpoint{Node: "x", Address: f.agreeable("x", &told)}
	y := credentials.Endpoint{Node: "y", Address: hangsUp(t)}
	authority := f.Config.Authority
	isBelieved := func(config credentials.ClientConfig) bool {
		path := filepath.Join(t.TempDir(), "config.yaml")
		config.Token, config.CA = f.Config.Token, f.Config.CA
		err := config.Save(path)
		if err != nil {
			t.Fatal(err)
		}
		client := admin.NewClient(testkit.Must(credentials.LoadClientConfig(path)))
		defer client.Close()
		_, err = client.Status(t.Context(), "shop")
		if err == nil {
			return true
		}
		for _, give := range commandsWithSecrets(t.Context()) {
			_ = give(client)
		}
		return told.Swap(0) > 0
	}
	alone, both := []credentials.Endpoint{x}, []credentials.Endpoint{x, y}
	development := credentials.ClientConfig{Endpoints: both, Authority: authority, Development: true}
	files := map[string]struct {
		credentials.ClientConfig
		before, after bool
	}{
		"of two nodes":             {ClientConfig: credentials.ClientConfig{Endpoints: both}},
		"of one node":              {ClientConfig: credentials.ClientConfig{Endpoints: alone}},
		"of two, of the operator":  {ClientConfig: credentials.ClientConfig{Endpoints: both, Authority: authority}},
		"of one, of the operator":  {credentials.ClientConfig{Endpoints: alone, Authority: authority}, true, false},
		"of a development cluster": {development, true, false},
		"whose authority is gone":  {ClientConfig: credentials.ClientConfig{Endpoints: alone, Authority: t.TempDir()}},
		"that trusts the node":     {credentials.ClientConfig{Endpoints: alone, Trusted: []id.Node{"x"}}, true, true},
	}
	for name, file := range files {
		if isBelieved(file.ClientConfig) != file.before {
			t.Errorf("with a file %s, that a lone node is believed is not %v", name, file.before)
		}
	}
	err := f.Etcd.Authority.NoteRevoked("x")
	if err != nil {
		t.Fatal(err)
	}
	for name, file := range files {
		if isBelieved(file.ClientConfig) != file.after {
			t.Errorf("with a file %s, that a revoked machine is believed is not %v", name, file.after)
		}
	}
}

func TestACommandThatLosesMostNodesHalfWayDoesNotSayThatItWasNotSent(t *testing.T) {
	f := start(t)
	var told atomic.Int32
	config := f.Config
	config.KnowsRevocations = false
	config.Endpoints = []credentials.Endpoint{
		{Node: "x", Address: f.agreeable("x", &told)}, {Node: "y", Address: f.agreeable("y", &told)},
	}
	client := admin.NewClient(config)
	defer client.Close()
	_, _ = client.Recover(t.Context(), "shop", operator.Recovery{}) // Only the count matters.
	config.Endpoints[1].Address = hangsUp(t)
	client.ForgetSurvey()
	_, err := client.Status(t.Context(), "shop")
	if told.Load() != 1 || err == nil || !strings.Contains(err.Error(), "may still take effect") {
		t.Errorf("after %d calls: %v", told.Load(), err)
	}
}

// The line dates from when the cluster had one node. The file also lists the later ones, which know of the revocation.
func TestAFileStopsTrustingANodeOnceThatIsRevoked(t *testing.T) {
	f := start(t)
	var told atomic.Int32
	f.revokedThief()
	stolen := credentials.Endpoint{Node: "stolen", Address: f.agreeable("stolen", &told)}
	expectNothingIsSent(t, &told, credentials.ClientConfig{
		Endpoints: append(f.Config.Endpoints, stolen), Trusted: []id.Node{"stolen"}, CA: f.Config.CA, Token: f.Config.Token,
	})
}

// The thief has all that the machine had once the cluster had grown, and no other node is within the file's reach.
func TestAFileOfOneNodeStopsTrustingItOnceThatIsRevoked(t *testing.T) {
	t.Parallel()
	f := fixtureOf(t, admintest.New(t, "a"))
	testkit.Must(f.client.CreateTenant(t.Context(), "acme", tenant.DefaultTerms()))
	_, file, err := f.client.CreateToken(t.Context(), "acme", admin.TokenRequest{})
	check(t, err)
	list := func() error {
		client := admin.NewClient(file)
		defer client.Close()
		_, err := client.List(t.Context())
		return err
	}
	check(t, list())

	f.Join(t, "b")
	testkit.Await(t, "the key is erased", func() bool { return f.Nodes["a"].Credentials.LoneKey() == "" })
	if err := list(); err == nil || !strings.Contains(err.Error(), "a new file") {
		t.Errorf("in a cluster that has grown: %v", err)
	}

	var told atomic.Int32
	file.Endpoints = []credentials.Endpoint{{Node: "a", Address: f.agreeable("a", &told)}}
	expectNothingIsSent(t, &told, file)
}

func expectNothingIsSent(t *testing.T, told *atomic.Int32, file credentials.ClientConfig) {
	t.Helper()
	client := admin.NewClient(file)
	defer client.Close()
	for command, give := range commandsWithSecrets(t.Context()) {
		_ = give(client) // Only the count matters.
		if told.Swap(0) > 0 {
			t.Errorf("a revoked machine was sent `%s`", command)
		}
	}
}

package pki

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// connects reports whether both ends accept each other.
func connects(t *testing.T, client, server *tls.Config) bool {
	t.Helper()
	listener := testkit.Must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer func() { _ = listener.Close() }()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.WriteString(conn, "welcome")
			_ = conn.Close()
		}
	}()
	conn := tls.Client(testkit.Must(net.Dial("tcp", listener.Addr().String())), client)
	defer func() { _ = conn.Close() }()
	got, _ := io.ReadAll(conn)
	return string(got) == "welcome"
}

func TestWhoMayConnect(t *testing.T) {
	ours, theirs := testkit.Must(NewAuthority()), testkit.Must(NewAuthority())
	a, b := testkit.Must(ours.Issue(Node, "a")), testkit.Must(ours.Issue(Node, "b"))
	admin := testkit.Must(ours.Issue(Admin, "b"))
	impostor := testkit.Must(theirs.Issue(Node, "b"))
	impostor.authority = ours.cert
	anonymous := a.ClientTLS(Node, "b")
	anonymous.GetClientCertificate = nil
	thief := testkit.Must(ours.Issue(Node, "thief"))
	if _, err := b.Honour(testkit.Must(theirs.Revoke("a"))); err == nil {
		t.Error("another cluster's revocation was honoured")
	}
	testkit.Must(b.Honour(testkit.Must(ours.Revoke("thief"))))
	key := testkit.Must(NewKey())
	lapsed := testkit.Must(NewCredentials(ours.cert, testkit.Must(ours.Certify(Identity{Node, "c"}, &key.PublicKey, -time.Hour)), key))

	for name, test := range map[string]struct {
		client, server *tls.Config
		want           bool
	}{
		"node to node":        {a.ClientTLS(Node, "b"), b.ServerTLS(Node), true},
		"to any node":         {admin.ClientTLS(Node, ""), b.ServerTLS(Node, Admin), true},
		"wrong server name":   {a.ClientTLS(Node, "c"), b.ServerTLS(Node), false},
		"wrong server role":   {a.ClientTLS(Node, "b"), admin.ServerTLS(Node), false},
		"wrong client role":   {admin.ClientTLS(Node, "b"), b.ServerTLS(Node), false},
		"foreign server":      {a.ClientTLS(Node, "b"), impostor.ServerTLS(Node), false},
		"foreign client":      {impostor.ClientTLS(Node, "a"), a.ServerTLS(Node), false},
		"revoked client":      {thief.ClientTLS(Node, "b"), b.ServerTLS(Node), false},
		"revoked server":      {b.ClientTLS(Node, ""), thief.ServerTLS(Node), false},
		"expired client":      {lapsed.ClientTLS(Node, "b"), b.ServerTLS(Node), false},
		"expired server":      {b.ClientTLS(Node, "c"), lapsed.ServerTLS(Node), false},
		"without certificate": {anonymous, b.ServerTLS(Node), false},
	} {
		if got := connects(t, test.client, test.server); got != test.want {
			t.Errorf("%s: connected is %v", name, got)
		}
	}
}

func TestSaveAndLoad(t *testing.T) {
	caDir, nodeDir := t.TempDir(), t.TempDir()
	first := testkit.Must(NewAuthority())
	if err := first.Save(caDir); err != nil {
		t.Fatal(err)
	}
	if err := testkit.Must(testkit.Must(LoadAuthority(caDir)).Issue(Node, "a", "10.0.0.1", "a.example")).Save(nodeDir); err != nil {
		t.Fatal(err)
	}
	a := testkit.Must(Load(nodeDir))
	if !connects(t, testkit.Must(first.Issue(Node, "b")).ClientTLS(Node, "a"), a.ServerTLS(Node)) {
		t.Error("loaded credentials were not accepted")
	}
	if a.Certificate().VerifyHostname("10.0.0.1") != nil || a.Certificate().VerifyHostname("a.example") != nil {
		t.Error("the certificate lacks its hosts")
	}
	if mode := testkit.Must(os.Stat(filepath.Join(nodeDir, KeyFile))).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the key's mode is %v", mode)
	}

	if err := testkit.Must(NewAuthority()).Save(nodeDir); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(nodeDir); err == nil {
		t.Error("loaded a certificate beside another cluster's authority")
	}
}

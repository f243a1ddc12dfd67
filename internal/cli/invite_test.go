package cli

import (
	"encoding/json"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnInvitationAvoidsARevokedMachineThatItsConfigurationDoesNotKnow(t *testing.T) {
	dir := t.TempDir()
	authority := testkit.Must(credentials.OpenAuthority(filepath.Join(dir, "authority")))
	testkit.Check(t, authority.Issue("a", filepath.Join(dir, "a")))
	revocations := []pki.Revocation{testkit.Must(authority.Issuer.Revoke("stolen"))}
	answer := func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(revocations) }
	node := &http.Server{Handler: http.HandlerFunc(answer)}
	node.TLSConfig = testkit.Must(credentials.LoadNode(filepath.Join(dir, "a"))).OpenTLS()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer node.Close()
	go func() { _ = node.ServeTLS(listener, "", "") }()

	config := authority.ClientConfig([]credentials.Endpoint{{Node: "a", Address: listener.Addr().String()}})
	testkit.Check(t, config.Save(filepath.Join(dir, "config.yaml")))
	line := shell{t, dir}.run("node invite b --site oslo --config $DIR/config.yaml", exitOK)
	if token := testkit.Must(enrol.ParseToken(strings.Fields(line)[2])); !slices.Contains(token.Revoked, "stolen") {
		t.Errorf("the invitation avoids only %v", token.Revoked)
	}
}

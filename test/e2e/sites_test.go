package e2e_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

func TestADeployTakesEveryInstanceOutOfASiteThatItGivesUp(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "oslo")
	s := c.Deploy(instancesSpec(nil).With(rig.Spec{"sites": opsEurope}), "--primary", "london")
	ada := atKey(s, "ada")
	opsNote(ada, "london-1", "kept")
	ada.Expect("200", "oslo-1", "GET /notes", "")

	c.Deploy(s.Spec.With(rig.Spec{"sites": []string{"paris", "rome", "oslo"}}))
	for _, group := range []*rig.Service{s, instance(s, "ada")} {
		var now status.Service
		c.Must(c.TryJSON(&now, "status", group.Name))
		if now.Member("london-1").Role != "" {
			t.Errorf("%s still has a member at london: %+v", group.Name, now.Members)
		}
	}
	ada.Expect("200", "london-1", "GET /notes", "")
	if notes := opsNotes(ada, "oslo-1"); !slices.Equal(notes, []string{"kept"}) {
		t.Errorf("the instance has %q", notes)
	}
}

// Each node has a certificate of its own, so a client sees which has ended its TLS.
func TestAGatewayOutsideAServicesSitesPassesItsTLSOnUnread(t *testing.T) {
	t.Parallel()
	const host, other = "notes.localhost", "other.localhost"
	c := opsUp(t, "oslo")
	https, roots := map[string]string{}, x509.NewCertPool()
	for _, node := range []string{"london-1", "paris-1", "oslo-1"} {
		address, file := c.ServeHTTPS(node, node, host, other)
		https[node] = address
		roots.AppendCertsFromPEM(testkit.Must(os.ReadFile(file)))
	}
	clientOf := func(node string) *http.Client {
		transport := &http.Transport{
			TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true,
			DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", https[node])
			},
		}
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport, Timeout: rig.Patience}
	}
	await := func(client *http.Client, name string, status int, enders ...string) {
		t.Helper()
		c.Eventually(fmt.Sprint(status, " from ", enders), func() error {
			request := testkit.Must(http.NewRequest(http.MethodGet, "https://"+name+"/notes", nil))
			request.Host = host
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			ender := response.TLS.PeerCertificates[0].Subject.CommonName
			showsState := strings.Contains(string(body), "kept")
			isAsWanted := response.StatusCode == status && showsState == (status == http.StatusOK)
			if err != nil || !isAsWanted || !slices.Contains(enders, ender) {
				client.CloseIdleConnections()
				return fmt.Errorf("%s gives %s, %q and %w", ender, response.Status, body, err)
			}
			return nil
		})
	}
	s := c.Deploy(opsSpec(rig.Spec{"sites": opsEurope}), "--primary", "rome")
	opsNote(s, "oslo-1", "kept")
	await(clientOf("oslo-1"), host, http.StatusOK, "london-1", "paris-1")
	await(clientOf("oslo-1"), other, http.StatusMisdirectedRequest, "oslo-1")

	early := clientOf("london-1")
	await(early, host, http.StatusOK, "london-1")
	c.Deploy(s.Spec.With(rig.Spec{"sites": []string{"paris", "rome", "oslo"}}))
	await(early, host, http.StatusServiceUnavailable, "london-1")
	await(early, host, http.StatusOK, "paris-1")

	c.Must(c.Kill(t.Context(), "paris-1"))
	await(early, host, http.StatusOK, "oslo-1")
}

package e2e_test

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// lateCommand takes a ticket now, as the driftwell command would. It returns a function that has a node read the command, and checks that it is refused.
func lateCommand(t *testing.T, s *rig.Service, method, route, body string) (arrive func()) {
	config, path := s.Cluster.ClientConfig(), "/v1/services/"+s.Name
	ticket := s.Cluster.Admin(string(config.Endpoints[0].Node), path+"/ticket")
	return func() {
		t.Helper()
		link := "https://" + config.Endpoints[0].Address + path + route + "?ticket=" + url.QueryEscape(string(ticket))
		request, err := http.NewRequestWithContext(t.Context(), method, link, strings.NewReader(body))
		s.Cluster.Must(err)
		request.Header.Set("Authorization", "Bearer "+config.Token)
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS(), DisableKeepAlives: true}}).Do(request)
		s.Cluster.Must(err)
		defer response.Body.Close()
		if answer, err := io.ReadAll(response.Body); !strings.Contains(string(answer), `"overtaken"`) {
			t.Errorf("%s %s was answered %s, %v", method, route, answer, err)
		}
	}
}

func TestThePrimaryRefusesACommandThatALaterOneHasOvertaken(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("cached").With(rig.Spec{"placement": "auto"}), "--primary", "london")
	secrets := lateCommand(t, s, "POST", "/secrets", `{"id": "late", "secrets": {"PASSWORD": "old"}}`)
	move := lateCommand(t, s, "POST", "/changes", `{"verb": "move", "site": "rome"}`)
	resume := lateCommand(t, s, "PUT", "/placement", `{"verb": "resume"}`)
	withStdin(c, "new", "secrets", "set", s.Name, "PASSWORD")
	c.Run("move", s.Name, "--primary", "london") // which changes nothing
	secrets()
	move()
	resume()

	// A new primary knows nothing of the commands to the last.
	c.Run("move", s.Name, "--primary", "rome")
	secrets()
	if got := runningRelease(s, "rome-1").Password; got != "new" {
		t.Errorf("the app has the password %q", got)
	}
}

package spec_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestASpecRefersToSecretsOnlyIfItNamesTheirFile(t *testing.T) {
	const text = "name: a\nimage: a\nport: 80\nstate: /data\nenv: {URL: 'db://u:${secret:A}@db'}\n"
	secrets := map[string]string{"A": "${secret:B}", "B": "b"}
	for key, want := range map[string]map[string]string{
		"":               {"URL": "db://u:${secret:A}@db", "A": "${secret:B}", "B": "b"},
		"secrets: a.env": {"URL": "db://u:${secret:B}@db", "B": "b"},
	} {
		s := testkit.Must(spec.Parse("", []byte(text+key)))
		if got := testkit.Must(s.WithSecrets(s.Container(""), secrets)).Env; !maps.Equal(got, want) {
			t.Errorf("with %q the variables are %q", key, got)
		}
		if !strings.Contains(s.Env["URL"], "secret:A") {
			t.Errorf("the spec itself now has %q", s.Env)
		}
		if _, err := s.WithSecrets(s.Container(""), nil); (err != nil) != (key != "") {
			t.Errorf("with %q and no secrets: %v", key, err)
		}
	}
}

package spec_test

import (
	"fmt"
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

// An earlier spec may have left a secret behind, with the name of a variable.
func TestASecretReplacesNoVariableThatRefersToAnother(t *testing.T) {
	const text = "name: a\nimage: a\nport: 80\nsecrets: a.env\nenv: {PASSWORD: '${secret:NEW}', PLAIN: default}\n"
	s, secrets := testkit.Must(spec.Parse("", []byte(text))), map[string]string{"NEW": "a", "PASSWORD": "b", "PLAIN": "c"}
	got := testkit.Must(s.WithSecrets(s.Container(""), secrets)).Env
	if !maps.Equal(got, map[string]string{"PASSWORD": "a", "PLAIN": "c"}) {
		t.Errorf("the variables are %q", got)
	}
}

// The error for a program that is missing would show the secret.
func TestAProgramsNameRefersToNoSecret(t *testing.T) {
	for _, keys := range []string{
		"command: ['PGPASSWORD=${secret:A}', psql]",
		"health_check: {command: ['${secret:A}']}",
		"sidecars: {db: {image: b, command: ['${secret:A}']}}",
	} {
		_, err := spec.Parse("", []byte("name: a\nimage: a\nport: 80\nsecrets: a.env\n"+keys))
		if err == nil || !strings.Contains(err.Error(), "names its program") {
			t.Errorf("with %s: %v", keys, err)
		}
	}
}

func TestAReferenceThatWouldStayAsTextIsRefused(t *testing.T) {
	const named, ref = "secrets: a.env\n", "'${secret:A}'"
	const filled = "env: {a.b: " + ref + "}, command: [a, " + ref + "], health_check: {command: [a, " + ref + "]}"
	for keys, want := range map[string]string{
		named + "sidecars: {db: {image: b, " + filled + "}}":              "",
		named + "env: {A: &a " + ref + "}\ncommand: [a, *a]":              "",
		"env: {A: " + ref + "}":                                           "must name their .env file",
		named + "env: {A: '${secret:A'}":                                  "must end with }",
		named + "schedule: [{cron: '@daily', command: [a, " + ref + "]}]": "schedule.command: a secret is filled in only",
		named + "files: {/a: {text: " + ref + "}}":                        "filled in only",
		named + "env: {A: &a " + ref + "}\nfiles: {/a: {text: *a}}":       "filled in only",
		named + "health: /up/${secret:A}":                                 "filled in only",
	} {
		text := []byte("name: a\nimage: a\nport: 80\n" + keys)
		if _, err := spec.ParseNew("", text); (err != nil) != (want != "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %s: %v", keys, err)
		}
		if _, err := spec.Parse("", text); err != nil {
			t.Errorf("a service that runs with %s cannot go on: %v", keys, err)
		}
	}
}

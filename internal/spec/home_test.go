package spec_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
)

func TestWhereBrowsersAreServed(t *testing.T) {
	const session = "consistency: session\nreads: [GET /]\n"
	name := strings.Fields(minimal)[1]
	for lines, want := range map[string]string{
		"reads: [GET /]":               "",
		session:                        name + ".edge",
		session + "browsers: session":  name + ".edge",
		session + "hosts: [a.example]": "a.example",
		session + "home: " + name:      name,

		session + "browsers: linearizable":                          "",
		session + "hosts: [a.example, b.example]":                   "",
		session + "hosts: [a.example, b.example]\nhome: B.example.": "b.example",
		session + "hosts: [a.example]\nhome: " + name + ".edge":     name + ".edge",
		session + "home: " + name + ".elsewhere":                    "",
	} {
		if s, err := spec.Parse("", []byte(minimal+lines)); err != nil || s.HomeIn("edge") != want {
			t.Errorf("%q has the home %q: %v", lines, s.HomeIn("edge"), err)
		}
	}
	for lines, want := range map[string]string{
		"home: a.example":                       "add it to `hosts`",
		"home: https://a.example":               "without scheme or port",
		"browsers: eventual":                    "session, linearizable",
		"browsers: linearizable\nhome: " + name: "remove one",
	} {
		if _, err := spec.Parse("", []byte(minimal+lines)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", lines, err)
		}
	}
}

package spec_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	stateless    = "name: shop\nimage: ./shop.tar\nport: 8080\n"
	withSidecars = stateless + `
scratch: [cache, /etc/shop/tmp]
state: [/data, /etc/shop/]
stop_grace: 5s
sidecars:
  db: {image: db.tar, state: /data, port: 5432, env: {A: b}, command: [db, serve]}
  cache: {image: cache.tar}
`
)

func TestSeveralDirectoriesAndSidecars(t *testing.T) {
	got := parse(t, withSidecars)
	sidecars := []spec.Sidecar{
		{Name: "db", Image: "db.tar", State: spec.Paths{"/data"}, Port: 5432, Env: map[string]string{"A": "b"}, Command: []string{"db", "serve"}},
		{Name: "cache", Image: "cache.tar"},
	}
	if !reflect.DeepEqual(got.Sidecars, sidecars) || got.StopGrace != 5*time.Second {
		t.Errorf("got %+v", got)
	}
	directories := []spec.Directory{
		{Path: "/data", InVolume: "app/data"}, {Path: "/etc/shop", InVolume: "app/etc/shop"},
		{Sidecar: "db", Path: "/data", InVolume: "sidecars/db/data"},
	}
	if !slices.Equal(got.Directories(), directories) || !slices.Equal(got.Scratch, []string{"app/data/cache", "app/etc/shop/tmp"}) {
		t.Errorf("the directories are %+v, with the scratch %q", got.Directories(), got.Scratch)
	}
	if !got.Equal(parse(t, strings.Replace(withSidecars, "db.tar", "elsewhere.tar", 1))) || got.Sidecars[0].Image != "db.tar" {
		t.Error("where a sidecar's image was read from made a difference")
	}
}

func TestASingleDirectoryIsStoredAsAString(t *testing.T) {
	for _, text := range []string{minimal, stateless + "state: [/data]"} {
		s := parse(t, text+"\nscratch: [/data/cache]")
		stored := string(testkit.Must(json.Marshal(s)))
		if !strings.Contains(stored, `"state":"/data","consistency"`) || s.Directories()[0].InVolume != "." || s.Scratch[0] != "cache" {
			t.Errorf("%q is stored as %s", text, stored)
		}
	}
}

func TestMistakesInDirectoriesAndSidecars(t *testing.T) {
	const tooMany = "a service may have at most 14"
	many := func(count int, format string) (text string) {
		for i := range count {
			text += fmt.Sprintf(format, i)
		}
		return text
	}
	for text, want := range map[string]string{
		"state:\n- /a/b\n- /a":                                                   `:6: state: "/a" overlaps "/a/b"`,
		"state:\n" + many(33, "- /d%d\n"):                                        ":37: state: a service may have at most 32",
		"sidecars:\n db: {image: a, state: [/a, /a/]}":                           `:5: sidecars.db.state: "/a" overlaps`,
		"state: /a\nsidecars:\n db: {image: a, port: 8080}":                      ":6: sidecars.db.port: the app uses port 8080",
		"state: /a\nsidecars:\n b: {image: a, port: 1}\n c: {image: a, port: 1}": ":7: sidecars.c.port: the sidecar b uses port 1",
		"state: /a\nsidecars:\n db:":                                             `:6: sidecars.db: "image" is required`,
		"state: /a\nsidecars:\n ../db: {image: a}":                               ":6: sidecars: \"../db\" is not a sidecar's name",
		"state: /a\nsidecars:\n" + many(15, " s%d: {image: a}\n"):                ":20: sidecars: " + tooMany,
		"state: /a\nstop_grace: 2m":                                              ":5: stop_grace: it may be at most 1m",
	} {
		if _, err := spec.Parse("", []byte(stateless+text)); err == nil || !strings.HasPrefix(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestAReleaseMayNotHideDataUnlessItIsForced(t *testing.T) {
	const db = "\nsidecars: {db: {image: a, state: /db}}"
	for _, tc := range []struct {
		old, next     string
		plain, forced bool
	}{
		{"state: /a", "state: /b", true, true},
		{"state: /a", "state: [/b, /a]" + db, true, true},
		{"state: [/a, /b]", "state: [/b, /a]", true, true},
		{"state: /a", "state: [/b, /c]", false, true},
		{"state: /a" + db, db, false, true},
		{db, strings.Replace(db, "db:", "sql:", 1), false, true},
		{"state: /a" + db, "state: /a", false, true},
	} {
		old, next := parse(t, stateless+tc.old), parse(t, stateless+tc.next)
		if plain, forced := old.CheckSuccessor(next, false), old.CheckSuccessor(next, true); (plain == nil) != tc.plain || (forced == nil) != tc.forced {
			t.Errorf("from %q to %q: got %v, and with force %v", tc.old, tc.next, plain, forced)
		}
	}
}

package spec_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const minimal = "name: shop\nimage: ./shop.tar\nport: 8080\nstate: /data\n"

const complete = minimal + `
reads:
  - GET /
  - match: GET /search
    consistency: eventual
writes: [GET /oauth/callback]
consistency: session
f: 1
copies: 4
readers: live
placement: manual
sleep: 90s
staleness: 500ms
scratch: [logs, cache/]
command: [/shop, serve, 1]
env: {TZ: UTC, WORKERS: 4, EMPTY: ""}
health: /healthz
hosts: [Book.Example.]
outbound: true
keep_alive: true
require_framing: true
sites: [london, frankfurt, paris]
resources: {cpus: 0.5, memory: 1.5GiB, disk: 20 GB, processes: 100, files: 200}
limits: {body: 1MiB, request_timeout: 5s, start_timeout: 2m, log: 2GiB, ledger: 1GiB, saved_answer: 4KiB}
idempotency: {keys: 7d, answers: 1h, caller: [X-User, "cookie:sid"]}
proxy_address: reserved
`

func parse(t *testing.T, text string) spec.Spec {
	t.Helper()
	s, err := spec.Parse("driftwell.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDefaults(t *testing.T) {
	want := spec.Default()
	want.Name, want.Image, want.Port, want.State = "shop", "./shop.tar", 8080, spec.Paths{"/data"}
	for _, extra := range []string{"", "reads: []\nenv: {}\nscratch:\nlimits:\n"} {
		if got := parse(t, minimal+extra); !reflect.DeepEqual(got, want) {
			t.Errorf("with %q:\n got %+v\nwant %+v", extra, got, want)
		}
	}
	if got := parse(t, minimal+"idempotency: {keys: 1m}").Idempotency.Answers; got != time.Minute {
		t.Errorf("answers are kept for %v, longer than their keys", got)
	}
}

func TestEveryField(t *testing.T) {
	got := parse(t, complete)
	const session, eventual = consistency.Session, consistency.Eventual
	want := spec.Spec{
		Name: "shop", Image: "./shop.tar", Port: 8080, State: spec.Paths{"/data"}, Consistency: session,
		Reads:  []spec.Read{{Match: "GET /", Consistency: session}, {Match: "GET /search", Consistency: eventual}},
		Writes: []string{"GET /oauth/callback"},

		ProxyAddress: spec.ProxyReserved,

		F: 1, Copies: 4, Readers: spec.ReadersLive, Placement: spec.PlacementManual,
		Sleep: 90 * time.Second, Staleness: 500 * time.Millisecond,
		Scratch:   []string{"logs", "cache"},
		Command:   []string{"/shop", "serve", "1"},
		Env:       map[string]string{"TZ": "UTC", "WORKERS": "4", "EMPTY": ""},
		Health:    "/healthz",
		Hosts:     []string{"book.example"},
		Sites:     []id.Site{"london", "frankfurt", "paris"},
		Resources: spec.Resources{CPUs: 0.5, MemoryBytes: 3 << 29, DiskBytes: 20e9, Processes: 100, Files: 200},
		Outbound:  true,
		KeepAlive: true, RequireFraming: true,
		Limits: spec.Limits{
			BodyBytes: 1 << 20, RequestTimeout: 5 * time.Second, StartTimeout: 2 * time.Minute,
			LogBytes: 2 << 30, LedgerBytes: 1 << 30, SavedAnswerBytes: 4 << 10,
		},
		Idempotency: spec.Idempotency{Keys: 7 * 24 * time.Hour, Answers: time.Hour, Caller: []string{"X-User", "cookie:sid"}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("\n got %+v\nwant %+v", got, want)
	}
}

func TestAllMistakesAreReportedAtOnce(t *testing.T) {
	lines := []struct{ text, want string }{
		{"name: My_Shop", "not a name"},
		{"port: 70000", "from 1 to 65535"},
		{"state: data", "absolute path"},
		{"consistancy: session", `did you mean "consistency"?`},
		{"consistency: sesion", `did you mean "session"?`},
		{"reads:", ""},
		{"  - GET /a/{x}", ""},
		{"  - GET /{y}/b", `conflicts with "GET /a/{x}"`},
		{"  - get /c", "capitals"},
		{"  - GET", "not a pattern"},
		{"  - consistency: eventual", `"match" is required`},
		{"writes: ['GET /a/{z}']", "conflicts with"},
		{"f: 2", ""},
		{"copies: 2", "at least 3 full copies"},
		{"sites: [a, b, c]", "needs 5 sites"},
		{"staleness: 2", "with a unit"},
		{"scratch:", ""},
		{"  - ../etc", "nor a directory inside `state`"},
		{"  - a/b", ""},
		{"  - a", "overlaps"},
		{"command: /shop serve", "expected a list"},
		{"hosts: [a.example, A.example]", "listed twice"},
		{"resources: {memory: 16}", "resources.memory"},
		{"limits: {zzzzzz: 1}", "the choices are body, ledger"},
		{"idempotency: {keys: 1m, answers: 2m}", "longer than its key"},
		{"health:", "missing"},
		{"port: 80", "already given on line 2"},
	}
	var text string
	want := []spec.Mistake{}
	for i, line := range lines {
		text += line.text + "\n"
		if line.want != "" {
			want = append(want, spec.Mistake{Line: i + 1, Message: line.want})
		}
		if i == 0 {
			want = append(want, spec.Mistake{Line: 1, Message: `"image" is required`})
		}
	}
	_, err := spec.Parse("f.yaml", []byte(text))
	got, ok := errors.AsType[*spec.Mistakes](err)
	if !ok || len(got.List) != len(want) {
		t.Fatalf("want %d mistakes, got:\n%v", len(want), err)
	}
	for i, mistake := range got.List {
		if mistake.Line != want[i].Line || !strings.Contains(mistake.Message, want[i].Message) {
			t.Errorf("got %v, want %v", mistake, want[i])
		}
	}
}

func TestWhatIsNoSpecAtAll(t *testing.T) {
	for text, want := range map[string]string{
		"":                       "f.yaml:1: ",
		"- a\n":                  "f.yaml:1: ",
		minimal + "env: a: b\n":  "f.yaml:5: not valid YAML",
		minimal + "---\nf: 0\n":  "f.yaml:",
		strings.Repeat("#", 1e6): "larger than 256KiB",
	} {
		if _, err := spec.Parse("f.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimal))
	f.Add([]byte(complete))
	f.Add([]byte(withSidecars))
	f.Add([]byte(minimal + "env: &e {A: *e}\nreads: &r [*r]"))
	for _, text := range costlySpecs() {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var s spec.Spec
		var err error
		parseCost.Bound(t, func() { s, err = spec.Parse("f.yaml", data) })
		if err != nil {
			return
		}
		if _, err := s.Router(); err != nil {
			t.Fatalf("a valid spec does not compile: %v", err)
		}
		stored, err := json.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		var back spec.Spec
		if err := json.Unmarshal(stored, &back); err != nil || !back.Equal(s) {
			t.Fatalf("JSON changed the spec (%v):\n got %+v\nwant %+v", err, back, s)
		}
	})
}

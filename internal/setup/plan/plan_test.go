package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/version"
)

func TestAFlagIsSetAndAllElseKept(t *testing.T) {
	archive := Flag{"archive", "s3://new"}
	for before, want := range map[Env]Env{
		"":                                     "FLAGS=--archive s3://new\n",
		"FLAGS=--archive=s3://new --acme":      "FLAGS=--archive=s3://new --acme",
		"# mine\nGOGC=50":                      "# mine\nGOGC=50\nFLAGS=--archive s3://new\n",
		"FLAGS=--archive s3://old --acme\nA=b": "A=b\nFLAGS=--acme --archive s3://new\n",
		`FLAGS="--site a --acme=false"`:        `FLAGS="--site a --acme=false --archive s3://new"` + "\n",
		"FLAGS=--site a \\\n  --acme\n":        "FLAGS=--site a --acme --archive s3://new\n",
		"FLAGS=--old\nFLAGS=--dir '/a --b'\n":  "FLAGS=--dir '/a --b' --archive s3://new\n",
		"#FLAGS=--archive s3://new\n":          "#FLAGS=--archive s3://new\nFLAGS=--archive s3://new\n",
	} {
		if got := before.withFlags(archive); got != want {
			t.Errorf("%q became %q, want %q", before, got, want)
		}
	}
}

func TestOnlyWhatSystemdTakesLiterallyIsPlain(t *testing.T) {
	for _, text := range []string{"", "-a", "a b", "a\nB=c", `a"`, "a'", `a\`, "$A", "a\x00"} {
		if IsPlain(text) {
			t.Errorf("%q is plain", text)
		}
	}
	if key := "wJal/K7+bP-x="; !IsPlain(key) {
		t.Errorf("%q is not plain", key)
	}
}

func TestBuildsAreOrderedByReleaseAndThenByCommit(t *testing.T) {
	early, late := time.Unix(1, 0), time.Unix(2, 0)
	for _, c := range []struct {
		own, other Build
		isOlder    bool
	}{
		{Build{Version: "0.9.0", Committed: late}, Build{Version: "0.10.0", Committed: early}, true},
		{Build{Version: "0.5.0+b", Committed: early}, Build{Version: "0.5.0+a", Committed: late}, true},
		{Build{Version: "0.5.0+a", Committed: late}, Build{Version: "0.5.0+b", Committed: early}, false},
		{Build{Version: "0.5.0"}, Build{Version: "0.5.0+a", Committed: late}, false},
		{Build{Version: "0.5.0"}, Build{}, false},
	} {
		if got := c.own.isOlderThan(c.other); got != c.isOlder {
			t.Errorf("%v is older than %v: %v", c.own, c.other, got)
		}
	}
}

func TestWhatOnlyTheClusterKnowsIsRefusedToo(t *testing.T) {
	for want, cluster := range map[string]Cluster{
		"can run only beside version": {Version: version.Oldest - 1},
		"oslo runs Driftwell 0.6.0": {
			Version: version.Newest, Nodes: []Node{{Place: Place{Node: "oslo"}, Version: "0.6.0"}},
		},
	} {
		member := Machine{Found: Found{Authority: "ours", Node: "london"}}
		s := State{Wish: Wish{Program: release(5)}, Home: Home{Authority: "ours"}, Machines: []Machine{member}}
		s.Cluster = &cluster
		if _, err := s.Next(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

package agent

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/setup/plan"
	"github.com/driftwell/driftwell/internal/testkit"
)

// bench is a machine in a directory, with a systemd and a doctor that only keep records.
type bench struct {
	*Machine
	t               *testing.T
	authority       string
	enabled, active map[string]bool
	restarted       []string
	failures        int
	findings        string
}

var someFiles = plan.Files{Node: "FLAGS=--acme\nAWS_SECRET_ACCESS_KEY=hush\n", Catalog: "FLAGS=--cluster a=b\n"}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, enabled: map[string]bool{}, active: map[string]bool{}}
	b.Machine = &Machine{Root: t.TempDir(), ProgramPath: filepath.Join(t.TempDir(), "program"), Run: b.run}
	for _, dir := range []string{"/run", ProgramDir, unitsDir} {
		testkit.Check(t, os.MkdirAll(b.path(dir), 0o755))
	}
	b.become("0.5.0")
	return b
}

// become gives the agent a program whose content is its version.
func (b *bench) become(version string) {
	testkit.Check(b.t, os.WriteFile(b.ProgramPath, []byte(version), 0o755))
	b.Program = plan.Build{Version: version, SHA256: testkit.Must(HashOfFile(b.ProgramPath))}
}

func (b *bench) run(_ context.Context, name string, args ...string) ([]byte, error) {
	choose := map[bool][2]string{true: {"active", "enabled"}, false: {"inactive", "disabled"}}
	switch args[0] {
	case "version":
		return fmt.Appendf(nil, `{"version": %q}`, testkit.Must(os.ReadFile(name))), nil
	case "doctor":
		return []byte(b.findings), nil
	case "show":
		return fmt.Appendf(nil, "ActiveState=%s\nUnitFileState=%s\nMainPID=7\nNRestarts=%d\n",
			choose[b.active[args[1]]][0], choose[b.enabled[args[1]]][1], b.failures), nil
	case "enable":
		for _, unit := range args[2:] {
			b.enabled[unit] = true
		}
	case "restart":
		for _, unit := range args[1:] {
			b.active[unit], b.restarted = true, append(b.restarted, unit)
		}
	}
	return nil, nil
}

func (b *bench) try(request Request) (Reply, error) {
	request.Authority = b.authority
	return b.Take(b.t.Context(), request)
}

func (b *bench) take(request Request) plan.Found {
	b.t.Helper()
	reply, err := b.try(request)
	testkit.Check(b.t, err)
	return reply.Found
}

// founding returns the request that entrusts the machine with a new cluster's credentials.
func (b *bench) founding() Request {
	dir := credentials.OperatorDir(b.t.TempDir())
	testkit.Check(b.t, dir.Issue([]credentials.Endpoint{{Node: "london", Address: "192.0.2.5:7401"}}, 1))
	request := Request{Action: plan.Entrust, Site: "uk", Address: netip.MustParseAddr("192.0.2.5")}
	request.Credentials = map[string][]byte{}
	for _, entry := range testkit.Must(os.ReadDir(dir.NodeDir("london"))) {
		request.Credentials[entry.Name()] = testkit.Must(os.ReadFile(filepath.Join(dir.NodeDir("london"), entry.Name())))
	}
	b.authority = HashOfAuthority(string(request.Credentials[pki.AuthorityFile]))
	return request
}

func TestAMachineIsSetUpAndThenRestartsOnlyWhatHasChanged(t *testing.T) {
	b := newBench(t)
	if found := b.take(Request{Action: Inspect}); found.Authority != "" || found.HasUnits || found.Program.SHA256 != "" {
		t.Fatalf("a fresh machine has %+v", found)
	}
	b.take(Request{Action: plan.Install, Files: someFiles})
	b.take(b.founding())
	found, up := b.take(Request{Action: plan.Start}), plan.Unit{Enabled: true, Running: true}
	isWhole := found.Node == "london" && found.Files == someFiles && found.HasUnits && found.Program == b.Program
	if !isWhole || found.NodeUnit != up || found.CatalogUnit != up {
		t.Fatalf("it has %+v", found)
	}
	if mode := testkit.Must(os.Stat(b.path(nodeEnvPath))).Mode(); mode != 0o600 {
		t.Errorf("the file with the store's key has the mode %v", mode)
	}
	held := testkit.Must(credentials.LoadNode(b.path(credentialsDir)))
	if settings := testkit.Must(credentials.LoadSettings(held.Dir)); !held.Founding() || settings.Site != "uk" {
		t.Errorf("it is no founder at uk: %+v", settings)
	}

	files := someFiles
	files.Node += "AWS_REGION=north\n"
	for _, want := range [][]string{{nodeUnit}, {catalogUnit, nodeUnit}} {
		b.restarted = nil
		if found := b.take(Request{Action: plan.Install, Files: files}); !found.NodeUnit.Stale || b.restarted != nil {
			t.Errorf("after an installation it has %+v, and has restarted %v", found, b.restarted)
		}
		if found := b.take(Request{Action: plan.Restart}); found.NodeUnit != up || !slices.Equal(b.restarted, want) {
			t.Errorf("it has %+v, and has restarted %v, want %v", found, b.restarted, want)
		}
		b.become("0.6.0")
	}
	if !b.has(programPath+previousSuffix, "0.5.0") {
		t.Error("there is no way back")
	}
	b.become("0.5.0")
	b.failures = 1
	if found := b.take(Request{Action: Inspect}); found.Program.Version != "0.6.0" || found.NodeUnit.Running {
		t.Errorf("with a newer program that keeps failing, it has %+v", found)
	}
}

func TestCredentialsThatAreCutShortClaimTheMachineButMakeNoMember(t *testing.T) {
	b := newBench(t)
	request := b.founding()
	obstacle := b.path(credentialsDir, pki.KeyFile, "obstacle")
	testkit.Check(t, os.MkdirAll(obstacle, 0o700))
	if _, err := b.try(request); err == nil {
		t.Fatal("the key was written over a directory")
	}
	if found := b.take(Request{Action: Inspect}); found.Authority != b.authority || found.Node != "" {
		t.Errorf("it has %+v", found)
	}
	testkit.Check(t, os.RemoveAll(filepath.Dir(obstacle)))
	if found := b.take(request); found.Node != "london" {
		t.Errorf("it has %+v", found)
	}
	if _, err := b.try(request); err == nil {
		t.Error("a member was told again that the cluster is new")
	}
	b.founding()
	_, err := b.try(Request{Action: plan.Install, Files: someFiles})
	if err == nil || !strings.Contains(err.Error(), "another cluster") || b.exists(programPath) {
		t.Errorf("another cluster's installation ends with %v", err)
	}
}

func TestAnExaminationReportsAllThatStandsInTheWay(t *testing.T) {
	b := newBench(t)
	t.Setenv("HOME", t.TempDir()) // The examination removes it.
	b.findings = `[{"check": "catalog", "verdict": "failure"}, {"check": "credentials", "verdict": "warning"},
		{"check": "fuse", "verdict": "failure", "detail": "none", "remedy": "load it"},
		{"check": "disk syncs", "verdict": "warning", "detail": "slow", "remedy": "use an SSD"}]`
	files := plan.Files{Node: plan.Env("FLAGS=--https-certificates /certs --archive " + b.ProgramPath + "/below")}
	reply, err := b.try(Request{Action: plan.Examine, Files: files})
	said := fmt.Sprint(err)
	for _, want := range []string{"fuse: none\n  -> load it", "--https-certificates /certs", "cannot be written"} {
		if !strings.Contains(said, want) || strings.Contains(said, "catalog") {
			t.Errorf("it says %q, want %q", said, want)
		}
	}
	if want := []string{"disk syncs: slow\n  -> use an SSD"}; !slices.Equal(reply.Warnings, want) {
		t.Errorf("it warns of %q", reply.Warnings)
	}
	if b.exists(credentialsDir) || b.exists(programPath) {
		t.Error("it has changed the machine")
	}
}

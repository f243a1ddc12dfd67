package remote

import (
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/setup/agent"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATargetCanNeverBeAnOption(t *testing.T) {
	for text, want := range map[string]string{
		"root@a.example":        "a: -l root -- a.example",
		"My_Alias":              "my-alias: -- My_Alias",
		"me@192.0.2.5:2222":     "ip-192-0-2-5: -l me -p 2222 -- 192.0.2.5",
		"me@2001:db8::5":        "ip-2001-db8--5: -l me -- 2001:db8::5",
		"me@[2001:db8::5]:2222": "ip-2001-db8--5: -l me -p 2222 -- 2001:db8::5",
	} {
		target := testkit.Must(ParseTarget(text))
		if got := target.Label() + ": " + strings.Join(target.args(), " "); got != want || target.String() != text {
			t.Errorf("%s is %s, with %q, want %q", text, target, got, want)
		}
	}
	for _, text := range []string{
		"", "-v", "root@-v", "-l@a", "root@[-v]", "root@", "@a", "a b", "a;b", "$(a)@b", "a@b@c", "a:", "a:ssh", "a:-1",
		"a:0", "fe80::1%$a", "a\n",
	} {
		if target, err := ParseTarget(text); err == nil {
			t.Errorf("%q is taken for %+v", text, target)
		}
	}
}

func TestTheAddressIsOneThatOthersCanUse(t *testing.T) {
	for found, want := range map[string]string{
		"2001:db8::5 192.0.2.5": "192.0.2.5", "::ffff:192.0.2.5": "192.0.2.5", "127.0.0.1 ::1": "10.0.0.5", "": "10.0.0.5",
	} {
		var addresses []netip.Addr
		for text := range strings.FieldsSeq(found) {
			addresses = append(addresses, netip.MustParseAddr(text))
		}
		if got := chooseAddress(addresses, netip.MustParseAddr("10.0.0.5")); got.String() != want {
			t.Errorf("of %q it chooses %v, want %s", found, got, want)
		}
	}
}

func TestNoLoginShellChangesTheScripts(t *testing.T) {
	if strings.ContainsAny(asUser+asRoot, `'\!`) {
		t.Error("a script has a character that fish or csh would take for its own")
	}
}

// standIn puts an ssh on the path that runs its command here, after prelude. The directory that it returns stands
// for the machine's programs, and is first on its path.
func standIn(t *testing.T, prelude string) (programs string) {
	if os.Geteuid() != 0 {
		t.Skip("the stand-in for a machine needs mounts of its own, and so root")
	}
	dir, programs := t.TempDir(), t.TempDir()
	script := `#!/bin/sh
for command; do :; done
export SSH_CONNECTION='192.0.2.1 4000 192.0.2.5 22' PATH=` + agent.ProgramDir + `:/usr/bin:/bin
printf 'a greeting with no end of line'
exec unshare -m sh -c 'mount -t tmpfs none /run && mkdir -p /run/systemd/system &&
	mount --bind ` + programs + " " + agent.ProgramDir + " && " + prelude + ` && exec sh -c "$0"' "$command"
`
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "ssh"), []byte(script), 0o755))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	return programs
}

func TestAProgramIsSentOnlyIfNeededAndLeavesNoFile(t *testing.T) {
	const script = "#!/bin/sh\n" + `while read -r _; do echo "{\"Warnings\": [\"$*\"]}"; done` + "\n"
	programs, path := standIn(t, "true"), filepath.Join(t.TempDir(), "program")
	testkit.Check(t, os.WriteFile(path, []byte(script), 0o755))
	program := &Program{SHA256: testkit.Must(agent.HashOfFile(path)), packed: func() ([]byte, error) { return pack(path) }}
	for _, installed := range []string{"", "#!/bin/false\n", script} {
		files := 0
		if installed != "" {
			files = 1
			testkit.Check(t, os.WriteFile(filepath.Join(programs, "driftwell"), []byte(installed), 0o755))
		}
		s := testkit.Must(Dial(t.Context(), Target{Host: "a"}, false))
		if s.Local.String() != "192.0.2.5" || s.CPU == "" || s.Boot == "" {
			t.Errorf("the machine is taken for %s %s %s", s.Local, s.CPU, s.Boot)
		}
		wasSent := false
		testkit.Check(t, s.StartAgent(program, func(int64) io.Writer { wasSent = true; return io.Discard }))
		for range 2 {
			if reply := testkit.Must(s.Ask(agent.Request{})); !slices.Equal(reply.Warnings, []string{"cluster agent"}) {
				t.Errorf("the program replies %+v", reply)
			}
		}
		if left := testkit.Must(os.ReadDir(programs)); len(left) != files || wasSent != (installed != script) {
			t.Errorf("with %q installed, it was sent: %v, and the machine has %v", installed, wasSent, left)
		}
		s.Close()
	}
}

func TestAMachineThatWillNotDoIsNamedForWhatItLacks(t *testing.T) {
	for want, c := range map[string]struct {
		prelude  string
		programs map[string]string
	}{
		"ssh cannot reach it: no route": {prelude: "echo no route >&2 && exit 255"},
		"does not run systemd":          {prelude: "rmdir /run/systemd/system"},
		"it runs Darwin":                {"true", map[string]string{"uname": "echo Darwin"}},
		"not root, and cannot use sudo": {"true", map[string]string{"id": "echo 1000", "sudo": "exit 1"}},
	} {
		t.Run(want, func(t *testing.T) {
			programs := standIn(t, c.prelude)
			for name, body := range c.programs {
				testkit.Check(t, os.WriteFile(filepath.Join(programs, name), []byte("#!/bin/sh\n"+body), 0o755))
			}
			if _, err := Dial(t.Context(), Target{Host: "a"}, false); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

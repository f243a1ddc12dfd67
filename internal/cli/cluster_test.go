package cli

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/setup"
	"github.com/driftwell/driftwell/internal/testkit"
)

// withSSH gives the shell an ssh that reaches no machine, and only greets as the host's name suggests.
func (sh shell) withSSH() {
	sh.write("bin/ssh", `#!/bin/sh
while [ "$1" != -- ]; do [ "$1" != -G ] || exec echo hostname 192.0.2.5; shift; done
cpu=$(uname -m) boot=$2
case $2 in
gone) echo 'No route to host' >&2; exit 255 ;;
risc) cpu=riscv64 ;;
alias) boot=a ;;
esac
echo "driftwell-setup Linux $cpu $boot"; echo 'driftwell-setup root'; read -r _
`)
	testkit.Check(sh.t, os.Chmod(sh.path("bin/ssh"), 0o755))
	sh.t.Setenv("PATH", sh.path("bin")+":"+os.Getenv("PATH"))
}

func TestClusterCreateRefusesBeforeItChangesAnything(t *testing.T) {
	sh := newShell(t)
	sh.withSSH()
	sh.write("other.env", "PATH=/tmp\n")
	sh.write("spaces.env", "AWS_SECRET_ACCESS_KEY='a b'\n")
	const create = "cluster create --dir $DIR/cluster root@a root@b "
	for rest, want := range map[string]string{
		"-- -oProxyCommand=x":              "cannot begin with a dash",
		"root@-v":                          "cannot begin with a dash",
		"root@a":                           "root@a is named twice",
		"Tokyo=root@c":                     "is not a name",
		"--domain https://apps.example":    "--domain: ",
		"--config other.yaml":              "takes no --config",
		"--site c=oslo":                    "no machine has that name",
		"--address a=127.0.0.1":            "that other machines can reach",
		"--archive bucket":                 "s3://",
		"--acme-directory http://ca.test":  "https://",
		"--acme-email $USER@example.com":   "cannot be empty, begin with a dash",
		"--acme-roots $DIR/other.env":      "holds no PEM certificate",
		"--secrets $DIR/other.env":         "only for the AWS_ variables",
		"--secrets $DIR/spaces.env":        "the value of AWS_SECRET_ACCESS_KEY cannot have spaces",
		"--program $DIR/bin/ssh root@gone": "is not a program for Linux",
	} {
		sh.run(create+rest, exitUsage, want)
	}
	for rest, want := range map[string]string{
		"root@gone":  "root@gone: ssh cannot reach it: No route to host",
		"root@risc":  "root@risc: its CPU is riscv64",
		"root@alias": "root@a and root@alias are the same machine",
	} {
		sh.run(create+"--domain apps.example "+rest, exitFailed, want, "Nothing has been changed")
	}
	if _, err := os.Stat(sh.path("cluster")); err == nil {
		t.Error("the cluster's directory has been made")
	}
}

func TestOnAMacTheProgramForLinuxMustBeNamed(t *testing.T) {
	if _, err := openProgram("", "darwin"); err == nil || !strings.Contains(err.Error(), "--program") {
		t.Errorf("got %v", err)
	}
}

func TestTheRecordsDelegateTheDomainToTheNameServers(t *testing.T) {
	v4, v6 := netip.MustParseAddr("192.0.2.5"), netip.MustParseAddr("2001:db8::5")
	got := dnsRecords(setup.Result{Domain: "apps.example", Nodes: []admin.NodeStatus{
		{Node: catalog.Node{Name: "a", NameServer: true, PublicIPv4: v4}},
		{Node: catalog.Node{Name: "b", PublicIPv4: v4}},
		{Node: catalog.Node{Name: "c", NameServer: true, PublicIPv6: v6}},
	}})
	want := []dnsRecord{
		{"apps.example.", "NS", "a.ns.apps.example."}, {"apps.example.", "NS", "c.ns.apps.example."},
		{"a.ns.apps.example.", "A", "192.0.2.5"}, {"c.ns.apps.example.", "AAAA", "2001:db8::5"},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARestoreUnderAnotherNameKeepsTheOrderOfSidecars(t *testing.T) {
	r := restoration{name: "007"}
	r.Spec = "name: &n shop\nimage: a\nport: 80\nstate: /data\nhosts: [&h shop.example]\nenv: {NAME: *n, HOST: *h}\nsidecars: {z: {image: a}, a: {image: a}}"
	file, err := r.chooseSpec()
	if err != nil || file.Name != "007" || file.Hosts != nil || file.Sidecars[0].Name != "z" || file.Env["NAME"] != "shop" || file.Env["HOST"] != "shop.example" {
		t.Errorf("got %v and:\n%s", err, file.text)
	}
}

func TestARestoreUnderAnotherNameLosesNoRoute(t *testing.T) {
	for routes, refused := range map[string]bool{
		"writes: [GET shop.example/w]": true, "writes: [GET shop/w]": true, "reads: [GET shop.localhost/]": true,
		"writes: [GET /w]": false, "writes: [GET store/w]": false,
	} {
		r := restoration{name: "store"}
		r.Spec = "name: shop\nimage: a\nport: 80\nstate: /data\nhosts: [shop.example]\n" + routes
		if _, err := r.chooseSpec(); (err != nil) != refused {
			t.Errorf("with %s: %v", routes, err)
		}
	}
}

// The app would start on an empty store, and only a deploy looks whether it has found its data.
func TestARestoreDoesNotMoveTheOnlyDirectory(t *testing.T) {
	sh := shell{t, t.TempDir()}
	r := restoration{specPath: sh.path("next.yaml")}
	r.Spec = "name: shop\nimage: a\nport: 80\nstate: /data/db\n"
	for state, moved := range map[string]bool{"/data/db": false, "/data": true, "/elsewhere": true} {
		sh.write("next.yaml", "name: shop\nimage: a\nport: 80\nf: 2\nstate: "+state)
		if _, err := r.chooseSpec(); (err != nil) != moved {
			t.Errorf("with the state at %s: %v", state, err)
		}
	}
}

// Deleting the original erases its secrets, so the owner must learn of them before that.
func TestABackupsSummaryNamesTheSecretsThatARestoreNeeds(t *testing.T) {
	var summary backupSummary
	summary.Secrets = []string{"PASSWORD", "TOKEN"}
	var said strings.Builder
	cmd := &cobra.Command{}
	cmd.SetErr(&said)
	if err := summary.print(cmd, "is sound", false); err != nil || !strings.Contains(said.String(), "PASSWORD, TOKEN") {
		t.Errorf("got %v and:\n%s", err, &said)
	}
}

func TestNoTwoBackupsGetOneName(t *testing.T) {
	now := time.Date(2027, 1, 8, 14, 30, 0, 0, time.UTC)
	first, twin, later := backupName("shop", now), backupName("shop", now), backupName("shop", now.Add(time.Millisecond))
	if first == twin || later <= max(first, twin) || !strings.HasPrefix(first, "shop-20270108T143000Z") {
		t.Errorf("got %s, %s, and then %s", first, twin, later)
	}
}

func TestARestoreRefusesWhatTheImageLacks(t *testing.T) {
	const base, live = "name: shop\nimage: a.tar\nport: 80\nstate: /data\n", "files: {/etc/a: {text: live}}"
	for more, want := range map[string]string{
		live:                                "<nil>",
		"":                                  "<nil>",
		"files: {/etc/a: {text: sandbox}}":  "differs at /etc/a",
		"files: {/etc/b: {text: live}}":     "differs at /etc/b",
		"sidecars: {cache: {image: b.tar}}": "cache is new",
	} {
		sh := shell{t, t.TempDir()}
		sh.write("next.yaml", base+more)
		r := restoration{specPath: sh.path("next.yaml")}
		r.Spec = base + live
		if _, err := r.chooseSpec(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %q, got %v", more, err)
		}
	}
}

func TestASecretThatABackupNeverKnewReachesNoContainer(t *testing.T) {
	if testkit.KnownBug(t, `every container gets \[LATER OLD\]`) {
		return
	}
	sh := newShell(t)
	cluster := sh.withCluster()
	var saved strings.Builder
	w := backup.NewWriter(&saved)
	testkit.Check(t, json.NewEncoder(w).Encode(operator.Manifest{
		Service: id.Service{Name: "shop", Incarnation: 1}, Spec: shopSpec, Secrets: []string{"OLD"},
		ImageDigest: "sha256:" + strings.Repeat("1", 64), ImageBytes: 1, // The line's end passes for the image.
	}))
	testkit.Check(t, w.Finish())
	sh.write("shop.backup", saved.String())
	sh.write("today.env", "OLD=first\nLATER=of a sidecar\n")
	sh.run("restore $DIR/shop.backup --secrets $DIR/today.env", exitOK)
	if got := cluster.Host.State().History.Current().Needed(); len(got) != 1 {
		t.Errorf("every container gets %v", got)
	}
}

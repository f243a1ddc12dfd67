package setup

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/setup/plan"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheFoundersCredentialsLastUntilTheyMayStart(t *testing.T) {
	founders := []plan.Place{
		{Node: "a", Address: netip.MustParseAddr("192.0.2.1")}, {Node: "b", Address: netip.MustParseAddr("192.0.2.2")},
		{Node: "c", Address: netip.MustParseAddr("2001:db8::3")},
	}
	for _, dir := range []string{t.TempDir(), filepath.Join(t.TempDir(), "not", "yet")} {
		h := testkit.Must(openHome(dir))
		defer h.close()
		testkit.Check(t, h.begin(founders))
		if _, err := openHome(dir); err == nil || !strings.Contains(err.Error(), "is using") {
			t.Errorf("a second run gets %v", err)
		}
		found := testkit.Must(h.read())
		if !found.Founding || !slices.Equal(found.Listed, founders) || h.config.Authority != h.AuthorityDir() {
			t.Errorf("it has %+v, with the authority in %s", found, h.config.Authority)
		}
		for i, founder := range founders {
			held := testkit.Must(credentials.LoadNode(h.NodeDir(founder.Node)))
			if !held.Founding() || (held.Signer != nil) != (i < plan.Signers) {
				t.Errorf("%s founds: %v, and signs: %v", founder.Node, held.Founding(), held.Signer != nil)
			}
		}
		if err := h.begin(founders); err == nil || testkit.Must(h.read()).Authority != found.Authority {
			t.Errorf("a second beginning ends with %v", err)
		}
		testkit.Check(t, h.commit())
		if _, err := h.credentialsOf("a"); err == nil || testkit.Must(h.read()).Founding {
			t.Error("the cluster is still new")
		}
	}
}

func TestADirectoryWithOtherFilesIsRefused(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "notes"), nil, 0o600))
	h := testkit.Must(openHome(dir))
	defer h.close()
	if _, err := h.read(); err == nil || !strings.Contains(err.Error(), "neither empty nor") {
		t.Errorf("got %v", err)
	}
}

package credentials_test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAReopenedAuthorityIssuesForTheSameCluster(t *testing.T) {
	dir := t.TempDir()
	config := testkit.Must(credentials.OpenAuthority(dir)).ClientConfig([]credentials.Endpoint{{Node: "a", Address: "a:1"}})
	path := filepath.Join(dir, "config.yaml")
	if err := config.Save(path); err != nil {
		t.Fatal(err)
	}
	config.KnowsRevocations = true // It lists one node, and the authority is at hand.
	if loaded := testkit.Must(credentials.LoadClientConfig(path)); !reflect.DeepEqual(loaded, config) {
		t.Errorf("loaded %+v, saved %+v", loaded, config)
	}
	if mode := testkit.Must(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("the token is in a file of mode %v", mode)
	}

	nodeDir := filepath.Join(dir, "a")
	if err := testkit.Must(credentials.OpenAuthority(dir)).Issue("a", nodeDir); err != nil {
		t.Fatal(err)
	}
	node := testkit.Must(credentials.LoadNode(nodeDir))
	if !node.Admits(config.Token) || node.Admits("") || node.Admits(config.Token+"x") {
		t.Error("the node does not admit exactly the cluster's token")
	}
	hashPath := testkit.Must(testkit.Must(credentials.LoadAuthority(dir)).ChangeToken())
	if err := os.Rename(hashPath, filepath.Join(nodeDir, filepath.Base(hashPath))); err != nil {
		t.Fatal(err)
	}
	if node.Admits(config.Token) || !node.Admits(testkit.Must(credentials.LoadAuthority(dir)).ClientConfig(nil).Token) {
		t.Error("a running node did not go over to the new token")
	}
	if _, err := credentials.OpenAuthority(nodeDir); err == nil {
		t.Error("a node's directory was taken for an authority's")
	}
	testkit.Must(credentials.OutsideTLS(nodeDir))
}

func TestBadClientConfigs(t *testing.T) {
	for _, text := range []string{"", "[", "name: shop", "{endpoints: [{address: a}], token: t}", "{endpoints: [{address: 'a:1'}], token: t, ca: x}"} {
		path := filepath.Join(t.TempDir(), "config.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := credentials.LoadClientConfig(path); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestAConfigurationIsSavedThroughALink(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "config.yaml")
	testkit.Check(t, os.WriteFile(target, nil, 0o600))
	testkit.Check(t, os.Symlink(target, link))
	testkit.Check(t, credentials.ClientConfig{Token: "new"}.Save(link))
	if len(testkit.Must(os.ReadFile(target))) == 0 {
		t.Error("the link's file is as it was")
	}
}

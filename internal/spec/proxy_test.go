package spec_test

import (
	"encoding/json"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestStrangersHaveAPrivateAddressOnlyIfTheSpecSaysSo(t *testing.T) {
	for line, want := range map[string]bool{"": false, "proxy_address: reserved": false, "proxy_address: private": true} {
		if testkit.Must(parseShop(line)).ProxyAddress.IsPrivate() != want {
			t.Errorf("with %q, that the address is private is %v", line, !want)
		}
	}
	var running spec.Spec
	testkit.Check(t, json.Unmarshal([]byte(`{"proxy_address": "default"}`), &running))
	if !running.ProxyAddress.IsPrivate() {
		t.Error("a release's address changes before its next deploy")
	}
}

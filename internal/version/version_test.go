package version

import "testing"

func TestAFeatureIsAllowedFromItsVersionOn(t *testing.T) {
	feature := Feature{since: Newest}
	gate := NewGate(Oldest)
	if gate.Allows(feature) {
		t.Error("a feature is allowed while older nodes may run")
	}
	gate.Raise(Newest)
	if !gate.Allows(feature) {
		t.Error("a feature is refused after the upgrade")
	}
	gate.Raise(Oldest)
	if gate.Version() != Newest {
		t.Errorf("the version fell to %d", gate.Version())
	}
	if none := (*Gate)(nil); !none.Allows(feature) {
		t.Error("no gate must stand for the newest version")
	}
}

package version

import "testing"

func TestAFeatureIsAllowedFromItsVersionOn(t *testing.T) {
	feature := Feature{since: Newest}
	gate := NewGate(Oldest)
	if gate.Allows(feature) {
		t.Error("a feature is allowed while older nodes may run")
	}
	if gate.Raise(Newest); !gate.Allows(feature) {
		t.Error("a feature is refused after the upgrade")
	}
	if gate.Raise(Oldest); gate.Version() != Newest {
		t.Errorf("the version fell to %d", gate.Version())
	}
	if none := (*Gate)(nil); !none.Allows(feature) {
		t.Error("no gate must stand for the newest version")
	}
}

package standby

import (
	"encoding/json"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyASpecThatAsksIsStartedEarly(t *testing.T) {
	const plain = "name: shop\nimage: shop.tar\nport: 80\nstate: /data\n"
	for line, want := range map[string]bool{"": false, "early_start: false": false, "early_start: true": true} {
		declared := testkit.Must(spec.Parse("spec", []byte(plain+line)))
		var stored spec.Spec
		testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(declared)), &stored))
		if got := CanStartEarly(stored); got != want {
			t.Errorf("with %q, CanStartEarly = %t", line, got)
		}
	}
}

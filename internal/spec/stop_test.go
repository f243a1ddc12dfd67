package spec_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheGraceIsTenSecondsUnlessASpecSaysOtherwise(t *testing.T) {
	for line, want := range map[string]time.Duration{
		"": 10 * time.Second, "stop_grace: 0s": 0, "stop_grace: 0": 0, "stop_grace: 3s": 3 * time.Second,
	} {
		parsed := testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 80\nstate: /a\n"+line)))
		var stored spec.Spec
		testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(parsed)), &stored))
		if got := stored.Grace(); got != want {
			t.Errorf("%q gives %v, want %v", line, got, want)
		}
	}
}

func TestAStopSignalMustBeASignal(t *testing.T) {
	for name, valid := range map[string]bool{"SIGINT": true, "quit": true, "3": true, "SIGNONE": false, "99": false} {
		parsed, err := spec.Parse("", []byte("name: a\nimage: a\nport: 80\nstate: /a\nstop_signal: "+name))
		if (err == nil) != valid || (parsed.StopSignal != "") != valid {
			t.Errorf("%s gives %q, %v", name, parsed.StopSignal, err)
		}
	}
}

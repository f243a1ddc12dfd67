package cli

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/requestlog"
)

func TestTheLongestRequestIsExplainedInWords(t *testing.T) {
	text := describeLongest([]requestlog.Entry{
		{WaitMillis: 900, Stages: requestlog.Stages{App: 900}},
		{WaitMillis: 6800, Stages: requestlog.Stages{App: 300, Client: 6500}},
		{WaitMillis: 2, Error: "overloaded"},
	})
	if !strings.Contains(text, "took 6.8 s") || !strings.Contains(text, "6.5 s for its own client") {
		t.Error(text)
	}
}

package spec_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// parseCost allows for the race detector.
var parseCost = testkit.Cost{CPU: 5 * time.Second, AllocatedBytes: 128 << 20}

// repeat joins count copies of text, with each # in it replaced by the copy's number.
func repeat(text string, count int) string {
	var all strings.Builder
	for i := range count {
		all.WriteString(strings.ReplaceAll(text, "#", fmt.Sprint(i)))
	}
	return all.String()
}

// costlySpecs has each under words of its error.
func costlySpecs() map[string]string {
	long, deep := strings.Repeat("x", 100<<10), strings.Repeat("/a", 110)
	return map[string]string{
		"aliases written out":  minimal + "health: &a /" + long + "\ncommand: [" + repeat("*a,", 900) + "]",
		"levels deep":          minimal + "command: &a [*a]",
		"at most 1000 items":   minimal + "reads: [" + repeat("/#,", 15000) + "]",
		"at most 1000 keys":    minimal + "env: {" + repeat("a#,", 15000) + "}",
		"at most 500 patterns": minimal + "reads: [" + repeat("/r#,", 400) + "]\nwrites: [" + repeat("/w#,", 400) + "]",
		"at most 256 bytes":    minimal + "reads: [/" + long + "]",
		"at most 64":           minimal + "scratch: [" + repeat("d#,", 1000) + "]",
		"conflicts with":       minimal + "reads:\n" + repeat("- "+deep+"/{x}/a#\n", 250) + repeat("- "+deep+"/b#/{x}\n", 250),
		"unknown key":          minimal + "reads: [" + repeat("{"+repeat("a#,", 40)+"},", 1000) + "]",
		"expected one value":   minimal + "port: [" + repeat("1,", 120_000) + "]\nf: []",
	}
}

func TestCostlySpecsAreRefusedCheaply(t *testing.T) {
	for words, text := range costlySpecs() {
		var err error
		parseCost.Bound(t, func() { _, err = spec.Parse("f.yaml", []byte(text)) })
		if message := fmt.Sprint(err); !strings.Contains(message, words) || len(message) > 64<<10 {
			t.Errorf("want %q, got %d bytes: %.200s", words, len(message), message)
		}
	}
}

// The catalog may hold a spec from before the limits, and each node compiles it again and again.
func TestAStoredSpecPastTheLimitsStillCompilesCheaply(t *testing.T) {
	s := spec.Default()
	for i := range 15000 {
		s.Writes = append(s.Writes, fmt.Sprintf("/{x}/%d/", i))
	}
	parseCost.Bound(t, func() { testkit.Must(s.Router()) })
}

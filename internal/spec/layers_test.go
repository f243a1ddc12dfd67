package spec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func parseWith(text string) spec.Spec { return testkit.Must(spec.Parse("", []byte(stateless+text))) }

func TestScratchIsInStateOrInTheRoot(t *testing.T) {
	for text, want := range map[string]string{
		"":                                      "[] []",
		"state: /a\nscratch: [b, /a/c]":         "[b c] []",
		"state: /a\nscratch: [b, /var/log/]":    "[b] [/var/log]",
		"state: /var/db\nscratch: [/var]":       "[] [/var]",
		"state: /a\nscratch: /":                 "[] [/]",
		"state: /a\nscratch: [/ab]":             "[] [/ab]",
		"sidecars: {db: {image: a, state: /a}}": "[] []",
		"sidecars: {db: {image: a, state: /a, scratch: [b]}}":    "[sidecars/db/a/b] []",
		"sidecars: {db: {image: a, state: /a}}\nscratch: [/a/b]": "[] [/a/b]",
	} {
		s := parseWith(text)
		if got := fmt.Sprint(s.Scratch, s.RootScratch); got != want {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func TestMistakesInScratch(t *testing.T) {
	for text, want := range map[string]string{
		"scratch: [cache]":             "neither an absolute path",
		"scratch: /":                   "nothing would be replicated",
		"scratch: [/proc/a]":           "belongs to the kernel",
		"state: /a\nscratch: [/a]":     "both `state` and `scratch`",
		"state: /a\nscratch: [/, /b]":  "overlaps",
		"state: /a\nscratch: [/b, /b]": "overlaps",
		"state: /a\nshares: [{path: /b, from: /a}]\nscratch: [/b/c]": "shares with another",
	} {
		if _, err := spec.Parse("", []byte(stateless+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestOnlyScratchForLogsLeavesReadersLive(t *testing.T) {
	for scratch, want := range map[string]spec.Readers{
		"[/var/log, /app/logs]": spec.ReadersLive, "[/var/log, /tmp]": spec.ReadersSnapshot, "/": spec.ReadersSnapshot,
	} {
		if got := parseWith("state: /a\nreaders: live\nscratch: " + scratch).ReaderKind(); got != want {
			t.Errorf("with %s the readers are %s", scratch, got)
		}
	}
}

func TestAVolumeThatHasGivenUpItsLastDirectoryStaysNested(t *testing.T) {
	single, none := parseWith("state: /a"), parseWith("")
	if first, _ := single.InVolumeOf(none, ""); !first.SingleDirectory() {
		t.Error("a first directory is not the volume's root")
	}
	without, _ := none.InVolumeOf(single, "")
	without, _ = none.InVolumeOf(without, "")
	if again, _ := single.InVolumeOf(without, ""); again.Directories()[0].InVolume != "app/a" {
		t.Errorf("it comes back as %+v", again.Directories())
	}
	if single.CheckSuccessor(none, false) == nil {
		t.Error("it was given up without force")
	}
}

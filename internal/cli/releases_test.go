package cli

import (
	"maps"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
)

func TestSecretsAreReadAsWrittenAndNoMistakeShowsOne(t *testing.T) {
	got, err := parseSecrets(strings.NewReader("# mail\n\n  A=x=y \r\nB=\"quoted\""))
	if want := map[string]string{"A": "x=y ", "B": `"quoted"`}; err != nil || !maps.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, text := range []string{"", "swordfish", "swordfish==", "A=1\nsword fish=1", "A=swordfish\x00", "A=" + strings.Repeat("swordfish", 1<<14)} {
		if _, err := parseSecrets(strings.NewReader(text)); err == nil || strings.Contains(err.Error(), "sword") {
			t.Errorf("%.30q gave %v", text, err)
		}
	}
}

func TestASecretOfSeveralLinesCanBeGiven(t *testing.T) {
	got, err := parseSecrets(strings.NewReader("KEY<<END\n# one\r\n\n B=two\n\nEND\r\nA=x<<y\n"))
	if want := map[string]string{"KEY": "# one\r\n\n B=two\n", "A": "x<<y"}; err != nil || !maps.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, text := range []string{"KEY<<END\nswordfish", "KEY<<\nswordfish\n\n", "KEY<<END\nEND", "KEY<<END\n" + strings.Repeat("swordfish\n", 1<<14) + "END"} {
		if _, err := parseSecrets(strings.NewReader(text)); err == nil || strings.Contains(err.Error(), "sword") {
			t.Errorf("%.30q gave %v", text, err)
		}
	}
}

func FuzzParseSecrets(f *testing.F) {
	f.Add("# comment\nA=b\n")
	f.Fuzz(func(t *testing.T, text string) {
		secrets, _ := parseSecrets(strings.NewReader(text))
		for name, value := range secrets {
			if err := release.CheckSecret(name, value); err != nil {
				t.Error(err)
			}
		}
	})
}

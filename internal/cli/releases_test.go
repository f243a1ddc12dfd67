package cli

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestSecretsAreReadAsComposeReadsThem(t *testing.T) {
	const file = "# mail\n\n  A=x=y \nexport B=\"a b\" # why\nC='a$b'\nD=é#1  # the database's\nE=\nF=\"a\nb\"\nG=1$"
	want := map[string]string{"A": "x=y", "B": "a b", "C": "a$b", "D": "é#1", "F": "a\nb", "G": "1$"}
	for form, text := range map[string]string{
		"plain": file, "CRLF": strings.ReplaceAll(file, "\n", "\r\n"), "BOM": "\uFEFF" + file, "UTF-16": utf16(file),
	} {
		got, empty, err := parseSecrets(strings.NewReader(text))
		if err != nil || !maps.Equal(got, want) || !slices.Equal(empty, []string{"E"}) {
			t.Errorf("%s: got %q, %q, %v", form, got, empty, err)
		}
	}
	for _, text := range []string{"é $a", "é $a\n", "\uFEFFé $a\r\n", utf16("é $a\r\n")} {
		if got, err := readSecret(strings.NewReader(text), "A"); err != nil || got["A"] != "é $a" {
			t.Errorf("%q alone gave %q, %v", text, got, err)
		}
	}
}

func TestAHashThatCannotBeginACommentIsKept(t *testing.T) {
	got, _, err := parseSecrets(strings.NewReader("A=#a\nB= '#b\t# c'\nC=c # d\t# e\nD='\nA= x\t#\n'\n"))
	want := map[string]string{"A": "#a", "B": "#b\t# c", "C": "c", "D": "\nA= x\t#\n"}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func utf16(text string) string {
	return testkit.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
}

func TestAMistakeInSecretsNamesItsCauseAndShowsNoValue(t *testing.T) {
	for text, cause := range map[string]string{
		"": "from 1 to", "swordfish=": "from 1 to", "swordfish==": "not VARIABLE=value",
		"A=1\nswordfish": "no = after", "A='1'swordfish": "no = after",
		"A=1\nsword fish=1": "line 2", "A=1\nsword!fish": "line 2", "A=\"swordfish": "unterminated",
		"A=a$swordfish": "single quotes", "A=\"sword$$fish\"": "single quotes", "A=${swordfish": "single quotes",
		"B=1\nA=sword${B}": "single quotes", "A=${B:?swordfish}": "single quotes",
		"A=swordfish\t# why": "comment", "export A= # swordfish": "comment", "A=\t# swordfish\r\n": "comment",
		"A=swordfish\rB=1": "carriage return", utf16("A=swordfish")[2:]: "UTF-16", "A=swordfish\xe9": "not text",
		"A=" + strings.Repeat("swordfish", 1<<14): "longer than", "A='\nB<<X\nswordfish\nX\n'": "inside quotes",
	} {
		_, _, err := parseSecrets(strings.NewReader(text))
		if err == nil || strings.Contains(err.Error(), "sword") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.30q gave %v", text, err)
		}
	}
}

func TestASecretOfSeveralLinesCanBeGiven(t *testing.T) {
	got, _, err := parseSecrets(strings.NewReader("KEY<<END\n# one\r\n\n B=two\n\nEND\r\nA=x<<y\n"))
	if want := map[string]string{"KEY": "# one\r\n\n B=two\n", "A": "x<<y"}; err != nil || !maps.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, text := range []string{"KEY<<END\nswordfish", "KEY<<\nswordfish\n\n", "KEY<<END\nEND", "KEY<<END\n" + strings.Repeat("swordfish\n", 1<<14) + "END"} {
		if _, _, err := parseSecrets(strings.NewReader(text)); err == nil || strings.Contains(err.Error(), "sword") {
			t.Errorf("%.30q gave %v", text, err)
		}
	}
}

func FuzzParseSecrets(f *testing.F) {
	f.Add("# comment\nA=b\n")
	f.Fuzz(func(t *testing.T, text string) {
		secrets, _, _ := parseSecrets(strings.NewReader(text))
		for name, value := range secrets {
			if err := release.CheckSecret(name, value); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestASecretsBlockLosesItsWholeLastLineEnding(t *testing.T) {
	got, _, err := parseSecrets(strings.NewReader("KEY<<END\r\nswordfish\r\nEND\r\n"))
	if err != nil || got["KEY"] != "swordfish" {
		t.Errorf("got %q, %v", got, err)
	}
}

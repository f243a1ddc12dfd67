package app

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/testkit"
)

// prowlerSecrets returns as many secrets as a service may have. Each is as long as it may be, and
// is either one line or lines of four characters, which come in pairs that differ only in the last.
func prowlerSecrets(t *testing.T, manyLines bool) map[string]string {
	var everyByte strings.Builder // widens each of the replacer's tables
	for r := rune(0xa1); r < 0x800; r += 0x3f {
		everyByte.WriteString(string([]rune{r, r + 1, r + 32}))
	}
	secrets, n := map[string]string{}, 0
	for i := range release.MaxSecrets {
		var value strings.Builder
		if i == 0 {
			value.WriteString(everyByte.String())
		}
		for ; value.Len()+10 <= release.MaxSecretBytes; n++ {
			const first, choices = '!', 94
			start := string([]byte{byte(first + n%choices), byte(first + n/choices%choices), byte(first + n/choices/choices)})
			if manyLines {
				value.WriteString("\n" + start + "a\n" + start + "b")
			} else {
				value.WriteString("-" + start + "a-" + start + "b")
			}
		}
		name := fmt.Sprint("SECRET_", i)
		secrets[name] = value.String()
		testkit.Check(t, release.CheckSecret(name, secrets[name]))
	}
	return secrets
}

package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
)

func TestAnOlderNodesRefusalOfANewKeyPointsToTheUpgrade(t *testing.T) {
	for message, isExplained := range map[string]bool{
		`spec:9: unknown key "secrets"; did you mean "shares"?`: true,
		"there is no site paris":                                false,
	} {
		refusal := &admin.Error{Code: admin.Invalid, Message: message}
		err := explainOlderNode(refusal)
		if !errors.Is(err, refusal) || strings.Contains(err.Error(), "upgrade finish") != isExplained {
			t.Errorf("%q became %q", message, err)
		}
	}
}

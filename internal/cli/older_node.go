package cli

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/driftwell/driftwell/internal/admin"
)

// specMistake matches how a node of any release reports a mistake at a line of a spec.
var specMistake = regexp.MustCompile(`^spec:\d+: `)

// explainOlderNode takes a node's refusal of a spec in which this program has found no mistake.
func explainOlderNode(err error) error {
	refusal, ok := errors.AsType[*admin.Error](err)
	if !ok || !specMistake.MatchString(refusal.Message) {
		return err
	}
	return fmt.Errorf("%w\nThis program accepts the spec, so that node runs another release. "+
		"Remove those lines, or deploy it after `driftwell upgrade finish`", err)
}

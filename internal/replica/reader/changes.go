package reader

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/state/capture"
)

// maxPrivateBytes bounds what a reader may write, since that takes the node's disk until the reader moves or ends.
const maxPrivateBytes = 64 << 20

// tamperError is a reader's change to a file that the spec does not call disposable. An answer may
// leave only if a look that began after it was finished finds none since the container started.
//
// It proposes no line for the spec, since the file may well hold data.
type tamperError struct{ capture.Tampering }

func (e tamperError) Error() string { return fmt.Sprintf("it %.300s", e.Tampering) }

// judge takes the result of such a look.
func judge(changes []capture.Tampering, err error) error {
	if err == nil && len(changes) > 0 {
		return tamperError{changes[0]}
	}
	return err
}

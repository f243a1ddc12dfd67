package app

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheLastLinesOfAFloodAreKept(t *testing.T) {
	for _, exits := range []bool{true, false} {
		testkit.Bubble(t, func(t *testing.T) {
			var output Output
			w, flush := MaskedLines(output.From("job"), map[string]string{"KEY": "swordfish"})
			for i := range 30_000 {
				_, _ = fmt.Fprintln(w, i)
			}
			if _, _ = fmt.Fprintln(w, "swordfish was refused"); exits {
				flush()
			} else {
				time.Sleep(2 * time.Second)
			}
			if got := output.Tail(2); !slices.Equal(got, []string{"29999", "[secret] was refused"}) {
				t.Errorf("the output ends with %q", got)
			}
		})
	}
}

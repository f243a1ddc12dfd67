package primary

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
)

func TestAStreamIsInterruptedWhateverEndsItsPrimary(t *testing.T) {
	for _, cause := range []error{io.ErrClosedPipe, io.EOF} {
		t.Run(cause.Error(), func(t *testing.T) {
			withRig(t, func(r *rig) {
				s := r.subscribe(r.send(context.Background(), &exchange.Request{Method: http.MethodPost, URI: "/progress", Write: true, Key: "a"}))
				r.holdCommits()
				r.expect(r.post("b", "/"), "held")
				s.say("saved")
				s.expect("held")
				r.primary.fail(fmt.Errorf("cut: hear from the flusher: %w", cause))
				s.expect("interrupted")
			})
		})
	}
}

package exchange

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestProgressIsReportedOnlyWhileABodyMoves(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var stream bytes.Buffer
		moving, stop := reportProgress(t.Context(), &stream)
		testkit.Must(io.ReadAll(progressReader{bytes.NewReader(noise(1 << 10)), notify.Progress(moving)}))
		<-time.After(time.Minute) // in which nothing moves
		stop()
		stream.WriteByte(kindAnswer)

		reports := 0
		reply := testkit.Must(skipProgress(notify.WithProgress(t.Context(), func() { reports++ }), &stream))
		if rest := testkit.Must(io.ReadAll(reply)); reports != 1 || !bytes.Equal(rest, []byte{kindAnswer}) {
			t.Errorf("%d reports came before %v", reports, rest)
		}
	})
}

package exchange

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestProgressIsReportedOnlyOnceEveryNodeCanReadThat(t *testing.T) {
	for cluster, want := range map[version.Cluster]int{3: 0, 4: 1} {
		testkit.Bubble(t, func(t *testing.T) {
			var stream bytes.Buffer
			moving, stop := reportProgress(t.Context(), version.NewGate(cluster), &stream)
			testkit.Must(io.ReadAll(progressReader{bytes.NewReader(noise(1 << 10)), notify.Progress(moving)}))
			<-time.After(time.Minute) // in which nothing moves
			stop()
			stream.WriteByte(kindAnswer)

			reports := 0
			reply := testkit.Must(skipProgress(notify.WithProgress(t.Context(), func() { reports++ }), &stream))
			if rest := testkit.Must(io.ReadAll(reply)); reports != want || !bytes.Equal(rest, []byte{kindAnswer}) {
				t.Errorf("at version %d, %d reports came before %v", cluster, reports, rest)
			}
		})
	}
}

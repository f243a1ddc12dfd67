package gateway

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/stream"
)

type recordedStream struct {
	stream.Conn
	source io.Reader
}

func (r recordedStream) Read(p []byte) (int, error) { return r.source.Read(p) }

func TestADownloadLooksWholeOnlyIfItsStreamEndedWell(t *testing.T) {
	for _, c := range []struct {
		sent, want string
		end        error
	}{
		{"12345", "12345", io.EOF},
		{"12345", "1234", errors.New("the write's record did not commit")},
		{"123", "123", io.EOF},
		{"123456", "1234", io.EOF},
	} {
		a := &exchange.Answer{
			Header: http.Header{"Content-Length": {"5"}},
			Stream: recordedStream{source: io.MultiReader(strings.NewReader(c.sent), iotest.ErrReader(c.end))},
		}
		exchange.Download.Set(a.Header)
		var got strings.Builder
		if err := copyBody(&got, a); got.String() != c.want || (err == nil) != (len(c.want) == 5) {
			t.Errorf("%q and then %v gave %q and %v", c.sent, c.end, &got, err)
		}
	}
}

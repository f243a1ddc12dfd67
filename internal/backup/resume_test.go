package backup

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// faltering sends the first bytes of a response, and then calls fail.
type faltering struct {
	http.ResponseWriter
	fail func()
}

func (f faltering) Write(p []byte) (int, error) {
	_, _ = f.ResponseWriter.Write(p[:min(len(p), 100)])
	_ = http.NewResponseController(f.ResponseWriter).Flush()
	f.fail()
	return 0, io.ErrClosedPipe
}

func TestADownloadOutlastsItsConnections(t *testing.T) {
	content := noise(1000)
	for _, fault := range []string{"all break", "one stalls", "replaced"} {
		var requests atomic.Int32
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"first"`)
			switch isFirst := requests.Add(1) == 1; {
			case fault == "replaced" && !isFirst:
				w.Header().Set("ETag", `"second"`)
			case fault != "one stalls":
				w = faltering{w, func() {}}
			case isFirst:
				w = faltering{w, func() { <-r.Context().Done() }}
			}
			http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(content))
		}))
		t.Cleanup(store.Close)
		client := testkit.Must(Server{Endpoint: store.URL, Region: "us-east-1", KeyID: "a", SecretKey: "b"}.client())
		download, _, err := resumable{object{client, "backups", "shop"}, time.Hour}.Open(t.Context())
		testkit.Check(t, err)
		if fault == "one stalls" {
			download.(*resumption).patience = 3 * time.Second
		}
		got, err := io.ReadAll(download)
		testkit.Check(t, download.Close())
		if fault == "replaced" && !errors.Is(err, errReplaced) {
			t.Errorf("two objects were read as one: %v", err)
		} else if fault != "replaced" && (err != nil || !bytes.Equal(got, content)) {
			t.Errorf("when %s, %d bytes came: %v", fault, len(got), err)
		}
	}
}

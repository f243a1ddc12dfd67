package backup

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// slowToComplete is a store that sends white space for that long before it confirms an upload.
type slowToComplete time.Duration

func (s slowToComplete) RoundTrip(r *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Header: http.Header{"Etag": {"1"}}}
	if !isCompletion(r) {
		response.Body = io.NopCloser(strings.NewReader("<Result><UploadId>1</UploadId></Result>"))
		return response, nil
	}
	body, w := io.Pipe()
	response.Body = body
	go func() {
		var err error
		for end := time.Now().Add(time.Duration(s)); err == nil && time.Now().Before(end); {
			if notify.Sleep(r.Context(), 10*time.Second) {
				_, err = io.WriteString(w, " ")
			} else {
				err = r.Context().Err()
			}
		}
		if err == nil {
			_, err = io.WriteString(w, "<CompleteMultipartUploadResult><Bucket>b</Bucket></CompleteMultipartUploadResult>")
		}
		w.CloseWithError(err)
	}()
	return response, nil
}

func TestACompletionMayTakeMinutesButNotForEver(t *testing.T) {
	for takes, succeeds := range map[time.Duration]bool{10 * time.Minute: true, time.Hour: false} {
		testkit.Bubble(t, func(t *testing.T) {
			store := testkit.Must(Bucket("s3://bucket", Server{
				Endpoint: "http://127.0.0.1", Region: "here", KeyID: "id", SecretKey: "key",
				Transport: Bounded(slowToComplete(takes)),
			}))
			ctx, cancel := notify.WithStallTimeout(context.Background(), 30*time.Second)
			defer cancel()
			err := store.Save(ctx, "base", func(w io.Writer) error { _, err := io.WriteString(w, "x"); return err })
			if (err == nil) != succeeds {
				t.Errorf("a completion of %v: %v", takes, err)
			}
			time.Sleep(time.Minute) // The store notices that nobody listens.
		})
	}
}

package backup

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/backup/backuptest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestABackupIsReadOnWhileAPartIsSentAgain(t *testing.T) {
	env := backuptest.Store(t)
	for name, value := range env {
		t.Setenv(name, value)
	}
	store := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(env["AWS_ENDPOINT_URL_S3"])))
	readOn := make(chan struct{})
	var hasFailed atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("partNumber") == "1" {
			part, _ := io.ReadAll(r.Body) // the store checks the part
			if !hasFailed.Swap(true) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			select {
			case <-readOn:
			case <-time.After(time.Minute):
				t.Error("the part has been sent again, and no more of the backup has been read")
			}
			r.Body = io.NopCloser(bytes.NewReader(part))
		}
		store.ServeHTTP(w, r)
	}))
	defer front.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", front.URL)
	place, want := testkit.Must(Locate(backuptest.Bucket+"/shop")), noise(2*partBytes+100)
	testkit.Check(t, place.Save(t.Context(), func(w io.Writer) error {
		defer close(readOn)
		_, err := w.Write(want)
		return err
	}))
	content, _, err := place.Open(t.Context())
	testkit.Check(t, err)
	if got := testkit.Must(io.ReadAll(content)); !bytes.Equal(got, want) {
		t.Errorf("%d bytes were saved, and %d other ones read", len(want), len(got))
	}
	testkit.Check(t, content.Close())
}

func TestAPartOutlastsAStoreThatStallsForTenMinutes(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		f, recovers := new(flight), time.After(10*time.Minute+time.Second)
		f.outlastStalls(t.Context(), func(ctx context.Context) {
			select {
			case <-recovers:
			case <-ctx.Done():
			}
			f.err = ctx.Err()
		})
		if f.err != nil || f.taken.Load() == 0 {
			t.Errorf("%d bytes were read on, and the result is %v", f.taken.Load(), f.err)
		}
	})
}

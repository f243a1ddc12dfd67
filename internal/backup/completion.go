package backup

// A store may take minutes to join an upload's parts. Amazon's sends white space meanwhile, and others send nothing.

import (
	"context"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const completionTimeout = 15 * time.Minute

func isCompletion(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
}

// awaitCompletion gives the request a limit of its own, and has the wait count as progress for whoever watches ctx.
func awaitCompletion(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	done, ticker := make(chan error, 1), time.NewTicker(time.Second)
	defer ticker.Stop()
	go func() { done <- request(ctx) }()
	for {
		select {
		case err := <-done:
			return err
		case <-ticker.C:
			advance(ctx)
		}
	}
}

// patient is the client's default transport, except that a completion need not begin its response within a minute.
type patient struct{ usual, completing *http.Transport }

func newPatient(secure bool) (http.RoundTripper, error) {
	usual, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	completing := usual.Clone()
	completing.ResponseHeaderTimeout = 0
	return patient{usual, completing}, nil
}

func (p patient) RoundTrip(r *http.Request) (*http.Response, error) {
	if isCompletion(r) {
		return p.completing.RoundTrip(r)
	}
	return p.usual.RoundTrip(r)
}

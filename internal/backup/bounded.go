package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	// keysPerPage is what a listing asks for.
	keysPerPage = 1000
	// These bound a response that the S3 client decodes in memory. An element costs far more there than on the wire.
	maxReplyBytes, maxReplyTags, maxReplyObjectTags = 2 << 20, 48 * keysPerPage, 4 * keysPerPage
	replyTimeout                                    = 2 * time.Minute
	repliesAtOnce                                   = 8
)

var errReplyTooLarge = errors.New("the store's response is larger than any that S3 gives")

// Bounded returns a transport to stores that nobody vouches for. It bounds every response but an object's content,
// which its reader takes as a stream. Slow stores hold up each other, so each tenant needs a transport of its own.
func Bounded(next http.RoundTripper) http.RoundTripper {
	return bounded{next, make(chan struct{}, repliesAtOnce)}
}

type bounded struct {
	next    http.RoundTripper
	reading chan struct{}
}

func (b bounded) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := b.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	isContent := r.Method == http.MethodGet && r.URL.RawQuery == "" && response.StatusCode == http.StatusOK
	if isContent || response.ContentLength == 0 {
		return response, nil
	}
	body := response.Body
	closeBody := func() { _ = body.Close() } // it was only read
	defer closeBody()
	select {
	case b.reading <- struct{}{}:
		defer func() { <-b.reading }()
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
	timeout := replyTimeout
	if isCompletion(r) {
		timeout = completionTimeout
	}
	defer time.AfterFunc(timeout, closeBody).Stop()
	reply, err := io.ReadAll(io.LimitReader(body, maxReplyBytes+1))
	if err != nil {
		return nil, err
	}
	tags, objectTags := bytes.Count(reply, []byte("<")), bytes.Count(reply, []byte("Contents"))
	if len(reply) > maxReplyBytes || tags > maxReplyTags || objectTags > maxReplyObjectTags {
		return nil, errReplyTooLarge
	}
	response.Body = io.NopCloser(bytes.NewReader(reply))
	return response, nil
}

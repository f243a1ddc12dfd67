package gateway

// A download that is a stream ends with the app that sends it. If it answers a read, the gateway repeats that, and
// passes over what the client has. It goes on only if those bytes and the head are the same, so the client gets
// exactly one response. That needs nothing of the app, which may not support Range. Trailers are never relayed.

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
)

// These bound what is sent twice for one client: how often its read is repeated, and for how long a download.
const maxResumes, maxResumedBytes = 8, 64 << 30

var errOtherDownload = errors.New("the download has changed since it broke off")

// sentPart passes bytes on, and sums them up.
type sentPart struct {
	to    io.Writer
	bytes int64
	hash  maphash.Hash
}

func (s *sentPart) Write(p []byte) (int, error) {
	s.bytes += int64(len(p))
	_, _ = s.hash.Write(p) // It never fails.
	return s.to.Write(p)
}

// skipIn reads as much as has been sent, and fails unless that is the same.
func (s *sentPart) skipIn(body io.Reader) error {
	var again maphash.Hash
	again.SetSeed(s.hash.Seed())
	if _, err := io.CopyN(&again, body, s.bytes); err != nil {
		return err
	} else if again.Sum64() != s.hash.Sum64() {
		return errOtherDownload
	}
	return nil
}

// isFile reports whether a download is known to have an end. Any other may be a live feed that began with a large
// snapshot. If that were repeated, its new events would be passed over, and its client would not know to reconnect.
func isFile(a *exchange.Answer) bool {
	return exchange.Download.In(a.Header) &&
		(statedLength(a) > 0 || a.Header["Content-Disposition"] != nil || a.Header["Etag"] != nil)
}

// copyResuming is [copyBody] for as long as the client stays.
func (v *clientRequest) copyResuming(client *streamClient, first *exchange.Answer) error {
	defer context.AfterFunc(v.r.Context(), first.Close)()
	if v.seen.Write || v.r.ContentLength != 0 || !isFile(first) {
		return copyBody(client, first)
	}
	sent := &sentPart{to: client}
	err := copyBody(sent, first)
	first.Close()
	for resumes := 0; resumes < maxResumes && err != nil && client.err == nil; resumes++ {
		before := sent.bytes
		if max(before, statedLength(first)) > maxResumedBytes {
			break
		}
		err = v.resume(sent, first)
		if sent.bytes == before { // The app may fail at the same place each time.
			break
		}
	}
	return err
}

func (v *clientRequest) resume(sent *sentPart, first *exchange.Answer) error {
	again := v.readAgain()
	defer again.Close()
	if again == nil || !v.mayContinue(first, again) {
		return errOtherDownload
	}
	defer context.AfterFunc(v.r.Context(), again.Close)()
	defer v.afterLeavingSite(again.Close)()
	body := again.Body.NewReader()
	if again.Stream != nil {
		body = again.Stream
	}
	body = withoutEchoes(body, first.Header, again.Header)
	if err := sent.skipIn(body); err != nil {
		return err
	}
	return copyRest(sent, body, max(statedLength(first)-sent.bytes, 0))
}

// readAgain returns nil if the read fails, meets a release whose spec may call it a write, or has lost its site.
func (v *clientRequest) readAgain() *exchange.Answer {
	req, p := v.newRequest(v.svc.Router.Route(v.r))
	if p != nil || req.Write || v.r.Context().Err() != nil || v.hasLeftSite() {
		return nil
	}
	admitted, p := v.admit(req)
	if p != nil {
		return nil
	}
	defer admitted.leave()
	answer, _ := v.newDelivery(req).run(v.r.Context())
	return answer
}

// mayContinue reports whether the head that the client has is true of a later response's body too.
func (v *clientRequest) mayContinue(first, again *exchange.Answer) bool {
	hasSameHead := again.Status == first.Status && maps.EqualFunc(aboutBody(first), aboutBody(again), slices.Equal)
	// The session's mark may have been dropped while no stream was open, so the rest must show nothing new.
	isUnchanged := again.Version <= first.Version || first.Header["Etag"] != nil || first.Header["Last-Modified"] != nil
	return hasSameHead && (isUnchanged || !v.svc.Spec.HasSessionReads())
}

// aboutBody returns the app's fields that may describe a response's body. Any field may: a count, a cursor in a
// cookie, or a nonce that the body repeats. An unchanged version proves nothing, since a read may be random. Only a
// strong ETag says that two bodies are the same, and then the fields that are new in each response can be left out.
// A request's ID is left out too if [withoutEchoes] can look for it.
func aboutBody(a *exchange.Answer) http.Header {
	header := make(http.Header, len(a.Header))
	copyAppHeader(header, a.Header)
	delete(header, "Date")
	isSameBody, isSearchable := hasStrongETag(header), header["Content-Encoding"] == nil
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		isNewEachTime := name == "Expires" || name == "Set-Cookie" || strings.Contains(name, "Content-Security-")
		return isAboutServing(name) || isRequestID(name) && (isSameBody || isSearchable) || isNewEachTime && isSameBody
	})
	return header
}

func hasStrongETag(h http.Header) bool { return strings.HasPrefix(h.Get("Etag"), `"`) }

// isAboutServing reports whether a field tells of the server's time or load, and never of the body.
func isAboutServing(field string) bool {
	switch field {
	case "Age", "Server-Timing", "X-Response-Time", "X-Runtime":
		return true
	}
	return strings.Contains(field, "Ratelimit")
}

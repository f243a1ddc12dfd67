package primary

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/wire"
)

// fingerprint sums up what a retry must repeat: method, URL, caller and body.
func fingerprint(req *exchange.Request, callerHeaders []string) (ledger.Fingerprint, error) {
	var w wire.Writer
	w.Text(req.Key)
	w.Text(req.Method)
	w.Text(req.URI)
	writeValues(&w, req.Header.Values("Authorization"))
	for _, name := range callerHeaders {
		writeValues(&w, req.Header.Values(name))
	}
	hash := sha256.New()
	hash.Write(w)
	if _, err := io.Copy(hash, req.Body.NewReader()); err != nil {
		return ledger.Fingerprint{}, fmt.Errorf("read the request's body: %w", err)
	}
	return ledger.Fingerprint(hash.Sum(nil)), nil
}

// encodeAnswer returns the form in which the ledger keeps an answer, unless it
// is too large. Headers are sorted so that each answer resembles the one before.
func encodeAnswer(answer *exchange.Answer, limitBytes int64) ([]byte, bool) {
	if answer.Body.Len() > limitBytes {
		return nil, false
	}
	body, err := answer.Body.Bytes()
	if err != nil {
		return nil, false
	}
	w := make(wire.Writer, 0, len(body)+256)
	w.Uint(uint64(answer.Status))
	w.Uint(uint64(len(answer.Header)))
	for _, name := range slices.Sorted(maps.Keys(answer.Header)) {
		w.Text(name)
		writeValues(&w, answer.Header[name])
	}
	w.Raw(body)
	return w, true
}

func writeValues(w *wire.Writer, values []string) {
	w.Uint(uint64(len(values)))
	for _, value := range values {
		w.Text(value)
	}
}

func decodeAnswer(saved []byte) (*exchange.Answer, error) {
	r := wire.NewReader(saved)
	answer := &exchange.Answer{Status: int(r.Uint()), Header: http.Header{}}
	for range r.Count() {
		name := r.Text()
		for range r.Count() {
			answer.Header[name] = append(answer.Header[name], r.Text())
		}
	}
	answer.Body = exchange.NewBody(r.Raw(r.Len()))
	return answer, r.Finish()
}

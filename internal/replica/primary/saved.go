package primary

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/wire"
)

// annotate adds to the app's answer what a later request with the same key is judged by.
func (p *Primary) annotate(req *exchange.Request, answer *exchange.Answer) {
	if markRedirect(req, answer); !p.cfg.Spec.Idempotency.NamesCaller() {
		if answer.Header == nil {
			answer.Header = http.Header{}
		}
		exchange.CallerOf(req.Key, req.Header).Set(answer.Header)
	}
}

// isForCaller reports whether a saved answer may go to a request that has the same fingerprint as its own.
func isForCaller(saved *exchange.Answer, req *exchange.Request) bool {
	own, isBound := exchange.CallerIn(saved.Header)
	if !req.Recall {
		return !isBound || own == exchange.CallerOf(req.Key, req.Header)
	}
	asking, isNamed := exchange.CallerIn(req.Header) // Only a gateway's recall is for a client.
	return own == "" || !isNamed || own == asking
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
	fields := 0
	for range r.Count() {
		name, values := r.Text(), r.Count()
		// A restored ledger may hold what no app could have answered.
		if fields += values; fields > exchange.MaxHeadFields {
			return nil, errors.New("the saved answer has too many header fields")
		}
		isAnnotation := name == string(leadsElsewhere) || strings.HasPrefix(name, exchange.CallerFlag)
		if isAnnotation && values == 0 {
			exchange.Flag(name).Set(answer.Header)
		}
		for range values {
			answer.Header[name] = append(answer.Header[name], r.Text())
		}
	}
	answer.Body = exchange.NewBody(r.Raw(r.Len()))
	return answer, r.Finish()
}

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

// annotate adds to the app's response what a later request with the same key is judged by.
func (p *Primary) annotate(a *attempt, req *exchange.Request, response *exchange.Answer) {
	p.numberLoop(a, req, response)
	markRedirect(req, response)
	if !p.cfg.Spec.Idempotency.NamesCaller() {
		if response.Header == nil {
			response.Header = http.Header{}
		}
		exchange.CallerOf(req.Key, req.Header).Set(response.Header)
	}
}

// isForCaller reports whether a saved response may go to a request that has the same fingerprint as its own.
func isForCaller(saved *exchange.Answer, req *exchange.Request) bool {
	own, isBound := exchange.CallerIn(saved.Header)
	if !req.Recall {
		return !isBound || own == exchange.CallerOf(req.Key, req.Header)
	}
	asking, isNamed := exchange.CallerIn(req.Header) // Only a gateway's recall is for a client.
	return own == "" || !isNamed || own == asking
}

// encodeResponse returns the form in which the ledger keeps a response, unless it
// is too large. Headers are sorted so that each response resembles the one before.
func encodeResponse(response *exchange.Answer, limitBytes int64) ([]byte, bool) {
	if response.Body.Len() > limitBytes {
		return nil, false
	}
	body, err := response.Body.Bytes()
	if err != nil {
		return nil, false
	}
	w := make(wire.Writer, 0, len(body)+256)
	w.Uint(uint64(response.Status))
	w.Uint(uint64(len(response.Header)))
	for _, name := range slices.Sorted(maps.Keys(response.Header)) {
		w.Text(name)
		writeValues(&w, response.Header[name])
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

func decodeResponse(saved []byte) (*exchange.Answer, error) {
	r := wire.NewReader(saved)
	response := &exchange.Answer{Status: int(r.Uint()), Header: http.Header{}}
	fields := 0
	for range r.Count() {
		name, values := r.Text(), r.Count()
		// A restored ledger may hold what no app could have answered.
		fields += values
		if fields > exchange.MaxHeadFields {
			return nil, errors.New("the saved answer has too many header fields")
		}
		isAnnotation := name == string(leadsElsewhere) || strings.HasPrefix(name, exchange.CallerFlag)
		if isAnnotation && values == 0 {
			exchange.Flag(name).Set(response.Header)
		}
		for range values {
			response.Header[name] = append(response.Header[name], r.Text())
		}
	}
	response.Body = exchange.NewBody(r.Raw(r.Len()))
	return response, r.Finish()
}

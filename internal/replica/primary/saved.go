package primary

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/wire"
)

// binding says which parts of a request, besides its method, URL and body, a retry must repeat.
type binding struct {
	// caller is the spec's idempotency.caller.
	caller []string
	// host is set for a service that has several, each of which the app may treat differently.
	host bool
}

// fingerprint sums up a request in the way that this release binds keys.
func (p *Primary) fingerprint(req *exchange.Request) (ledger.Fingerprint, error) {
	return p.binding().fingerprint(req, &p.cfg.Spec)
}

func (p *Primary) binding() binding {
	return binding{caller: p.cfg.Spec.Idempotency.Caller, host: len(p.cfg.Spec.Hosts) > 0}
}

// matchesEarlierBinding recognises a retry of a write that ran while keys were bound in
// another way. If it were told that its key belongs to another request, the client would run it again.
func (p *Primary) matchesEarlierBinding(req *exchange.Request, recorded ledger.Fingerprint) bool {
	for _, caller := range p.cfg.Callers {
		for _, host := range []bool{false, true} {
			if sum, err := (binding{caller, host}).fingerprint(req, &p.cfg.Spec); err == nil && sum == recorded {
				return true
			}
		}
	}
	return false
}

// hostOf returns the request's host in a form that is the same at every site and port.
// The service's name is one host, with the cluster's domain or without.
func hostOf(req *exchange.Request, s *spec.Spec) string {
	host := spec.CanonicalHost(req.Host)
	if strings.HasPrefix(host, s.Name+".") && !slices.Contains(s.Hosts, host) {
		return s.Name
	}
	return host
}

func (b binding) fingerprint(req *exchange.Request, s *spec.Spec) (ledger.Fingerprint, error) {
	var w wire.Writer
	if b.host {
		w.Text("") // No key is empty, so this cannot be mistaken for a sum without a host.
		w.Text(hostOf(req, s))
	}
	w.Text(req.Key)
	w.Text(req.Method)
	w.Text(req.URI)
	writeValues(&w, req.Header.Values("Authorization"))
	for _, name := range b.caller {
		writeValues(&w, credentials(req.Header, name))
	}
	hash := sha256.New()
	hash.Write(w)
	if _, err := io.Copy(hash, req.Body.NewReader()); err != nil {
		return ledger.Fingerprint{}, fmt.Errorf("read the request's body: %w", err)
	}
	return ledger.Fingerprint(hash.Sum(nil)), nil
}

// credentials returns what one item of the spec's idempotency.caller names.
func credentials(header http.Header, name string) []string {
	cookie, one := strings.CutPrefix(name, spec.CookiePrefix)
	if !one && !strings.EqualFold(name, "Cookie") {
		return header.Values(name)
	}
	// By hand, since net/http drops a cookie that it finds malformed and an app may not.
	var pairs []string
	for _, line := range header["Cookie"] {
		for pair := range strings.SplitSeq(line, ";") {
			name, _, _ := strings.Cut(pair, "=")
			if !one || strings.TrimSpace(name) == cookie {
				pairs = append(pairs, strings.TrimSpace(pair))
			}
		}
	}
	slices.Sort(pairs) // clients keep no order
	return pairs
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
		for range values {
			answer.Header[name] = append(answer.Header[name], r.Text())
		}
	}
	answer.Body = exchange.NewBody(r.Raw(r.Len()))
	return answer, r.Finish()
}

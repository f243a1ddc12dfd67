package exchange

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/wire"
)

// Binding says which parts of a request, besides its method, URL and body, a retry must repeat.
type Binding struct {
	// Caller is the spec's idempotency.caller.
	Caller []string
	// Host is set for a service that has several, each of which the app may treat differently.
	Host bool
	// FormerHost, if set, stands for the request's own, as [spec.OneSpelling] gave it before a restore.
	FormerHost string
}

// BindingOf returns the way in which a spec binds keys to requests.
func BindingOf(s *spec.Spec) Binding {
	return Binding{Caller: s.Idempotency.Caller, Host: len(s.Hosts) > 0}
}

// Sum is a request's fingerprint. The part that [Sum.Cookieless] returns is that of the same request without cookies.
type Sum [sha256.Size]byte

// RecalledBytes is how much of a [Sum] is needed to match it with the ledger's record.
const RecalledBytes = 11

// Cookieless returns the bytes that two requests share if they differ only in their cookies.
func (s *Sum) Cookieless() []byte { return s[8:RecalledBytes] }

// Fingerprint sums up a write, so that a retry can be told from another request with the same key.
func (b Binding) Fingerprint(req *Request, s *spec.Spec) (sum Sum, err error) {
	if sum, err = b.sum(req, req.Header, s); err != nil || len(req.Header["Cookie"]) == 0 {
		return sum, err
	}
	header := maps.Clone(req.Header)
	delete(header, "Cookie")
	without, err := b.sum(req, header, s)
	copy(sum.Cookieless(), without.Cookieless())
	return sum, err
}

func (b Binding) sum(req *Request, header http.Header, s *spec.Spec) (sum Sum, err error) {
	var w wire.Writer
	if b.Host {
		w.Text("") // No key is empty, so this cannot be mistaken for a sum without a host.
		w.Text(cmp.Or(b.FormerHost, spec.OneSpelling(req.Host, s.Name, s.Hosts)))
	}
	w.Text(req.Key)
	w.Text(req.Method)
	w.Text(req.URI)
	w.Raw(b.Credentials(header))
	hash := sha256.New()
	hash.Write(w)
	if _, err := io.Copy(hash, req.Body.NewReader()); err != nil {
		return sum, fmt.Errorf("read the request's body: %w", err)
	}
	hash.Sum(sum[:0])
	return sum, nil
}

// Credentials encodes the fields that say who sent a request.
func (b Binding) Credentials(header http.Header) []byte {
	var w wire.Writer
	write := func(values []string) {
		wire.List(wire.Codec{W: &w}, &values, func(value *string) { w.Text(*value) })
	}
	write(header.Values("Authorization"))
	for _, name := range b.Caller {
		write(callerValues(header, name))
	}
	return w
}

// callerValues returns what one item of the spec's idempotency.caller names.
func callerValues(header http.Header, name string) []string {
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

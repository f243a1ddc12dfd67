package gateway

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/wire"
)

// locationPrefix is followed by a sealed ticket.
const locationPrefix = "/.driftwell/requests/"

// callerParameter has the sealed [exchange.Caller] in a Location's query, if its write had one.
const callerParameter = "caller"

// ticket is all that any gateway needs to find out what became of a queued write.
type ticket struct {
	incarnation id.Incarnation
	request     queue.ID
	key         string
}

// callerCipher returns the cipher for one caller's tickets, and a key for their nonces. Both are derived from the caller's
// credentials, so nobody else can open a ticket. They also depend on the spec's [exchange.Binding]. A release that changes
// it changes every request's fingerprint, so an earlier ticket would match no write, and must not open.
func callerCipher(svc Service, header http.Header) (aead cipher.AEAD, nonceKey []byte) {
	var caller wire.Writer
	binding := exchange.BindingOf(svc.Spec)
	caller.Text("the caller of a queued write")
	caller.Bool(binding.Host)
	caller.Raw(binding.Credentials(header))
	keys := sign(svc.TokenKey, caller)
	block, _ := aes.NewCipher(keys[:16]) // Neither fails for a key of this size.
	aead, _ = cipher.NewGCM(block)
	return aead, keys[16:]
}

func sign(key, text []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return mac.Sum(nil)
}

// seal returns the Location of a write that had that header.
func (t ticket) seal(svc Service, header http.Header, otherOrigin bool) string {
	var plain wire.Writer
	plain.Uint(uint64(t.incarnation))
	plain.Raw(t.request[:])
	plain.Text(t.key)
	aead, nonceKey := callerCipher(svc, header)
	// The nonce is a signature of the text, so that a retry gets the same one. For a page at another origin
	// it is random, or two Locations would tell that page whether its visitor's cookies differ.
	seal := func(text, boundTo []byte) string {
		nonce := sign(nonceKey, slices.Concat(text, boundTo))[:aead.NonceSize()]
		if otherOrigin {
			_, _ = rand.Read(nonce) // It never fails.
		}
		return base64.RawURLEncoding.EncodeToString(aead.Seal(nonce, nonce, text, boundTo))
	}
	location := locationPrefix + seal(plain, nil)
	if caller := exchange.CallerOf(t.key, header); caller != "" && !svc.Spec.Idempotency.NamesCaller() {
		both := caller + " " + exchange.ReaderOf(t.key, header)
		location += "?" + callerParameter + "=" + seal([]byte(both), t.withLogins(header))
	}
	return location
}

// withLogins returns what the seal of a ticket's [exchange.Caller] is bound to.
func (t ticket) withLogins(header http.Header) []byte {
	return slices.Concat(t.request[:], exchange.Logins(header))
}

func unseal(aead cipher.AEAD, text string, boundTo []byte) (plain []byte, ok bool) {
	sealed, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(sealed) < aead.NonceSize() {
		return nil, false
	}
	plain, err = aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], boundTo)
	return plain, err == nil
}

// openTicket reverses [ticket.seal] for a Location's path, for the same caller only.
func openTicket(svc Service, header http.Header, path string) (t ticket, ok bool) {
	aead, _ := callerCipher(svc, header)
	plain, ok := unseal(aead, strings.TrimPrefix(path, locationPrefix), nil)
	r := wire.NewReader(plain)
	t.incarnation = id.Incarnation(r.Uint())
	copy(t.request[:], r.Raw(len(t.request)))
	t.key = r.Text()
	return t, ok && r.Finish() == nil
}

// callerAt returns for whom a request at the ticket's Location asks. Its query opens only for a request with the
// write's logins, and stands only for the write's guard against forged forms. Any other field may be a login too, so
// a request without it may learn how far the write has got, but not the response.
func (t ticket) callerAt(svc Service, header http.Header, query url.Values) (_ exchange.Caller, ok bool) {
	if !query.Has(callerParameter) {
		return exchange.CallerOf(t.key, header), true
	}
	aead, _ := callerCipher(svc, header)
	plain, ok := unseal(aead, query.Get(callerParameter), t.withLogins(header))
	caller, reader, _ := strings.Cut(string(plain), " ")
	if exchange.Caller(reader) != exchange.ReaderOf(t.key, header) {
		return exchange.CallerOf(t.key, header), ok
	}
	return exchange.Caller(caller), ok
}

func isLocation(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, locationPrefix) }

// serveLocation tells the caller of a queued write what became of it.
func (v *clientRequest) serveLocation() *problem {
	v.seen.Write, v.seen.Key = false, ""
	req, p := v.newRequest(spec.Route{})
	if p != nil {
		return p
	}
	t, ok := openTicket(v.svc, req.Header, v.r.URL.Path)
	caller, isCallers := t.callerAt(v.svc, req.Header, v.r.URL.Query())
	if !ok || !isCallers || v.r.Method != http.MethodGet && v.r.Method != http.MethodHead {
		return newProblem(http.StatusNotFound, codeUnknownRequest,
			"No queued write is known here. GET its Location unchanged, with the same credentials and cookies that the write had. The write may still wait or have run, so do not send it again with a new key.")
	}
	start := time.Now()
	answer, p := v.findOutcome(req, t, caller)
	switch {
	case p != nil && p.Code == exchange.KeyReused:
		p.Status, p.Title = http.StatusConflict, http.StatusText(http.StatusConflict) // There is nothing wrong with the GET itself.
	case p != nil && p.Code == exchange.AnswerGone:
		p.Detail += " A response that is still saved goes only to a GET with all of the write's own headers."
	case p != nil:
	case answer == nil:
		v.sayWaiting(t, req.URI)
	default:
		// The app took this for the answer to a write, which no cache would have shown to another caller.
		saved := answer.Header
		answer.Header = http.Header{}
		maps.Copy(answer.Header, saved)
		answer.Header.Set("Cache-Control", "no-store")
		v.respond(answer, time.Since(start))
	}
	return p
}

// findOutcome returns neither an answer nor a problem for a write that waits.
// The ledger knows best, so the holders are asked only if it has no record of this request, or cannot be reached.
func (v *clientRequest) findOutcome(
	req *exchange.Request, t ticket, caller exchange.Caller,
) (*exchange.Answer, *problem) {
	admitted, p := v.admit(req)
	if p != nil {
		return nil, p
	}
	defer admitted.leave()
	var state queue.State
	// One search can miss a write that moves meanwhile, to a holder that has already been asked or into the ledger.
	// It is very unlikely to move during each of three searches.
	for search := range 3 {
		recall := queue.Recall(v.svc.ID, t.key, t.request)
		recall.Host, recall.Release = req.Host, v.svc.Release
		caller.Set(recall.Header)
		answer, p := v.tryPrimary(recall)
		// A record that does not match settles nothing. It may be this write's own, summed up as another release
		// bound keys. Or it may be forgotten before the write is delivered, which then runs.
		mismatch := p != nil && (p.Code == exchange.KeyReused || p.Code == exchange.CallerChanged)
		if answer != nil || p.Status < http.StatusInternalServerError && !mismatch {
			return answer, p
		}
		notInLedger := mismatch || p.Code == exchange.NoRecord
		var complete bool
		state, complete = v.cfg.Queue.Find(v.r.Context(), id.Service{Name: v.svc.ID.Name, Incarnation: t.incarnation}, t.request)
		switch {
		case state == queue.Waiting:
			return nil, nil
		case state == queue.Orphaned, state == queue.NoAnswer, state == queue.AnswerGone:
			return nil, ended(state, t.key)
		case state == queue.Failed && notInLedger && search > 0: // The ledger has forgotten it.
			return nil, settled(exchange.AnswerGone, t.key)
		case !notInLedger:
			return nil, refusal(codeUnavailable, "The primary cannot be reached, and no node that can has the write waiting.")
		case !complete && search > 0: // Any other answer would have the client send it again with a new key.
			return nil, refusal(codeUnavailable, "The write may still wait at a node that cannot be asked now. Ask again, and do not send it again with a new key.")
		}
	}
	return nil, ended(state, t.key)
}

// ended says how a write ended that waits nowhere, from the state that its holders have, if any.
func ended(state queue.State, key string) (p *problem) {
	switch state {
	case queue.Orphaned:
		p = newProblem(http.StatusConflict, exchange.InDoubt,
			"The write was accepted for a service that has been deleted, and is kept for its owner. It ran at most once, and will never run again.")
	case queue.Expired:
		p = newProblem(http.StatusConflict, codeExpired,
			"The write waited for too long to be delivered safely, and is kept for the service's owner. It ran at most once, and will never run again.")
	case "": // Its key is forgotten, or it ran while keys were bound in another way, or it ended and was cleared.
		p = newProblem(http.StatusConflict, exchange.InDoubt,
			"The write ran at most once and will never run again, but its answer cannot be found. Read the state to see whether it took effect.")
	default:
		return settled(exchange.Code(state), key)
	}
	p.Key = key
	return p
}

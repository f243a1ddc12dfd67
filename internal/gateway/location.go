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

// seal returns the ticket's Location. The nonce is a signature of the ticket, so that a retry gets the same one.
// For a page at another origin it is random, or two Locations would tell that page whether its visitor's cookies differ.
func (t ticket) seal(svc Service, header http.Header, otherOrigin bool) string {
	var plain wire.Writer
	plain.Uint(uint64(t.incarnation))
	plain.Raw(t.request[:])
	plain.Text(t.key)
	aead, nonceKey := callerCipher(svc, header)
	nonce := sign(nonceKey, plain)[:aead.NonceSize()]
	if otherOrigin {
		_, _ = rand.Read(nonce) // It never fails.
	}
	return locationPrefix + base64.RawURLEncoding.EncodeToString(aead.Seal(nonce, nonce, plain, nil))
}

// openTicket reverses [ticket.seal], for the same caller only.
func openTicket(svc Service, header http.Header, location string) (t ticket, ok bool) {
	aead, _ := callerCipher(svc, header)
	sealed, err := base64.RawURLEncoding.Strict().DecodeString(strings.TrimPrefix(location, locationPrefix))
	if err != nil || len(sealed) < aead.NonceSize() {
		return t, false
	}
	plain, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], nil)
	r := wire.NewReader(plain)
	t.incarnation = id.Incarnation(r.Uint())
	copy(t.request[:], r.Raw(len(t.request)))
	t.key = r.Text()
	return t, err == nil && r.Finish() == nil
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
	if !ok || v.r.Method != http.MethodGet && v.r.Method != http.MethodHead {
		return newProblem(http.StatusNotFound, codeUnknownRequest,
			"No queued write is known here. GET its Location unchanged, with the same credentials and cookies that the write had. The write may still wait or have run, so do not send it again with a new key.")
	}
	start := time.Now()
	answer, p := v.findOutcome(req, t)
	switch {
	case p != nil && p.Code == exchange.KeyReused:
		p.Status, p.Title = http.StatusConflict, http.StatusText(http.StatusConflict) // There is nothing wrong with the GET itself.
	case p != nil:
	case answer == nil:
		v.sayWaiting(t, v.r.URL.Path)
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
// The ledger knows best, so the holders are asked only if it has no record, or cannot be reached.
func (v *clientRequest) findOutcome(req *exchange.Request, t ticket) (*exchange.Answer, *problem) {
	admitted, p := v.admit(req)
	if p != nil {
		return nil, p
	}
	defer admitted.leave()
	// One search can miss a write that moves meanwhile, to a holder that has already been asked or into the ledger.
	// It is very unlikely to move during each of three searches.
	for search := range 3 {
		recall := queue.Recall(v.svc.ID, t.key, t.request)
		recall.Host, recall.Release = req.Host, v.svc.Release
		answer, p := v.tryPrimary(recall)
		if answer != nil || p.Status < http.StatusInternalServerError {
			return answer, p
		}
		state, complete := v.cfg.Queue.Find(v.r.Context(), id.Service{Name: v.svc.ID.Name, Incarnation: t.incarnation}, t.request)
		switch {
		case state == queue.Orphaned:
			p = newProblem(http.StatusConflict, exchange.InDoubt,
				"The write was accepted for a service that has been deleted, and is kept for its owner. It ran at most once, and will never run again.")
			p.Key = t.key
			return nil, p
		case state == queue.Expired:
			p = newProblem(http.StatusConflict, codeExpired,
				"The write waited for too long to be delivered safely, and is kept for the service's owner. It ran at most once, and will never run again.")
			p.Key = t.key
			return nil, p
		case state == queue.InDoubt, state == queue.NoAnswer, state == queue.KeyReused, state == queue.CallerChanged, state == queue.AnswerGone:
			return nil, settled(exchange.Code(state), t.key)
		case state == queue.Failed && p.Code == exchange.NoRecord && search > 0: // The ledger has forgotten it.
			return nil, settled(exchange.AnswerGone, t.key)
		case state == queue.Waiting:
			return nil, nil
		case state == "" && p.Code == exchange.NoRecord && !complete && search > 0:
			return nil, refusal(codeUnavailable, "The primary has no record of the write, and a node that may hold it cannot be reached.")
		case p.Code != exchange.NoRecord:
			return nil, refusal(codeUnavailable, "The primary cannot be reached, and no node that can has the write waiting.")
		}
	}
	// It ran and its key is forgotten, or it ended and was cleared.
	return nil, settled(exchange.InDoubt, t.key)
}

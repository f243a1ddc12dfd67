package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/driftwell/driftwell/internal/exchange"
)

// The codes that the gateway makes itself. The others come from members.
const (
	codeBadRequest     exchange.Code = "bad-request"
	codeForgedToken    exchange.Code = "forged-token"
	codeUnknownService exchange.Code = "unknown-service"
	codeUnknownRequest exchange.Code = "unknown-request"
	codeExpired        exchange.Code = "expired"
	codeBodyTooLarge   exchange.Code = "body-too-large"
	codeUnsupported    exchange.Code = "unsupported-protocol"
	codeUnavailable    exchange.Code = "unavailable"
	codeOutcomeUnknown exchange.Code = "outcome-unknown"
	codeClientLeft     exchange.Code = "client-left"
	codeDraining       exchange.Code = "draining"
	codeIsolated       exchange.Code = "isolated"
	codeDiskHung       exchange.Code = "disk-hung"
	codeStrained       exchange.Code = "strained"
)

// problem is one of Driftwell's own errors, in the form of RFC 9457.
type problem struct {
	Type   string        `json:"type"`
	Title  string        `json:"title"`
	Status int           `json:"status"`
	Detail string        `json:"detail"`
	Code   exchange.Code `json:"code"`
	Key    string        `json:"key,omitempty"`

	retrySeconds int
	// mayStillSendBytes is set if the body was refused half way, for no fault of its own.
	mayStillSendBytes int64
}

func newProblem(status int, code exchange.Code, detail string) *problem {
	return &problem{
		Type:   "urn:driftwell:error:" + string(code),
		Title:  http.StatusText(status),
		Status: status,
		Detail: detail,
		Code:   code,
	}
}

// refusal promises that the request had no effect and never will.
func refusal(code exchange.Code, detail string) *problem {
	return newProblem(http.StatusServiceUnavailable, code, detail)
}

func outcomeUnknown(key, reason string) *problem {
	p := newProblem(http.StatusGatewayTimeout, codeOutcomeUnknown, fmt.Sprintf(
		"The write may yet take effect (%s). To learn its outcome, send it again with the Idempotency-Key %s.", reason, key))
	p.Key = key
	return p
}

// settled reports the ledger's last word on a key.
func settled(code exchange.Code, key string) *problem {
	var p *problem
	switch code {
	case exchange.KeyReused:
		p = newProblem(http.StatusUnprocessableEntity, code,
			"The Idempotency-Key belongs to a different request or caller, so this one did not run. A new request needs a key of its own. "+
				"If this is a retry whose body or credentials have changed, or it follows a redirect, "+
				"the first request may have run: send it as it first was, or read the state. "+
				"If it answers the app's 401, the first may have had an effect too. Unless it has, send this one again with a "+
				"new key, and from now on send Authorization with the first attempt.")
	case exchange.CallerChanged:
		p = newProblem(http.StatusConflict, code,
			"The same request has come before with this key and other cookies or headers, and may have run. "+
				"This attempt did not. Send it as it first was, or read the state to see whether it took effect.")
	case exchange.AnswerGone:
		p = newProblem(http.StatusConflict, code,
			"The write ran once, but its answer cannot be replayed. Read the state to see what it did.")
	case exchange.RolledBack:
		p = newProblem(http.StatusConflict, code,
			"The write ran once, and the service has since been restored to an earlier time. It will not run again. "+
				"What it did outside the service was not undone. If it is still wanted, send it with a new key.")
	case exchange.NoAnswer:
		p = newProblem(http.StatusConflict, code,
			"The app took the write, gave no answer, and may still be working on it. It will never be sent again. Do not repeat it with a new key: it may take effect after a read has shown nothing.")
	default:
		p = newProblem(http.StatusConflict, exchange.InDoubt,
			"The write ran at most once and will never run again, but its answer was lost in a fault. Read the state to see whether it took effect.")
	}
	p.Key = key
	return p
}

func lookupProblem(host string, err error) *problem {
	if errors.Is(err, ErrUnknownService) {
		return newProblem(http.StatusNotFound, codeUnknownService, fmt.Sprintf("No service answers to the host %.255q.", host))
	}
	return refusal(codeUnavailable, fmt.Sprintf("The service cannot take requests yet: %v.", err))
}

func (p *problem) write(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	if isGRPC(r) {
		h.Set("Content-Type", grpcType)
		p.setCallStatus(h)
		return
	}
	h.Set(headerError, string(p.Code))
	h.Set("Cache-Control", "no-store")
	if p.Status == http.StatusServiceUnavailable {
		h.Set("Retry-After", strconv.Itoa(max(p.retrySeconds, 1)))
	}
	if p.Key != "" {
		h.Set(headerKey, p.Key)
	}
	if prefersPage(r) {
		h.Set("Content-Type", "text/html; charset=utf-8")
		w.WriteHeader(p.Status)
		_ = problemPage.Execute(w, p) // fails only if the client has gone
		return
	}
	h.Set("Content-Type", problemType)
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // fails only if the client has gone
}

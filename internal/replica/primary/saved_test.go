package primary

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func keyedWrite(key string, header http.Header) *exchange.Request {
	return &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: key, Header: header}
}

func (r *rig) postWith(key string, header http.Header) *call {
	return r.send(r.t.Context(), keyedWrite(key, header))
}

func (r *rig) deployDefaultCaller() {
	r.callers = append(r.callers, spec.Default().Idempotency.Caller)
	r.failOver()
}

func TestASavedResponseGoesOnlyToItsCallerWhicheverFieldNamesThat(t *testing.T) {
	withRig(t, func(r *rig) {
		r.deployDefaultCaller()
		for i, name := range []string{"X-Auth-Token", "X-Who", "Sec-Token", "X-Forwarded-User", "X-Trace-User"} {
			count := strconv.Itoa(i + 1)
			r.expect(r.postWith(name, http.Header{name: {"ada"}}), count)
			r.failOver()
			r.expect(r.postWith(name, http.Header{name: {"bob"}}), "caller-changed")
			r.expect(r.postWith(name, nil), "caller-changed")
			r.expect(r.postWith(name, http.Header{name: {"ada"}}), "replayed "+count)
		}
		r.expect(r.postWith("stranger's", nil), "6")
		r.expect(r.postWith("stranger's", http.Header{"X-Who": {"bob"}}), "caller-changed")
	})
}

func TestARetryMayDifferInItsTracingAndItsWay(t *testing.T) {
	withRig(t, func(r *rig) {
		r.deployDefaultCaller()
		r.expect(r.postWith("a", http.Header{"X-Who": {"ada"}, "Traceparent": {"1"}}), "1")
		for _, name := range []string{
			"Traceparent", "Baggage", "X-Request-Id", "X-Correlation-Id", "X-B3-Spanid", "Sentry-Trace", "X-Attempt",
			"X-Amzn-Trace-Id", "X-Ms-Client-Request-Id", "X-Stainless-Retry-Count", "X-Forwarded-For", "User-Agent",
		} {
			r.expect(r.postWith("a", http.Header{"X-Who": {"ada"}, name: {"2"}}), "replayed 1")
		}
	})
}

// Its record then names no caller, and so is like one that an earlier program made.
func TestAWriteThatRanUnderTheSpecsOwnListIsJudgedByThatAlone(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.postWith("a", http.Header{"X-Signature": {"1"}}), "1")
		r.deployDefaultCaller()
		r.expect(r.postWith("a", http.Header{"X-Signature": {"2"}}), "replayed 1")
	})
}

func TestARecallGetsOnlyItsOwnCallersResponse(t *testing.T) {
	withRig(t, func(r *rig) {
		r.deployDefaultCaller()
		write := keyedWrite("a", http.Header{"X-Who": {"ada"}})
		r.expect(r.send(r.t.Context(), write), "1")
		sum := testkit.Must(r.primary.sum(write))
		for user, want := range map[string]string{"ada": "replayed 1", "bob": "answer-gone"} {
			recall := keyedWrite("a", http.Header{})
			recall.Recall, recall.Body = true, exchange.NewBody(sum[:exchange.RecalledBytes])
			exchange.CallerOf("a", http.Header{"X-Who": {user}}).Set(recall.Header)
			r.expect(r.send(r.t.Context(), recall), want)
		}
	})
}

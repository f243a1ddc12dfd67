package primary

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (r *rig) sendKeyed(key, method, uri string) *call {
	return r.send(r.t.Context(), &exchange.Request{Method: method, URI: uri, Write: true, Key: key})
}

func TestEachHopOfARedirectRunsOnceUnderTheSameKey(t *testing.T) {
	withRig(t, func(r *rig) {
		const first, second = "/redirect;307;/redirect;303;/done", "/redirect;303;/done"
		r.expect(r.sendKeyed("a", "POST", first), "1")
		r.expect(r.sendKeyed("a", "GET", "/done"), "key-reused")
		r.expect(r.sendKeyed("a", "POST", second), "2")
		r.expect(r.sendKeyed("a", "GET", "/done"), "3")

		r.failOver()
		r.expect(r.sendKeyed("a", "POST", first), "replayed 1")
		r.expect(r.sendKeyed("a", "POST", second), "replayed 2")
		r.expect(r.sendKeyed("a", "GET", "/done"), "replayed 3")
		r.expect(r.sendKeyed("a", "GET", "/other"), "key-reused")
		stranger := exchange.Request{Method: "GET", URI: "/done", Write: true, Key: "a", Header: http.Header{"Authorization": {"eve"}}}
		r.expect(r.send(t.Context(), &stranger), "key-reused")

		for _, count := range []string{"4", "5", "6"} { // The ledger ages only in cuts.
			<-time.After(spec.Default().Idempotency.Answers)
			r.expect(r.post(count, "/"), count)
		}
		r.expect(r.sendKeyed("a", "POST", second), "answer-gone")
		r.expect(r.sendKeyed("a", "GET", "/other"), "key-reused")
		r.expect(r.get(), "6")
	})
}

// The request has run, though all that the app did was to redirect it. Nothing says that the next hop has, and that can no longer run.
func TestARedirectThatWasNeverFollowedCountsAsHavingRun(t *testing.T) {
	t.Parallel()
	withRig(t, func(r *rig) {
		const first, second = "/redirect;307;/done", "/done"
		r.expect(r.sendKeyed("a", "POST", first), "1")
		for _, count := range []string{"2", "3", "4"} { // The ledger ages only in cuts.
			<-time.After(spec.Default().Idempotency.Answers)
			r.expect(r.post(count, "/"), count)
		}
		r.expect(r.sendKeyed("a", "POST", first), "answer-gone")
		r.expect(r.sendKeyed("a", "POST", second), "key-reused")
		r.expect(r.get(), "4")
	})
}

func TestAChangedRetryIsNotTakenToFollowItsOwnRedirect(t *testing.T) {
	withRig(t, func(r *rig) {
		for i, c := range []struct{ method, uri string }{{"PATCH", "/redirect;302;"}, {"GET", "/redirect;302;"}, {"POST", "/redirect;307;"}} {
			uri := c.uri + "%23again" // which leads back to the same URL
			r.expect(r.sendKeyed(c.method, c.method, uri), strconv.Itoa(i+1))
			refreshed := exchange.Request{Method: c.method, URI: uri, Write: true, Key: c.method, Header: http.Header{"Authorization": {"new"}}}
			r.expect(r.send(t.Context(), &refreshed), "key-reused")
		}
	})
}

// A load balancer's own 301, as from HTTP to HTTPS, makes a GET of a retry. Many apps take either method.
func TestARetryThatHasBecomeAGetDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	withRig(t, func(r *rig) {
		const write = "/redirect;303;/list"
		r.expect(r.sendKeyed("a", "POST", write), "1")
		r.expect(r.sendKeyed("a", "GET", write), "key-reused")
	})
}

func TestOnlyWhatAClientWouldSendNextFollowsARedirect(t *testing.T) {
	for _, c := range []struct {
		status                int
		location, method, uri string
		want                  bool
	}{
		{303, "/done?a=b c#top", "GET", "/done?a=b%20c", true},
		{302, "https://shop.example", "GET", "/", true},
		{302, "../café/", "GET", "/shop/caf%C3%A9/", true},
		{302, "?saved=1", "GET", "/form?saved=1", true},
		{301, "/new", "PUT", "/new", false},
		{308, "/items/", "POST", "/items/", true},
		{302, "/items", "POST", "/items", false},
		{303, "/items", "DELETE", "/items", false},
		{303, "/done", "GET", "/not/done", false},
		{303, "/done?id=1", "GET", "/done?id=2", false},
		{303, "", "GET", "/", false},
		{304, "/done", "GET", "/done", false},
	} {
		response := &exchange.Answer{Status: c.status, Header: http.Header{"Location": {c.location}}}
		if got := follows(&exchange.Request{Method: c.method, URI: c.uri}, response); got != c.want {
			t.Errorf("%s %s after %d to %q: got %v", c.method, c.uri, c.status, c.location, got)
		}
	}
}

func TestAClientThatAnswersAChallengeMayKeepItsKey(t *testing.T) {
	withRig(t, func(r *rig) {
		as := func(user, key, uri string) *call {
			header := http.Header{"Authorization": {user}}
			return r.send(r.t.Context(), &exchange.Request{Method: "POST", URI: uri, Write: true, Key: key, Header: header})
		}
		r.expect(r.sendKeyed("a", "POST", "/guarded"), "")
		r.expect(as("ada", "a", "/other"), "key-reused")
		r.expect(as("ada", "a", "/guarded"), "2")
		r.failOver()
		r.expect(r.sendKeyed("a", "POST", "/guarded"), "replayed ")
		r.expect(as("ada", "a", "/guarded"), "replayed 2")
		r.expect(as("eve", "a", "/guarded"), "key-reused")

		r.expect(r.sendKeyed("b", "POST", "/guarded-too-late"), "")
		r.expect(as("ada", "b", "/guarded-too-late"), "key-reused")

		r.expect(r.sendKeyed("c", "POST", "/guarded-after-litter"), "")
		r.expect(as("ada", "c", "/guarded-after-litter"), "key-reused")
	})
}

func TestAChainOfRedirectsKeepsItsKeyThroughARead(t *testing.T) {
	withRig(t, func(r *rig) {
		const write = "/redirect;303;/older"
		r.expect(r.sendKeyed("a", "POST", write), "1")
		r.expect(r.sendKeyed("a", "GET", "/home"), "key-reused") // The hops between are writes, which nobody has sent.

		r.reads = []spec.Read{{Match: "GET /old"}, {Match: "GET /older"}}
		r.failOver()
		r.expect(r.sendKeyed("a", "GET", write), "key-reused")
		r.expect(r.sendKeyed("a", "GET", "/home"), "2")
		r.expect(r.sendKeyed("a", "GET", "/home"), "replayed 2")
	})
}

// The app sends the redirect's head, and works on. The client follows it at once.
func TestAStreamedRedirectKeepsItsKey(t *testing.T) {
	t.Parallel()
	withRig(t, func(r *rig) {
		s := r.subscribe(r.sendKeyed("a", "POST", "/early-redirect"))
		s.say("moved")
		s.expect("moved")
		next := r.sendKeyed("a", "GET", "/done")
		r.expect(next, "held")
		testkit.Check(r.t, s.app.Close())
		s.expect("end")
		r.expect(next, "2")
		r.failOver()
		r.expect(r.sendKeyed("a", "POST", "/early-redirect"), "replayed moved")
		r.expect(r.sendKeyed("a", "GET", "/done"), "replayed 2")
	})
}

func TestAKeyOutlivesItsLastHop(t *testing.T) {
	const life = 40 * time.Second
	withRig(t, func(r *rig) {
		r.keyLife = life
		r.failOver()
		writes := 0
		write := func(key, uri string) {
			writes++
			r.expect(r.post(key, uri), strconv.Itoa(writes))
		}
		for _, uri := range []string{"/redirect;307;/redirect;307;/pay", "/redirect;307;/pay", "/pay"} {
			write("a", uri)
			ranAs := strconv.Itoa(writes)
			for range life/time.Second - 5 { // The ledger ages only in cuts.
				<-time.After(time.Second)
				write(strconv.Itoa(writes), "/")
				r.expect(r.post("a", uri), "replayed "+ranAs)
			}
			r.failOver()
		}
	})
}

// A cut does not say which request changed a file, so the first may have had an effect.
func TestAChallengeBesideAnotherWriteUsesItsKeyUp(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.get(), "0")
		r.cachedChanges.Add(1) // by the other
		r.expect(r.sendKeyed("a", "POST", "/guarded"), "")
		again := keyedWrite("a", http.Header{"Authorization": {"ada"}})
		again.Method, again.URI = "POST", "/guarded"
		r.expect(r.send(r.t.Context(), again), "key-reused")
		r.expect(r.get(), "1")
		again.Key = "b" // as the refusal advises
		r.expect(r.send(r.t.Context(), again), "2")
	})
}

// expectRedirect sends a request with the key a, and expects its outcome and its Location.
func (r *rig) expectRedirect(method, uri, outcome, location string) {
	r.t.Helper()
	sent := r.sendKeyed("a", method, uri)
	r.expect(sent, outcome)
	if sent.response == nil || sent.response.Header.Get("Location") != location {
		r.t.Fatalf("%s gives %+v, and not the Location %s", uri, sent.response, location)
	}
}

// The app redirects only from these very URLs, so it has not seen the numbers.
func TestAChainOfRedirectsMayReturnToAURL(t *testing.T) {
	withRig(t, func(r *rig) {
		chain := []string{"/there", "/back", "/there?driftwell-hop=2", "/back?driftwell-hop=3", "/there?driftwell-hop=4"}
		for _, outcome := range []string{"", "replayed "} { // Its client begins again, and nothing runs twice.
			for i, location := range chain[1:] {
				r.expectRedirect("GET", chain[i], outcome, location)
			}
			r.expect(r.sendKeyed("a", "GET", "/there?driftwell-hop=9"), "key-reused")
			r.failOver()
			r.expect(r.get(), "4")
		}
	})
}

func TestARedirectToItselfEndsAtTheLimitOnHops(t *testing.T) {
	withRig(t, func(r *rig) {
		uri := "/again"
		for hop := 1; hop <= maxHops+1; hop++ {
			next := "/again?driftwell-hop=" + strconv.Itoa(hop)
			r.expectRedirect("POST", uri, "", next+"#end")
			uri = next
		}
		r.expect(r.sendKeyed("a", "POST", uri), "key-reused")
	})
}

func TestNoHopIsNumberedUnderAGatewaysKey(t *testing.T) {
	withRig(t, func(r *rig) {
		keyless := r.sendKeyed(exchange.OwnKey(r.service.Incarnation, 0), "POST", "/again")
		r.expect(keyless, "")
		if location := keyless.response.Header.Get("Location"); location != "#end" {
			t.Errorf("a client with no key is sent to %s", location)
		}
	})
}

func TestOnlyAHopsNumberIsHiddenFromTheApp(t *testing.T) {
	for uri, want := range map[string]string{
		"/a?driftwell-hop=2": "/a", "/a?b=c&driftwell-hop=21": "/a?b=c", "/a?&driftwell-hop=2": "/a?",
		"/a&driftwell-hop=2": "", "/a?b=driftwell-hop=2": "", "/a?driftwell-hop=2&b": "", "/a?driftwell-hop=": "",
	} {
		if got := withoutHopNumber(&exchange.Request{URI: uri}).URI; got != cmp.Or(want, uri) {
			t.Errorf("the app sees %s as %s", uri, got)
		}
	}
}

// The gateway of the read adds the zero.
func TestAChainOfRedirectsMayReturnToAURLByWayOfARead(t *testing.T) {
	withRig(t, func(r *rig) {
		r.reads = []spec.Read{{Match: "GET /back"}}
		r.failOver()
		for _, outcome := range []string{"", "replayed "} { // Its client begins again, and nothing runs twice.
			r.expectRedirect("GET", "/there", outcome, "/back")
			r.expectRedirect("GET", "/there?driftwell-hop=0", outcome, "/back?driftwell-hop=2")
			r.expectRedirect("GET", "/back?driftwell-hop=2", outcome, "/there?driftwell-hop=3")
			r.expectRedirect("GET", "/there?driftwell-hop=3", outcome, "/back?driftwell-hop=4")
			r.expect(r.sendKeyed("a", "GET", "/old?driftwell-hop=0"), "key-reused")
			r.failOver()
		}
	})
}

// The client sends other credentials at each hop, and retries each with both its own and the others'.
func TestNoChangeOfCredentialsRunsAHopOfASelfRedirectTwice(t *testing.T) {
	withRig(t, func(r *rig) {
		callers := []string{"ada", "bob", "cy"}
		chain := []string{"/again", "/again?driftwell-hop=1", "/again?driftwell-hop=2", "/again?driftwell-hop=3"}
		send := func(hop, caller int) *call {
			req := keyedWrite("a", http.Header{"Authorization": {callers[caller]}})
			req.Method, req.URI = "POST", chain[hop]
			return r.send(r.t.Context(), req)
		}
		for last := range callers {
			sent := send(last, last)
			r.expect(sent, "")
			if location := sent.response.Header.Get("Location"); location != chain[last+1]+"#end" {
				r.t.Fatalf("hop %d leads to %s", last, location)
			}
			r.failOver()
			for hop := range last + 1 {
				for caller := range callers {
					r.expect(send(hop, caller), map[bool]string{true: "replayed ", false: "key-reused"}[caller == hop])
				}
			}
			r.expect(r.get(), strconv.Itoa(last+1))
		}
	})
}

func TestAWriteFollowsARedirectThatLooksLikeItself(t *testing.T) {
	for uri, location := range map[string]string{
		"/up/":                      "/?driftwell-hop=1",
		"/canonical;shop.localhost": "http://shop.localhost/canonical;shop.localhost?driftwell-hop=1",
		"/canonical;www.example":    "http://www.example/canonical;www.example?driftwell-hop=1",
	} {
		withRig(t, func(r *rig) {
			r.hosts = []string{"www.example"}
			r.failOver()
			send := func(host, uri, caller string) *call {
				req := keyedWrite("a", http.Header{"Authorization": {caller}})
				req.Method, req.Host, req.URI = "POST", host, uri
				return r.send(r.t.Context(), req)
			}
			for _, outcome := range []string{"", "replayed "} {
				first := send("shop", uri, "ada")
				r.expect(first, outcome)
				if got := first.response.Header.Get("Location"); got != location {
					r.t.Fatalf("%s leads to %s", uri, got)
				}
				r.expect(send("shop", uri, "eve"), "key-reused")
				next := testkit.Must(url.Parse(location))
				r.expect(send(cmp.Or(next.Host, "shop"), next.RequestURI(), "ada"), outcome+"2")
			}
		})
	}
	withRig(t, func(r *rig) {
		r.expectRedirect("POST", "/canonical;other.example", "", "http://other.example/canonical;other.example")
	})
}

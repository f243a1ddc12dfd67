package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAGatewayAbroadRefusesOnlyWhatANewConnectionWouldKeepFromIt(t *testing.T) {
	named := func(name string) *tls.ConnectionState { return &tls.ConnectionState{ServerName: name} }
	own := named(request("GET", "/", "").Host)
	for name, c := range map[string]struct {
		tls                      *tls.ConnectionState
		isHTTP1, isProxied, ends bool
		status                   int
		code                     exchange.Code
	}{
		"in the clear":              {status: 200},
		"coalesced":                 {tls: named("other"), status: 421, code: codeWrongSite},
		"from before a deploy":      {tls: own, status: 503, code: codeUnavailable},
		"with no name":              {tls: named(""), status: 200},
		"with a fixed name":         {tls: named("other"), isHTTP1: true, status: 200},
		"from a load balancer":      {tls: named("other"), isProxied: true, status: 200},
		"with nobody to pass it to": {tls: own, ends: true, status: 200},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				s := newShelfWorld(t, "sites: [a, b, c]")
				s.cfg.Site, s.cfg.PassesOn = "abroad", func(string) bool { return !c.ends }
				r := request("POST", "/", "data", "X-Forwarded-For", "203.0.113.9")
				r.TLS, r.RemoteAddr = c.tls, "192.0.2.1:1"
				if !c.isHTTP1 {
					r.ProtoMajor = 2
				}
				if c.isProxied {
					s.cfg.Proxies = Proxies{netip.MustParsePrefix("192.0.2.0/24")}
				}
				response := s.do(r)
				expect(t, response, c.status, c.code)
				wasPassedOn, closes := len(s.attempts) > 0, response.Header.Get("Connection") == "close"
				if wasPassedOn != (c.status == http.StatusOK) || closes != (c.code == codeUnavailable) {
					t.Errorf("there were %d attempts, and the head is %v", len(s.attempts), response.Header)
				}
			})
		})
	}
}

func TestAStreamEndsAtASiteThatADeployGivesUp(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t, func(cfg *Config) { cfg.Site, cfg.PassesOn = "d", func(string) bool { return true } })
		w.redeploy("sites: [a, b, c, d]")
		app := newAppEnd()
		w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
			return &exchange.Answer{Status: http.StatusOK, Stream: app}, nil
		})
		r, ended := request("GET", "/", ""), make(chan struct{})
		r.TLS = &tls.ConnectionState{ServerName: r.Host}
		go func() {
			defer close(ended)
			defer func() {
				cause, _ := recover().(error)
				if !errors.Is(cause, http.ErrAbortHandler) {
					t.Errorf("the client cannot tell that the stream was cut short: %v", cause)
				}
			}()
			w.ServeHTTP(httptest.NewRecorder(), r)
		}()
		testkit.Must(app.send.Write([]byte("first")))
		time.Sleep(time.Minute)
		if notify.Closed(ended) {
			t.Error("the stream has ended within the service's sites")
		}

		w.redeploy("sites: [a, b, c]")
		time.Sleep(time.Minute)
		synctest.Wait()
		if !notify.Closed(ended) {
			t.Error("the stream still passes through the site")
		}
		testkit.Check(t, app.send.Close())
		<-ended
	})
}

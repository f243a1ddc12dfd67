package port

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAStoppingNodeAnswersItsHealthCheckUntilItsRequestsFinish(t *testing.T) {
	var s Servers
	began, release := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(s.Count(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			close(began)
			<-release
		}
	})))
	defer server.Close()
	s.Add(server.Config)
	server.Start()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	get := func(path string) error {
		answer, err := client.Get(server.URL + path)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	results := make(chan error)
	go func() { results <- get("/slow") }()
	<-began
	go func() { results <- s.Stop(t.Context()) }()
	testkit.Await(t, "it is stopping", s.late.Load)
	for range 100 {
		if err := get("/health"); err != nil {
			t.Errorf("while a request runs: %v", err)
			break
		}
	}
	close(release)
	check(t, <-results)
	check(t, <-results)
	if _, err := net.Dial("tcp", server.Listener.Addr().String()); err == nil {
		t.Error("the port is still open")
	}
}

func TestARequestThatOutlastsAStopIsStillAnswered(t *testing.T) {
	var s Servers
	stopping, stop := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(s.Count(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stop()
		<-r.Context().Done()
		w.WriteHeader(http.StatusGatewayTimeout)
	})))
	s.Add(server.Config)
	server.Start()
	defer server.Close()
	defer context.AfterFunc(stopping, func() { _ = s.Stop(stopping) })()
	answer, err := server.Client().Get(server.URL)
	if err != nil || answer.StatusCode != http.StatusGatewayTimeout {
		t.Fatalf("got %v, %v", answer, err)
	}
	_ = answer.Body.Close()
}

func TestAServerThatIsAddedAfterItWasLimitedKeepsItsConnectionsLean(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if !connOf(r).isLean.Load() {
			t.Errorf("a connection for %s is not lean", r.Proto)
		}
	}))
	server.Listener, server.EnableHTTP2 = LimitClients(server.Config, server.Listener, ample), true
	new(Servers).Add(server.Config)
	server.StartTLS()
	defer server.Close()
	answer, err := server.Client().Get(server.URL)
	check(t, err)
	check(t, answer.Body.Close())
}

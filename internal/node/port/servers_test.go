package port

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAStoppingNodeAnswersItsHealthCheckUntilItsRequestsFinish(t *testing.T) {
	var s Servers
	began, release := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(s.Count(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			close(began)
			<-release
		}
	})))
	defer server.Close()
	s.Add(server.Config)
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

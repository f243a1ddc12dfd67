package port

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestSilentClientsMakeWayAndBusyOnesDoNot(t *testing.T) {
	const limit = 8
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	arrived, finish := make(chan struct{}), make(chan struct{})
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrived <- struct{}{}
		<-finish
	})}
	ShedIdle(server, limit-1)
	go func() { _ = server.Serve(LimitClients(inner, limit)) }()
	defer func() { _ = server.Close() }()

	answered := make(chan error)
	ask := func() {
		go func() {
			response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + inner.Addr().String())
			if err == nil {
				err = response.Body.Close()
			}
			answered <- err
		}()
		select {
		case <-arrived:
		case err := <-answered:
			t.Fatalf("a request did not get in: %v", err)
		}
	}
	ask()
	for range 5 * limit {
		silent, err := net.Dial("tcp", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = silent.Close() }()
		_, _ = fmt.Fprint(silent, "GET / HTTP/1.1\r\n") // it may have been shed already
	}
	ask()
	close(finish)
	for range 2 {
		if err := <-answered; err != nil {
			t.Error(err)
		}
	}
}

// refusing returns a server that refuses every request without reading its body.
func refusing(t *testing.T, limit int) *httptest.Server {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = LimitClients(server.Listener, limit)
	ShedIdle(server.Config, limit-1)
	t.Cleanup(func() { _ = server.Config.Close() })
	return server
}

// The server waits for the rest of a refused body, and no service is charged for that.
func TestRefusedClientsThatStallMakeWay(t *testing.T) {
	const limit = 8
	server := refusing(t, limit)
	server.Start()
	for range 5 * limit {
		stalled := testkit.Must(net.Dial("tcp", server.Listener.Addr().String()))
		defer func() { _ = stalled.Close() }()
		_, _ = fmt.Fprint(stalled, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n") // it may have been shed already
		client := http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
		response, err := client.Get(server.URL)
		if errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a request did not get in: %v", err)
		} else if err == nil {
			_ = response.Body.Close()
		}
	}
}

func TestAnswersThatNobodyTakesDoNotPileUp(t *testing.T) {
	const limit, requests = 16, 200
	server := refusing(t, limit)
	server.EnableHTTP2 = true
	server.StartTLS()
	deaf := server.Client().Transport.(*http.Transport).Clone()
	deaf.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	var responses []*http.Response
	for range requests {
		responses = append(responses, testkit.Must((&http.Client{Transport: deaf}).Get(server.URL)))
	}
	responses = append(responses, testkit.Must(server.Client().Get(server.URL)))
	whole := 0
	for i, response := range responses {
		if _, err := io.ReadAll(response.Body); err == nil {
			whole++
		} else if i == requests {
			t.Errorf("a client that reads got %v", err)
		}
		_ = response.Body.Close()
	}
	if whole > 2*limit {
		t.Errorf("the server kept %d answers waiting", whole)
	}
}

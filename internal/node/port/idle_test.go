package port

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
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

package e2e_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// afterloadClient has an address of its own on the loopback network.
func afterloadClient(number int) *http.Client {
	from := &net.TCPAddr{IP: net.IPv4(127, 1, byte(number/250), byte(1+number%250))}
	return &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{LocalAddr: from}).DialContext}}
}

// afterloadSend returns a request's status, or zero, and how long its client is told to wait.
func afterloadSend(ctx context.Context, client *http.Client, method, url, host, body string) (int, time.Duration) {
	req, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	req.Host = host
	resp, err := client.Do(req)
	if err != nil {
		return 0, time.Second
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After"))
	return resp.StatusCode, time.Duration(seconds) * time.Second
}

package rig

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Answer is what a gateway said to one request.
type Answer struct {
	Status int
	Header http.Header
	Body   string
}

// Outcome is the status, followed by Driftwell's error code if there is one.
func (a Answer) Outcome() string {
	return strings.TrimSpace(fmt.Sprint(a.Status, " ", a.Header.Get("Driftwell-Error")))
}

// Decode reads the body as JSON.
func (a Answer) Decode(v any) error { return json.Unmarshal([]byte(a.Body), v) }

// client uses each connection once, because net/http may resend a request on a reused one.
// It follows no redirect, which would name the service and not a gateway.
var client = &http.Client{
	Transport: &http.Transport{DisableKeepAlives: true}, Timeout: Patience,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Gateway returns the URL of a node's gateway.
func (c *Cluster) Gateway(node string) string {
	c.T.Helper()
	status, err := c.Status(c.T.Context())
	c.Must(err)
	return status.Node(node).Gateway
}

// Send makes one request, such as "POST /path", at a node's gateway. headers are names and values in turn.
func (s *Service) Send(node, request, body string, headers ...string) Answer {
	c := s.Cluster
	c.T.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(c.T.Context(), method, c.Gateway(node)+path, strings.NewReader(body))
	c.Must(err)
	req.Host = s.Name
	for i := 0; i < len(headers); i += 2 {
		req.Header.Add(headers[i], headers[i+1])
	}
	resp, err := client.Do(req)
	c.Must(err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	c.Must(err)
	return Answer{resp.StatusCode, resp.Header, string(text)}
}

// Expect is [Service.Send] for a request that must have that [Answer.Outcome].
func (s *Service) Expect(outcome, node, request, body string, headers ...string) Answer {
	s.Cluster.T.Helper()
	answer := s.Send(node, request, body, headers...)
	if answer.Outcome() != outcome {
		s.Cluster.T.Fatalf("%s at %s: got %s, want %s: %.500s", request, node, answer.Outcome(), outcome, answer.Body)
	}
	return answer
}

// Package load plays clients, and records every attempt that they make.
package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/record"
)

// Patience is how long a client waits for an answer.
const (
	Hasty     = 30 * time.Millisecond
	Impatient = 1500 * time.Millisecond
	// Patient is more than a gateway's deadline and the spec's request_timeout together.
	Patient = 36 * time.Second
)

const ordinaryPath = "/write"

// Client is one caller with one session. It makes one request at a time.
type Client struct {
	crowd *Crowd
	name  string
	// Nodes are those whose gateways it uses.
	Nodes []string
	// Patience applies to its next attempts.
	Patience time.Duration
	// Header is added to its requests.
	Header http.Header
	// Heard, if set, is called with the head of each answer.
	Heard func(*record.Attempt, http.Header)

	http     http.Client
	home     string // of a browser
	token    string
	attempts int
}

// Request is a write, as it is sent in every attempt.
type Request struct {
	chain.Order
	Method, Path string
	Keyless      bool
	// Key is sent in place of the write's name, if a gateway has made one for it.
	Key string
	// Envelope, if set, is the body, with %s in place of the order.
	Envelope string

	host   string
	caller string
	made   time.Duration
}

func (c *Client) node() string { return c.Nodes[rand.N(len(c.Nodes))] }

func (c *Client) host() string { return cmp.Or(c.home, c.crowd.host) }

// Browse makes the client a script on a page of the host, whose session is in its cookies alone.
func (c *Client) Browse(host string) {
	if c.home == host {
		return
	}
	c.home = host
	c.ClearCookies()
	c.Header = http.Header{"Sec-Fetch-Site": {"same-origin"}, "Sec-Fetch-Mode": {"cors"}, "Sec-Fetch-Dest": {"empty"}}
}

// ClearCookies gives a browser an empty jar. Its user still expects the same session.
func (c *Client) ClearCookies() { c.http.Jar, _ = cookiejar.New(nil) }

// Begin starts an attempt at one of the client's gateways.
func (c *Client) Begin(kind record.Kind) *record.Attempt {
	c.attempts++
	return &record.Attempt{ID: fmt.Sprintf("%s.%d", c.name, c.attempts), Kind: kind, Client: c.name, Node: c.node(), Start: c.crowd.recorder.Now()}
}

// NewRequest makes up a write that has not been sent.
func (c *Client) NewRequest(order chain.Order) *Request {
	order.Write = c.crowd.newName("w")
	return &Request{Order: order, Method: "POST", Path: ordinaryPath,
		host: c.host(), caller: c.name, made: c.crowd.recorder.Now()}
}

// Send makes one attempt at a write.
func (c *Client) Send(r *Request) *record.Attempt { return c.send(record.Write, r, r.caller) }

func (c *Client) send(kind record.Kind, r *Request, caller string) *record.Attempt {
	a, req := c.prepare(kind, r, caller)
	c.Do(a, req)
	if kind == record.Write {
		c.crowd.note(r, a)
	}
	return a
}

// Resend makes an attempt that is not recorded, and so must not take effect.
func (c *Client) Resend(r *Request) *record.Attempt {
	a, req := c.prepare(record.Write, r, r.caller)
	c.Fetch(a, req)
	return a
}

func (c *Client) prepare(kind record.Kind, r *Request, caller string) (*record.Attempt, *http.Request) {
	a := c.Begin(kind)
	a.Write, a.Shape = r.Write, r.Shape
	body, _ := json.Marshal(r.Order)
	if r.Envelope != "" {
		body = fmt.Appendf(nil, r.Envelope, body)
	}
	req := c.Request(a, r.Method, r.Path, body)
	req.Host = r.host
	maps.Copy(req.Header, c.crowd.WriteHeader)
	req.Header.Set("Authorization", "Bearer "+caller)
	if !r.Keyless {
		req.Header.Set("Idempotency-Key", cmp.Or(r.Key, r.Write))
	}
	a.Cookies = c.appCookies(req)
	return a, req
}

func (c *Client) appCookies(req *http.Request) (cookies string) {
	if c.http.Jar == nil {
		return ""
	}
	for _, cookie := range c.http.Jar.Cookies(&url.URL{Scheme: req.URL.Scheme, Host: req.Host, Path: req.URL.Path}) {
		if !strings.HasPrefix(cookie.Name, "Driftwell-") {
			cookies += cookie.String() + ";"
		}
	}
	return cookies
}

// Write sends a write up to four times, until its fate is known.
func (c *Client) Write(r *Request) *record.Attempt {
	for tries := 1; ; tries++ {
		a := c.Send(r)
		if isSettled(a) || r.Keyless || tries == 4 {
			return a
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func isSettled(a *record.Attempt) bool {
	return a.Failure == "" && (a.Code == "" || a.Status < http.StatusInternalServerError)
}

// Read makes one read.
func (c *Client) Read(level string) *record.Attempt { return c.ReadPath(level, "/read/"+level) }

// ReadPath makes one read of a path that has the level.
func (c *Client) ReadPath(level, path string) *record.Attempt {
	a := c.Begin(record.Read)
	a.Level = level
	return c.Do(a, c.Request(a, "GET", path, nil))
}

// Ask makes a request that neither shows the log nor adds to it.
func (c *Client) Ask(method, path string, body []byte) *record.Attempt {
	a := c.Begin(record.Other)
	return c.Do(a, c.Request(a, method, path, body))
}

func (c *Client) lookUp(kind record.Kind, r *Request, location, caller string) *record.Attempt {
	a := c.Begin(kind)
	a.Write = r.Write
	req := c.Request(a, "GET", location, nil)
	req.Header.Set("Authorization", "Bearer "+caller)
	return c.Do(a, req)
}

// Request returns an attempt's HTTP request, with the session's token.
func (c *Client) Request(a *record.Attempt, method, path string, body []byte) *http.Request {
	req, err := http.NewRequest(method, c.crowd.gateways[a.Node]+path, bytes.NewReader(body))
	if err != nil {
		panic(err)
	}
	req.Host = c.host()
	req.GetBody = nil // or net/http would send a keyed request again by itself
	maps.Copy(req.Header, c.Header)
	req.Header.Set(chain.HeaderAttempt, a.ID)
	if c.token != "" && c.http.Jar == nil {
		req.Header.Set("Driftwell-Session", c.token)
	}
	return req
}

// Do sends a request, and records the attempt with its answer.
func (c *Client) Do(a *record.Attempt, req *http.Request) *record.Attempt {
	if body := c.Fetch(a, req); a.Status != 0 {
		a.Body = string(body[:min(len(body), 1024)])
		if a.Code == "" && !a.Queued {
			a.View = lastView(a.Body)
		}
	}
	return c.crowd.recorder.Add(a)
}

// Fetch sends a request, fills in the attempt from the answer's head, and returns the body. It records nothing.
func (c *Client) Fetch(a *record.Attempt, req *http.Request) (body []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), c.Patience)
	defer cancel()
	resp, err := c.http.Do(req.WithContext(ctx))
	if err == nil {
		defer resp.Body.Close()
		c.noteHead(a, resp)
		body, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		a.Failure = lastClause(err)
		a.Overdue = c.Patience >= Patient && errors.Is(err, context.DeadlineExceeded)
	}
	return body
}

func lastClause(err error) string {
	clauses := strings.Split(err.Error(), ": ")
	return clauses[len(clauses)-1]
}

func (c *Client) noteHead(a *record.Attempt, resp *http.Response) {
	h := resp.Header
	a.Status, a.Code, a.Token = resp.StatusCode, h.Get("Driftwell-Error"), h.Get("Driftwell-Session")
	a.RetryAfter, a.Key, a.Location = h.Get("Retry-After"), h.Get("Idempotency-Key"), h.Get("Location")
	a.Replayed, a.Queued = h.Get("Idempotent-Replayed") == "true", h.Get("Driftwell-Queued") == "true"
	a.ServedBy, a.Primary, a.RanAs = h.Get("Driftwell-Served-By"), h.Get("Driftwell-Primary"), h.Get(chain.HeaderRanAs)
	a.Answers = h.Get(chain.HeaderAnswers)
	if a.Write != "" && a.FromApp() {
		a.Head = appsHead(h)
	}
	if a.Token != "" {
		c.token = a.Token
	}
	if c.Heard != nil {
		c.Heard(a, h)
	}
}

// notTheApps matches the lines of a head that Driftwell adds, or that only frame the body.
var notTheApps = regexp.MustCompile(`(?m)^((Set-Cookie: |Vary: )?(__\w+-)?Driftwell-|Idempoten|Server-Timing:|` +
	`Cache-Control: no-store|Connection:|Content-Length:).*\n`)

func appsHead(h http.Header) string {
	var head strings.Builder
	_ = h.Write(&head)
	return notTheApps.ReplaceAllString(head.String(), "")
}

// lastView returns the view on the last line of a body or an event, if there is one.
func lastView(body string) *chain.View {
	body = strings.TrimSpace(body)
	line := strings.TrimPrefix(body[strings.LastIndexByte(body, '\n')+1:], "data: ")
	var view chain.View
	if json.Unmarshal([]byte(line), &view) != nil || view.Hash == "" {
		return nil
	}
	return &view
}

package appcheck

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// counterName stands, anywhere in a sample write, for a number that is new each time.
	counterName = "n"
	// plainAnswerName stands for the latest answer to a write that was one word, and not JSON.
	plainAnswerName = "answer"
	// forgedValue is a cookie or a token that no app has issued.
	forgedValue = "unknown"
	formType    = "application/x-www-form-urlencoded"
)

var placeholder = regexp.MustCompile(`\{[\w-]+\}`)

// client makes requests of samples. Like a real one, it keeps what the answers to its writes give it.
type client struct {
	cookies map[string]string
	// values holds the fields of JSON answers and of the pages with forms, by name.
	values map[string]string
	// stranger replaces whatever could be a credential: cookies, and the values in headers and queries.
	stranger bool
	// withheld names headers and cookies that it leaves out.
	withheld []string
}

func newClient() client { return client{cookies: map[string]string{}, values: map[string]string{}} }

func (c client) asStranger() client {
	c.stranger = true
	return c
}

func (c client) build(s Sample, n int) *exchange.Request {
	fill := func(text string, encode func(string) string) string {
		return placeholder.ReplaceAllStringFunc(text, func(match string) string {
			name := strings.Trim(match, "{}")
			if name == counterName {
				return strconv.Itoa(n)
			} else if value, known := c.values[name]; known {
				return encode(value)
			} else if value, known := c.cookies[name]; known {
				return encode(value)
			}
			return match
		})
	}
	method, uri, _ := strings.Cut(s.Request, " ")
	path, query, hasQuery := strings.Cut(uri, "?")
	encodeBody := func(value string) string { return value }
	if s.isForm() {
		encodeBody = url.QueryEscape
	}
	req := &exchange.Request{
		Method: method, URI: fill(path, url.PathEscape), Host: "localhost", Header: http.Header{},
		Body: exchange.NewBody([]byte(fill(s.Body, encodeBody))),
	}
	if hasQuery {
		req.URI += "?" + fill(query, func(value string) string { return url.QueryEscape(c.credential(value)) })
	}
	for name, value := range s.Headers {
		req.Header.Set(name, fill(value, c.credential))
		if http.CanonicalHeaderKey(name) == "Host" {
			req.Host = value
		}
	}
	cookies := req.Header.Values("Cookie")
	for _, name := range slices.Sorted(maps.Keys(c.cookies)) {
		cookies = append(cookies, name+"="+c.credential(c.cookies[name]))
	}
	if len(cookies) > 0 {
		req.Header.Set("Cookie", strings.Join(cookies, "; "))
	}
	withhold(req.Header, c.withheld)
	return req
}

// asksAlike reports whether another client makes the same request of a read.
func (c client) asksAlike(other client, read Sample) bool {
	own, theirs := c.build(read, 1), other.build(read, 1)
	return own.URI == theirs.URI && maps.EqualFunc(own.Header, theirs.Header, slices.Equal)
}

// withoutCredentials returns a sample for the same URL, with only the headers that say what is wanted.
func (c client) withoutCredentials(s Sample) Sample {
	req := c.build(s, 1)
	s.Request, s.Headers = req.Method+" "+req.URI, map[string]string{"Host": req.Host}
	for name := range req.Header {
		if strings.HasPrefix(name, "Accept") || slices.Contains([]string{"Content-Type", "Origin", "Range"}, name) {
			s.Headers[name] = req.Header.Get(name)
		}
	}
	return s
}

// clone returns a client that another goroutine may use.
func (c client) clone() client {
	return client{cookies: maps.Clone(c.cookies), values: maps.Clone(c.values), stranger: c.stranger}
}

// send leaves the client as it was.
func (c client) send(a *app.App, s Sample, n int) *answer {
	if s.isCommand() {
		printed, err := s.run(a, n)
		return newAnswer(s, printed, err)
	}
	reply, err := a.Do(c.build(s, n))
	return newAnswer(s, reply, err)
}

// submit sends a write as a browser would, from the page with its form if it has one.
func (c client) submit(a *app.App, s Sample, n int) *answer {
	if s.Form != "" {
		s = c.loadForm(a, s, n)
	}
	reply := c.send(a, s, n)
	c.remember(reply)
	return reply
}

// loadForm returns the sample with what its page adds to it.
func (c client) loadForm(a *app.App, s Sample, n int) Sample {
	visit := Sample{Request: "GET " + s.Form, Headers: s.Headers}
	page := c.send(a, visit, n)
	c.remember(page)
	for tag, attributes := range tags(page.body) {
		if tag == "input" || tag == "meta" {
			c.rememberValue(attributes["name"], attributes["value"]+attributes["content"])
		}
	}
	from := c.build(visit, n)
	headers := map[string]string{"Origin": "http://" + from.Host, "Referer": "http://" + from.Host + from.URI}
	if s.isForm() {
		filled, _ := url.ParseQuery(s.Body) // What is malformed is for the app to judge.
		headers["Content-Type"] = formType
		s.Body = strings.Trim(hiddenFields(page.body, filled).Encode()+"&"+s.Body, "&")
	}
	for name, value := range s.Headers {
		headers[http.CanonicalHeaderKey(name)] = value
	}
	s.Headers = headers
	return s
}

// isForm reports whether a sample's body is encoded as a browser encodes a form.
func (s Sample) isForm() bool {
	for name, value := range s.Headers {
		if strings.EqualFold(name, "Content-Type") {
			return strings.HasPrefix(value, formType)
		}
	}
	return s.Form != ""
}

func (c client) credential(value string) string {
	if c.stranger {
		return forgedValue
	}
	return value
}

// remember keeps the cookies of the answer to a write, and its values if it succeeded.
func (c client) remember(a *answer) {
	for _, cookie := range (&http.Response{Header: a.header}).Cookies() {
		c.cookies[cookie.Name] = cookie.Value
		if cookie.MaxAge < 0 {
			delete(c.cookies, cookie.Name)
		}
	}
	if a.status >= http.StatusBadRequest {
		return
	}
	body := strings.TrimSpace(a.body)
	decoder := json.NewDecoder(strings.NewReader(body))
	decoder.UseNumber()
	var parsed any
	if json.Valid([]byte(body)) && decoder.Decode(&parsed) == nil {
		c.rememberValue(plainAnswerName, parsed)
	} else if body != "" && !strings.ContainsFunc(body, unicode.IsSpace) {
		c.rememberValue(plainAnswerName, body)
	}
}

// rememberValue takes nested objects first, so that an outer field wins over an inner one of its name.
func (c client) rememberValue(name string, value any) {
	switch value := value.(type) {
	case json.Number:
		c.values[name] = value.String()
	case string:
		if !strings.ContainsFunc(value, unicode.IsControl) {
			c.values[name] = value
		}
	case map[string]any:
		for _, wantObjects := range []bool{true, false} {
			for _, name := range slices.Sorted(maps.Keys(value)) {
				if _, isObject := value[name].(map[string]any); isObject == wantObjects {
					c.rememberValue(name, value[name])
				}
			}
		}
	}
}

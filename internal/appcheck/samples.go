package appcheck

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/spec"
)

// Sample is a request that the app's clients might make. The spec says whether it is a read.
type Sample struct {
	// Request is a method and a path, as in "POST /notes?draft=1".
	Request string            `yaml:"request"`
	Headers map[string]string `yaml:"headers"`
	Body    string            `yaml:"body"`
	// Form is the path of a page to load before a write. The hidden fields of its form are added to the body.
	Form string `yaml:"form"`
	// Write or Read, in place of all those, is a command that runs a client in the app's container, or in Sidecar.
	Write   []string `yaml:"write"`
	Read    []string `yaml:"read"`
	Sidecar string   `yaml:"sidecar"`
	// Once marks a write, such as a login, that is sent before all the others and not again.
	Once bool `yaml:"once"`

	// health marks the spec's health path, whose body may well tell the time.
	health bool
}

var requestLine = regexp.MustCompile(`^[A-Z]+ /[!-~]*$`)

// ParseSamples reads a YAML list of samples.
func ParseSamples(text []byte) (samples []Sample, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&samples); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(samples) == 0 {
		return nil, errors.New("it lists no requests")
	}
	for i, s := range samples {
		if s.isCommand() {
			err = s.checkCommand()
		} else {
			_, err = s.parse()
		}
		if err != nil {
			return nil, fmt.Errorf("request %d: %w", i+1, err)
		}
	}
	return samples, nil
}

func (s Sample) parse() (*http.Request, error) {
	if !requestLine.MatchString(s.Request) {
		return nil, fmt.Errorf(`%q is not a method and a path, such as "GET /notes"`, s.Request)
	}
	if s.Form != "" && !requestLine.MatchString("GET "+s.Form) {
		return nil, fmt.Errorf("the form %q is not a path, such as /login", s.Form)
	}
	return client{}.parse(s)
}

// parse returns a sample as a router takes it.
func (c client) parse(s Sample) (*http.Request, error) {
	req := c.build(s, 1)
	parsed, err := http.NewRequest(req.Method, "http://localhost"+req.URI, nil)
	if err != nil {
		return nil, err
	}
	parsed.Host = req.Host
	return parsed, nil
}

func (s Sample) routeByBody(route spec.Route, parsed *http.Request) spec.Route {
	sent := client{}.build(s, 1)
	body, _ := sent.Body.Bytes() // It is in memory.
	parsed.Header, parsed.ContentLength = sent.Header, sent.Body.Len()
	return route.Given(parsed, body)
}

var wildcard = regexp.MustCompile(`\{[^}]*\}`)

// Derive guesses one sample for each of a spec's patterns.
func Derive(s spec.Spec) (samples []Sample) {
	for _, read := range s.Reads {
		samples = append(samples, guess(read.Match, http.MethodGet))
	}
	for _, pattern := range s.Writes {
		samples = append(samples, guess(pattern, http.MethodPost))
	}
	return samples
}

func guess(pattern, method string) Sample {
	if fields := strings.Fields(pattern); len(fields) == 2 {
		method, pattern = fields[0], fields[1]
	}
	host, path, _ := strings.Cut(strings.TrimSuffix(pattern, "{$}"), "/")
	s := Sample{Request: method + " /" + wildcard.ReplaceAllString(path, "1"), Headers: map[string]string{}}
	if host != "" {
		s.Headers["Host"] = host
	}
	if method != http.MethodGet && method != http.MethodHead {
		s.Headers["Content-Type"], s.Body = "application/json", "{}"
	}
	return s
}

// classify counts the health path as a read, since every reader must answer it.
func (t *trial) classify(s spec.Spec, samples []Sample) error {
	router, err := s.Router()
	if err != nil {
		return err
	}
	for _, sample := range samples {
		if sample.isCommand() {
			t.classifyCommand(sample)
			continue
		}
		req, err := sample.parse()
		if err != nil {
			return err
		}
		// An app whose spec has no reads is still asked to show what it has stored.
		route := router.Route(req)
		if route.ByBody != nil {
			route = sample.routeByBody(route, req)
		}
		switch isRead := !route.Write || len(s.Reads) == 0 && req.Method == http.MethodGet; {
		case sample.Once && isRead:
			t.onceGets = append(t.onceGets, sample)
		case isRead:
			t.reads = append(t.reads, sample)
		case !sample.Once:
			t.writes = append(t.writes, sample)
		}
	}
	if s.Health != "" {
		t.reads = append(t.reads, Sample{Request: "GET " + s.Health, health: true})
	}
	return nil
}

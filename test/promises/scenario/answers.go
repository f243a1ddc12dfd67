package scenario

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
	"github.com/driftwell/driftwell/test/promises/wallclock"
)

var (
	ownAnswer     = Promise{"with no fault, each request gets the status that the app gave it", 74}
	looksCut      = Promise{"a stream that a move cuts short does not look whole", 75}
	slowIsAlone   = Promise{"a slow client loses its own stream, and holds up no other", 41}
	clocksAreMoot = Promise{"the service goes on while wall clocks are wrong", 23}
	ownChange     = Promise{"a reader that has changed a file does not answer", 20}
	asSent        = Promise{"the app gets the request's headers, its key and the client's true address", 81}
	errorPages    = Promise{"a browser gets errors as a page", 81}
)

// answerScenarios aim at the ways in which a client could be given a wrong answer.
func answerScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	sloppy, visited, declared := live, live, live
	sloppy.Command = []string{"sloppy"}
	visited.Env = map[string]string{"VISITS": "1"}
	declared.Env, declared.More = visited.Env, map[string]any{"disposable": []string{"visits"}}
	visited.Readers = "none" // until its second release
	return []Scenario{
		{Name: "sloppy-server", About: "bodies after HEAD, 204 and 304, and bodies that the app leaves unread", Nodes: 3, Service: sloppy, Play: sloppyServer},
		{Name: "spellings", About: "other spellings of a write's path, and of a linearizable read's at a site that is cut off", Nodes: 3, Service: live, Play: spellings},
		{Name: "raised-level", About: "two deploys raise the level while a site with a reader is cut off", Nodes: 4, Service: live, Play: raisedLevel},
		{Name: "clocks", About: "wall clocks are stepped by days, amid pauses, failovers and retries", Nodes: 3, Service: live, Play: clocks},
		{Name: "slow-client", About: "one client of a stream takes nothing, and then a move cuts the streams short", Nodes: 3, Service: live, Play: slowClient},
		{Name: "disposable", About: "each read stores into a mapped file that the spec calls disposable", Nodes: 3, Service: declared, Play: func(s *Stage) {
			s.Murmur()
			s.Wait(4 * time.Second)
			s.Strike("power-off", s.Primary())
			s.Wait(2 * time.Second)
		}},
		{Name: "undeclared", About: "the same, and the spec does not, with each kind of reader", Nodes: 3, Service: visited, Play: undeclared},
		{Name: "headers", About: "what reaches the app of a request's headers, and errors for browsers", Nodes: 3, Service: live, Play: headers},
	}
}

func sloppyServer(s *Stage) {
	smuggled := []byte("GET /read/eventual HTTP/1.1\r\nHost: chain\r\n" + chain.HeaderAttempt + ": smuggled\r\nX-Rest: ")
	requests := []struct {
		method, path string
		body         []byte
		status       int
	}{
		{"HEAD", "/read/eventual", nil, 200}, {"GET", "/empty", nil, 204}, {"POST", "/empty", nil, 204}, {"GET", "/same", nil, 304},
		{"POST", "/unread", smuggled, 403}, {"GET", "/unread", smuggled, 403}, {"GET", "/healthz", nil, 200},
	}
	s.Murmur()
	s.Play(6, 20*ms, load.Patiently(func(_ context.Context, c *load.Client) {
		r := requests[rand.N(len(requests))]
		a := c.Ask(r.method, r.path, r.body)
		s.Claim(ownAnswer, a.Status == r.status || a.Code == "overloaded", "%s %s: (%v)", r.method, r.path, a)
	}))
	s.Wait(12 * time.Second)
}

// spell returns a path that the app takes for the given one.
func spell(path string) string {
	all := []string{"/" + path, path + "/", path + ";x=1", "/." + path, "/x/.." + path, strings.ToUpper(path), fmt.Sprintf("/%%%X%s", path[1], path[2:])}
	return all[rand.N(len(all))]
}

func spellings(s *Stage) {
	s.Murmur()
	s.Play(3, 50*ms, func(_ context.Context, c *load.Client) {
		c.ReadPath(record.Linearizable, spell("/read/linearizable"))
	}, s.Members().Voters("backup")...)
	s.Wait(time.Second)
	s.Isolate(s.Members().Voters("backup"))
	s.Wait(5 * time.Second)
	s.Recover()
	s.Play(2, 100*ms, func(_ context.Context, c *load.Client) {
		r := c.NewRequest(chain.Order{})
		r.Method, r.Path = "GET", spell("/order")
		c.Write(r)
		c.Write(r)
	})
	s.Wait(5 * time.Second)
}

// raisedLevel reads a path that has the service's own level. From when a deploy succeeds, those reads are judged as linearizable.
func raisedLevel(s *Stage) {
	s.Murmur()
	s.Wait(2 * time.Second)
	backup := s.Members().Voters("backup")[:1]
	s.Service.Level = record.Linearizable
	read := func() {
		for range 5 {
			s.NewClient(backup...).ReadPath(record.Linearizable, "/read/default")
		}
	}
	s.bind(func() { s.cutOff(backup...) }, backup, func() error {
		if s.Deploy() == nil {
			read()
		}
		return s.Deploy()
	}, read)
	s.Recover()
	s.Play(4, 20*ms, func(_ context.Context, c *load.Client) { c.ReadPath(record.Linearizable, "/read/default") })
	s.Wait(2 * time.Second)
	s.Isolate(s.Members().Voters("backup")[:1])
	s.Wait(3 * time.Second)
}

func clocks(s *Stage) {
	s.Bustle()
	step := func(steps ...time.Duration) {
		machines, err := s.Look()
		s.Must(err)
		for i, node := range s.Shuffled(s.Names()) {
			s.Logf("the clock of %s is off by %v", node, steps[i])
			s.Must(wallclock.Skew(machines.Node(node).Pid, steps[i]))
		}
	}
	for _, steps := range [][]time.Duration{{2 * day, 2 * day, 2 * day}, {-2 * day, time.Minute, 200 * day}, {-time.Minute, -200 * day, 2 * day}} {
		s.Wait(2 * time.Second)
		step(steps...)
		s.Wait(3 * time.Second)
		s.Await(clocksAreMoot, failoverBound, func() error { return s.Probe() })
		primary := []string{s.Primary()} // It wakes as a primary, by a wall clock that may show no pause.
		s.Strike("pause", primary...)
		s.Isolate(primary)
		s.GoesOn(primary...)
		step(steps[0]-time.Hour, steps[1]-time.Hour, steps[2]-time.Hour)
		s.Do("resume", primary...)
		s.Wait(2 * time.Second)
		s.Recover()
		s.MoveCalmly(s.Shuffled(s.Others(s.Primary()))[0])
	}
}

// dial sends the text to a node's gateway, on a connection of its own.
func (s *Stage) dial(node, text string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.Node(node).Gateway, "http://"))
	s.Must(err)
	_, _ = io.WriteString(conn, text) // The gateway may hang up first.
	return conn
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) { c.Add(int64(len(p))); return len(p), nil }

// drain reads the body of the answer on a connection, and then says how it ended.
func drain(conn net.Conn, into io.Writer) <-chan error {
	end := make(chan error, 1)
	go func() {
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err == nil {
			_, err = io.Copy(into, resp.Body)
		}
		end <- err
	}()
	return end
}

func slowClient(s *Stage) {
	s.Murmur()
	open := func(node, version string) net.Conn {
		return s.dial(node, "GET /flood HTTP/"+version+"\r\nHost: "+serviceName+"\r\n\r\n")
	}
	stalled, modern, old := open("b-1", "1.1"), open("c-1", "1.1"), open("c-1", "1.0")
	defer func() { _, _, _ = stalled.Close(), modern.Close(), old.Close() }()
	var got counter
	ends := map[string]<-chan error{"1.1": drain(modern, &got), "1.0": drain(old, io.Discard)}
	s.Await(slowIsAlone, recoveryBound, func() error { // far more than the buffers of the stalled one can hold
		if mib := got.Load() >> 20; mib < 40 {
			return fmt.Errorf("another client has had only %d MiB", mib)
		}
		return nil
	})
	s.Must(stalled.SetReadDeadline(time.Now().Add(failoverBound)))
	err := <-drain(stalled, io.Discard)
	s.Claim(slowIsAlone, !errors.Is(err, os.ErrDeadlineExceeded), "its stream is still open")

	stalledAgain := open("b-1", "1.1")
	defer stalledAgain.Close()
	s.Wait(time.Second)
	s.MoveCalmly(s.Members().Voters("backup")[0])
	for version, end := range ends {
		select {
		case err := <-end:
			s.Claim(looksCut, err != nil, "it ended cleanly over HTTP/%s", version)
		case <-time.After(failoverBound):
			s.Claim(looksCut, false, "it is still open over HTTP/%s", version)
		}
	}
}

func undeclared(s *Stage) {
	s.Service.MayLoseReaders = true
	s.Murmur()
	for _, readers := range []string{"live", "snapshot"} {
		s.Service.Readers = readers
		s.Must(s.Deploy())
		s.Claim(ownChange, s.Poll(8*time.Second, s.askReaders) != nil, "a %s reader answered", readers)
	}
}

func headers(s *Stage) {
	s.Murmur()
	for _, node := range s.Names() {
		c := s.NewClient(node)
		c.Patience = load.Patient
		a := c.Begin(record.Other)
		req := c.Request(a, "POST", "/headers", nil)
		for name, value := range map[string]string{"X-Mine": "as sent", "Idempotency-Key": a.ID, "X-Forwarded-For": "192.0.2.1", "X-Real-Ip": "192.0.2.1"} {
			req.Header.Set(name, value)
		}
		got := string(c.Fetch(a, req))
		for _, line := range []string{"X-Mine: as sent", "Idempotency-Key: " + a.ID, "X-Forwarded-For: 127.", "X-Forwarded-Host: " + serviceName, "X-Forwarded-Proto: http"} {
			s.Claim(asSent, strings.Contains(got, line) && !strings.Contains(got, "192.0.2.1"), "want %q in %q", line, got)
		}

		a = c.Begin(record.Other)
		req = c.Request(a, "GET", "/", nil)
		req.Host = "nobody"
		req.Header.Set("Accept", "text/html,*/*;q=0.8")
		got = string(c.Fetch(a, req))
		s.Claim(errorPages, a.Code == "unknown-service" && strings.HasPrefix(got, "<"), "(%v) %s", a, got)
	}
	s.Wait(2 * time.Second)
}

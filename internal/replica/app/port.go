package app

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// wrongPortPatience is how long an untried app may speak HTTP on other ports, and not open the spec's.
	wrongPortPatience = 5 * time.Second
	// Its ports are looked at this often, and each of the first few is given as long to answer.
	portPoll      = 500 * time.Millisecond
	maxOtherPorts = 4
)

// DoubtsPort reports whether the start is to fail early if the spec's port seems to be wrong.
func (l Launcher) DoubtsPort() bool { return l.Untried && !l.KeepsCode }

// portSearch looks for the port that a starting app serves in place of its spec's.
type portSearch struct {
	app      *App
	lookedAt time.Time
	// found is such a port, or zero, and foundAt is when it first answered.
	found   int
	foundAt time.Time
}

// mistake returns an error once the spec's port seems to be wrong. An app may open
// a port for metrics long before its main one, so this judges only code that has
// never served, and only if its spec does not say how long a start takes.
func (s *portSearch) mistake() error {
	a := s.app
	if !a.spec.ServesHTTP() {
		return nil
	}
	if hasOwnTimeout := a.spec.Limits.StartTimeout != spec.Default().Limits.StartTimeout; !a.doubtsPort ||
		hasOwnTimeout || time.Since(s.lookedAt) < portPoll {
		return nil
	}
	s.lookedAt = time.Now()
	others := a.otherPorts()
	if !slices.Contains(others, s.found) {
		s.found = 0
		if i := slices.IndexFunc(others, a.speaksHTTP); i >= 0 {
			s.found, s.foundAt = others[i], time.Now()
		}
	}
	if s.found == 0 || time.Since(s.foundAt) < wrongPortPatience {
		return nil
	}
	return fmt.Errorf("the app speaks HTTP on port %d, and has not opened the spec's port %d; correct `port`, or if the app opens it later, "+
		"set a longer limits.start_timeout", s.found, a.spec.Port)
}

// otherPorts returns some ports on which the app listens, unless the spec's is among them.
func (a *App) otherPorts() []int {
	ports, err := a.ListeningPorts()
	if err != nil || slices.Contains(ports, a.spec.AppPort()) {
		return nil
	}
	return ports[:min(len(ports), maxOtherPorts)]
}

// speaksHTTP tells a web server from, say, a database that starts before it.
func (a *App) speaksHTTP(port int) bool {
	other := &client{spool: a.client.spool, maxBodyBytes: a.client.maxBodyBytes, dial: func(ctx context.Context) (net.Conn, error) { return a.Dial(ctx, port) }}
	defer other.close()
	answer, err := other.do(&exchange.Request{Method: http.MethodOptions, URI: "*", Host: "localhost"}, time.Now().Add(portPoll))
	if err == nil {
		answer.Body.Close()
	}
	return err == nil
}

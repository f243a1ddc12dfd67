package spec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// maxPorts keeps a service's claims, with those of its hosts, within one etcd transaction.
	maxPorts = 8
	maxUses  = 64

	// HTTPPortName stands for a spec's `port` wherever a port is named. It never names one of [Spec.Ports].
	HTTPPortName = "http"
	// InternalSuffix follows a service's name in the host at which other services reach it.
	InternalSuffix = ".internal"
)

// Port is a TCP port, in any of the service's containers, whose bytes Driftwell carries without reading them.
type Port struct {
	Name   string `json:"name"`
	Port   int    `json:"port"`
	Expose Expose `json:"expose"`
	Hold   Hold   `json:"hold"`
	// Public is the number at which gateways listen. It is zero unless Expose is [ExposeTCP].
	Public int `json:"public,omitempty"`
	// Host, if set, is one of the spec's hosts, which leads to this port. Only [ExposeTLS] has one.
	Host string `json:"host,omitempty"`
}

// Expose says how the public reaches a port. Its tenant and the tenant's other services always can.
type Expose string

// The ways to expose a port.
const (
	ExposePrivate Expose = "private"
	// ExposeTCP claims a port number at every gateway.
	ExposeTCP Expose = "tcp"
	// ExposeTLS shares the gateways' HTTPS port. The gateway ends TLS, and goes by the name that the client asked for.
	ExposeTLS Expose = "tls"
)

// Hold says what waits for a commit, so that a port's clients never see what is later undone.
type Hold string

// The kinds of hold.
const (
	// HoldOutput keeps each byte that the app sends until all that it could show has committed.
	HoldOutput Hold = "output"
	// HoldSync lets bytes pass, and makes the app's syncs wait for the commit.
	HoldSync Hold = "sync"
)

// Use names a port of another service of the same tenant, to which this one may connect.
type Use struct {
	Service string `json:"service"`
	// Port is the name of one of its ports, or [HTTPPortName].
	Port string `json:"port"`
}

func (u Use) String() string { return u.Service + "." + u.Port }

// ServesHTTP reports whether the service takes HTTP requests. Only one with `ports` in place of `port` does not.
func (s *Spec) ServesHTTP() bool { return s.Port != 0 || len(s.Ports) == 0 }

// AllPorts returns Ports, after the HTTP port if there is one.
func (s *Spec) AllPorts() []Port {
	if !s.ServesHTTP() {
		return s.Ports
	}
	return append([]Port{{Name: HTTPPortName, Port: s.Port}}, s.Ports...)
}

// AppPort returns the port whose opening shows that the app's own container has started, or zero if it has none.
func (s *Spec) AppPort() int {
	own, _ := s.findPort(func(p Port) bool {
		return !slices.ContainsFunc(s.Sidecars, func(c Sidecar) bool { return c.Port == p.Port })
	})
	return cmp.Or(s.Port, own.Port)
}

// IsHTTPPort reports whether a number is that of the spec's `port`, or of one that it forwards to.
func (s *Spec) IsHTTPPort(number int) bool {
	isForwarded := slices.ContainsFunc(s.Forward, func(rule Forward) bool { return rule.Port == number })
	return s.ServesHTTP() && (number == s.Port || isForwarded)
}

// PortNamed returns one of Ports.
func (s *Spec) PortNamed(name string) (Port, bool) {
	return s.findPort(func(p Port) bool { return p.Name == name })
}

// InternalHosts returns the names at which the app reaches the services that it uses.
func (s *Spec) InternalHosts() (hosts []string) {
	for _, use := range s.Uses {
		hosts = append(hosts, use.Service+InternalSuffix)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// HoldsSyncs reports whether any port has `hold: sync`.
func (s *Spec) HoldsSyncs() bool {
	_, found := s.findPort(func(p Port) bool { return p.Hold == HoldSync })
	return found
}

func (s *Spec) findPort(matches func(Port) bool) (Port, bool) {
	if i := slices.IndexFunc(s.Ports, matches); i >= 0 {
		return s.Ports[i], true
	}
	return Port{}, false
}

// readPorts needs `port`, `hosts` and `forward` to have been read.
func (s *Spec) readPorts(v value) {
	v.items(func(item value) {
		port := Port{Expose: ExposePrivate, Hold: HoldOutput}
		given := item.mapping(fields{
			"name":   scalar(&port.Name, parsePortName),
			"port":   scalar(&port.Port, between(1, 65535)),
			"expose": scalar(&port.Expose, parseExpose),
			"hold":   scalar(&port.Hold, parseHold),
			"public": scalar(&port.Public, between(1, 65535)),
			"host":   scalar(&port.Host, parseHost),
		}, "name", "port")
		if port.Expose == ExposeTCP {
			port.Public = cmp.Or(port.Public, port.Port)
		} else if port.Public != 0 {
			given["public"].failf("only a port with `expose: tcp` has a public number")
		}
		if port.Host != "" && port.Expose != ExposeTLS {
			given["host"].failf("only a port with `expose: tls` is chosen by its host")
		} else if port.Host != "" && !slices.Contains(s.Hosts, port.Host) {
			given["host"].failf("add %s to `hosts`, or no connection for it will reach the service", port.Host)
		}
		if item.isNull() {
			item.failf("give the port's name and number, as in {name: db, port: 5432}")
		} else if err := s.checkNewPort(port); err != nil {
			item.failf("%v", err)
		}
		s.Ports = append(s.Ports, port)
	})
}

// checkNewPort returns an error if a port collides with what the spec has already.
func (s *Spec) checkNewPort(port Port) error {
	if port.Name == "" || port.Port == 0 {
		return nil // That mistake has been noted.
	}
	if s.IsHTTPPort(port.Port) {
		return fmt.Errorf("%d is an HTTP port of the service, and raw connections to it would pass request IDs by; "+
			"if it does not speak HTTP, name it only here", port.Port)
	}
	for _, other := range s.Ports {
		switch {
		case other.Name == port.Name:
			return fmt.Errorf("the name %q is listed twice", port.Name)
		case other.Port == port.Port:
			return fmt.Errorf("port %d is listed twice", port.Port)
		case other.Public == port.Public && port.Public != 0:
			return fmt.Errorf("%s has the public number %d already", other.Name, port.Public)
		case other.Host == port.Host && port.Host != "":
			return fmt.Errorf("%s has the host %s already", other.Name, port.Host)
		}
	}
	return nil
}

// checkWithoutHTTP notes the keys that mean nothing in a spec that has no `port`.
func (s *Spec) checkWithoutHTTP(root value, given map[string]value) {
	if len(s.Ports) == 0 {
		root.failf(`"port" is required, or "ports" if the app does not speak HTTP`)
		return
	}
	for key, isSet := range map[string]bool{
		"reads": len(s.Reads) > 0, "writes": len(s.Writes) > 0, "forward": len(s.Forward) > 0, "health": s.Health != "",
		"readers": s.Readers != ReadersNone, "home": s.Home != "",
	} {
		if isSet {
			given[key].failf("this is about HTTP requests, and the spec has no `port` for them")
		}
	}
}

func parsePortName(text string) (string, error) {
	if text == HTTPPortName {
		return "", fmt.Errorf("%q stands for the spec's own `port`; choose another name", text)
	}
	return parseName(text)
}

func parseExpose(text string) (Expose, error) {
	return oneOf(text, "a way to expose a port", ExposePrivate, ExposeTCP, ExposeTLS)
}

func parseHold(text string) (Hold, error) { return oneOf(text, "a kind of hold", HoldOutput, HoldSync) }

// parseUse needs the service's name to have been read.
func (s *Spec) parseUse(text string) (Use, error) {
	service, port, named := strings.Cut(text, ".")
	if !named {
		port = HTTPPortName
	}
	if CheckName(service) != nil || CheckName(port) != nil {
		return Use{}, fmt.Errorf("%q is not a service and the name of one of its ports, such as billing.db", text)
	}
	if service == s.Name {
		return Use{}, fmt.Errorf("%q is this service, whose containers reach each other at localhost", text)
	}
	return Use{Service: service, Port: port}, nil
}

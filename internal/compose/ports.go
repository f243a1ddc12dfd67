package compose

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/spec"
)

// otherHTTPSPort is one at which some apps speak plain HTTP.
const otherHTTPSPort = 8443

// sharedAddresses are those of RFC 6598, which private overlay networks use.
var sharedAddresses = netip.MustParsePrefix("100.64.0.0/10")

func isTCP(p types.ServicePortConfig) bool { return cmp.Or(p.Protocol, "tcp") == "tcp" }

// isPublic is false for a port that the file publishes only to its own machine, or to a private network.
func isPublic(p types.ServicePortConfig) bool {
	host, err := netip.ParseAddr(strings.Trim(p.HostIP, "[]"))
	if err != nil {
		return p.HostIP == ""
	}
	return host.IsUnspecified() || host.IsGlobalUnicast() && !host.IsPrivate() && !sharedAddresses.Contains(host)
}

// opens reports whether the file opens one of the container's TCP ports to everybody.
func (s *service) opens(port int) bool {
	return slices.ContainsFunc(s.Ports, func(p types.ServicePortConfig) bool {
		return int(p.Target) == port && isTCP(p) && isPublic(p)
	})
}

func (s *service) opensForHTTP(port int) bool {
	isAt80 := func(p types.ServicePortConfig) bool { return int(p.Target) == port && p.Published == "80" }
	return (mayBeHTTP(port) || slices.ContainsFunc(s.Ports, isAt80)) && s.opens(port)
}

// confinedTo returns the host's address for a TCP port that is published, but not to everybody.
func (s *service) confinedTo(port int) string {
	i := slices.IndexFunc(s.Ports, func(p types.ServicePortConfig) bool { return int(p.Target) == port && isTCP(p) })
	if i < 0 || s.opens(port) {
		return ""
	}
	return s.Ports[i].HostIP
}

// judgeWebPort names the port that everybody will reach. Only the user may choose one that the file does not open.
func (c *conversion) judgeWebPort() {
	s, port := c.web, c.web.converted.Port
	hasOthers := slices.ContainsFunc(s.published(), func(other int) bool {
		return other != port && !spec.IsUsuallyRaw(other) && !slices.Contains(c.RawPorts, other)
	})
	isChosen := c.options.Port != 0 || c.options.Web != "" && !hasOthers
	// A port alone does not say which of several closed services is to be opened.
	isMeant := c.options.Web != "" || len(c.services) == 1 || slices.ContainsFunc(s.published(), s.opens)
	switch host := s.confinedTo(port); {
	case port == 0:
	case s.opens(port), host == "" && s.NetworkMode == "host":
		c.notef(s, "It is the app, and its port %d is public.", port)
	case host == "" && isChosen && isMeant:
		c.notef(s, "It is the app, and its port %d is public, though the file does not publish that.", port)
	case host == "":
		c.refusef(s, "ports", "Port %d is not published, and a spec would open it to everybody. "+
			"If you want that, say so with --web %s --port %[1]d. Or else name another service.", port, s.Name)
	case isChosen:
		c.notef(s, "It is the app, and its port %d is public, though the file publishes that only on %s.", port, host)
	default:
		c.refusef(s, "ports", "Port %d is published only on %s, and a spec would open it to everybody. "+
			"If you want that, say so with --web %s --port %[1]d.", port, host, s.Name)
	}
}

// noteOtherPorts names the published ports that clients no longer reach.
func (c *conversion) noteOtherPorts(s *service) {
	var closed []string
	for _, p := range s.Ports {
		switch port := int(p.Target); {
		case isTCP(p) && s == c.web && port == s.converted.Port:
		case isTCP(p) && slices.Contains(slices.Concat(c.RawPorts, c.SparePorts), port):
		case isTCP(p) && spec.IsUsuallyRaw(port) && port == s.converted.Port:
			c.RawPorts = append(c.RawPorts, port)
			if isPublic(p) {
				c.notef(s, "Port %d is private. Reach it with `driftwell proxy`, or give it `expose: tcp`.", port)
			} else {
				c.notef(s, "Port %d is private, as it was on %s. Reach it with `driftwell proxy`.", port, p.HostIP)
			}
		case isTCP(p) && spec.IsUsuallyRaw(port):
			c.SparePorts = append(c.SparePorts, port)
			c.notef(s, "Clients do not reach port %d. If the container opens it, list it under `ports`.", port)
		case isTCP(p) && !isPublic(p):
			c.notef(s, "Port %d was published only on %s, and stays closed. To reach it with `driftwell proxy`, "+
				"list it under `ports`.", port, p.HostIP)
		case isTCP(p) && mayBeHTTP(port):
			c.OtherPorts = append(c.OtherPorts, port)
			c.notef(s, "Clients do not reach port %d. If it speaks HTTP, give it a path or a host under `forward`.", port)
		default:
			closed = append(closed, fmt.Sprintf("%d/%s", port, p.Protocol))
		}
	}
	if len(closed) > 0 {
		c.notef(s, "Clients do not reach %s. Gateways pass on only TCP, and provide HTTPS themselves.",
			strings.Join(closed, ", "))
	}
}

// published returns the container's TCP ports that the file opens to clients.
func (s *service) published() (ports []int) {
	for _, port := range s.Ports {
		if isTCP(port) && port.Target != 0 {
			ports = append(ports, int(port.Target))
		}
	}
	return ports
}

// ports returns the TCP ports that the file gives the container, or else those that its image does.
func (s *service) ports() []int {
	if ports := s.namedPorts(); len(ports) > 0 || s.declared == nil {
		return ports
	}
	return s.declared.Ports
}

// namedPorts returns the TCP ports that the file gives the container.
func (s *service) namedPorts() []int {
	ports := s.published()
	for _, text := range s.Expose {
		if port, err := strconv.Atoi(strings.TrimSuffix(text, "/tcp")); err == nil {
			ports = append(ports, port)
		}
	}
	return ports
}

// chooseWebPorts gives the web service its port for HTTP, unless all that it has are for other protocols.
func (c *conversion) chooseWebPorts() (err error) {
	c.RawPorts = slices.Clone(c.options.RawPorts)
	checked, _ := c.web.healthURL()
	ports := slices.Concat(c.RawPorts, c.web.ports())
	isUnknown := func(port int) bool { return !spec.IsUsuallyRaw(port) && !slices.Contains(c.RawPorts, port) }
	if len(ports) == 0 || cmp.Or(c.options.Port, checked) != 0 || slices.ContainsFunc(ports, isUnknown) {
		c.web.converted.Port, err = c.webPort()
	} else if len(c.RawPorts) == 0 {
		c.RawPorts = []int{ports[0]}
	}
	return err
}

func (c *conversion) webPort() (int, error) {
	checked, _ := c.web.healthURL()
	ports := c.web.ports()
	if len(ports) == 0 && cmp.Or(c.options.Port, checked) == 0 {
		return 0, errors.New("neither the file nor the image gives " + c.web.Name +
			" a TCP port: say with --port where it speaks HTTP")
	}
	port := c.options.Port
	if port == 0 && len(ports) == 0 {
		port = checked
	} else if port == 0 {
		const http = 80
		port = best(ports,
			c.web.opensForHTTP,
			func(p int) bool { return p == checked },
			func(p int) bool { return p == http },
			mayBeHTTP)
	}
	return port, nil
}

package spec

import (
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

// portClaimPrefix has a character that no host has.
const portClaimPrefix = "tcp/"

// PortClaim returns the claim on a public port number.
func PortClaim(number int) string { return portClaimPrefix + strconv.Itoa(number) }

// DescribeClaim returns words for a host or a [PortClaim].
func DescribeClaim(claim string) string {
	if number, isPort := strings.CutPrefix(claim, portClaimPrefix); isPort {
		return "the public port " + number
	}
	return "the host " + strconv.Quote(claim)
}

// PublicNumbers returns the TCP ports at which gateways listen for the service.
func (s Spec) PublicNumbers() (numbers []int) {
	for _, port := range s.Ports {
		if port.Expose == ExposeTCP && !s.Private {
			numbers = append(numbers, port.Public)
		}
	}
	return numbers
}

// Claims returns what no other service may have at the same time: the hosts, and the public port numbers.
func (s Spec) Claims() []string {
	claims := slices.Clip(s.Hosts)
	for _, number := range s.PublicNumbers() {
		claims = append(claims, PortClaim(number))
	}
	return claims
}

// WithoutClaims returns the spec as it is served once those claims are lost. Such a port becomes private.
func (s Spec) WithoutClaims(isLost func(claim string) bool) Spec {
	s.Hosts, s.Ports = slices.DeleteFunc(slices.Clone(s.Hosts), isLost), slices.Clone(s.Ports)
	for i, port := range s.Ports {
		if port.Expose == ExposeTCP && !s.Private && isLost(PortClaim(port.Public)) {
			s.Ports[i].Expose, s.Ports[i].Public = ExposePrivate, 0
		}
	}
	return s
}

// HostOf returns the name by which TLS clients ask for a port with [ExposeTLS].
func (s *Spec) HostOf(port Port, domain string) string {
	if port.Host != "" {
		return port.Host
	}
	if usual, ok := s.usualTLSPort(); ok && usual == port {
		return s.Name + "." + domain
	}
	return port.Name + "." + s.Name + "." + domain
}

// PortAt returns the port to which one of the service's names leads, in canonical form, unless that is the HTTP port.
func (s *Spec) PortAt(host, domain string) (Port, bool) {
	port, found := s.findPort(func(p Port) bool {
		return p.Expose == ExposeTLS && (p.Host == host || p.Name+"."+s.Name+"."+domain == host)
	})
	if isOwn := host == s.Name+"."+domain || slices.Contains(s.Hosts, host); !found && isOwn {
		port, found = s.usualTLSPort()
	}
	return port, found && !s.Private
}

// usualTLSPort returns the port that has the service's own hosts, if HTTP does not.
func (s *Spec) usualTLSPort() (Port, bool) {
	return s.findPort(func(p Port) bool { return !s.ServesHTTP() && p.Expose == ExposeTLS && p.Host == "" })
}

// DropClaims edits a valid spec's [Mapping] so that it claims nothing, and so can run beside the original.
func DropClaims(root *yaml.Node) {
	DropKeys(root, "hosts", "home")
	for _, port := range valueOf(root, "ports").Content {
		DropKeys(port, "host", "public")
		if valueOf(port, "expose").Value == string(ExposeTCP) {
			DropKeys(port, "expose")
		}
	}
}

// valueOf returns an empty node if the mapping lacks the key.
func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			return pair[1]
		}
	}
	return new(yaml.Node)
}

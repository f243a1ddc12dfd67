package spec

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
)

// maxForwards bounds the rules that each request is compared with.
const maxForwards = 32

// Forward leads some requests to another HTTP port than the app's, in any of the service's containers.
type Forward struct {
	// Host is one of the spec's hosts, or empty for any.
	Host string `json:"host,omitempty"`
	// Path stands for itself and all below it. It has no final slash, so it is empty for the root.
	Path string `json:"path,omitempty"`
	Port int    `json:"port"`
}

// PortFor returns the port that serves a request. As in nginx, the path is decoded and cleaned for the comparison.
func (s *Spec) PortFor(host, uri string) int {
	sent, _, _ := strings.Cut(uri, "?")
	host, cleaned := CanonicalHost(host), path.Clean(unescape(sent))+"/"
	if s.Instances.ByHost() {
		host = withoutKey(host, s.Hosts)
	}
	for _, rule := range s.Forward {
		if (rule.Host == "" || rule.Host == host) && strings.HasPrefix(cleaned, rule.Path+"/") {
			return rule.Port
		}
	}
	return s.Port
}

// readForward needs the hosts to have been read.
func (s *Spec) readForward(v value) {
	v.items(func(item value) {
		var rule Forward
		given := item.mapping(fields{
			"host": scalar(&rule.Host, parseHost),
			"path": scalar(&rule.Path, parsePrefix),
			"port": scalar(&rule.Port, between(1, 65535)),
		}, "port")
		alike := func(other Forward) bool { return other.Host == rule.Host && other.Path == rule.Path }
		switch {
		case rule.Host == "" && rule.Path == "":
			item.failf("give a host, or a path other than /")
		case rule.Host != "" && !slices.Contains(s.Hosts, rule.Host):
			given["host"].failf("add %s to `hosts`, or no request for it will reach the service", rule.Host)
		case slices.ContainsFunc(s.Forward, alike):
			item.failf("%s is listed twice", rule.Host+rule.Path)
		}
		s.Forward = append(s.Forward, rule)
	})
	slices.SortStableFunc(s.Forward, func(a, b Forward) int {
		return cmp.Or(len(b.Host)-len(a.Host), len(b.Path)-len(a.Path))
	})
}

func parsePrefix(text string) (string, error) {
	if !path.IsAbs(text) || strings.ContainsAny(text, "?*{ ") || len(text) > maxPathBytes {
		return "", fmt.Errorf("%q is not the beginning of a path, such as /api", text)
	}
	return strings.TrimSuffix(path.Clean(unescape(text)), "/"), nil
}

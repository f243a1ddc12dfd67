package spec_test

import (
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const portless = "name: shop\nimage: a\nstate: /a\n"

func withPorts(text string) *spec.Spec {
	return new(testkit.Must(spec.Parse("", []byte(portless+text))))
}

func TestMistakesInPortsAndUsesAreExplained(t *testing.T) {
	for text, want := range map[string]string{
		"":                               `"port" is required, or "ports"`,
		"ports: []":                      `"port" is required, or "ports"`,
		"ports: [5432]":                  "expected keys and values",
		"ports: [null]":                  "give the port's name and number",
		"ports: [{port: 1}]":             `"name" is required`,
		"ports: [{name: http, port: 1}]": "choose another name",
		"ports: [{name: a, port: 1, expose: udp}]":            "not a way to expose",
		"ports: [{name: a, port: 1, public: 2}]":              "only a port with `expose: tcp`",
		"ports: [{name: a, port: 1, host: a.b}]":              "only a port with `expose: tls`",
		"ports: [{name: a, port: 1, expose: tls, host: a.b}]": "add a.b to `hosts`",
		"ports: [{name: a, port: 1}, {name: a, port: 2}]":     "listed twice",
		"ports: [{name: a, port: 1}, {name: b, port: 1}]":     "listed twice",
		"port: 1\nports: [{name: a, port: 1}]":                "is an HTTP port",
		"ports: [{name: a, port: 1}]\nreads: [GET /]":         "has no `port`",
		"port: 1\nuses: [a.b.c]":                              "such as billing.db",
		"port: 1\nuses: [shop.db]":                            "is this service",
		"port: 1\nuses: [a, a.http]":                          "listed twice",

		"port: 1\nforward: [{path: /a, port: 2}]\nports: [{name: a, port: 2}]":                 "is an HTTP port",
		"ports: [{name: a, port: 1, expose: tcp}, {name: b, port: 2, expose: tcp, public: 1}]": "public number 1 already",
	} {
		if _, err := spec.Parse("", []byte(portless+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestANameLeadsToAtMostOneTLSPort(t *testing.T) {
	const ports = "hosts: [a.test, b.test]\nports: [{name: own, port: 1}, {name: db, port: 2, expose: tls}, " +
		"{name: mq, port: 3, expose: tls}, {name: b, port: 4, expose: tls, host: b.test}]\n"
	hosts := strings.Fields("shop.dom a.test b.test db.shop.dom mq.shop.dom own.shop.dom x.a.test")
	for text, want := range map[string]string{
		ports: "db db b db mq - -", ports + "port: 80": "- - b db mq - -", ports + "private: true": "- - - - - - -",
	} {
		s, got := withPorts(text), slices.Repeat([]string{"-"}, len(hosts))
		for i, host := range hosts {
			if port, found := s.PortAt(host, "dom"); found {
				got[i] = port.Name
				if again, _ := s.PortAt(s.HostOf(port, "dom"), "dom"); again != port {
					t.Errorf("%s is said to be at %s, which leads to %q", port.Name, s.HostOf(port, "dom"), again.Name)
				}
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("with\n%s\n%v lead to %v, want %s", text, hosts, got, want)
		}
	}
}

func TestNeitherAPrivateServiceNorACopyClaimsAPublicPort(t *testing.T) {
	const text = "hosts: [a.test]\nports: [{name: a, port: 1, expose: tcp, public: 7}, {name: b, port: 2, expose: tcp}, " +
		"{name: c, port: 3, expose: tls, host: a.test}]\n"
	if got := withPorts(text).Claims(); !slices.Equal(got, []string{"a.test", "tcp/7", "tcp/2"}) {
		t.Errorf("the spec claims %v", got)
	}
	if got := withPorts(text + "private: true").PublicNumbers(); got != nil {
		t.Errorf("a private service has the public ports %v", got)
	}
	root := testkit.Must(spec.Mapping(portless + text))
	spec.DropClaims(root)
	copied := testkit.Must(spec.Parse("", testkit.Must(yaml.Marshal(root))))
	if len(copied.Claims()) > 0 || len(copied.Ports) != 3 {
		t.Errorf("a copy claims %v, and has the ports %v", copied.Claims(), copied.Ports)
	}
}

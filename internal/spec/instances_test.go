package spec_test

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func parseShop(more string) (spec.Spec, error) {
	return spec.Parse("", []byte("name: shop\nimage: shop.tar\nport: 80\nstate: /data\n"+more))
}

func TestARequestHasOneKeyOrNone(t *testing.T) {
	// Each request is a target, and then header lines. An empty key means that it is refused.
	for where, keys := range map[string]map[string]string{
		"path /rooms/{key}/": {
			"/rooms/ada": "ada", "/rooms/ada/x?to=/rooms/bob": "ada", "/rooms/ada/x..y%2Fz": "ada",
			"/rooms/": "", "/rooms//ada": "", "/ROOMS/ada": "", "/rooms/Ada": "", "/rooms/%61da": "", "/rooms/_trial": "",
			"/rooms/ada;x": "", "/rooms/ada%2Fbob": "", "/rooms/ada/..": "", "/rooms/ada/../bob": "",
			"/rooms/ada/%2e%2e/bob": "", "/rooms/ada/..%2Fbob": "", "/rooms/ada/..;/bob": "", "/rooms/ada/..%5Cbob": "",
			"/x/../rooms/ada": "", "/rooms/" + strings.Repeat("a", 64): "",
			// A server that leaves %2F alone sees one segment here, and so climbs out of the key.
			"/rooms/ada/x%2Fy/../../bob": "",
		},
		"header X-Room": {
			"/\nX-Room: ada": "ada", "/\nx-room: ada": "ada", "/": "", "/\nX-Room: ada\nX-Room: ada": "",
			"/\nX-Room: ada, bob": "", "/\nX-Room: ada\nX_Room: bob": "", "/\nX_Room: ada": "", "/\nX-Room: a/b": "",
		},
		"host": {
			"/\nHost: ada.shop.edge.example": "ada", "/\nHost: ADA.shop.example.:8080": "ada",
			"/\nHost: ada.shop.internal": "ada", "/\nHost: shop.internal": "", "/\nHost: 127.0.0.1:8080": "",
			"/\nHost: shop.example": "", "/\nHost: www.shop.example": "", "/\nHost: a.b.shop.example": "",
			"/\nHost: ada.shop": "",
		},
	} {
		s := testkit.Must(parseShop("hosts: [shop.example, www.shop.example]\ninstances: {key: '" + where + "'}"))
		for text, want := range keys {
			head := "GET " + strings.Replace(text+"\n\n", "\n", " HTTP/1.1\n", 1)
			r := testkit.Must(http.ReadRequest(bufio.NewReader(strings.NewReader(head))))
			key, err := s.Instances.KeyOf(r, s.IsAbove(spec.CanonicalHost(r.Host), "edge.example"))
			if (err != nil) != (want == "") || err == nil && key != want {
				t.Errorf("by %s, %q has the key %q (%v), and not %q", where, text, key, err, want)
			}
		}
	}
}

func TestMistakesInInstances(t *testing.T) {
	for more, says := range map[string]string{
		"instances: {max: 5}":                                   "required",
		"instances: {key: cookie room}":                         "where the key is",
		"instances: {key: header Host}":                         "where the key is",
		"instances: {key: 'path /../{key}'}":                    "where the key is",
		"instances: {key: host, create: never}":                 "explicit",
		"instances: {key: host, max: 0}":                        "from 1",
		"instances: {key: host}\nports: [{name: db, port: 54}]": "names no key",
	} {
		if _, err := parseShop(more); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q gives %v, which does not say %q", more, err, says)
		}
	}
}

func TestAllGatewaysMustHearOfAnotherWayToFindInstances(t *testing.T) {
	old := testkit.Must(parseShop("instances: {key: host}"))
	for next, want := range map[string]bool{"host, max: 5": false, "header X": true, "host, create: explicit": true} {
		if old.MayUndercut(testkit.Must(parseShop("instances: {key: "+next+"}"))) != want {
			t.Errorf("for %q that should be %t", next, want)
		}
	}
}

func TestARuleForAHostHoldsForEachKeyUnderIt(t *testing.T) {
	s := testkit.Must(parseShop(`hosts: [shop.example, admin.example]
instances: {key: host}
reads: [GET /]
writes: [GET shop.example/add, GET shop/pay, GET ada.shop.example/own]
forward: [{host: admin.example, port: 9000}]`))
	router := testkit.Must(s.Router())
	for target, want := range map[string]bool{
		"ada.shop.example/add": true, "bob.shop.example/add": true, "shop.shop.example/add": true,
		"ada.shop.edge.example/pay": true, "ada.shop.example/own": true,
		"bob.shop.example/own": false, "ada.admin.example/add": false, "ada.shop.example/": false,
	} {
		if got := router.Route(testkit.Must(http.NewRequest(http.MethodGet, "http://"+target, nil))); got.Write != want {
			t.Errorf("%s: a write is %t, want %t", target, got.Write, want)
		}
	}
	for host, want := range map[string]int{"ada.admin.example:443": 9000, "admin.example": 9000, "ada.shop.example": 80} {
		if got := s.PortFor(host, "/"); got != want {
			t.Errorf("%s leads to port %d, want %d", host, got, want)
		}
	}
}

package spec_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const queueingSpec = "name: shop\nimage: shop.tar\nport: 80\nstate: /data\n"

func TestOnlyAWriteAtEventualIsQueued(t *testing.T) {
	for text, want := range map[string]string{
		"writes: [{match: POST /a, queue: always}]":                                                "cannot be linearizable",
		"writes: [{match: POST /a, consistency: session, queue: fallback}]\nconsistency: eventual": "cannot be session",
		"writes: [{match: POST /a, consistency: eventual, queue: sometimes}]":                      "always, fallback",
		"reads: [{match: GET /a, consistency: eventual, queue: always}]":                           `unknown key "queue"`,
	} {
		if _, err := spec.Parse("f", []byte(queueingSpec+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", text, err, want)
		}
	}
}

func TestAWriteIsQueuedOnlyIfEveryReadingOfItsPathIs(t *testing.T) {
	s := testkit.Must(spec.Parse("f", []byte(queueingSpec+"writes: [{match: POST /events/, queue: always}, POST /events/book]\nconsistency: eventual")))
	for path, want := range map[string]spec.Queue{"/events/a": spec.QueueAlways, "/events/book": "", "/events/../book": "", "/other": ""} {
		if route := testkit.Must(s.Router()).Route(httptest.NewRequest("POST", path, nil)); !route.Write || route.Queue != want {
			t.Errorf("%s has the route %+v", path, route)
		}
	}
}

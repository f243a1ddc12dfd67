package e2e_test

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// A reader would agree with the primary on each repeated read here, and be wrong about the one after it.
func TestUnderAutomaticReadersOnlyThePrimaryRunsTheApp(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(60*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Spec{
		"name": "clubhouse", "image": images.App{Name: "clubhouse", Package: "./test/apps/clubhouse"}, "port": 8080,
		"state": "/data", "consistency": "session", "readers": "auto", "reads": []string{"GET /"},
		"placement": "manual",
	}, "--primary", "london")
	c.Run("copy", "add", s.Name, "--site", "rome")
	expect := func(times int, node, path, want string) {
		t.Helper()
		for range times {
			answer := s.Expect("200", node, "GET "+path, "", "Authorization", "ann")
			if by := answer.Header.Get("Driftwell-Served-By"); answer.Body != want || by != "london" {
				t.Fatalf("%s got %q from %s, want %q from the primary", path, answer.Body, by, want)
			}
		}
	}
	expect(10, "rome-1", "/me", "ann")
	expect(1, "london-1", "/bye", "")
	expect(1, "rome-1", "/me", "a guest")

	expect(10, "rome-1", "/inbox", "")
	expect(1, "london-1", "/send/hello", "")
	expect(1, "rome-1", "/inbox", "hello")

	// A script that keeps no token reads its own writes at one gateway, though their page may be cached.
	for _, news := range []string{"first", "second"} {
		s.Expect("200", "rome-1", "POST /publish/"+news, "")
		for range 2 {
			if answer := s.Expect("200", "rome-1", "GET /news", ""); answer.Body != news {
				t.Fatalf("the news is %q, want %q", answer.Body, news)
			}
		}
	}
	if starts := c.Metrics("rome-1").Sum("driftwell_reader_starts_total"); starts > 0 {
		t.Errorf("the copy has started %v readers", starts)
	}
	if text := string(c.Run("status", s.Name)); !strings.Contains(text, "no copy serves reads") {
		t.Errorf("the status does not say that there are no readers:\n%s", text)
	}
}

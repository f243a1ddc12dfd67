package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/cache"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

const staticRoute = "  - {match: GET /static/, consistency: static}\n"

// shelfWorld has an app whose responses have a header, and say which version they show.
type shelfWorld struct {
	*world
	now     time.Duration
	version id.Version
	status  int
}

func newShelfWorld(t *testing.T, lines string, header ...string) *shelfWorld {
	s := &shelfWorld{version: 5, status: http.StatusOK}
	s.world = newWorld(t, withDomain, func(cfg *Config) {
		cfg.Site, cfg.Clock = "here", func() time.Duration { return s.now }
	})
	s.redeploy(staticRoute + lines)
	s.svc.Release = 1
	s.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		return &exchange.Answer{
			Status: s.status, Header: request("GET", "/", "", header...).Header, Version: s.version,
			Body: exchange.NewBody(fmt.Append(nil, s.version)), ServedBy: "a", PrimaryNode: "a",
		}, nil
	})
	return s
}

func (s *shelfWorld) get(path string, header ...string) *http.Response {
	return s.do(request(http.MethodGet, path, "", header...))
}

func isHit(response *http.Response) bool { return response.Header.Get(headerServedBy) == "here" }

func bodyOf(response *http.Response) string { return string(testkit.Must(io.ReadAll(response.Body))) }

func TestWhichResponsesAreServedAgain(t *testing.T) {
	fields := func(text string) []string { return strings.FieldsFunc(text, func(r rune) bool { return r == '|' }) }
	const fresh, public = "Cache-Control|max-age=60|", "Cache-Control|public, max-age=60|"
	const immutable, static = "Cache-Control|max-age=60, immutable", "/static/a"
	const dated = "Date|Mon, 01 Jan 2001 00:00:00 GMT|Expires|"
	for name, c := range map[string]struct {
		path, spec, response, first, second string
		status                              int
		later                               time.Duration
		hit                                 bool
	}{
		"no lifetime":           {},
		"fresh":                 {response: fresh, later: 59 * time.Second, hit: true},
		"stale":                 {response: fresh, later: time.Minute},
		"old when it came":      {response: fresh + "Age|50", later: 10 * time.Second},
		"until a date":          {response: dated + "Mon, 01 Jan 2001 00:01:00 GMT", hit: true},
		"until no date":         {response: dated + "0"},
		"not for shared caches": {response: fresh + "Cache-Control|s-maxage=0"},
		"to be revalidated":     {response: fresh + "Cache-Control|No-Cache"},
		"private":               {response: public + `Cache-Control|private="x"`},
		"an error":              {response: public, status: 500},
		"a reload":              {response: public, second: "Cache-Control|max-age=0"},
		"a range":               {response: public, second: "Range|bytes=0-0"},
		"outside its sites":     {response: public, spec: "sites: [a, b, c]"},

		"one login's":             {response: fresh, first: "Cookie|user=ada"},
		"one login's, to share":   {response: "Cache-Control|s-maxage=60", first: "Cookie|user=ada"},
		"public in quotes":        {response: fresh + `Cache-Control|x="a,public,b"`, first: "Cookie|user=ada"},
		"private to a CDN":        {response: public + "CDN-Cache-Control|private"},
		"like a browser's field":  {response: fresh, first: "Sec-Token|ada"},
		"a browser's field":       {response: fresh, first: "Sec-Gpc|1", hit: true},
		"one key's":               {response: immutable, first: "X-Secret|ada"},
		"a stranger's to a login": {response: fresh, second: "Authorization|ada"},
		"public to two logins":    {response: public, first: "Cookie|u=ada", second: "Cookie|u=bob", hit: true},
		"public, by login":        {response: public + "Vary|cookie", first: "Cookie|u=ada", second: "Cookie|u=bob"},
		"public, to an odd field": {response: public, first: "X-Sendfile-Type|X-Sendfile"},
		"by anything":             {response: public + "Vary|*"},
		"by origin, unsaid":       {response: public, first: "Origin|http://a", second: "Origin|http://b"},
		"compressed, unsaid":      {response: public + "Content-Encoding|br", first: "Accept-Encoding|br"},
		"with Driftwell's cookie": {response: fresh + "Vary|Cookie", second: "Cookie|Driftwell-Jar=x", hit: true},

		"linearizable":           {path: "/a", response: public},
		"and immutable":          {path: "/a", response: immutable},
		"immutable and stale":    {response: immutable, later: time.Minute},
		"static":                 {path: static, second: "Cookie|u=ada", later: 1000 * time.Hour, hit: true},
		"static, to revalidate":  {path: static, response: "Cache-Control|no-cache", hit: true},
		"static, but private":    {path: static, response: "Cache-Control|no-store"},
		"static, with a cookie":  {path: static, response: "Set-Cookie|user=ada"},
		"static, but missing":    {path: static, status: 404},
		"not really static":      {path: "/static/../me"},
		"nor is this":            {path: "/static/..%2feventual"},
		"static and unchanged":   {path: static, status: 304, first: "If-None-Match|a", second: "If-None-Match|a", hit: true},
		"but not for a newcomer": {path: static, status: 304, first: "If-None-Match|a"},
	} {
		s, path := newShelfWorld(t, c.spec, fields(c.response)...), cmp.Or(c.path, "/eventual")
		s.status = cmp.Or(c.status, http.StatusOK)
		s.get(path, fields(c.first)...)
		s.now += c.later
		response := s.get(path, fields(c.second)...)
		if isHit(response) != c.hit || response.StatusCode != s.status || (len(s.attempts) == 1) != c.hit {
			t.Errorf("%s: got %d %v, after %d attempts", name, response.StatusCode, response.Header, len(s.attempts))
		}
	}
}

func TestAKeptResponseHidesNoWriteThatTheLevelPromises(t *testing.T) {
	const bounded = "  - {match: GET /bounded, consistency: bounded-staleness}\n"
	for path, want := range map[string]string{"/linearizable": "6", "/session": "6", "/bounded": "6", "/eventual": "5"} {
		s := newShelfWorld(t, bounded, "Cache-Control", "public, max-age=60")
		s.get(path)
		s.version++
		token := s.do(request(http.MethodPost, "/elsewhere", "")).Header.Get(headerSession)
		if response := s.get(path, headerSession, token); bodyOf(response) != want {
			t.Errorf("%s does not show version %s", path, want)
		} else if response.Header.Get(headerSession) != token {
			t.Errorf("%s changed the token", path)
		}
		s.version++
		s.do(request(http.MethodPut, path, ""))
		if bodyOf(s.get(path)) != "7" {
			t.Errorf("%s was kept after a write to it", path)
		}
	}
}

// The app read its files at version 5, and the primary let the response go once version 6 had committed.
func TestAKeptResponseHidesNoWriteThatItOverlapped(t *testing.T) {
	s := newShelfWorld(t, "", "Cache-Control", "max-age=60")
	app := s.members["a"]
	overlapped := func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := app(ctx, req)
		s.version++
		answer.Version = s.version
		return answer, err
	}
	s.set("a", inTurn(overlapped, app))
	s.get("/session")
	for _, wantHit := range []bool{false, true} {
		response := s.get("/session", headerSession, s.token(2, 6))
		if body := bodyOf(response); body != "6" || isHit(response) != wantHit {
			t.Errorf("the writer of version 6 was shown version %s, with %v", body, response.Header)
		}
	}
}

func TestAKeptResponseSetsACookieOnlyIfItShowsTheSessionSomethingNew(t *testing.T) {
	s := newShelfWorld(t, "", "Cache-Control", "public, max-age=60")
	token := s.get("/session").Header.Get(headerSession)
	if r := s.get("/session"); !isHit(r) || len(r.Cookies()) != 1 || r.Cookies()[0].Value != token {
		t.Errorf("a new client got %v", r.Header)
	}
	s.get("/session", headerSession, token) // Only a response to this token is sure to show its version.
	immutable := newShelfWorld(t, "", "Cache-Control", "public, max-age=60, immutable")
	for _, wantHit := range []bool{false, true} {
		if r := immutable.get("/session"); isHit(r) != wantHit || len(r.Cookies()) != 1 || r.Cookies()[0].Value != token {
			t.Errorf("an immutable response came to a new client as %v", r.Header)
		}
	}
	for i, r := range []*http.Response{
		s.get("/session", headerSession, token), s.get("/static/a"), s.get("/static/a"),
		newVisitor(s.world).start(http.MethodGet, home+"/static/b")(),
		s.get("/static/a", "Sec-Fetch-Site", "cross-site"), // at another host than the home
	} {
		if r.StatusCode != http.StatusOK || r.Header["Set-Cookie"] != nil || r.Header[headerSession] == nil {
			t.Errorf("response %d is %d %v", i, r.StatusCode, r.Header)
		}
	}
}

// Rack answers such a field with an empty 200, for a proxy to fill.
func TestOneClientsFieldsCannotChangeAStaticFileForAll(t *testing.T) {
	testkit.Bubble(t, oneClientsFieldsCannotChangeAStaticFile)
}

func oneClientsFieldsCannotChangeAStaticFile(t *testing.T) {
	s := newShelfWorld(t, "")
	app := s.members["a"]
	s.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := app(ctx, req)
		if req.Header["X-Sendfile-Type"] != nil {
			answer.Body = nil
		}
		return answer, err
	})
	s.get("/static/a", "X-Sendfile-Type", "X-Sendfile", "Cookie", "u=ada", "Accept-Encoding", "br")
	synctest.Wait()
	if response := s.get("/static/a"); !isHit(response) || bodyOf(response) != "5" {
		t.Errorf("the next client got %v", response.Header)
	}
	if sent := s.attempts[0].req.Header; sent["Cookie"] == nil || sent["Accept-Encoding"] == nil {
		t.Errorf("the app got only %v", sent)
	}
	if bodyOf(s.get("/eventual", "X-Sendfile-Type", "X-Sendfile")) != "" {
		t.Error("the field was dropped on another route")
	}
}

func TestAKeptResponseDropsNoStreamsMarker(t *testing.T) {
	flagged := http.Header{}
	exchange.NoStreams.Set(flagged)
	s := newShelfWorld(t, "", string(exchange.NoStreams), flagged.Get(string(exchange.NoStreams)))
	marked := s.get("/static/a").Header.Get(headerSession) + "," + s.token(0, 77)
	if r := s.get("/static/a", headerSession, marked); !isHit(r) || r.Header.Get(headerSession) != marked {
		t.Errorf("got %v", r.Header)
	}
}

func TestALargeResponseIsKeptTooUpToTheLimit(t *testing.T) {
	for size, kept := range map[int]bool{cache.MaxBodyBytes: true, cache.MaxBodyBytes + 1: false} {
		testkit.Bubble(t, func(t *testing.T) {
			s := newShelfWorld(t, "")
			s.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
				body, err := s.spool.Read(strings.NewReader(strings.Repeat("x", size)), int64(size))
				return &exchange.Answer{Status: http.StatusOK, Body: body, PrimaryNode: "a"}, err
			})
			s.get("/static/a")
			synctest.Wait()
			if r := s.get("/static/a"); isHit(r) != kept || len(bodyOf(r)) != size {
				t.Errorf("a response of %d bytes came again as %v", size, r.Header)
			}
		})
	}
}

func TestAClientThatHasTheResponseGetsNoBody(t *testing.T) {
	const monday, tuesday = "Mon, 01 Jan 2001 00:00:00 GMT", "Tue, 02 Jan 2001 00:00:00 GMT"
	s := newShelfWorld(t, "", "Etag", `"b"`, "Last-Modified", monday, "Date", monday)
	s.get("/static/a")
	s.now += 24 * time.Hour
	for want, headers := range map[int][][]string{
		304: {{"If-None-Match", `"a", W/"b"`}, {"If-Modified-Since", monday}},
		200: {{"If-None-Match", `"a"`, "If-Modified-Since", monday}, {"If-Modified-Since", tuesday}},
	} {
		for _, header := range headers {
			if r := s.get("/static/a", header...); r.StatusCode != want || !isHit(r) || r.Header.Get("Date") != tuesday {
				t.Errorf("%q got %d %v", header, r.StatusCode, r.Header)
			}
		}
	}
}

// The client has a page of the second release, from another gateway.
func TestAGatewayThatMissedADeployServesNoOldFileToAClientThatDidNot(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		behind, informed := newShelfWorld(t, ""), newShelfWorld(t, "")
		behind.get("/static/a")
		behind.version = 7
		before := behind.get("/").Header.Get(headerSession)
		informed.svc.Release, informed.version = 2, 9
		after := informed.get("/").Header.Get(headerSession)

		behind.locked(func() { behind.down["a"] = true })
		if r := behind.get("/static/a", headerSession, before); !isHit(r) {
			t.Errorf("a client of the first release got %d", r.StatusCode)
		}
		for _, token := range []string{after, behind.token(2, 9)} {
			expect(t, behind.get("/static/a", headerSession, token), http.StatusServiceUnavailable, codeUnavailable)
		}

		behind.locked(func() { behind.down["a"] = false })
		text := string(testkit.Must(json.Marshal(informed.svc.Spec)))
		outdated := failing(&exchange.Refused{Code: exchange.Outdated, Release: 2, Spec: text})
		behind.set("a", inTurn(outdated, informed.members["a"]))
		behind.path()
		if got := bodyOf(behind.get("/static/a", headerSession, after)) + bodyOf(behind.get("/static/a")); got != "99" {
			t.Errorf("once the link was back, the file's versions were %s", got)
		}
		if need := behind.attempts[0].req.Need; need.MinVersion != 9 {
			t.Errorf("a copy of the first release could have met %+v", need)
		}
	})
}

// A node that has just restarted may have an old record of the service, and no list of the nodes.
func TestAHitNamesThePrimarysSiteWithoutTheCatalog(t *testing.T) {
	s := newShelfWorld(t, "")
	s.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		return &exchange.Answer{Status: http.StatusOK, Body: exchange.NewBody(nil), Primary: "oslo", PrimaryNode: "a"}, nil
	})
	s.get("/static/a")
	s.svc.Primary = "unlisted"
	if r := s.get("/static/a"); !isHit(r) || r.Header.Get(headerPrimary) != "oslo" {
		t.Errorf("got %v", r.Header)
	}
}

func TestNothingIsKeptOfAReleaseThatTheCatalogLacks(t *testing.T) {
	s := newShelfWorld(t, "")
	app, next := s.members["a"], s.svc.Release+1
	told := string(testkit.Must(json.Marshal(s.svc.Spec)))
	s.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if req.Release < next {
			return nil, &exchange.Refused{Code: exchange.Outdated, Release: next, Spec: told}
		}
		return app(ctx, req)
	})
	s.get("/static/a")
	if response := s.get("/static/a"); isHit(response) || response.StatusCode != http.StatusOK {
		t.Errorf("got %s, with %v", response.Status, response.Header)
	}
}

func TestAStaticFileIsKeptOnlyIfTheAppGivesItToAStranger(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s := newShelfWorld(t, "", "Cache-Control", "public, max-age=60")
		app := s.members["a"]
		s.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			answer, err := app(ctx, req)
			if req.URI == "/static/upload" && req.Header["Cookie"] == nil && req.Header["Authorization"] == nil {
				answer.Status = http.StatusUnauthorized
			}
			return answer, err
		})
		for _, login := range []string{"Cookie", "Authorization", "Cookie"} {
			expect(t, s.get("/static/upload", login, "ada"), http.StatusOK, "")
			synctest.Wait()
		}
		if tried := s.path(); tried != "a a a a" {
			t.Errorf("three reads, and one as a stranger, went to %s", tried)
		}
		expect(t, s.get("/static/upload"), http.StatusUnauthorized, "")

		s.get("/static/app.js", "Cookie", "ada")
		synctest.Wait()
		if !isHit(s.get("/static/app.js", "Cookie", "bob")) {
			t.Error("a file that only users ask for is never kept")
		}
	})
}

func TestWhatTheAppShowsAStrangerDoesNotReplaceAUsersStaticFile(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s := newShelfWorld(t, "")
		app := s.members["a"]
		s.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			answer, err := app(ctx, req)
			if req.Header["Cookie"] == nil {
				answer.Body = exchange.NewBody([]byte("log in"))
			} else if req.Header["If-None-Match"] != nil {
				answer.Status, answer.Body = http.StatusNotModified, nil
			}
			return answer, err
		})
		for path, more := range map[string][]string{"/static/new": nil, "/static/known": {"If-None-Match", `"1"`}} {
			s.get(path, append(more, "Cookie", "ada")...)
			synctest.Wait()
			if got := bodyOf(s.get(path, "Cookie", "bob")); got != "5" {
				t.Errorf("the next user of %s got %q", path, got)
			}
		}
	})
}

func TestAStaticFileForOneAddressGoesToNoOther(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const offices = "203.0.113."
		s := newShelfWorld(t, "")
		app := s.members["a"]
		s.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			answer, err := app(ctx, req)
			from := req.Header.Get("X-Real-Ip") + req.Header.Get("X-Forwarded-For")
			if req.URI == "/static/plans" && !strings.Contains(from, offices) {
				answer.Status = http.StatusForbidden
			}
			return answer, err
		})
		get := func(address, path string) *http.Response {
			defer synctest.Wait()
			r := request(http.MethodGet, path, "")
			r.RemoteAddr = address + ":1"
			return s.do(r)
		}
		for _, office := range []string{offices + "1", offices + "2"} {
			expect(t, get(office, "/static/plans"), http.StatusOK, "")
			expect(t, get(office, "/static/logo"), http.StatusOK, "")
		}
		if s.get("/static/plans").StatusCode == http.StatusOK {
			t.Error("a stranger got the offices' file")
		}
		if !isHit(s.get("/static/logo")) || !isHit(get(offices+"2", "/static/plans")) {
			t.Error("a file is not kept for those who may have it")
		}
	})
}

func TestEveryKindOfWriteDropsItsURL(t *testing.T) {
	const queued = "writes: [{match: PUT /eventual, consistency: eventual, queue: fallback}]\n"
	post := func(s *shelfWorld) { s.do(request(http.MethodPost, "/eventual", "")) }
	for name, c := range map[string]struct {
		write func(*shelfWorld)
		err   error
	}{
		"of unknown outcome": {post, &exchange.Unknown{}},
		"in doubt":           {post, &exchange.Final{Code: exchange.InDoubt}},
		"on a queued route":  {write: func(s *shelfWorld) { s.do(request(http.MethodPut, "/eventual", "")) }},
		"from the queue, by the full name": {write: func(s *shelfWorld) {
			_, _ = s.DeliverQueued(context.Background(), &exchange.Request{
				Service: s.svc.ID, Host: "shop.localhost:80", URI: "/eventual", Header: http.Header{},
				Write: true, Queued: true, Key: "k",
			}, time.Second)
		}},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			s := newShelfWorld(t, queued, "Cache-Control", "max-age=60")
			s.cfg.Queue = new(fakeQueue)
			app := s.members["a"]
			s.get("/eventual")
			if c.err != nil {
				s.set("a", failing(c.err))
			}
			c.write(s)
			s.set("a", app)
			if isHit(s.get("/eventual")) || !isHit(s.get("/eventual")) {
				t.Errorf("after a write %s, the page was not fetched exactly once more", name)
			}
		})
	}
}

func TestAReadThatAWriteOvertookIsNotKept(t *testing.T) {
	s := newShelfWorld(t, "", "Cache-Control", "max-age=60")
	app := s.members["a"]
	s.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := app(ctx, req)
		s.version++
		s.set("a", app)
		s.do(request(http.MethodPut, "/eventual", ""))
		return answer, err
	})
	if got := bodyOf(s.get("/eventual")) + bodyOf(s.get("/eventual")); got != "56" {
		t.Errorf("the reads showed versions %s", got)
	}
}

package gateway

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A madePage is a body that says for whom the app made it, from what, and on which terms.
type madePage struct {
	User, Control string
	Version       id.Version
	Release       id.Release
}

// cacheTrial is a gateway whose copy lags, and whose clients also use other sites.
type cacheTrial struct {
	*shelfWorld
	t      *testing.T
	random *rand.Rand
	// releases has the release of each version so far. The copy has reached shelfWorld.version.
	releases []id.Release
	control  string
	// written has the version of the last write to each path at this gateway.
	written map[string]id.Version
}

var loginFields = []string{"Cookie", "Authorization", "X-Token", "Sec-Token", "Sec-Fetch-Token", "Sec-Ch-Token"}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func TestEveryHitIsAResponseThatACopyCouldHaveGivenItsClient(t *testing.T) {
	hits := map[string]int{}
	for seed := range uint64(20) {
		testkit.Bubble(t, func(t *testing.T) {
			c := &cacheTrial{
				shelfWorld: newShelfWorld(t, ""), t: t, random: rand.New(rand.NewPCG(seed, 0)),
				releases: []id.Release{1, 1, 1, 1, 1, 1}, written: map[string]id.Version{},
			}
			c.set("a", c.app)
			for step := 0; step < 400 && !t.Failed(); step++ {
				path := oneOf(c.random, "/linearizable", "/session", "/eventual", "/static/a")
				c.change(path)
				if c.read(path) {
					hits[path]++
				}
			}
		})
		if t.Failed() {
			t.Fatalf("the seed was %d", seed)
		}
	}
	if min(hits["/session"], hits["/eventual"], hits["/static/a"]) < 100 {
		t.Errorf("too few reads were hits to show anything: %v", hits)
	}
}

func (c *cacheTrial) app(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
	page := madePage{Control: c.control, Version: max(c.version, req.Need.MinVersion)}
	if req.Need.Linearizable {
		page.Version = c.latest()
	}
	page.Release = c.releases[page.Version]
	if page.Release != req.Release {
		return nil, &exchange.Refused{Code: exchange.AppFailed} // The site is cut off from that release.
	}
	for _, name := range loginFields {
		page.User += req.Header.Get(name)
	}
	return &exchange.Answer{
		Status: http.StatusOK, Header: http.Header{"Cache-Control": {page.Control}}, Version: page.Version,
		Body: exchange.NewBody(testkit.Must(json.Marshal(page))), ServedBy: "a", PrimaryNode: "a",
	}, nil
}

func (c *cacheTrial) latest() id.Version { return id.Version(len(c.releases) - 1) }

// change may write or deploy elsewhere, let the site catch up, or write to the path here.
func (c *cacheTrial) change(path string) {
	release := c.releases[c.latest()]
	switch n := c.random.IntN(100); {
	case n < 2:
		c.releases = append(c.releases, release+1)
	case n < 15:
		c.releases = append(c.releases, release)
	case n < 25:
		c.version, c.svc.Release = c.latest(), release
	case n < 30 && release == c.svc.Release:
		c.releases = append(c.releases, release)
		c.version, c.written[path] = c.latest(), c.latest()
		expect(c.t, c.do(request(http.MethodPut, path, "")), http.StatusOK, "")
	}
}

// read judges what a random client gets, and reports whether that was a hit.
func (c *cacheTrial) read(path string) bool {
	c.control = oneOf(c.random, "max-age=60", "s-maxage=60") + oneOf(c.random, "", "", ", public", ", private") +
		oneOf(c.random, "", ", immutable")
	sent := consistency.Token{Service: c.svc.ID}
	if c.random.IntN(3) > 0 {
		sent.Version = c.latest() - id.Version(c.random.IntN(4))
		sent.Release = c.releases[sent.Version]
	}
	header, user := []string{headerSession, sent.Sign(c.svc.TokenKey)}, oneOf(c.random, "", "ada", "bob")
	if c.random.IntN(2) == 0 {
		header = []string{"Cookie", cookieName(sent) + "=" + header[1]}
	}
	if user != "" {
		header = append(header, oneOf(c.random, loginFields...), user)
	}
	response := c.get(path, header...)
	synctest.Wait()
	if response.StatusCode == http.StatusOK {
		if fault := c.judge(path, user, sent, response); fault != "" {
			c.t.Errorf("%s with %q and %+v %s: %v", path, header, sent, fault, response.Header)
		}
	}
	return isHit(response)
}

func (c *cacheTrial) judge(path, user string, sent consistency.Token, response *http.Response) (fault string) {
	var page madePage
	testkit.Check(c.t, json.NewDecoder(response.Body).Decode(&page))
	text := response.Header.Get(headerSession)
	got := testkit.Must(consistency.Verify(c.svc.TokenKey, "shop", text))
	isStatic := path == "/static/a"
	isShared := !isStatic && strings.Contains(page.Control, "public") || isStatic && page.User == ""
	setsCookie := strings.Contains(response.Header.Get("Set-Cookie"), text)
	switch {
	case page.User != user && !isShared, isHit(response) && strings.Contains(page.Control, "private"):
		return "got the page of " + page.User
	case page.Version < c.written[path]:
		return "missed a write to the URL"
	case path == "/linearizable" && page.Version < c.latest(), path == "/session" && page.Version < sent.Version:
		return "is too old for its level"
	case isHit(response) && page.Release < sent.Release:
		return "is of an earlier release"
	case got.Version < max(page.Version, sent.Version), got.Release < max(page.Release, sent.Release):
		return "got a token that covers too little"
	case page.Version > sent.Version && !isStatic && !setsCookie:
		return "got no cookie"
	}
	return ""
}

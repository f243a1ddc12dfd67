package e2e_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

func clubhouseSpec() rig.Spec {
	return rig.Spec{
		"name": "clubhouse", "image": images.App{Name: "clubhouse", Package: "./test/apps/clubhouse"}, "port": 8080,
		"state": "/data", "consistency": "session", "readers": "auto", "reads": []string{"GET /"},
		"placement": "manual",
	}
}

// deployClubhouse puts the primary in London, and a copy in Rome.
func deployClubhouse(t *testing.T, changes rig.Spec) *rig.Service {
	c := rig.Up(t, rig.Sites(60*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(clubhouseSpec().With(changes), "--primary", "london")
	c.Run("copy", "add", s.Name, "--site", "rome")
	return s
}

// A clubMember keeps a session token, and may have a login.
type clubMember struct {
	*rig.Service
	login, token string
}

// at expects an outcome: a status, and then perhaps a body.
func (m *clubMember) at(node, outcome, request, body string) (answer rig.Answer, isNear bool) {
	m.Cluster.T.Helper()
	headers := []string{"Driftwell-Session", m.token}
	if m.login != "" {
		headers = append(headers, "Authorization", m.login)
	}
	code, text, hasText := strings.Cut(outcome, " ")
	if answer = m.Expect(code, node, request, body, headers...); hasText && answer.Body != text {
		m.Cluster.T.Fatalf("%s at %s got %q from %s, want %q",
			request, node, answer.Body, answer.Header.Get("Driftwell-Served-By"), text)
	}
	m.token = answer.Header.Get("Driftwell-Session")
	return answer, answer.Header.Get("Driftwell-Served-By") == "rome"
}

// readUntilNear expects that outcome of each read in Rome.
func (m *clubMember) readUntilNear(outcome, path string) (answer rig.Answer) {
	m.Cluster.T.Helper()
	m.Cluster.Eventually(path+" to be served nearby", func() (err error) {
		var isNear bool
		if answer, isNear = m.at("rome-1", outcome, "GET "+path, ""); !isNear {
			err = fmt.Errorf("it is not: %s", m.Cluster.Run("status", m.Name))
		}
		return err
	})
	return answer
}

// readBesideReader makes each read while a reader in Rome is new enough for the client.
func (m *clubMember) readBesideReader(times int, outcome, path string) {
	m.Cluster.T.Helper()
	for range times {
		m.readUntilNear("200 a room", "/rooms/0")
		m.at("rome-1", outcome, "GET "+path, "")
	}
}

func TestAutomaticReadersMissNoLogoutAndNoWithdrawal(t *testing.T) {
	t.Parallel()
	s := deployClubhouse(t, nil)

	ann := &clubMember{Service: s, login: "ann"}
	ann.readUntilNear("200 ann", "/me")
	// Each read at the primary makes and removes a file, and so gives Ann a newer token.
	starts := func() float64 { return s.Cluster.Metrics("rome-1").Sum("driftwell_reader_starts_total") }
	s.Cluster.Eventually("one reader to outlast such a version", func() error {
		before, token := starts(), ann.token
		ann.at("london-1", "200 ann", "GET /me", "")
		ann.readUntilNear("200 ann", "/me")
		if ann.token == token || starts() != before {
			return fmt.Errorf("it had started %v times, and now %v", before, starts())
		}
		return nil
	})
	ann.at("london-1", "200", "POST /logout", "") // Rome's gateway does not see it, and no file shows it.
	ann.at("rome-1", "403", "GET /me", "")
	ann.readBesideReader(5, "403", "/me")

	eve := &clubMember{Service: s, login: "eve"}
	eve.readUntilNear("200 eve", "/me")
	eve.at("london-1", "302", "GET /logout", "") // Nor does the spec call this a write.
	(&clubMember{Service: s, token: eve.token}).readUntilNear("200", "/clock")
	eve.at("rome-1", "403", "GET /me", "")

	stranger := &clubMember{Service: s}
	stranger.at("london-1", "200", "PUT /files/news", "first")
	stranger.readUntilNear("200 first", "/files/news")
	stranger.at("london-1", "200", "PUT /files/news", "second")
	stranger.readUntilNear("200 second", "/files/news")
	stranger.at("london-1", "200", "PUT /files/closed", "yes")
	stranger.at("rome-1", "403", "GET /files/news", "")
	stranger.readBesideReader(3, "403", "/files/news")

	// A script that keeps no token reads its own writes at one gateway.
	s.Expect("200", "rome-1", "PUT /files/closed", "")
	for i := range 3 {
		text := strconv.Itoa(i)
		s.Expect("200", "rome-1", "PUT /files/news", text)
		(&clubMember{Service: s}).at("rome-1", "200 "+text, "GET /files/news", "")
		(&clubMember{Service: s}).readUntilNear("200 "+text, "/files/news")
	}
}

func TestAutomaticReadersLeaveWhatIsInMemoryToThePrimary(t *testing.T) {
	t.Parallel()
	s := deployClubhouse(t, nil)
	bob := &clubMember{Service: s}
	bob.at("london-1", "200", "PUT /files/owner99", "bob")
	answer, _ := bob.at("london-1", "200", "POST /login/bob", "")
	bob.login = answer.Body

	stranger := &clubMember{Service: s, token: bob.token}
	for room := range 4 {
		bob.readUntilNear("200 a room", fmt.Sprint("/rooms/", room))
	}
	// The reader has agreed with the primary on all of Bob's rooms so far, but does not know him.
	bob.readBesideReader(2, "200 your room", "/rooms/99")
	stranger.readUntilNear("200", "/home")
	bob.readBesideReader(5, "200 hello bob", "/home")

	// Only the primary knows the tokens that it has made, and takes each once.
	for range 3 {
		bob.readUntilNear("200", "/clock")
		first, _ := bob.at("rome-1", "200", "GET /form", "")
		second, _ := bob.at("rome-1", "200", "GET /form", "")
		for _, form := range []rig.Answer{first, second} {
			bob.at("rome-1", "200", "POST /form/"+strings.TrimPrefix(form.Body, "token "), "")
		}
	}
}

func TestAnAutomaticReaderShowsNoChangeOfItsOwn(t *testing.T) {
	t.Parallel()
	s := deployClubhouse(t, rig.Spec{"env": map[string]string{"SIGNS_IN": "yes"}})
	ann := &clubMember{Service: s}
	visitor, _ := ann.at("london-1", "200", "GET /files/visitor", "")
	ann.readBesideReader(5, "200 "+visitor.Body, "/files/visitor")

	const knocks = 6
	for range knocks {
		ann.readUntilNear("200", "/home")
		if _, isNear := ann.at("rome-1", "200 come in", "GET /knock", ""); isNear {
			t.Fatal("a reader has answered a read that changes data")
		}
	}
	// A read may run twice, but is never lost.
	answer, _ := ann.at("rome-1", "200", "GET /files/knocks", "")
	if counted, _ := strconv.Atoi(answer.Body); counted < knocks {
		t.Errorf("%d knocks were counted as %q", knocks, answer.Body)
	}
	s.Await("the route's reason", func(now status.Service) bool {
		return slices.ContainsFunc(now.Member("rome-1").Routes, func(r status.Route) bool {
			return r.Name == "GET /knock" && r.Near == 0 && r.File == `"knocks"`
		})
	})
	if text := string(s.Cluster.Run("status", s.Name)); !strings.Contains(text, `it changes "knocks"`) {
		t.Errorf("the status does not say why:\n%s", text)
	}
}

// No copy is nearer to Rome than the primary is, so only the primary's own node can find out.
func TestThePlannerCountsOnlyReadsThatACopyCouldServe(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(60*time.Millisecond, "london", "paris", "rome", "oslo"))
	spec := clubhouseSpec().With(rig.Spec{"placement": "auto", "sites": []string{"london", "paris", "oslo"}})
	ann := &clubMember{Service: c.Deploy(spec, "--primary", "london")}
	awaitDemand := func(path string, isRight func(placement.Demand) bool) {
		c.Eventually("the demand for "+path, func() error {
			ann.at("rome-1", "200", "GET "+path, "")
			var outlook placement.Outlook
			if err := c.TryJSON(&outlook, "plan", ann.Name); err != nil {
				return err
			} else if demand := outlook.Demand["rome"]; !isRight(demand) {
				return fmt.Errorf("it is %+v", demand)
			}
			return nil
		})
	}
	sent := 0
	awaitDemand("/knock", func(d placement.Demand) bool {
		if d.CopyReads > 0 {
			t.Fatalf("reads that change data count as %+v", d)
		}
		sent++
		return d.PrimaryReads > 0 && sent > 10
	})
	awaitDemand("/home", func(d placement.Demand) bool { return d.CopyReads > 0 })
}

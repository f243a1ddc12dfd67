package e2e_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/promises/wallclock"
	"github.com/driftwell/driftwell/test/rig"
)

const (
	tokenHeader = "Driftwell-Session"
	readStall   = "GET /stalls/1"
	bookStall   = "POST /stalls/1/bookings"
)

var tokenLevels = []consistency.Level{
	consistency.Sequential, consistency.Causal, consistency.Session, consistency.ReadYourWrites,
	consistency.MonotonicReads, consistency.MonotonicWrites, consistency.WritesFollowReads,
}

func withEachReader(t *testing.T, test func(t *testing.T, spec rig.Spec)) {
	t.Parallel()
	for _, readers := range []string{"live", "snapshot"} {
		t.Run(readers, func(t *testing.T) {
			t.Parallel()
			test(t, rig.Quaystall().With(rig.Spec{"readers": readers}))
		})
	}
}

// upImpatient starts three sites whose gateways soon give up on a request.
func upImpatient(t *testing.T) *rig.Cluster {
	return rig.UpWith(t, devcluster.Options{
		Topology: rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo"),
		Extra:    devcluster.Extra{Flags: []string{"--request-deadline", "3s"}},
	})
}

// withEveryLevel gives a spec a host, and a route, for each level. See [at].
func withEveryLevel(spec rig.Spec, staleness time.Duration) rig.Spec {
	var hosts, reads []any
	for _, level := range consistency.Levels() {
		host := fmt.Sprintf("%s.%s.example", level, spec["name"])
		hosts, reads = append(hosts, host), append(reads, rig.Spec{"match": "GET " + host + "/", "consistency": string(level)})
	}
	return spec.With(rig.Spec{"hosts": hosts, "reads": reads, "staleness": staleness.String()})
}

// at returns the service under the host whose reads have that level.
func at(s *rig.Service, level consistency.Level) *rig.Service {
	return &rig.Service{Cluster: s.Cluster, Name: fmt.Sprintf("%s.%s.example", level, s.Name), Spec: s.Spec}
}

// deployEverywhere leaves the primary in London, and a full copy at every site.
func deployEverywhere(c *rig.Cluster, spec rig.Spec) *rig.Service {
	service := c.Deploy(spec, "--primary", "london")
	for _, m := range service.AwaitRedundant().Members {
		if m.Role == status.RoleWitness {
			c.Run("copy", "add", service.Name, "--site", string(m.Site))
		}
	}
	service.AwaitRedundant()
	return service
}

// bookOnce makes one booking, however many tries that takes, and returns its token.
func bookOnce(s *rig.Service, node, key string) (token string) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("a booking at "+node, func() error {
		answer := s.Send(node, bookStall, aBooking, "Idempotency-Key", key)
		if token = answer.Header.Get(tokenHeader); answer.Status != http.StatusCreated {
			return fmt.Errorf("%s: %s", answer.Outcome(), answer.Body)
		}
		return nil
	})
	return token
}

func awaitCopiesLevel(s *rig.Service) {
	s.Await("all copies at one version", func(reported status.Service) bool {
		return !slices.ContainsFunc(reported.Members, func(m status.MemberStatus) bool { return m.Version != reported.Version })
	})
}

func bookingsIn(c *rig.Cluster, answer rig.Answer) int {
	c.T.Helper()
	var stall struct{ Bookings int }
	c.Must(answer.Decode(&stall))
	return stall.Bookings
}

func servedAt(answer rig.Answer, node string) bool {
	return answer.Status == http.StatusOK && answer.Header.Get("Driftwell-Served-By")+"-1" == node
}

// awaitLocalRead reads until the node's own site answers. Every answer on the way must show that many bookings.
func awaitLocalRead(s *rig.Service, node, token string, bookings int) {
	c := s.Cluster
	c.T.Helper()
	c.Eventually(s.Name+" to be read at "+node, func() error {
		answer := s.Send(node, readStall, "", tokenHeader, token)
		if answer.Status == http.StatusOK && bookingsIn(c, answer) != bookings {
			c.T.Fatalf("%s at %s shows %s; want %d bookings", s.Name, node, answer.Body, bookings)
		}
		if !servedAt(answer, node) {
			return fmt.Errorf("%s from %q", answer.Outcome(), answer.Header.Get("Driftwell-Served-By"))
		}
		return nil
	})
}

// sendAhead sends a request, and returns a function that waits for the answer.
func sendAhead(s *rig.Service, node, request, token string) (await func() rig.Answer) {
	c := s.Cluster
	c.T.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Gateway(node), "http://"))
	c.Must(err)
	c.T.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s",
		request, s.Name, tokenHeader, token, len(aBooking), aBooking)
	c.Must(err)
	return func() rig.Answer {
		c.T.Helper()
		c.Must(conn.SetDeadline(time.Now().Add(rig.Patience)))
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		c.Must(err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		c.Must(err)
		return rig.Answer{Status: resp.StatusCode, Header: resp.Header, Body: string(body)}
	}
}

func readerCount(s *rig.Service, node, what string) int {
	return int(s.Cluster.Metrics(node)[fmt.Sprintf("driftwell_reader_%s_total{service=%q}", what, s.Name)])
}

func TestACutOffSiteServesWhatEachLevelAllows(t *testing.T) {
	withEachReader(t, func(t *testing.T, spec rig.Spec) {
		const staleness = 500 * time.Millisecond
		c := upImpatient(t)
		s := deployEverywhere(c, withEveryLevel(spec, staleness))
		// First a backup that has never run a reader, and then the primary.
		for round, cut := range []string{"tokyo-1", "london-1"} {
			if round == 0 && readerCount(s, cut, "starts") != 0 {
				t.Fatal("a reader was started with no read for it")
			} else if round == 1 {
				c.Run("move", s.Name, "--primary", "london")
			}
			known := 2*round + 1
			old := bookOnce(s, "newyork-1", "before "+cut)
			awaitCopiesLevel(s)
			if round == 1 {
				awaitLocalRead(at(s, consistency.Session), cut, old, known)
				at(s, consistency.BoundedStaleness).Expect("200", cut, readStall, "")
			}
			c.Must(c.Isolate(t.Context(), cut, false))
			// These two writes are sent while the site may not know yet that it is cut off. Each has a stall of its own.
			early := map[int]func() rig.Answer{}
			sendEarly := func(stall int) { early[stall] = sendAhead(s, cut, fmt.Sprintf("POST /stalls/%d/bookings", stall), old) }
			sendEarly(2 + 2*round)
			fresh := bookOnce(s, "newyork-1", "without "+cut)
			boundPassed := time.After(staleness)

			// A live reader may take a moment to move on, and a snapshot to be replaced.
			awaitLocalRead(at(s, consistency.Session), cut, old, known)
			<-boundPassed
			sendEarly(3 + 2*round)
			refused := map[string]func() rig.Answer{
				"linearizable":      sendAhead(at(s, consistency.Linearizable), cut, readStall, old),
				"bounded-staleness": sendAhead(at(s, consistency.BoundedStaleness), cut, readStall, old),
			}
			for _, level := range tokenLevels {
				refused[string(level)] = sendAhead(at(s, level), cut, readStall, fresh)
			}
			// From then on no attempt can leave the node, so a write must be refused.
			c.Eventually(cut+" to have lost all its peers", func() error {
				if up := c.Metrics(cut).Sum("driftwell_peer_up"); up > 0 {
					return fmt.Errorf("%v seem to be up", up)
				}
				return nil
			})
			refused["a write"] = sendAhead(s, cut, bookStall, old)
			// Those that wait keep none of these from an answer.
			local := map[consistency.Level]string{consistency.Eventual: fresh}
			for _, level := range tokenLevels {
				local[level] = old
			}
			for level, token := range local {
				answer := at(s, level).Expect("200", cut, readStall, "", tokenHeader, token)
				if !servedAt(answer, cut) || bookingsIn(c, answer) != known {
					t.Errorf("%s at %s: got %+v", level, cut, answer)
				}
				if level == consistency.Eventual && answer.Header.Get(tokenHeader) != fresh {
					t.Errorf("a stale answer at %s set the client's token back", cut)
				}
			}
			for what, await := range refused {
				if answer := await(); answer.Status != http.StatusServiceUnavailable || answer.Header.Get("Retry-After") == "" {
					t.Errorf("%s at %s: got %s, want a refusal: %s", what, cut, answer.Outcome(), answer.Body)
				}
			}
			mayHave := map[int]int{}
			for stall, await := range early {
				mayHave[stall] = bookingsAllowedBy(t, await())
			}

			c.Must(c.Heal(t.Context()))
			awaitLocalRead(at(s, consistency.Session), cut, fresh, known+1)
			awaitLocalRead(at(s, consistency.BoundedStaleness), cut, "", known+1)
			s.AwaitRedundant()
			for stall, most := range mayHave {
				answer := at(s, consistency.Linearizable).Expect("200", "newyork-1", fmt.Sprint("GET /stalls/", stall), "")
				if bookingsIn(c, answer) > most {
					t.Errorf("a write at %s has left %s, and its answer allows %d bookings", cut, answer.Body, most)
				}
			}
		}
	})
}

// bookingsAllowedBy judges the answer to a booking that could not be saved, and returns how often it may yet take effect.
func bookingsAllowedBy(t *testing.T, answer rig.Answer) int {
	t.Helper()
	if answer.Outcome() == "504 outcome-unknown" {
		return 1
	}
	if answer.Status != http.StatusServiceUnavailable || answer.Header.Get("Retry-After") == "" {
		t.Errorf("a write during the cut got %s, want a refusal or outcome-unknown: %s", answer.Outcome(), answer.Body)
	}
	return 0
}

func TestACutOffSiteServesWithinItsStalenessBound(t *testing.T) {
	withEachReader(t, func(t *testing.T, spec rig.Spec) {
		c := upImpatient(t)
		s := deployEverywhere(c, spec.With(rig.Spec{"consistency": "bounded-staleness", "staleness": "1h"}))
		bookOnce(s, "london-1", "first")
		sites := []string{"tokyo-1", "london-1"}
		for _, node := range sites {
			c.Eventually("the reader at "+node+" to answer", func() error {
				s.Send(node, readStall, "")
				if readerCount(s, node, "served") == 0 {
					return errors.New("it has answered nothing")
				}
				return nil
			})
		}
		for _, node := range sites {
			c.Must(c.Isolate(t.Context(), node, false))
		}
		s.Await("the primary to step down", func(status status.Service) bool { return status.Primary.Node == "" })
		for _, node := range sites {
			awaitLocalRead(s, node, "", 1)
		}
	})
}

// So it looks to a machine whose boot clock was stopped for two hours.
func TestAJumpOfTheWallClockCountsAgainstAStalenessBound(t *testing.T) {
	t.Parallel()
	const node = "tokyo-1"
	c := upImpatient(t)
	s := deployEverywhere(c, rig.Quaystall().With(rig.Spec{"consistency": "bounded-staleness", "staleness": "1h"}))
	awaitLocalRead(s, node, "", 0)
	c.Must(c.Isolate(t.Context(), node, false))
	awaitLocalRead(s, node, "", 0)
	machines, err := c.Status(t.Context())
	c.Must(err)
	c.Must(wallclock.Skew(machines.Node(node).Pid, 2*time.Hour))
	if answer := s.Send(node, readStall, ""); answer.Status != http.StatusServiceUnavailable {
		t.Errorf("got %s, want a refusal", answer.Outcome())
	}
}

func TestAPausedLeaseholderAnswersNothingStale(t *testing.T) {
	withEachReader(t, func(t *testing.T, spec rig.Spec) {
		c := upImpatient(t)
		s := c.Deploy(spec, "--primary", "london")
		bookOnce(s, "london-1", "first")
		c.Eventually("the reader, if there is to be one, to answer", func() error {
			s.Send("london-1", readStall, "")
			if spec["readers"] == "live" && readerCount(s, "london-1", "served") == 0 {
				return errors.New("it has answered nothing")
			}
			return nil
		})
		awaitLocalRead(s, "london-1", "", 1)

		// It wakes to a queue of reads, and hears from nobody that it was replaced.
		c.Must(c.Pause(t.Context(), "london-1"))
		c.Must(c.Isolate(t.Context(), "london-1", false))
		bookOnce(s, "tokyo-1", "second")
		var reads []func() rig.Answer
		for range 50 {
			reads = append(reads, sendAhead(s, "london-1", readStall, ""))
		}
		c.Must(c.Resume(t.Context(), "london-1"))
		for _, await := range reads {
			if answer := await(); answer.Status != http.StatusServiceUnavailable {
				t.Fatalf("got %s, want a refusal: %s", answer.Outcome(), answer.Body)
			}
		}
	})
}

func TestACopyOnAnOldDiskIsSilentUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	const node = "tokyo-1"
	c := upImpatient(t)
	s := deployEverywhere(c, rig.Quaystall().With(rig.Spec{"consistency": "eventual"}))
	awaitLocalRead(s, node, "", 0)
	c.Must(c.SaveDisk(t.Context(), node))
	bookOnce(s, "london-1", "first")

	c.Must(c.RestoreDisk(t.Context(), node))
	c.Must(c.Isolate(t.Context(), node, false))
	c.Must(c.Start(t.Context(), node))
	s.Expect("503 unavailable", node, readStall, "")
	c.Must(c.Heal(t.Context()))
	awaitLocalRead(s, node, "", 1)
}

func TestTokensThatAreNotThisServices(t *testing.T) {
	t.Parallel()
	const node = "tokyo-1"
	c := upImpatient(t)
	spec := rig.Quaystall().With(rig.Spec{"consistency": "session"})
	s, other := deployEverywhere(c, spec), c.Deploy(spec.With(rig.Spec{"name": "other"}))
	var token string
	for i := range 20 {
		token = bookOnce(s, node, fmt.Sprint(i))
	}
	awaitLocalRead(s, node, token, 20)

	bad := []string{bookOnce(other, node, "first"), token[:len(token)-1], token + "A", strings.Repeat(token, 100), "%%%"}
	for i := range token {
		bad = append(bad, token[:i]+map[bool]string{true: "B", false: "A"}[token[i] == 'A']+token[i+1:])
	}
	for _, forged := range bad {
		s.Expect("400 forged-token", node, readStall, "", tokenHeader, forged)
		s.Expect("400 forged-token", node, bookStall, aBooking, tokenHeader, forged)
		// Any page in the domain may have set such a cookie. It is replaced by a token that covers all that is saved.
		replaced := s.Expect("200", node, readStall, "", "Cookie", tokenHeader+"="+forged).Header
		if !slices.ContainsFunc(replaced["Set-Cookie"], func(set string) bool { return strings.HasPrefix(set, tokenHeader+"=;") }) {
			t.Errorf("the cookie %q is not expired by %q", forged, replaced["Set-Cookie"])
		}
		awaitLocalRead(s, node, replaced.Get(tokenHeader), 20)
	}

	// The old token is far ahead of the name's next life, which need not wait to reach it.
	c.Run("delete", s.Name, "--yes")
	s = deployEverywhere(c, spec)
	awaitLocalRead(s, node, token, 0)
}

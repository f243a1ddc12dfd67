package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// visits has the request that changes a file be a write as GET, and pass for a read as HEAD.
var visits = rig.Spec{"reads": []any{"GET /", "HEAD /visit"}, "writes": []any{"GET /visit"}}

// awaitToldWhy repeats a read until the tenant has had an event of that kind, with those words.
func awaitToldWhy(s *rig.Service, node, request, token, kind, words string) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("an event "+kind, func() error {
		s.Send(node, request, "", tokenHeader, token)
		return toldWhy(s, kind, words)
	})
}

// toldWhy returns an error unless the service has an event of that kind with those words.
func toldWhy(s *rig.Service, kind, words string) error {
	events := s.Cluster.Events(s.Name)
	if slices.ContainsFunc(events, func(e event.Event) bool { return e.Kind == kind && strings.Contains(e.Message, words) }) {
		return nil
	}
	return fmt.Errorf("the events are %+v", events)
}

func TestSnapshotReadersFollowDemand(t *testing.T) {
	t.Parallel()
	const node = "tokyo-1"
	c := rig.Up(t, rig.Sites(60*time.Millisecond, "london", "newyork", "tokyo"))
	s := deployEverywhere(c, rig.Hostile("cached").With(rig.Spec{"consistency": "session"}).With(visits))
	token := bookOnce(s, node, "first")
	awaitCopiesLevel(s)
	if starts := readerCount(s, node, "starts"); starts != 0 {
		t.Errorf("%d readers were started before any read", starts)
	}

	awaitLocalRead(s, node, token, 1)
	// This outlasts the age at which a snapshot that has fallen behind is replaced.
	for began := time.Now(); time.Since(began) < 3*time.Second; {
		s.Expect("200", node, readStall, "", tokenHeader, token)
	}
	if starts := readerCount(s, node, "starts"); starts != 1 {
		t.Errorf("%d readers were started while nothing changed", starts)
	}

	clients := s.Load(load.Config{Rate: 400, Mix: load.Mix{Writes: 0.05, ReadAfterWrite: 0.5, Hops: 0.2}})
	c.Eventually("ten swaps under load", func() error {
		if starts := readerCount(s, node, "starts"); starts <= 10 {
			return fmt.Errorf("there have been %d starts", starts)
		}
		return nil
	})
	clients.Writes(max(0, 101-clients.Run.Writes())) // the checker does not count the opening write
	clients.Check(check.Options{})
	record, err := load.ReadFile(clients.Path)
	c.Must(err)
	for _, a := range record.Attempts {
		if a.Kind == load.Read && !a.Succeeded() {
			t.Fatalf("a read failed: %v", &a)
		}
	}

	token = s.Expect("200", "london-1", "GET /visit", "").Header.Get(tokenHeader)
	awaitToldWhy(s, node, "HEAD /visit", token, "reader-restarted", `"last-visitor"`)
}

func TestLiveReadersTellTheTenantWhenARuleBreaks(t *testing.T) {
	t.Parallel()
	const node = "tokyo-1"
	c := rig.Up(t, rig.Sites(60*time.Millisecond, "london", "newyork", "tokyo"))
	live := rig.Spec{"consistency": "session", "readers": "live"}

	// After a kill, a new primary's SQLite recovers, under a lock that the reader shares.
	s := deployEverywhere(c, rig.Quaystall().With(live).With(rig.Spec{"stop_grace": "0s"}))
	awaitLocalRead(s, node, bookOnce(s, node, "first"), 1)
	awaitLocalRead(s, node, bookOnce(s, node, "second"), 2)
	if starts := readerCount(s, node, "starts"); starts != 1 {
		t.Errorf("a live reader was started %d times to follow two writes", starts)
	}
	c.Run("move", s.Name, "--primary", "newyork")
	token := bookOnce(s, node, "third")
	awaitToldWhy(s, node, readStall, token, "reader-restarted", "write lock")
	awaitLocalRead(s, node, token, 3)

	s = deployEverywhere(c, rig.Hostile("journal").With(live).With(visits))
	token = s.Expect("200", node, "GET /visit", "").Header.Get(tokenHeader)
	awaitToldWhy(s, node, "HEAD /visit", token, "reader-demoted", `"last-visitor"`)
	awaitLocalRead(s, node, bookOnce(s, node, "first"), 1)
}

func TestAReadThatNeverEndsHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const node = "tokyo-1"
	c := rig.Up(t, rig.Sites(60*time.Millisecond, "london", "newyork", "tokyo"))
	s := deployEverywhere(c, rig.Hostile("journal").With(rig.Spec{
		"consistency": "session", "readers": "live", "reads": []any{"GET /", "POST /faults/hang"},
		"limits": rig.Spec{"request_timeout": "10m"},
	}))
	awaitLocalRead(s, node, "", 0)
	sendAhead(s, node, "POST /faults/hang", "")
	for i := 1; i <= 20; i++ {
		awaitLocalRead(s, node, bookOnce(s, node, fmt.Sprint(i)), i)
	}
	if starts := readerCount(s, node, "starts"); starts < 2 {
		t.Error("the reader was not left to its slow read, or never had it")
	}
}

// From outside, the lock of that transaction is like those that SQLite holds for as long as a database is open.
func TestATransactionThatIsLeftOpenMisleadsALiveReaderButNoSnapshot(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	deploy := func(name, readers string) *rig.Service {
		return deployEverywhere(c, rig.Quaystall().With(rig.Spec{
			"name": name, "image": images.App{Name: "tally", Package: "./test/apps/tally"},
			"consistency": "session", "readers": readers, "disposable": []string{"tally.db-shm"},
		}))
	}
	if !tallyAgrees(deploy("snapshots", "snapshot")) {
		t.Error("a snapshot reader showed a client an older count than it had made")
	}
	for i := range 3 { // A change of primary would replace the reader, and hide it.
		if !tallyAgrees(deploy(fmt.Sprint("live", i), "live")) {
			return
		}
	}
	t.Error("no live reader was misled, so docs/guarantees.md is out of date")
}

// tallyAgrees reports whether a reader shows each client the count that it has seen at the primary.
func tallyAgrees(s *rig.Service) bool {
	agrees := true
	// A reader that starts after a write locks another byte than the primary, and is then replaced at each.
	for _, request := range []string{"GET /", "POST /"} {
		saved := s.Expect("200", "london-1", request, "")
		s.Cluster.Eventually("a reader to answer", func() error {
			answer := s.Send("tokyo-1", "GET /", "", tokenHeader, saved.Header.Get(tokenHeader))
			if !servedAt(answer, "tokyo-1") {
				return fmt.Errorf("got %+v", answer)
			}
			agrees = agrees && answer.Body == saved.Body
			return nil
		})
	}
	return agrees
}

package e2e_test

import (
	"errors"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestCopiesAnswerLinearizableReads(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo"))
	s := deployEverywhere(c, rig.Quaystall().With(rig.Spec{"readers": "live"}))
	token := bookOnce(s, "london-1", "first")
	for _, node := range []string{"newyork-1", "tokyo-1"} {
		awaitLocalRead(s, node, token, 1)
	}
	clients := s.Load(load.Config{Rate: 600, Mix: load.Mix{Writes: 0.2, ReadAfterWrite: 0.5, Hops: 0.5}})
	clients.Writes(600)
	clients.Check(check.Options{})
	// Two thirds of some 2,400 reads enter beside a backup.
	if reads := readsAtCopies(c, clients); reads < 800 {
		t.Errorf("only %d reads were answered away from the primary", reads)
	}
}

// The old primary and a copy that has no vote are cut off together, so the copy's gateway can still ask it.
func TestAPausedLeaseholderNamesNoStaleVersionToACopy(t *testing.T) {
	t.Parallel()
	c := rig.UpWith(t, devcluster.Options{
		Topology: rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo", "sydney"),
		Extra:    devcluster.Extra{Flags: []string{"--request-deadline", "3s"}},
	})
	s := deployEverywhere(c, rig.Quaystall().With(rig.Spec{"readers": "live"}))
	var stranded string
	var majority []string
	for _, node := range []string{"newyork-1", "tokyo-1", "sydney-1"} {
		if site := node[:len(node)-len("-1")]; !hasMemberAt(s.AwaitRedundant(), node) {
			stranded = node
			c.Run("copy", "add", s.Name, "--site", site)
		} else {
			majority = append(majority, node)
		}
	}
	bookOnce(s, "london-1", "first")
	// The stranded gateway must be one that confirms the primary itself, or only the primary's check would be tried.
	c.Eventually("the gateway to confirm a read index", func() error {
		const confirmed = `driftwell_gateway_claims_total{outcome="confirmed"}`
		awaitLocalRead(s, stranded, "", 1)
		before := c.Metrics(stranded)[confirmed]
		if !servedAt(s.Send(stranded, readStall, ""), stranded) || c.Metrics(stranded)[confirmed] == before {
			return errors.New("it has left that to the primary")
		}
		return nil
	})
	for _, m := range s.AwaitRedundant().Members {
		if m.Voter && string(m.Node) == stranded {
			t.Fatalf("%s has been given a vote", stranded)
		}
	}

	for _, node := range []string{stranded, "london-1"} {
		c.Must(c.Pause(t.Context(), node))
		// The catalog would name the new primary, and the gateway would then not ask the old one.
		for _, other := range append([]string{devcluster.Catalog}, majority...) {
			c.Must(c.Cut(t.Context(), node, other, false))
		}
	}
	bookOnce(s, majority[0], "second")
	var reads []func() rig.Answer
	for range 50 {
		reads = append(reads, sendAhead(s, stranded, readStall, ""))
	}
	c.Must(c.Resume(t.Context(), stranded))
	c.Must(c.Resume(t.Context(), "london-1"))
	for _, await := range reads {
		if answer := await(); answer.Status != http.StatusServiceUnavailable {
			t.Fatalf("got %s, want a refusal: %s", answer.Outcome(), answer.Body)
		}
	}
	c.Must(c.Heal(t.Context()))
	awaitLocalRead(s, stranded, "", 2)
}

func hasMemberAt(service status.Service, node string) bool {
	return service.Member(id.Node(node)).Role != ""
}

func TestAReadThatWaitsForAFarSiteIsNotCalledNear(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(120*time.Millisecond, "london", "newyork", "tokyo"))
	reads := []any{map[string]any{"match": "GET /stalls/2", "consistency": "eventual"}, "GET /"}
	s := deployEverywhere(c, rig.Quaystall().With(rig.Spec{"readers": "live", "reads": reads}))
	awaitLocalRead(s, "tokyo-1", bookOnce(s, "london-1", "first"), 1)
	share := regexp.MustCompile(`Near: +([0-9.]+)%`)
	nearness := func(request string) (percent string) {
		c.Eventually("a share of near reads", func() error {
			if !servedAt(s.Send("tokyo-1", request, ""), "tokyo-1") {
				return errors.New("the read was not served beside its client")
			}
			found := share.FindSubmatch(c.Run("status", s.Name))
			if found == nil {
				return errors.New("the status has none")
			}
			percent = string(found[1])
			return nil
		})
		return percent
	}
	if percent := nearness(readStall); percent != "0.0" {
		t.Errorf("%s%% of linearizable reads are near, though the primary is not", percent)
	}
	c.Eventually("eventual reads to be near", func() error {
		if nearness("GET /stalls/2") == "0.0" {
			return errors.New("none is")
		}
		return nil
	})
}

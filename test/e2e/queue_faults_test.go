package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/test/rig"
)

// Both holders are alive and only cut off, which is the very case that queued writes are for.
func TestADrainDoesNotCallAHolderEmpty(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo", "seoul")
	s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
	opsCutOff(s, "tokyo", "seoul")
	opsAwait(s, "202", "tokyo-1", "POST /queued", "held", "Idempotency-Key", "held")
	for _, node := range []string{"tokyo-1", "seoul-1"} {
		said, err := c.At("london-1").Command(t.Context(), "node", "drain", node).CombinedOutput()
		if held := c.Metrics(node).Sum("driftwell_queue_waiting"); err == nil && strings.Contains(string(said), "holds nothing") && held > 0 {
			t.Errorf("%s holds %v queued writes, and `node drain` exited 0 and said: %s", node, held, said)
		}
	}
}

func TestALocationNeverSaysThatAWriteWhichRanStillWaits(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo")
	s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"idempotency": rig.Spec{"keys": "4s"}}), "--primary", "london")
	ask := "GET " + opsAwait(s, "202", "london-1", "POST /queued", "ran", "Idempotency-Key", "ran").Header.Get("Location")
	opsAwait(s, "200", "london-1", ask, "")
	opsAgeLedger(s)
	s.Expect("409 in-doubt", "london-1", ask, "")
	c.Must(c.Kill(t.Context(), "tokyo-1")) // which never held it
	if a := s.Send("london-1", ask, ""); a.Status == 202 {
		t.Errorf("the write has run, and its Location says %s", a.Body)
	}
}

// A node opens its log of queued writes when it is first offered one, and must try again if the directory could not be made.
func TestANodeHoldsQueuedWritesOnceItsDiskHasRoomAgain(t *testing.T) {
	t.Parallel()
	for name, heldBefore := range map[string]bool{"control": true, "its first offer met a full disk": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t)
			s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
			if heldBefore {
				opsAwait(s, "202", "paris-1", "POST /queued", "earlier")
			}
			c.Must(c.FillDisk(t.Context(), "paris-1", 0))
			opsAwait(s, "202", "paris-1", "POST /queued", "first")
			c.Must(c.FreeDisk(t.Context(), "paris-1"))
			s.AwaitRedundant()
			c.Must(c.Kill(t.Context(), "rome-1"))
			opsNote(s, "paris-1", "ordinary")
			var last rig.Answer
			if !opsWithin(30*time.Second, func() bool { last = s.Send("paris-1", "POST /queued", "second"); return last.Status == 202 }) {
				t.Errorf("two sites are up, with room, and a queued write gets %s: %s", last.Outcome(), last.Body)
			}
		})
	}
}

// The ledger has forgotten keys, the write has waited for a few seconds, and only one of its two holders is lost.
func TestAQueuedWriteOutlivesTheNodeThatAcceptedIt(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]string{"control": "seoul-1", "its gateway is lost": "tokyo-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loseAHolder(t, "4s", lost, func(s *rig.Service) {
				opsAgeLedger(s)
				opsCutOff(s, "tokyo", "seoul")
			})
		})
	}
}

func TestSitesTakeAndDeliverAWriteThoughTheLedgerAgesWhileTheyAreCutOff(t *testing.T) {
	t.Parallel()
	if slowKnownBug(t, "(?s)POST /queued to give 202.*it gives 503") {
		return
	}
	loseAHolder(t, "24s", "tokyo-1", func(s *rig.Service) {
		opsCutOff(s, "tokyo", "seoul")
		opsAgeLedger(s)
	})
}

// loseAHolder queues a write at tokyo after cutOff, wipes one of its holders, and expects it to run.
func loseAHolder(t *testing.T, keys, lost string, cutOff func(*rig.Service)) {
	c := opsUp(t, "tokyo", "seoul")
	s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"idempotency": rig.Spec{"keys": keys}}), "--primary", "london")
	cutOff(s)
	opsAwait(s, "202", "tokyo-1", "POST /queued", "fresh", "Idempotency-Key", "fresh")
	c.Must(c.Wipe(t.Context(), lost))
	c.Must(c.Heal(t.Context()))
	if !opsWithin(20*time.Second, func() bool { return slices.Contains(opsNotes(s, "london-1"), "fresh") }) {
		t.Errorf("the write never ran, and the queue has %+v", opsListing(s).Ended)
	}
}

// A backlog is delivered the moment that the app's port opens. What the app turns away with 503 must be listed.
func TestAQueuedWriteThatMeetsA5xxIsSavedOrListed(t *testing.T) {
	t.Parallel()
	for name, warmup := range map[string]string{"control": "0s", "the app warms up for 3s": "3s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const writes = 200
			c := opsUp(t, "tokyo", "seoul")
			s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"sleep": "5s"}).WithEnv("WARMUP", warmup), "--primary", "london")
			opsCutOff(s, "tokyo", "seoul")
			for i := range writes {
				opsAwait(s, "202", "tokyo-1", "POST /queued", fmt.Sprint("event-", i), "Idempotency-Key", fmt.Sprint(i))
			}
			s.Await("sleep", func(reported status.Service) bool { return reported.Asleep })
			c.Must(c.Heal(t.Context()))
			listed := len(opsAwaitSettledQueue(s).Ended)
			if saved := len(opsNotes(s, "london-1")); saved+listed < writes {
				t.Errorf("of %d writes that got 202, the app has %d and `driftwell queue` lists %d", writes, saved, listed)
			}
		})
	}
}

// `delete && restore` is the documented way to go back in data, and to change f. Sites that are cut off meanwhile go on giving 202.
func TestAWriteThatIsAcceptedAfterARestoreRunsOrIsListed(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo", "seoul")
	s, file := c.Deploy(opsSpec(opsQueued), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
	opsCutOff(s, "tokyo", "seoul")
	london := c.At("london-1")
	london.Run("backup", s.Name, file)
	london.Run("delete", s.Name, "--yes")
	london.Run("restore", file, "--primary", "london")

	accepted := s.Send("tokyo-1", "POST /queued", "after-the-restore", "Idempotency-Key", "k")
	if accepted.Status != 202 {
		return // a refusal loses nothing
	}
	c.Must(c.Heal(t.Context()))
	opsNotes(s, "tokyo-1")
	time.Sleep(5 * time.Second)
	if listing := opsAwaitSettledQueue(s); len(listing.Ended) == 0 && !slices.Contains(opsNotes(s, "london-1"), "after-the-restore") {
		t.Errorf("a write got 202 after `restore` had returned. It has not run and is not listed, and its Location gives %s",
			s.Send("tokyo-1", "GET "+accepted.Header.Get("Location"), "").Outcome())
	}
}

// A site that is cut off cannot know that its service has been deleted, and must go on queueing.
func TestAWriteThatIsAcceptedForADeletedServiceIsListedAndDoesNotRunInTheNext(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo", "seoul")
	s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
	opsCutOff(s, "tokyo", "seoul")
	london := c.At("london-1")
	london.Run("delete", s.Name, "--yes")
	london.Deploy(opsSpec(opsQueued), "--primary", "london")

	accepted := opsAwait(s, "202", "tokyo-1", "POST /queued", "for-the-old-one", "Idempotency-Key", "k")
	c.Must(c.Heal(t.Context()))
	if ended := opsAwaitSettledQueue(s).Ended; len(ended) != 1 || ended[0].State != queue.Orphaned || string(ended[0].Body) != "for-the-old-one" {
		t.Errorf("these are listed: %+v", ended)
	}
	opsAwait(s, "409 in-doubt", "tokyo-1", "GET "+accepted.Header.Get("Location"), "")
	if slices.Contains(opsNotes(s, "london-1"), "for-the-old-one") {
		t.Error("it has run in the new service")
	}
}

// Its tenant may mean to restore the service, and come to that only after the sites have reconnected.
func TestAWriteThatIsAcceptedAfterADeletionOutlivesTheNewsOfThat(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo", "seoul")
	s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
	opsCutOff(s, "tokyo", "seoul")
	london := c.At("london-1")
	london.Run("delete", s.Name, "--yes")
	opsAwait(s, "202", "tokyo-1", "POST /queued", "late", "Idempotency-Key", "k")
	c.Must(c.Heal(t.Context()))
	awaitKept := func(holders int) {
		c.Eventually(fmt.Sprint(holders, " holders to have quarantined the write"), func() error {
			var found purge.Report
			if err := london.TryJSON(&found, "purge"); err != nil {
				return err
			}
			queued := slices.DeleteFunc(found.Items, func(item purge.Item) bool { return item.Kind != purge.QueuedWrites })
			if live := c.Metrics("tokyo-1").Sum("driftwell_queue_bytes"); len(queued) != holders || live > 0 {
				return fmt.Errorf("these are kept: %+v, and tokyo has %v bytes in its queue", queued, live)
			}
			return nil
		})
	}
	awaitKept(2)

	london.Deploy(opsSpec(opsQueued), "--primary", "london")
	if ended := opsAwaitSettledQueue(s).Ended; len(ended) != 1 || string(ended[0].Body) != "late" {
		t.Errorf("these are listed: %+v", ended)
	}
	london.Run("delete", s.Name, "--yes")
	awaitKept(0)
}

// A write that ends the primary is refused as `full`, so that its gateway does not send it again. Nor may its holders.
func TestOneQueuedWriteCannotKeepEndingThePrimary(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(rig.Spec{
		"resources": rig.Spec{"disk": "16MiB"}, "writes": []rig.Spec{{"match": "POST /render", "consistency": "eventual", "queue": "always"}},
	}), "--primary", "london")
	s.Expect("202", "london-1", "POST /render?bytes=200000000", "")
	outcomes := map[string]int{}
	for range 10 {
		time.Sleep(2 * time.Second)
		outcomes[s.Send("london-1", "POST /notes", "another").Outcome()]++
	}
	listing, restarts := opsListing(s), countEvents(c.Events(s.Name), "primary-restarted")
	if len(listing.Waiting) > 0 || restarts > 2 {
		t.Errorf("%d writes still wait, the primary has been restarted %d times, and other writes got %v", len(listing.Waiting), restarts, outcomes)
	}
}

// opsAgeLedger writes until the ledger has forgotten a key.
func opsAgeLedger(s *rig.Service) {
	s.Cluster.T.Helper()
	first := []string{"Idempotency-Key", "first"}
	opsAwait(s, "200", "london-1", "POST /files/age?bytes=1", "", first...)
	s.Cluster.Eventually("the ledger to forget a key", func() error {
		s.Send("london-1", "POST /files/age?bytes=2", "")
		if a := s.Send("london-1", "POST /files/age?bytes=1", "", first...); a.Outcome() != "200" || a.Header.Get("Idempotent-Replayed") != "" {
			return fmt.Errorf("a retry gives %s", a.Outcome())
		}
		return nil
	})
}

// The gateway must not stamp the write with what it knew of the ledger before the deploy, or with nothing.
func TestARouteThatGetsAQueueLateDeliversItsFirstWrite(t *testing.T) {
	t.Parallel()
	c, keys := opsUp(t, "tokyo"), rig.Spec{"idempotency": rig.Spec{"keys": "4s"}}
	opsAgeLedger(c.Deploy(opsSpec(keys), "--primary", "london"))
	s := c.Deploy(opsSpec(opsQueued).With(keys))
	accepted := opsAwait(s, "202", "tokyo-1", "POST /queued", "first", "Idempotency-Key", "queued")
	opsAwait(s, "200", "tokyo-1", "GET "+accepted.Header.Get("Location"), "")
}

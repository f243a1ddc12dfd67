package driver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

func formed(t *testing.T, size, f int) *cluster {
	t.Parallel()
	c := newCluster(t, size, time.Millisecond)
	c.form(f)
	c.write(20, 100)
	return c
}

func (c *cluster) expectEntries(want int) {
	c.t.Helper()
	if got := c.primary().machine.get().entries; got != want {
		c.t.Fatalf("the primary has %d entries, want %d", got, want)
	}
}

func TestWritesReachEveryCopyAndNoWitness(t *testing.T) {
	c := formed(t, 5, 2)
	c.write(40, 1<<20)
	c.whole()
	c.expectEntries(60)
	if witness := c.nodes[4]; witness.machine.get().mark != nil {
		t.Error("a witness's machine was called")
	}
}

func TestOnlyTheLeaderOfTheTermMayProposeOrConfirm(t *testing.T) {
	c := formed(t, 3, 1)
	leader, term := c.nodes[0].driver, c.nodes[0].machine.term()
	must(t, leader.Confirm(t.Context(), term))
	for name, err := range map[string]error{
		"propose in an old term": leader.Propose(term-1, []byte{1}),
		"confirm an old term":    leader.Confirm(t.Context(), term-1),
		"propose on a follower":  c.nodes[1].driver.Propose(term, []byte{1}),
		"confirm on a follower":  c.nodes[1].driver.Confirm(t.Context(), term),
		"change on a follower":   c.nodes[1].driver.Remove(t.Context(), "n2"),
	} {
		if !errors.Is(err, ErrNotLeader) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACutOffLeaderIsReplacedAndLosesItsUncommittedEntries(t *testing.T) {
	c := formed(t, 3, 1)
	old := c.nodes[0]
	term, changed := old.machine.term(), old.changed.Wait()
	must(t, old.driver.Confirm(t.Context(), term))
	c.mu.Lock()
	old.isolated = true
	c.mu.Unlock()
	_ = old.driver.Propose(term, []byte("lost")) // it may have noticed already
	old.isolate(true)
	<-changed

	c.write(5, 100)
	if err := old.driver.Confirm(t.Context(), term); !errors.Is(err, ErrNotLeader) {
		t.Errorf("the old leader confirmed a read: %v", err)
	}
	old.isolate(false)
	c.whole()
	c.expectEntries(25)
}

func TestACrashedMemberReturnsUnderANewID(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped=", wiped), func(t *testing.T) {
			c := formed(t, 3, 1)
			n := c.nodes[0]
			before := n.driver.Status().Self
			n.stop(false)
			c.write(5, 100)
			if wiped {
				n.wipe()
			}
			n.start()
			c.whole()
			c.expectEntries(25)
			if n.driver.Status().Self == before {
				t.Error("it kept its ID")
			}
			if fetched := n.count("fetching") > 0; fetched != wiped {
				t.Errorf("fetched a copy: %v", fetched)
			}
		})
	}
}

func TestACleanRestartKeepsItsIDWhileAnotherMemberIsDown(t *testing.T) {
	c := formed(t, 3, 1)
	c.nodes[2].stop(false)
	for _, n := range c.nodes[:2] {
		before := n.driver.Status().Self
		n.stop(true)
		n.start()
		c.write(5, 100)
		if after := n.driver.Status().Self; after != before {
			t.Errorf("%s was member %d and is now %d", n.name, before, after)
		}
	}
	c.expectEntries(30)
}

func TestAllLosePowerAndFOfThemTheirDisks(t *testing.T) {
	for f := range 3 {
		t.Run(fmt.Sprint("f=", f), func(t *testing.T) {
			c := formed(t, 2*f+1, f)
			for i, n := range c.nodes {
				n.stop(false)
				if i < f {
					n.wipe()
				}
			}
			for _, n := range c.nodes {
				n.start()
			}
			c.whole()
			c.expectEntries(20)
		})
	}
}

func TestMoreThanFLostIsStuckAndSaysWhy(t *testing.T) {
	for problem, lose := range map[string]func(c *cluster){
		"empty or damaged":  func(c *cluster) { c.nodes[0].wipe(); c.nodes[2].wipe(); c.nodes[0].start() },
		"not heard from n0": func(*cluster) {},
	} {
		t.Run(problem, func(t *testing.T) {
			c := formed(t, 3, 1)
			for _, n := range c.nodes {
				n.stop(false)
			}
			lose(c)
			c.nodes[1].start()
			c.nodes[2].start()
			survivor := c.nodes[1].driver
			c.await("it to give up", func() bool { return survivor.Status().Stuck })
			if s := survivor.Status(); s.Self != 0 || s.Admitted || !strings.Contains(s.Problem, problem) {
				t.Errorf("status: %+v", s)
			}
		})
	}
}

func TestTailContinuesACheckpoint(t *testing.T) {
	c := formed(t, 3, 1)
	n := c.nodes[0]
	want, mark := n.machine.get().entries+7, n.machine.checkpoint()
	c.write(7, 100)
	n.driver.Stop(false)
	n.machine.reopen()
	must(t, Replay(n.wal.Log(service.String()), mark, n.wal.Log(service.String()).Last(), n.machine.Apply))
	if got := n.machine.get().entries; got != want {
		t.Errorf("recovered %d entries, want %d", got, want)
	}
}

func TestTheLogIsKeptUntilTwoCopiesHaveCheckpoints(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, time.Millisecond)
	c.retain = 0
	c.form(1)
	c.write(100, 1000)
	c.whole()
	first := func(n *testNode) id.Index { return n.wal.Log(service.String()).First() }
	a, b, witness, late := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]

	mark := a.machine.checkpoint()
	a.driver.Checkpointed(mark)
	c.write(1, 1)
	c.whole()
	if first(a) > 100 || first(witness) > 100 {
		t.Fatal("a log was truncated on the strength of one checkpoint")
	}
	b.driver.Checkpointed(b.machine.checkpoint())
	at, err := group.ParseMark(mark)
	must(t, err)
	floor := at.Index
	c.await("truncation", func() bool { return first(a) == floor+1 && first(b) == floor+1 && first(witness) == floor+1 })
	if err := Replay(a.wal.Log(service.String()), FoundingMark(), a.wal.Log(service.String()).Last(), nil); !errors.Is(err, ErrGap) {
		t.Errorf("Tail from before the log: %v", err)
	}

	must(t, a.driver.Add(t.Context(), late.name, "late", Witness))
	must(t, a.driver.Promote(t.Context(), late.name))
	if first(late) != floor+1 {
		t.Errorf("a new witness begins at %d, and the older checkpoint is at %d", first(late), floor)
	}
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	c := formed(t, 5, 1)
	d, ctx := c.nodes[0].driver, t.Context()
	refused := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, ErrRefused) {
			t.Errorf("%s: %v", what, err)
		}
	}
	refused("remove the leader", d.Remove(ctx, "n0"))
	refused("remove the second copy", d.Remove(ctx, "n1"))
	refused("make the second copy a witness", d.Add(ctx, "n1", "n1", Witness))
	refused("promote a stranger", d.Promote(ctx, "n3"))
	refused("hand over to a witness", d.Handover(ctx, "n2", Swap{}))

	must(t, d.Add(ctx, "n3", "n2", Witness))
	must(t, d.Add(ctx, "n4", "n4", Witness))
	must(t, d.Promote(ctx, "n3"))
	refused("a fifth voter", d.Promote(ctx, "n4"))
	refused("leave two of three voters at one site", d.Demote(ctx, "n1"))
	must(t, d.Remove(ctx, "n2"))
	refused("remove before adding", d.Demote(ctx, "n3"))
}

func TestAWitnessThatBecomesTheSecondCopyIsKept(t *testing.T) {
	c := formed(t, 3, 1)
	d, ctx := c.nodes[0].driver, t.Context()
	must(t, d.Add(ctx, "n2", "n2", Full))
	c.whole()
	c.await("the leader to hear of the copy", func() bool { return d.Status().Members[2].HasCopy })
	must(t, d.Add(ctx, "n1", "n1", Witness))
	if err := d.Add(ctx, "n2", "n2", Witness); !errors.Is(err, ErrRefused) {
		t.Errorf("dropping the second copy: %v", err)
	}
}

func TestAMoveLeavesNothingBehind(t *testing.T) {
	c := formed(t, 4, 1)
	ctx, from, to := t.Context(), c.nodes[0], c.nodes[3]
	c.await("the outsider to learn that it is one", func() bool { return to.driver.Status().Removed })
	must(t, from.driver.Add(ctx, to.name, "new", Full))
	must(t, from.driver.Promote(ctx, to.name))
	must(t, from.driver.Handover(ctx, to.name, Swap{}))
	if c.primary() != to {
		t.Fatal("another member leads")
	}
	must(t, to.driver.Remove(ctx, from.name))
	c.await("the old primary to learn of its removal", func() bool { return from.driver.Status().Removed })
	c.write(5, 100)
	c.whole()
	c.expectEntries(25)
}

func TestHandoversInARow(t *testing.T) {
	c := formed(t, 3, 1)
	for i := range 30 {
		from, to := c.nodes[i%2], c.nodes[(i+1)%2]
		must(t, from.driver.Confirm(t.Context(), from.machine.term()))
		must(t, from.driver.Handover(t.Context(), to.name, Swap{}))
		c.write(1, 10)
	}
	c.expectEntries(50)
}

func TestAnAbandonedHandoverLetsWritesResume(t *testing.T) {
	c := formed(t, 3, 1)
	release := make(chan struct{})
	for _, n := range c.nodes[1:] {
		n.disk.(*crashdisk.Disk).SetFault(stallSyncs(release))
	}
	leader, term := c.nodes[0].driver, c.nodes[0].machine.term()
	must(t, leader.Propose(term, []byte("cannot commit yet")))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := leader.Handover(ctx, "n1", Swap{})
	close(release)
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	must(t, leader.Propose(term, []byte("still leading")))
	c.whole()
	c.expectEntries(22)
}

func stallSyncs(release chan struct{}) crashdisk.Fault {
	return func(op crashdisk.Op, _ string) error {
		if op == crashdisk.Sync {
			<-release
		}
		return nil
	}
}

func TestAStalledMachineDoesNotStallTheGroup(t *testing.T) {
	c := formed(t, 3, 1)
	release := make(chan struct{})
	c.nodes[2].stop(false)
	c.nodes[1].machine.intercept(func(Entry) error { <-release; return nil })
	c.write(100, 100)
	close(release)
	c.await("the backup", func() bool { return c.nodes[1].machine.get().entries == 120 })
}

func TestAFailureEndsOneMemberAndTheOthersCarryOn(t *testing.T) {
	broken := errors.New("checksum")
	for cause, inject := range map[error]func(*testNode){
		broken:      func(n *testNode) { n.machine.intercept(func(Entry) error { return broken }) },
		syscall.EIO: func(n *testNode) { n.disk.(*crashdisk.Disk).SetFault(crashdisk.FailAfter(0, syscall.EIO)) },
	} {
		t.Run(cause.Error(), func(t *testing.T) {
			c := formed(t, 3, 1)
			n := c.nodes[0]
			inject(n)
			must(t, n.driver.Propose(n.machine.term(), []byte{1}))
			for changed := n.changed.Wait(); n.driver.Err() == nil; changed = n.changed.Wait() {
				<-changed
			}
			if err := n.driver.Err(); !errors.Is(err, cause) {
				t.Errorf("it failed with %v", err)
			}
			if err := n.driver.Confirm(t.Context(), n.machine.term()); !errors.Is(err, ErrNotLeader) {
				t.Errorf("a failed leader confirmed a read: %v", err)
			}
			c.write(1, 10) // its node is still alive
			n.stop(false)
			n.start()
			c.whole()
		})
	}
}

func TestAServiceIsFoundedOnce(t *testing.T) {
	c := formed(t, 1, 0)
	n := c.nodes[0]
	n.driver.Stop(true)
	if _, err := Found(Config{Service: service, Self: n.name, WAL: n.wal}); !errors.Is(err, ErrRefused) {
		t.Errorf("a second founding: %v", err)
	}
}

func TestALeaderCanWaitForWhatAFollowerHasAppliedFirst(t *testing.T) {
	c := formed(t, 3, 1)
	leader, follower, proceed := c.nodes[0], c.nodes[1], make(chan struct{})
	leader.machine.mu.Lock()
	leader.machine.onApply = func(Entry) error { <-proceed; return nil }
	leader.machine.mu.Unlock()
	must(t, leader.driver.Propose(leader.machine.term(), []byte{1}))
	c.await("the follower to apply the entry", func() bool { return follower.machine.get().entries == 21 })

	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if err := leader.driver.AwaitApplied(impatient); !errors.Is(err, context.Canceled) {
		t.Errorf("while the leader is behind its follower: got %v", err)
	}
	close(proceed)
	must(t, leader.driver.AwaitApplied(t.Context()))
	c.expectEntries(21)
}

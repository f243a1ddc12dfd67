package inprocess

import (
	"errors"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A primary whose disk is full hands over at once, and must not be sent straight back.
func TestAPrimaryIsNotPassedToAndFromAFullDisk(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"a move", "a drain"} {
		t.Run(cause, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, byAlphabet)
				c.create(awakeSpec(""))
				primary, full := c.awaitRedundant(), c.machines[1]
				full.disk.SetCapacity(full.disk.Used() + 200<<20)
				if cause == "a drain" {
					c.registry.editNode(0, func(n *catalog.Node) { n.Draining = true })
				} else {
					c.processes.Go(func() {
						_ = primary.operator.Change(t.Context(), serviceName,
							mover.Request{Verb: mover.MovePrimary, Site: full.Site}, func(operator.Progress) {})
					})
				}
				time.Sleep(20 * time.Second)
				if n := c.count("handover-started"); n > 3 {
					t.Fatalf("there have been %d handovers", n)
				}
				c.book(primary, "afterwards")
			})
		})
	}
}

// The backup's disk is too full for it to take writes, and the witness has no room for a copy. The primary has room.
func TestAPrimaryThatWorksIsNotHandedToAFullDisk(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"a move", "a drain", "a lost link"} {
		t.Run(cause, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 3, byAlphabet)
				c.create(awakeSpec(""))
				primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
				backup.disk.SetCapacity(backup.disk.Used() + 200<<20)
				witness.disk.SetCapacity(witness.disk.Used() + 140<<20)
				time.Sleep(5 * time.Second)
				switch cause {
				case "a move":
					if primary.operator.Change(t.Context(), serviceName,
						mover.Request{Verb: mover.MovePrimary, Site: backup.Site}, func(operator.Progress) {}) == nil {
						t.Error("the move is said to have succeeded")
					}
				case "a drain":
					c.registry.editNode(0, func(n *catalog.Node) { n.Draining = true })
				case "a lost link":
					c.sever(witness, primary, true)
				}
				time.Sleep(70 * time.Second)
				if n := c.count("handover-started"); n > 0 {
					t.Fatalf("there have been %d handovers", n)
				}
				c.book(primary, "afterwards")
				if cause == "a drain" {
					witness.disk.SetCapacity(100 << 30)
					time.Sleep(70 * time.Second)
					if s := c.awaitRedundantAt(witness); s.Primary.Node != witness.Name {
						t.Errorf("once another node has room, the primary is at %v", s.Primary)
					}
				}
			})
		})
	}
}

// The backup cannot leave until another node has a copy, and none has room.
func TestAFullPrimaryHandsOverToABackupThatHasYetToBeDrained(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		witness.disk.SetCapacity(witness.disk.Used() + 140<<20)
		time.Sleep(5 * time.Second)
		c.registry.editNode(1, func(n *catalog.Node) { n.Draining = true })
		primary.disk.SetCapacity(primary.disk.Used() + 200<<20)
		time.Sleep(70 * time.Second)
		if n := c.count("handover-started"); n != 1 {
			t.Fatalf("there have been %d handovers", n)
		}
		c.book(backup, "afterwards")
	})
}

// Both backups would refuse writes, and they are copies enough.
func TestADrainWhoseBackupsAreAllFullGoesToANodeWithRoom(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(awakeSpec("copies: 3\n"))
		primary, spare := c.awaitRedundant(), c.machines[3]
		c.change(primary, mover.AddCopyAt, "c")
		for _, full := range c.machines[1:3] {
			full.disk.SetCapacity(full.disk.Used() + 200<<20)
		}
		c.registry.editNode(0, func(n *catalog.Node) { n.Draining = true })
		time.Sleep(30 * time.Second)
		if s := testkit.Must(spare.operator.Status(t.Context(), serviceName)); s.Primary.Node != spare.Name ||
			s.Member(primary.Name).Up {
			t.Fatalf("the drain has not taken the primary to the node with room: %+v", s)
		}
		c.book(spare, "afterwards")
	})
}

// The only other copy is on a full disk too. A fourth node has room.
func TestAPrimaryThatFillsUpAfterADrainGoesToANodeWithRoom(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(awakeSpec("copies: 3\n"))
		primary, backup := c.awaitRedundant(), c.machines[2]
		c.change(primary, mover.AddCopyAt, backup.Site)
		backup.disk.SetCapacity(backup.disk.Used() + 200<<20)
		c.registry.editNode(1, func(n *catalog.Node) { n.Draining = true })
		time.Sleep(30 * time.Second)
		c.book(primary, "before")
		primary.disk.SetCapacity(primary.disk.Used() + 200<<20)
		time.Sleep(5 * time.Second)
		for try := 0; !c.tryToBook(primary, "afterwards"); try++ {
			time.Sleep(5 * time.Second)
			if try == 24 {
				t.Fatal("writes are refused, though d has room")
			}
		}
	})
}

func TestAFullPrimarySeeksRoomOnceAndWithinItsSpec(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		spec                  string
		pinned                bool
		spareCopy, toAndFro   bool
		witnessFull, noneFits bool
		copies, handovers     int
	}{
		"the witness has room":             {copies: 1, handovers: 1},
		"a node that is no member has":     {witnessFull: true, copies: 1, handovers: 1},
		"a copy without a vote has":        {spareCopy: true, witnessFull: true, handovers: 1},
		"a copy would fit, but not writes": {witnessFull: true, noneFits: true},
		"the spec allows no further copy":  {spec: "copies: 2\n"},
		"the planner has it pinned":        {pinned: true, toAndFro: true, copies: 1, handovers: 1},
		"the disk goes to and fro":         {toAndFro: true, copies: 1, handovers: 1},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, byAlphabet)
				declared := awakeSpec(tc.spec)
				if tc.pinned {
					declared.Placement = spec.PlacementAuto
				}
				c.create(declared)
				primary := c.awaitRedundant()
				if tc.pinned {
					testkit.Must(primary.operator.Placement(t.Context(), serviceName,
						placement.Order{Verb: placement.Pin, Site: primary.Site}))
				}
				leave := func(m *machine, freeBytes int64) { m.disk.SetCapacity(m.disk.Used() + freeBytes) }
				if tc.spareCopy {
					c.change(primary, mover.AddCopyAt, "c")
					c.change(primary, mover.AddCopyAt, "d")
				}
				leave(c.machines[1], 200<<20)
				if tc.witnessFull {
					leave(c.machines[2], 200<<20)
				}
				if tc.noneFits {
					leave(c.machines[3], 400<<20)
				}
				time.Sleep(5 * time.Second) // What the nodes said before is stale by then.
				before := c.count("copy-started")
				for second := range 90 {
					leave(primary, 200<<20)
					if tc.toAndFro && second%15 >= 12 {
						leave(primary, 300<<20)
					}
					c.tryToBook(primary, "meanwhile")
					time.Sleep(time.Second)
				}
				copies, handovers := c.count("copy-started")-before, c.count("handover-started")
				if copies != tc.copies || handovers != tc.handovers {
					t.Fatalf("there have been %d copies and %d handovers", copies, handovers)
				}
				if n := c.count("room-sought"); n != tc.handovers {
					t.Fatalf("there have been %d plans", n)
				}
				if tc.handovers > 0 {
					c.book(primary, "afterwards")
				}
			})
		})
	}
}

func TestAFullPrimaryThatSleepsBetweenWritesSeeksRoom(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{5 * time.Second, time.Minute} { // the second lets its copy be suspended
		t.Run(gap.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.create(specWith("3s", ""))
				primary := c.awaitRedundant()
				for _, m := range []*machine{c.machines[1], primary} {
					m.disk.SetCapacity(m.disk.Used() + 200<<20)
				}
				time.Sleep(time.Minute)
				if c.count("room-sought") > 0 {
					t.Error("a service that nobody uses is copied")
				}
				for try := 0; !c.tryToBook(primary, "afterwards"); try++ {
					time.Sleep(gap)
					if try == 10 {
						t.Fatal("writes are refused, though the witness has room")
					}
				}
			})
		})
	}
}

func TestNoServiceIsFoundedWhereItCouldTakeNoWrite(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		founder := c.machines[0]
		founder.disk.SetCapacity(founder.disk.Used() + 250<<20)
		if err := c.tryToCreate(awakeSpec("")); !errors.Is(err, diskspace.ErrDiskFull) {
			t.Fatalf("the deploy gives %v", err)
		}
		founder.disk.SetCapacity(founder.disk.Used() + 270<<20)
		c.create(awakeSpec(""))
		if !c.tryToBook(founder, "first") {
			t.Error("the first write is refused")
		}
	})
}

package group

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// stopWithHolder stops b, whose proof only c gets. Before its process ends, b's Group is given to a function.
func stopWithHolder(t *testing.T, then func(*Group)) *cluster {
	c := &cluster{t: t, hasMemos: true}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	b := c.node("b")
	b.step(func(g *Group) { g.Leave(c.now) })
	c.settleWith(func(e envelope) bool { return e.from != "b" || e.To != "a" })
	if !b.group.Left() || b.group.memory.claim.boot == 0 || b.group.claim.boot != 0 {
		t.Fatalf("its memo has the claim %+v, and its disk %+v", b.group.memory.claim, b.group.claim)
	}
	b.step(then)
	b.sync()
	c.crash([]id.Node{"b"})
	return c
}

// resumesWithout starts b while one voter is down, and reports whether it takes back its ID.
func (c *cluster) resumesWithout(down id.Node) bool {
	recorded := c.node("a").group.configuration
	c.crash([]id.Node{down})
	c.start([]id.Node{"b"}, "")
	c.runWithCatalog(time.Minute, recorded, passAll)
	return c.node("b").group.self != 0
}

func TestAClaimInTheMemoNeedsAnyVoterAndOneOnTheDiskItsHolder(t *testing.T) {
	for _, down := range []id.Node{"a", "c"} {
		if !stopWithHolder(t, func(*Group) {}).resumesWithout(down) {
			t.Errorf("after a restart of its process, b needs %s", down)
		}
		for _, reboots := range []bool{false, true} {
			c := stopWithHolder(t, func(*Group) {})
			b := c.node("b")
			b.openLog()
			testkit.Check(t, PrepareReboot(b.wal))
			if reboots {
				b.memory = nil
			}
			if got := c.resumesWithout(down); got != (down == "a") {
				t.Errorf("with its claim on the disk and %s down, it is %t that b resumes", down, got)
			}
		}
	}
}

func TestAMemoThatAnEarlierReleaseLeftBesideAClaimNeedsTheHolders(t *testing.T) {
	stopAsBefore := func(g *Group) {
		g.claim, g.memory.claim, g.memory.holders = g.memory.claim, claim{}, g.memory.claim.holders
		g.storeMemo()
		g.save()
	}
	onlyB := []id.Node{"b"}
	for name, meanwhile := range map[string]func(*cluster){
		"at once": func(*cluster) {},
		"after a crash": func(c *cluster) {
			c.start(onlyB, "")
			c.node("b").sync()
			c.crash(onlyB)
		},
		"after a stop that nobody heard": func(c *cluster) {
			c.start(onlyB, "")
			c.node("b").step(func(g *Group) { g.Leave(c.now) })
			c.node("b").sync()
			c.crash(onlyB)
		},
	} {
		for _, down := range []id.Node{"a", "c"} {
			c := stopWithHolder(t, stopAsBefore)
			meanwhile(c)
			if got := c.resumesWithout(down); got != (down == "a") {
				t.Errorf("%s, with %s down, it is %t that b resumes", name, down, got)
			}
		}
	}
}

func TestAClaimThatIsTooLargeForTheMemoGoesToTheDisk(t *testing.T) {
	stopWithHolder(t, func(g *Group) {
		large := g.memory.claim
		large.holders = []id.Node{id.Node(strings.Repeat("n", 500))}
		g.keepClaim(large)
		kept := memo{heard: map[id.Member]Boot{}}
		testkit.Check(t, decode(g.log.Memo(), &kept))
		if g.claim.boot == 0 || kept.member != 0 {
			t.Errorf("the disk has the claim %+v, beside the memo %+v", g.claim, kept)
		}
	})
}

// Its member may have run on an operator's word since, and no disk would say so.
func TestAClaimFromBeforeWordsWereStoredNeedsAHolderThatHasRunOn(t *testing.T) {
	all := []id.Node{"a", "b", "c"}
	for _, wordsAreStored := range []bool{true, false} {
		c := newTrio(t)
		recorded := c.node("a").group.configuration
		for _, n := range c.nodes[:3] {
			n.step(func(g *Group) { g.Leave(c.now) })
		}
		c.settle()
		for _, n := range c.nodes[:3] {
			n.group.claim.wordsAreStored = wordsAreStored
			n.group.save()
			n.sync()
		}
		c.crash(all)
		c.output = nil
		c.start(all, "")
		c.runWithCatalog(time.Minute, recorded, passAll)
		events := strings.Join(c.output, "\n")
		if strings.Contains(events, "has proved that it stopped cleanly") != wordsAreStored {
			t.Errorf("if it is %t that words are stored:\n%s", wordsAreStored, events)
		}
		if c.node("b").group.leader.id == 0 {
			t.Error(c.node("b").describe())
		}
	}
}

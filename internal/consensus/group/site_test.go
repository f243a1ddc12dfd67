package group

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const noVoteAtANewSite = "a node that has moved has no vote"

// move has a node that is down start next at another site, and every mirror list it there.
func (c *cluster) move(name id.Node, site id.Site) {
	c.node(name).site = site
	for _, n := range c.nodes {
		if n.mirror == nil {
			n.mirror = map[id.Node]id.Site{}
		}
		n.mirror[name] = site
	}
}

// lose crashes a voter, and has the leader take its vote away. It returns the configuration that the catalog then has.
func (c *cluster) lose(leader, name id.Node) *Configuration {
	l := c.node(leader)
	c.crash([]id.Node{name})
	l.change(Change{Op: Demote, Node: name})
	c.runFor(time.Second, c.settle)
	recorded := l.group.configuration
	if recorded.votesOn(name) {
		c.t.Fatalf("the test shows nothing: %s", l.describe())
	}
	for _, n := range c.nodes {
		n.step(func(g *Group) { g.Recorded(c.now, recorded.At.Index, recorded.VoterNodes()) })
	}
	return recorded
}

func (c *cluster) expectVotes(recorded *Configuration, names ...id.Node) {
	c.t.Helper()
	c.runWithCatalog(time.Minute, recorded, passAll)
	for _, name := range names {
		if g := c.node(name).group; g.leader.id == 0 || !g.configuration.isVoter(g.self) {
			c.t.Errorf("%s: %s", noVoteAtANewSite, c.node(name).describe())
		}
	}
}

// afterTheOnlyCopyHasCrashed returns a group in which b was lost, a has just crashed, and one of the witnesses c and d leads.
func afterTheOnlyCopyHasCrashed(t *testing.T) (*cluster, *Configuration) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c", "d"}, []id.Node{"c", "d"}, nil)
	recorded := c.lose("a", "b")
	c.crash([]id.Node{"a"})
	c.runWithCatalog(10*time.Second, recorded, passAll)
	return c, recorded
}

func TestTheOnlyCopyGetsItsVoteBackAtAMembersFormerSite(t *testing.T) {
	t.Run("that is lost", func(t *testing.T) {
		c, recorded := afterTheOnlyCopyHasCrashed(t)
		c.move("a", "b")
		c.start([]id.Node{"a"}, "")
		c.expectVotes(recorded, "a")

		c.node("b").site = "b"
		c.start([]id.Node{"b"}, "")
		c.runWithCatalog(time.Minute, recorded, passAll)
		c.node("a").change(Change{Op: Promote, Node: "b"})
		c.runFor(time.Second, c.settle)
		if c.node("a").group.configuration.votesOn("b") {
			t.Error("the lost member has returned, and votes at the same site")
		}
	})
	t.Run("that has moved", func(t *testing.T) {
		c, recorded := afterTheOnlyCopyHasCrashed(t)
		c.stop([]id.Node{"c"})
		c.move("c", "x")
		c.move("a", "c")
		c.start([]id.Node{"c"}, "")
		c.runWithCatalog(10*time.Second, recorded, passAll)
		c.start([]id.Node{"a"}, "")
		c.expectVotes(recorded, "a")
	})
}

func TestTheOnlyCopyGetsNoVoteBesideAWitness(t *testing.T) {
	c, recorded := afterTheOnlyCopyHasCrashed(t)
	c.move("a", "c")
	c.start([]id.Node{"a"}, "")
	c.runWithCatalog(time.Minute, recorded, passAll)
	if c.node("c").group.configuration.On("a").Voter {
		t.Error("two voters share a site")
	}
}

// Without the witness there are too few voters to take the copy's old vote away, and so to give it a new one.
func TestAWitnessThatHasMovedGetsItsVoteBackWithoutAPrimary(t *testing.T) {
	c := &cluster{t: t}
	c.form(2, []id.Node{"a", "b", "c", "d", "e"}, []id.Node{"b", "c", "d", "e"}, nil)
	recorded := c.node("a").group.configuration
	c.crash([]id.Node{"a", "e"})
	c.move("e", "x")
	c.start([]id.Node{"e"}, "")
	c.runWithCatalog(10*time.Second, recorded, passAll)
	c.start([]id.Node{"a"}, "")
	c.expectVotes(recorded, "a", "e")
}

func TestTwoNodesWithNewDisksAndSitesDoNotLeaveARecoveryToEachOther(t *testing.T) {
	c := &cluster{t: t}
	c.form(2, []id.Node{"a", "b", "c", "d", "e"}, nil, nil)
	recorded := c.lose("a", "e")
	c.crash([]id.Node{"c", "d"})
	c.move("c", "x")
	c.move("d", "y")
	c.start([]id.Node{"c", "d"}, "empty")
	c.expectVotes(recorded, "a")
}

// Nodes of an earlier version could both move there.
func TestOnlyOneOfTwoVotersThatHaveMovedToOneSiteRecovers(t *testing.T) {
	c, all := &cluster{t: t}, []id.Node{"a", "b", "c"}
	c.form(1, all, nil, nil)
	recorded := c.node("a").group.configuration
	c.crash(all)
	c.move("a", "x")
	c.move("b", "x")
	c.start(all, "")
	c.expectVotes(recorded, "a", "c")
	if c.node("a").group.configuration.On("b").Voter {
		t.Error("two voters share a site")
	}
}

// A node of an earlier version could move there, and is then stopped cleanly for its upgrade.
func TestACleanStopKeepsNoVoteAtAnotherVotersSite(t *testing.T) {
	c := &cluster{t: t}
	c.form(1, []id.Node{"a", "b", "c"}, nil, nil)
	recorded := c.node("a").group.configuration
	c.stop([]id.Node{"b"})
	c.move("a", "a")
	c.move("b", "a")
	c.start([]id.Node{"b"}, "")
	c.expectVotes(recorded, "a", "c")
	if c.node("a").group.configuration.On("b").Voter {
		t.Error("two voters share a site")
	}
}

func TestACleanStopKeepsAVoteAtTheSiteOfAVoterThatIsNoLongerListed(t *testing.T) {
	c, expectLeader := twoOfThree(t)
	c.stop([]id.Node{"b"})
	c.move("b", "c")
	c.start([]id.Node{"b"}, "")
	expectLeader()
}

func TestTheOnlyCopyGetsItsVoteBackThoughNoMirrorHasItsNewSite(t *testing.T) {
	c, recorded := afterTheOnlyCopyHasCrashed(t)
	c.node("a").site = "x"
	c.start([]id.Node{"a"}, "")
	c.expectVotes(recorded, "a")
}

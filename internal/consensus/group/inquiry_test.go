package group

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// A leader may write a removal to the catalog before its own disk knows that it has committed.
// The removed node's disk then no longer counts, so a recovery must not wait for its log.
func TestTheCatalogProvesThatAPendingRemovalHasCommitted(t *testing.T) {
	c := &cluster{t: t}
	c.form(0, []id.Node{"a", "b"}, nil, nil)
	a, b := c.node("a"), c.node("b")
	a.change(Change{Op: Remove, Node: b.name})
	c.deliver(c.take(func(envelope) bool { return true }))
	a.sync()
	b.sync()
	c.deliver(c.take(func(envelope) bool { return true }))
	recorded := a.group.configuration
	c.crash([]id.Node{a.name, b.name})
	c.start([]id.Node{a.name}, "")
	c.start([]id.Node{b.name}, "empty")
	if recorded.On(b.name) != nil || a.group.configuration.On(b.name) == nil {
		t.Fatal("the removal was not committed and then forgotten, so the test shows nothing")
	}

	c.runFor(time.Minute, func() {
		c.settle()
		if a.inquiring {
			voters := recorded.VoterNodes()
			a.answerInquiry(Findings{Latest: recorded.Lineage(), Contacts: voters, CatalogRead: true, Answered: len(voters), RecordedVoters: voters})
		}
	})
	if a.group.lead == nil {
		t.Error(a.describe())
	}
}

package status

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

func TestOnlyAGroupThatNeverSpreadIsStranded(t *testing.T) {
	type reply = peer.Result[Report]
	record, voter, two := catalog.Service{Founder: "a"}, driver.MemberStatus{}, []id.Node{"a", "b"}
	record.Spec.F, voter.Voter = 1, true
	for doubt, edit := range map[string]func(founder, other *reply){
		"none":                    func(_, _ *reply) {},
		"the founder may go on":   func(founder, _ *reply) { founder.Value.Group.Stuck = false },
		"a node is silent":        func(_, other *reply) { other.Err = errors.New("no answer") },
		"a node knows two voters": func(_, other *reply) { other.Value.Group.Members = []driver.MemberStatus{voter, voter} },
		"a node has left":         func(_, other *reply) { other.Value.LastVoters = two },
		"a mirror is later":       func(_, other *reply) { other.Value.Recorded.Voters = two },
	} {
		replies := []reply{{Node: "a"}, {Node: "b"}}
		replies[0].Value.Group.Stuck, replies[1].Value.Group.Members = true, []driver.MemberStatus{voter}
		edit(&replies[0], &replies[1])
		if showStranded(record, replies) != (doubt == "none") {
			t.Errorf("it is misjudged with the doubt: %s", doubt)
		}
	}
}

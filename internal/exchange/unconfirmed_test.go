package exchange

import (
	"context"
	"errors"
	"reflect"
	"testing"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

func TestAnUnconfirmedAnswerStaysAnErrorUntilItsClaimIsAccepted(t *testing.T) {
	claim := &endorse.Claim{
		Lead: endorse.Lead{History: 1, Term: 2, Leader: 3}, QuorumTrip: 4,
		Configurations: [][]endorse.Voter{{{ID: 3, Node: "c"}}},
	}
	spool := newSpool(t, SpoolConfig{})
	var body []byte
	meshes := peertest.New(t, "a", "b", "c")
	for _, name := range []id.Node{"b", "c"} {
		Register(meshes.Mesh(name), spool, serverFunc(func(context.Context, *Request) (*Answer, error) {
			answer := sampleAnswer()
			answer.Body = NewBody(body)
			return nil, NewUnconfirmed(answer, claim)
		}))
	}
	for _, size := range []int{10, 1 << 20} {
		for _, relayTo := range []id.Node{"", "c"} {
			for _, accepted := range []bool{false, true} {
				body = noise(size)
				answer, err := Forward(t.Context(), meshes.Mesh("a"), spool, "b", &Request{RelayTo: relayTo})
				unconfirmed, ok := errors.AsType[*Unconfirmed](err)
				if answer != nil || !ok || !reflect.DeepEqual(unconfirmed.Claim, claim) {
					t.Fatalf("got %+v and %#v", answer, err)
				}
				answer, err = unconfirmed.Settle(func(*endorse.Claim) bool { return accepted })
				if (err == nil) != accepted || accepted && !holds(answer.Body, body) {
					t.Errorf("with %d bytes, accepted is %v: %v", size, accepted, err)
				}
				answer.Close()
			}
		}
	}
}

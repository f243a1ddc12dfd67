package exchange

import (
	"context"
	"testing"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

func TestPressureReachesTheGateway(t *testing.T) {
	c, spool := peertest.New(t, "a", "b"), newSpool(t, SpoolConfig{})
	for _, claim := range []*endorse.Claim{nil, {}} {
		Register(c.Mesh("b"), spool, serverFunc(func(context.Context, *Request) (*Answer, error) {
			answer, err := wrap(sampleAnswer(), claim, nil)
			SetPressure(answer, err, 250)
			return answer, err
		}))
		answer, _, err := unwrap(Forward(t.Context(), c.Mesh("a"), spool, "b", sampleRequest()))
		if err != nil || answer.Pressure != 250 {
			t.Errorf("the gateway got %+v, %v", answer, err)
		}
	}
}

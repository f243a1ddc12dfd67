package exchange

import (
	"context"
	"testing"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/version"
)

func TestPressureTravelsOnlyOnceEveryGatewayCanReadIt(t *testing.T) {
	for v, want := range map[version.Cluster]Pressure{version.Oldest: 0, version.Newest: 250} {
		c, spool := peertest.NewAt(t, v, "a", "b"), newSpool(t, SpoolConfig{})
		for _, claim := range []*endorse.Claim{nil, {}} {
			Register(c.Mesh("b"), spool, serverFunc(func(context.Context, *Request) (*Answer, error) {
				answer, err := wrap(sampleAnswer(), claim, nil)
				SetPressure(answer, err, 250)
				return answer, err
			}))
			answer, _, err := unwrap(Forward(t.Context(), c.Mesh("a"), spool, "b", sampleRequest()))
			if err != nil || answer.Pressure != want {
				t.Errorf("at version %d the gateway got %+v, %v", v, answer, err)
			}
		}
	}
}

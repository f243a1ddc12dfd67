package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnInstanceGoesBackFromAReleaseThatTookOverAndFailed(t *testing.T) {
	if testkit.KnownBug(t, "the instance stays down") {
		return
	}
	inBubble(t, func(t *testing.T) {
		k := newKeyed(t, 1, 3, "")
		at := k.machines[0]
		k.mustWrite(at, "ada")

		wider := specWith("3s", keyedSpec+"outbound: true\n")
		wider.State = append(wider.State, "/more")
		wider.Env = map[string]string{startEnv: "10s", callEnv: "y", hangEnv: "y"}
		code := release.Code{Spec: wider, ImageDigest: "sha256:0"}
		request := release.Request{ID: "wider", Code: &code, Unrehearsed: true}
		_, err := at.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {})
		for range 10 {
			time.Sleep(30 * time.Second)
			if k.write(at, "ada") {
				return
			}
		}
		t.Errorf("the instance stays down, after a deploy that gave %v", err)
	})
}
